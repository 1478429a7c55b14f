// The writing half of hdf5.h: has the library make room, which workers then fill directly.
#include <fcntl.h>

#include <filesystem>
#include <optional>

#include "base/errors.h"
#include "base/files/hdf5.h"
#include "base/files/hdf5_library.h"
#include "base/files/sandbox.h"

namespace tessel::files {
namespace {

Hdf5Id packed_type(const Type& type);

Hdf5Id boolean_type() {
  Hdf5Id type(hdf5().H5Tenum_create(*hdf5().H5T_STD_I8LE_g));
  for (const std::int8_t value : {0, 1})
    hdf5().H5Tenum_insert(type, value ? "TRUE" : "FALSE", &value);
  return type;
}

Hdf5Id compound_type(const Type& tuple) {
  Hdf5Id type(hdf5().H5Tcreate(H5T_COMPOUND, packed_bytes(element_of(tuple))));
  std::size_t offset = 0;
  for (std::size_t i = 0; i < tuple.fields.size(); ++i) {
    hdf5().H5Tinsert(type, field_name(tuple, i).c_str(), offset, packed_type(tuple.fields[i]));
    offset += packed_bytes(element_of(tuple.fields[i]));
  }
  return type;
}

Hdf5Id packed_type(const Type& type) {
  using Kind = Type::Kind;
  const auto& h5 = hdf5();
  if (type.kind == Kind::boolean) return boolean_type();
  if (type.is_integer())
    return Hdf5Id(h5.H5Tcopy(type.kind == Kind::i32 ? *h5.H5T_STD_I32LE_g : *h5.H5T_STD_I64LE_g));
  if (type.is_float())
    return Hdf5Id(h5.H5Tcopy(type.kind == Kind::f32 ? *h5.H5T_IEEE_F32LE_g : *h5.H5T_IEEE_F64LE_g));
  if (type.is_complex()) {
    const Type part{type.kind == Kind::c64 ? Kind::f32 : Kind::f64};
    return compound_type({.fields = {part, part}, .field_names = {"r", "i"}});
  }
  if (type.kind != Kind::small) return compound_type(type);
  const hsize_t length = type.length;
  return Hdf5Id(h5.H5Tarray_create2(packed_type(type.fields[0]), 1, &length));
}

Hdf5Id undated(hid_t list_class) {
  Hdf5Id list(hdf5().H5Pcreate(list_class));
  hdf5().H5Pset_obj_track_times(list, false);
  return list;
}

/// Other datasets are the user's data, so an existing file is added to, never replaced.
Hdf5Id open_draft(const std::string& draft) {
  const auto& h5 = hdf5();
  if (FileDescriptor::open(draft, O_RDONLY).size() == 0)
    return Hdf5Id(h5.H5Fcreate(draft.c_str(), kHdf5Truncate, undated(*h5.H5P_CLS_FILE_CREATE_ID_g),
                               hdf5_file_access()));
  return Hdf5Id(h5.H5Fopen(draft.c_str(), kHdf5ReadWrite, hdf5_file_access()),
                "the file that is already there to be HDF5");
}

/// False if the name leads into another file, or if the dataset has a second name.
bool is_only_name(hid_t file, const std::string& name, hid_t dataset) {
  H5L_info_t link;
  H5O_info_t of_file, of_dataset;
  return hdf5().H5Lget_info(file, name.c_str(), &link, H5P_DEFAULT) >= 0 &&
         hdf5().H5Oget_info2(file, &of_file, H5O_INFO_BASIC) >= 0 &&
         hdf5().H5Oget_info2(dataset, &of_dataset, H5O_INFO_BASIC) >= 0 &&
         link.type == H5L_TYPE_HARD && of_dataset.fileno == of_file.fileno && of_dataset.rc == 1;
}

void fill_with_zeros(const FileDescriptor& file, std::int64_t offset, std::int64_t bytes) {
  if (fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes) == 0) return;
  const Bytes zeros(1 << 20);
  for (std::int64_t done = 0; done < bytes; done += zeros.size())
    file.write_at(offset + done, std::span(zeros).first(std::min(bytes - done, std::ssize(zeros))));
}

/// The offset of a dataset that can be overwritten where it lies. Reusing it is what makes a second
/// writing give the same bytes as the first.
std::optional<haddr_t> reusable(hid_t file, const std::string& name, hid_t type,
                                const std::vector<hsize_t>& shape) {
  const auto& h5 = hdf5();
  const Hdf5Id dataset(h5.H5Dopen2(file, name.c_str(), H5P_DEFAULT), name + " to be a dataset");
  std::vector<hsize_t> found(H5S_MAX_RANK);
  found.resize(hdf5_check(
      h5.H5Sget_simple_extent_dims(Hdf5Id(h5.H5Dget_space(dataset)), found.data(), nullptr),
      "a shape"));
  const haddr_t offset = h5.H5Dget_offset(dataset);
  if (found != shape || h5.H5Tequal(Hdf5Id(h5.H5Dget_type(dataset)), type) <= 0 ||
      offset == HADDR_UNDEF || !is_only_name(file, name, dataset))
    return std::nullopt;
  return offset;
}

void map_pieces(hid_t creation, const std::vector<hsize_t>& shape,
                const std::vector<Piece>& pieces) {
  const auto& h5 = hdf5();
  for (const auto& [path, box] : pieces) {
    std::vector<hsize_t> begin(shape.size(), 0),
        count = shape;  // Small arrays' dimensions are whole.
    std::ranges::copy(box.begin, begin.begin());
    std::ranges::copy(box.count, count.begin());
    const Hdf5Id whole(h5.H5Screate_simple(int(shape.size()), shape.data(), nullptr));
    const Hdf5Id part(h5.H5Screate_simple(int(count.size()), count.data(), nullptr));
    h5.H5Sselect_hyperslab(whole, H5S_SELECT_SET, begin.data(), nullptr, count.data(), nullptr);
    std::string pattern;
    for (const char letter : path) pattern.append(letter == '%' ? 2 : 1, letter);
    hdf5_check(h5.H5Pset_virtual(creation, whole, pattern.c_str(), kPieceDataset, part),
               "to name a piece");
  }
}

haddr_t place_dataset(hid_t file, const std::string& name, const Declared& array,
                      const std::vector<Piece>& pieces) {
  const auto& h5 = hdf5();
  Shape extents = array.shape;
  const Type& item = unfold(array.element, extents);
  const std::vector<hsize_t> shape(extents.begin(), extents.end());
  const Hdf5Id type = packed_type(item);
  if (h5.H5Lexists(file, name.c_str(), H5P_DEFAULT) > 0) {
    if (const auto offset = reusable(file, name, type, shape); offset && pieces.empty())
      return *offset;
    hdf5_check(h5.H5Ldelete(file, name.c_str(), H5P_DEFAULT), "to replace " + name);
  }
  const Hdf5Id links(h5.H5Pcreate(*h5.H5P_CLS_LINK_CREATE_ID_g));
  h5.H5Pset_create_intermediate_group(links, true);
  const Hdf5Id creation = undated(*h5.H5P_CLS_DATASET_CREATE_ID_g);
  if (pieces.empty()) {
    h5.H5Pset_alloc_time(creation, H5D_ALLOC_TIME_EARLY);
    h5.H5Pset_fill_time(creation, H5D_FILL_TIME_NEVER);
  } else {
    // Other programs read a missing piece as the fill value, so that should not look like a result.
    const Bytes all_ones(h5.H5Tget_size(type), std::byte{0xff});  // NaN, or -1.
    if (item.kind != Type::Kind::boolean) h5.H5Pset_fill_value(creation, type, all_ones.data());
    map_pieces(creation, shape, pieces);
  }
  const Hdf5Id space(h5.H5Screate_simple(int(shape.size()), shape.data(), nullptr));
  return h5.H5Dget_offset(
      Hdf5Id(h5.H5Dcreate2(file, name.c_str(), type, space, links, creation, H5P_DEFAULT),
             "to create the dataset " + name));
}

}  // namespace

std::string dataset_to_write(const Location& output, const Declared& array) {
  for (const std::string* name : {&output.dataset, &output.name, &array.name})
    if (!name->empty()) return *name;
  return "data";
}

std::int64_t start_hdf5(const std::string& draft, const Location& output, const Declared& array,
                        const std::vector<Piece>& pieces) {
  const std::int64_t bytes = volume(array.shape) * packed_bytes(element_of(array.element));
  hdf5();  // Loaded once, and not by each child.
  Sandbox library(kHdf5Name, [&](std::string_view) {
    const Hdf5Id file = open_draft(draft);
    const auto offset =
        std::int64_t(place_dataset(file, dataset_to_write(output, array), array, pieces));
    if (hdf5().H5Fflush(file, H5F_SCOPE_LOCAL) < 0) throw_errno("cannot write " + draft);
    return std::to_string(offset);
  });
  const std::int64_t offset = std::stoll(std::string(library.ask("")));
  if (bytes == 0 || !pieces.empty()) return 0;
  fill_with_zeros(FileDescriptor::open(draft, O_WRONLY), offset, bytes);
  return offset;
}

}  // namespace tessel::files
