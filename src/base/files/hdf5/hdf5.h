// HDF5 datasets, and so NetCDF-4 variables. Types follow h5py's conventions. The library trusts
// what a file says, so it only ever sees one inside a Sandbox.
#pragma once

#include <map>
#include <optional>

#include "base/files/source.h"

namespace tessel::files {

/// A NetCDF variable is unpacked (see netcdf.h), unless the location wants what is stored.
std::unique_ptr<DenseSource> open_hdf5(const Location& location, const Type& wanted);

struct DatasetPlace {
  std::string name;  // The one that the location leads to.
  /// The other files in which its values may lie, at any depth: the library looks for each in a few
  /// places.
  std::vector<std::string> linked_files;
  TESSEL_FIELDS(name, linked_files)
};
DatasetPlace place_of_dataset(const Location& location);

inline constexpr std::int64_t kHashedValueBytes = 8 << 20;  // Of a chunk of the hash below.
/// As `hash_share`, of the dataset's shape and values.
std::uint64_t hash_hdf5_values(const Location& location, Share share,
                               const std::map<std::int64_t, std::uint64_t>& known = {});
/// The same for an output, as it was when it was staged. Merging may have given it other marks,
/// longer neighbours or other integers. Their type is taken to be the one that gives `expected`.
/// `is_netcdf` goes by the output's name.
std::uint64_t hash_as_staged(const Location& location, bool is_netcdf, Share share,
                             std::uint64_t expected = 0);

/// The files that the virtual datasets in these files name, as they name them. A file that is not
/// HDF5 names none.
std::vector<std::string> pieces_named_in(const std::vector<std::string>& files);

/// Of the names of the datasets that a virtual one shows. That of a dataset in pieces stands for
/// its values (hdf5/pieces.h), and needs no piece to be here.
std::uint64_t hash_of_sources(const Location& location);

/// Those of `names` by which a write would replace or make the dataset that this one leads to.
std::vector<std::string> aliases_among(const Location& location, std::vector<std::string> names);

/// Gives the empty file `draft` a dataset of zeros for the array. Returns the offset at which its
/// packed elements lie, in row-major order. So the serial library is enough for any number of
/// processes to write at once. With `pieces`, the dataset is a virtual one of those instead.
/// `placement`, if given, gets a description of the dataset that does not depend on its values.
/// `earlier` is as in DraftOptions.
std::int64_t start_hdf5(const std::string& draft, const Location& output, const Declared& array,
                        const std::vector<Piece>& pieces, std::string* placement,
                        const std::string& earlier);

/// Gives such a draft, once it is filled, the marks for missing values that its dataset will have
/// in the file `old`. So it reads as the published file will.
void mark_as_if_merged(const std::string& draft, const std::string& placement, const Location& old);
/// Whether those marks depend on the values, so that room cannot be made without them.
bool is_marked_by_its_values(const std::string& placement);

/// Whether the dataset there is an enumeration, or can grow, as no dataset of pieces is or can.
bool would_lose_by_pieces(const Location& old);

/// A write that is not in its file yet. If it makes a new variable, its dimensions are chosen by
/// the lengths that they have after the `earlier` writes.
struct PendingVariable {
  Shape shape;
  std::map<std::string, Shape> earlier;
  TESSEL_FIELDS(shape, earlier)
};

/// The shape that a NetCDF variable will have once the datasets of those names and shapes are in
/// its file. Empty unless they make one of its dimensions longer.
Shape grown_shape(const Location& variable, std::map<std::string, Shape> writes,
                  std::optional<PendingVariable> pending = std::nullopt);
bool would_lengthen_a_dimension(const std::string& file, std::map<std::string, Shape> writes);

/// As the program named it.
std::string dataset_of(const std::string& placement);
Shape shape_of_dataset(const std::string& placement);

class Hdf5Process;

/// Copies the datasets of such files into one that is empty, or has others (hdf5/placing.h).
class Hdf5Merger {
 public:
  explicit Hdf5Merger(std::string file);
  ~Hdf5Merger();

  /// If `from` is empty, it only makes room. Throws Malformed if the dataset cannot be there.
  /// A step that may not lengthen a NetCDF dimension leaves that to a later one.
  void add(const std::string& placement, const std::string& from, bool may_lengthen = true);

 private:
  std::string file_;
  std::unique_ptr<Hdf5Process> library_;
};

/// The one dataset of a Piece's file.
constexpr char kPieceDataset[] = "data";

/// The path, like theirs, of one more file that a dataset of these pieces names: a dataset
/// `kPieceDataset` of the same pieces, in their folder (hdf5/pieces.h). Empty for that one itself.
std::string index_of(const std::vector<Piece>& pieces);
constexpr char kIndexPrefix[] = "index-";

std::string dataset_to_write(const Location& output, const Declared& array);

struct MatlabVariable;
MatlabVariable matlab_variable_at(const Location& location);

}  // namespace tessel::files
