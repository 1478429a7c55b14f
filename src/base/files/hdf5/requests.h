// What hdf5.h asks of the process that runs the library, and the answers.
#pragma once

#include <variant>

#include "base/encoding.h"
#include "base/files/elements.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/intake.h"
#include "base/files/location.h"
#include "base/files/sandbox.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// Gives a DatasetHeader. After that a Box gives its elements, packed in row-major order.
struct OpenDataset {
  Location location;
  bool unpack = false;      // Whether to read numbers as a NetCDF variable's attributes say.
  bool as_written = false;  // Without what a NetCDF variable lacks of its unlimited dimension.
  /// The size of a borrowed file. The process then asks for its bytes, by Runs.
  std::optional<std::int64_t> borrowed_bytes;
  TESSEL_FIELDS(location, location.other_inputs, location.grown, unpack, as_written, borrowed_bytes)
};
struct DatasetHeader {
  Shape shape;
  Element element;
  std::string packing;            // Differs if the stored numbers stand for other values.
  std::string name, linked_file;  // As in Source.
  TESSEL_FIELDS(shape, element, element.others, packing, name, linked_file)
};

/// Gives the DatasetPlace of `place_of_dataset`.
struct ListLinks {
  Location location;
  TESSEL_FIELDS(location)
};

/// Gives the paths of `pieces_named_in`.
struct ListPieces {
  std::vector<std::string> files;
  TESSEL_FIELDS(files)
};

/// Gives the hash of `hash_of_sources`.
struct HashSources {
  Location location;
  TESSEL_FIELDS(location)
};

/// Gives the names of `aliases_among`.
struct ListAliases {
  Location location;
  std::vector<std::string> names;
  TESSEL_FIELDS(location, names)
};

/// Gives the offset at which the packed elements belong. A dataset in chunks has none: it is filled
/// from the file `values`, or left as it is if that is not given.
struct PlaceDataset {
  std::string draft, name;
  bool is_netcdf = false;
  Type item;  // No small array: those are among the dimensions.
  Shape shape;
  std::vector<Piece> pieces;
  std::string values;
  std::int64_t values_offset = 0;
  bool is_stored = false;  // As `Location::wants_stored`.
  /// These are integers, and the job has written real numbers there before. Those may never be
  /// merged, but have removed a variable's scale and marks all the same.
  bool follows_reals = false;

  void serialize(auto& archive) {
    archive(draft, name, is_netcdf, item, shape, pieces, values, values_offset);
    // A job of 0.2.0 lists placements without these.
    if (!has_ended(archive)) archive(is_stored);
    if (!has_ended(archive)) archive(follows_reals);
  }
};

/// See `mark_as_if_merged`.
struct MarkAsIfMerged {
  PlaceDataset draft;
  OpenDataset old;
  TESSEL_FIELDS(draft, old)
};

/// Gives the answer of `would_lose_by_pieces`.
struct WeighPieces {
  OpenDataset old;
  TESSEL_FIELDS(old)
};

/// As `Hdf5Merger::add` has it. Gives what its PlaceDataset gives.
struct MergeDataset {
  PlaceDataset place;
  bool may_lengthen = true;
  TESSEL_FIELDS(place, may_lengthen)
};

/// Gives the shape of `grown_shape`.
struct FindGrowth {
  OpenDataset where;
  std::map<std::string, Shape> writes;
  std::optional<PendingVariable> pending;
  TESSEL_FIELDS(where, writes, pending)
};

/// Gives the answer of `would_lengthen_a_dimension`.
struct FindAnyGrowth {
  std::string file;
  std::map<std::string, Shape> writes;
  TESSEL_FIELDS(file, writes)
};

/// Gives a MatlabVariable.
struct FindMatlabVariable {
  OpenDataset where;
  TESSEL_FIELDS(where)
};

using Hdf5Request = std::variant<OpenDataset, Box, ListLinks, ListPieces, HashSources, ListAliases,
                                 PlaceDataset, FindMatlabVariable, MarkAsIfMerged, WeighPieces,
                                 FindGrowth, FindAnyGrowth, MergeDataset>;

/// Answers the library's question about a borrowed file. As pread, it stops at the file's end.
std::string read_borrowed(const std::shared_ptr<Loan>& loan, std::string_view question);

class Hdf5Process {
 public:
  /// `helper` is as in Sandbox::ask.
  explicit Hdf5Process(Sandbox::Server helper = {});

  std::string_view ask(const Hdf5Request& request) {
    return sandbox_.ask(encoding::encode(request), helper_);
  }
  template <class Answer>
  Answer ask_for(const Hdf5Request& request) {
    std::optional<Answer> answer = encoding::decode<Answer>(ask(request));
    if (!answer) throw Malformed("expected a sound file, but found damage that confuses HDF5");
    return std::move(*answer);
  }

 private:
  Sandbox sandbox_;
  Sandbox::Server helper_;
};

}  // namespace tessel::files
