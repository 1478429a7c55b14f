// What workers and the submitter say to each other about files. Each connection is for one matter,
// which its first frame names.
#pragma once

#include "base/files/fingerprint.h"
#include "base/job/outlet.h"

namespace tessel::node {

struct Heading {
  enum class Verb {
    look,     // Do you see this file?
    fetch,    // Send it to me.
    put,      // Its bytes follow, in parts that are each asked for.
    readers,  // Who can read the file at its destination?
    open,     // Several workers will send it. A part is a row of Extents, each with its bytes.
    join,     // I am one of the others.
    discard,  // Remove the obsolete one.
    // These are about inputs, as in files::Lender.
    files_named,
    find_matches,
    known_listings,
    note_listing,  // Another heading may follow its answer.
    stamp_of,
    input_at,
    hash_of,
    has_other_copy,  // Another heading may follow its answer.
    is_alike,
    aliases_among,
    identity_of,
    checksum,
    cube_of_segy,
    read,  // Frames of files::Runs follow. Each is answered, and then its bytes are sent.
    lasting_stamp,
  };
  Verb verb = Verb::put;
  job::StagedFile file;
  std::string obsolete;      // As in `deliver`.
  files::Location location;  // Of an input. For `open`, only the dataset that is to be hashed.
  job::Input input;
  files::Acquaintance acquaintance = files::Acquaintance::none;
  std::vector<std::string> names;
  std::vector<files::Stamp> stamps;  // Of the files in `names`, on the asker's machine.
  TESSEL_FIELDS(verb, file, obsolete, location, input, acquaintance, names, stamps)

  bool is_about_input() const { return verb >= Verb::files_named; }
};

/// If it is to a fetch, `bytes` follow as those of a put do.
struct Answer {
  enum class Kind { yes, no, trouble, mistake };
  Kind kind = Kind::yes;
  std::string text;  // What went wrong, or else the encoded result.
  std::int64_t bytes = 0;
  job::Readers readers;
  bool is_crowded = false;  // A reader should hang up between its requests.
  TESSEL_FIELDS(kind, text, bytes, readers, is_crowded)
};

struct Extent {
  std::int64_t offset = 0, bytes = 0;
};

/// Asks for the next part of a file. One that came unasked would wait in the network for as long as
/// its reader's disk stalls, and after ten seconds of that the kernel breaks the connection.
inline const std::string kMore;
/// In place of a part, from the worker that opened the file: all have sent theirs.
inline const std::string kWhole;

}  // namespace tessel::node
