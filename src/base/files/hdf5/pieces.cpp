#include "base/files/hdf5/pieces.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <set>

#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/objects.h"
#include "base/files/hdf5/storage.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

constexpr char kPrefix[] = "~pieces-";  // It is listed after the user's names.

std::string pattern_for(const std::string& path) {
  std::string pattern;
  for (const char letter : path) pattern.append(letter == '%' ? 2 : 1, letter);
  return pattern;
}

/// Pieces are named by their types and contents, so this stands for the values.
std::uint64_t hash_of(const std::vector<Piece>& pieces) {
  return hash_text(encoding::encode(pieces));
}

void map_piece(const Piece& piece, const Shape& shape, hid_t creation) {
  // Small arrays' dimensions are whole.
  Box here{Shape(shape.size()), shape};
  Shape stored = shape;
  std::ranges::copy(piece.box.count, here.count.begin());
  std::ranges::copy(piece.shape, stored.begin());
  Box there = here;
  std::ranges::copy(piece.box.begin, here.begin.begin());
  there.begin[0] = piece.first_row;
  const Hdf5Id whole = make_space(shape), part = make_space(stored);
  select(whole, here);
  select(part, there);
  hdf5_check(
      hdf5().H5Pset_virtual(creation, whole, pattern_for(piece.path).c_str(), kPieceDataset, part),
      "to name a piece");
}

void create_second(hid_t file, const std::string& name, const PlaceDataset& request, hid_t type) {
  const auto& h5 = hdf5();
  const Hdf5Id creation = undated(*h5.H5P_CLS_DATASET_CREATE_ID_g);
  // A library that learns to convert it will at least give nothing like a result.
  const std::vector fill(h5.H5Tget_size(type) / sizeof(double), std::numeric_limits<double>::max());
  hdf5_check(h5.H5Pset_fill_value(creation, type, fill.data()), "a fill value");
  for (const Piece& piece : request.pieces) map_piece(piece, request.shape, creation);
  const Hdf5Id dataset(h5.H5Dcreate2(file, name.c_str(), type, make_space(request.shape),
                                     H5P_DEFAULT, creation, H5P_DEFAULT),
                       "to name the pieces");
  mark_as_bare_dimension(dataset);  // Or NetCDF would ask for the fill value on opening the file.
}

}  // namespace

Hdf5Id unconvertible_number() {
  Hdf5Id type(hdf5().H5Tcopy(*hdf5().H5T_IEEE_F64LE_g));
  hdf5_check(hdf5().H5Tset_norm(type, H5T_NORM_MSBSET), "a type");
  return type;
}

void map_pieces(hid_t file, const PlaceDataset& request, hid_t spoilt_type, hid_t creation) {
  const auto& h5 = hdf5();
  const std::string name = fmt::format("{}{:016x}", kPrefix, hash_of(request.pieces));
  if (h5.H5Lexists(file, name.c_str(), H5P_DEFAULT) <= 0)
    create_second(file, name, request, spoilt_type);
  const Hdf5Id whole = make_space(request.shape);
  select(whole, {Shape(request.shape.size()), request.shape});
  hdf5_check(h5.H5Pset_virtual(creation, whole, ".", name.c_str(), whole), "to name the pieces");
  if (const std::string index = pattern_for(index_of(request.pieces)); !index.empty())
    hdf5_check(h5.H5Pset_virtual(creation, whole, index.c_str(), kPieceDataset, whole),
               "to name the pieces");
}

std::string index_of(const std::vector<Piece>& pieces) {
  const std::filesystem::path folder = std::filesystem::path(pieces.at(0).path).parent_path();
  return folder.empty() ? "" : folder / fmt::format("{}{:016x}.h5", kIndexPrefix, hash_of(pieces));
}

void remove_unshown_pieces(hid_t file) {
  const auto& h5 = hdf5();
  std::set<std::string> unshown;
  const auto note = [](hid_t, const char* name, const H5L_info_t*, void* found) {
    if (names_pieces(name)) static_cast<std::set<std::string>*>(found)->insert(name);
    return herr_t{0};
  };
  hdf5_check(h5.H5Literate(file, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, note, &unshown),
             "a sound file");
  if (unshown.empty()) return;
  for (const std::string& name : links_in(file, /*only_hard=*/true)) {
    const Hdf5Id object(h5.H5Oopen(file, name.c_str(), H5P_DEFAULT));
    if (h5.H5Iget_type(object) != H5I_DATASET || names_pieces(name)) continue;
    for (const std::string& shown : source_datasets_of(Hdf5Id(h5.H5Dget_create_plist(object))))
      unshown.erase(shown);
  }
  for (const std::string& name : unshown)
    hdf5_check(h5.H5Ldelete(file, name.c_str(), H5P_DEFAULT), "to forget old pieces");
}

bool names_pieces(const std::string& path) { return path.starts_with(kPrefix); }

}  // namespace tessel::files
