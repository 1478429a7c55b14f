// HDF5 datasets, and so NetCDF-4 variables. Types follow h5py's conventions. The library trusts
// what a file says, so it only ever sees one inside a Sandbox.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// A NetCDF variable is unpacked (see netcdf.h), unless integers are wanted.
std::unique_ptr<DenseSource> open_hdf5(const Location& location, const Type& wanted);

struct DatasetPlace {
  std::string name;  // The one that the location leads to.
  /// The other files in which its values may lie, at any depth: the library looks for each in a few
  /// places.
  std::vector<std::string> linked_files;
  TESSEL_FIELDS(name, linked_files)
};
DatasetPlace place_of_dataset(const Location& location);

/// As `hash_share`, of the dataset's shape and values. A NetCDF variable gets longer with its
/// neighbours, but not `as_written`.
std::uint64_t hash_hdf5_values(const Location& location, Share share, bool as_written = false);

/// The files that the virtual datasets in these files name, as they name them. A file that is not
/// HDF5 names none.
std::vector<std::string> pieces_named_in(const std::vector<std::string>& files);

/// Of the names of the datasets that a virtual one shows. That of a dataset in pieces stands for
/// its values (hdf5_pieces.h), and needs no piece to be here.
std::uint64_t hash_of_sources(const Location& location);

/// Those of `names` that are this dataset's too, through links among the groups.
std::vector<std::string> aliases_among(const Location& location, std::vector<std::string> names);

/// A hash of a dataset's name and shape, or of those that a write gives it.
std::uint64_t outline_of(const std::string& dataset, const Shape& shape);
std::uint64_t outline_of(const Location& output, const Declared& array);

/// Gives the file `draft`, which is empty or a copy of the output, a dataset of zeros for the
/// array. Returns the offset at which its packed elements lie, in row-major order. So the serial
/// library is enough for any number of processes to write at once. With `pieces`, the dataset is a
/// virtual one of those instead.
///
/// A variable along an unlimited dimension lies in chunks, and has no offset. Its packed elements
/// go into a file of their own, `values`, from which `finish_hdf5` copies them. It may only
/// grow, unless it is as one of the job's later writes left it: see job::Base.
std::optional<std::int64_t> start_hdf5(const std::string& draft, const Location& output,
                                       const Declared& array, const std::vector<Piece>& pieces,
                                       const std::vector<std::uint64_t>& lost_outlines);
void finish_hdf5(const std::string& draft, const Location& output, const Declared& array,
                 const std::string& values, const std::vector<std::uint64_t>& lost_outlines);

/// The one dataset of a Piece's file.
constexpr char kPieceDataset[] = "data";

/// The path, like theirs, of one more file that a dataset of these pieces names: a dataset
/// `kPieceDataset` of the same pieces, in their folder (hdf5_pieces.h). Empty for that one itself.
std::string index_of(const std::vector<Piece>& pieces);
constexpr char kIndexPrefix[] = "index-";

std::string dataset_to_write(const Location& output, const Declared& array);

}  // namespace tessel::files
