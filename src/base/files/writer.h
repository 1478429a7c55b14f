// Writes an array into a new file, which appears whole or not at all. One process makes a Draft,
// any number fill their parts of it through Writers, and when all have finished the first publishes
// it.
//
// The bytes depend only on the array: NaNs are made canonical, and nothing is dated.
//
// On NFS no process reads or writes through a descriptor that was open while another machine wrote
// (close-to-open). The draft's maker closes it before any Writer opens it. Writers open it only for
// writing, so they cache no page that they have not filled, and they sync it before they close it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/file.h"
#include "base/files/elements.h"
#include "base/files/intake.h"
#include "base/files/location.h"
#include "base/files/shapes.h"
#include "base/files/written_hash.h"

namespace tessel::files {

class Temporary;

/// What a Writer needs to know of a Draft: plain bytes, to send to other processes.
struct DraftAddress {
  char path[4096] = {};
  std::int64_t data_offset = 0, entries = 0;
  std::uint64_t kernel = 0;  // Processes under its maker's kernel share its page cache.
};

struct DraftOptions {
  /// How many entries will be written, if the format lists entries.
  std::int64_t entries = 0;
  /// Every element will be written. Allocating the file's blocks all at once is then faster.
  bool dense = false;
  /// If given, the finished file takes this path, and not the location's.
  std::string instead;
  Durability durability = Durability::synced;
  /// If given, it gets what `Hdf5Merger` needs to copy the dataset into another file.
  /// For SEG-Y it gets what the headers say.
  std::string* placement = nullptr;
  /// That of the job's last write to the same place. This one keeps of it what it would keep of the
  /// published file, whether or not there is one yet.
  std::string earlier;
  /// If there are any, an HDF5 output is a virtual dataset made of them, and needs no Writer.
  std::vector<Piece> pieces;
  /// See Temporary.
  std::string permissions_of;
  /// The file that the output will replace or be added to, if it can be seen from here. It need not
  /// exist. What it holds beside the array is kept, or the draft is refused (old_contents.h).
  std::optional<Location> old;
  Intakes intakes;            // From `WriteTable::intakes_for`.
  bool is_read_back = false;  // The program may read this draft in place of the published file.
};

/// Throws a UserError if the output's format can hold no such array, whatever its extents.
void expect_format_to_hold(const Location& location, const Type& element, int rank);

/// A hidden file beside the finished one, at first all zeros. Unless it is published, it is
/// removed. An HDF5 file has only the one dataset.
class Draft {
 public:
  /// Makes the output's directory if need be. Throws a UserError if the output cannot be there, or
  /// if the format cannot hold such an array.
  Draft(Location location, Declared array, DraftOptions options = {});
  Draft(const Draft&) = delete;
  ~Draft();

  const DraftAddress& address() const { return address_; }

  /// Gives the file its name. Every Writer has finished.
  void publish();

 private:
  void publish_segy();

  Location location_;
  Declared array_;
  DraftOptions options_;
  std::unique_ptr<Temporary> file_;
  DraftAddress address_;
  std::string placement_;  // Of an HDF5 dataset.
};

class Writer {
 public:
  /// `share` is this writer's place among all the draft's writers, each of which must finish.
  Writer(const Location& location, Declared array, const DraftAddress& draft, Share share = {});

  /// One that has only `write_run`, and gives the bytes to `sink`. Not for SEG-Y.
  using Sink = std::function<void(std::int64_t offset, std::span<const std::byte>)>;
  Writer(const Location& location, Declared array, const DraftAddress& draft, Sink sink);

  /// Writes `count` elements from the row-major position `first` on, in about one system call.
  /// Not for formats that list entries.
  void write_run(std::int64_t first, std::int64_t count, const std::byte* elements);

  /// Writes entries, none of which anybody writes twice. If the format lists entries, they take the
  /// places from `first` on in the list; otherwise `first` is ignored.
  void write_entries(std::int64_t first, const Entries& entries);

  /// Comes before any `write_run`, if each element will be written once. It does nothing unless the
  /// draft's bytes are the finished file's.
  void start_hashing();
  std::optional<WrittenHash>& hash() { return hash_; }

  /// Once this returns, what was written is visible to the draft's maker, whose sync covers it.
  void finish();

 private:
  Location location_;
  Format format_;
  Declared array_;
  Share share_;
  FileDescriptor file_;
  Sink sink_;
  std::int64_t data_offset_, entries_;
  bool is_beside_maker_;
  Element element_;
  std::optional<Number> reversed_;  // If the file is raw and big-endian.
  std::optional<WrittenHash> hash_;
  Bytes buffer_, reversed_buffer_;
};

/// Does all of that for an array that one process holds, packed in row-major order, and replaces
/// the user's file at once (publisher.h).
void write_array(const Location& location, const Declared& array, const std::byte* elements,
                 DraftOptions options = {});

}  // namespace tessel::files
