// The HDF5 library, loaded on first use, and only in its Sandbox. Linking it would load some thirty
// further libraries into every process, and triple the time that one takes to start
// (journal/array-files.md).
#pragma once

#include <hdf5.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/files/shapes.h"

namespace tessel::files {

// clang-format off
#define TESSEL_HDF5_FUNCTIONS(X)                                                                   \
  X(H5Acreate2) X(H5Adelete) X(H5Aexists) X(H5Aget_space) X(H5Aget_type) X(H5Aiterate2) X(H5Aopen) \
  X(H5Aread) X(H5Awrite) X(H5Dcreate2) X(H5Dflush) X(H5Dget_chunk_storage_size)                    \
  X(H5Dget_create_plist) X(H5Dget_num_chunks) X(H5Dget_offset) X(H5Dget_space)                     \
  X(H5Dget_storage_size) X(H5Dget_type) X(H5Dopen2) X(H5Dread) X(H5Dread_chunk) X(H5Dwrite)        \
  X(H5Eset_auto2) X(H5Ewalk2) X(H5Fclose) X(H5Fcreate) X(H5Fflush) X(H5Fget_filesize)              \
  X(H5Fget_name) X(H5Fis_hdf5) X(H5Fopen) X(H5Idec_ref) X(H5Iget_file_id) X(H5Iget_type)           \
  X(H5Ldelete) X(H5Lexists) X(H5Lget_info) X(H5Lvisit) X(H5Oget_info2) X(H5Oopen) X(H5Pcreate)     \
  X(H5Pfill_value_defined) X(H5Pget_chunk) X(H5Pget_chunk_opts) X(H5Pget_external)                 \
  X(H5Pget_external_count) X(H5Pget_fill_value) X(H5Pget_filter2) X(H5Pget_layout)                 \
  X(H5Pget_nfilters) X(H5Pget_virtual_count) X(H5Pget_virtual_dsetname) X(H5Pget_virtual_filename) \
  X(H5Pget_virtual_srcspace) X(H5Pget_virtual_vspace) X(H5Pset_alloc_time)                         \
  X(H5Pset_attr_creation_order) X(H5Pset_cache) X(H5Pset_chunk)                                    \
  X(H5Pset_create_intermediate_group) X(H5Pset_elink_cb)                    \
  X(H5Pset_fill_time) X(H5Pset_fill_value) X(H5Pset_filter) X(H5Pset_obj_track_times)              \
  X(H5Pset_virtual) X(H5Rcreate) X(H5Rdereference2) X(H5Screate_simple) X(H5Sextent_copy)          \
  X(H5Sget_regular_hyperslab) X(H5Sget_select_bounds) X(H5Sget_select_npoints)                     \
  X(H5Sget_select_type) X(H5Sget_simple_extent_dims) X(H5Sget_simple_extent_ndims)                 \
  X(H5Sget_simple_extent_npoints) X(H5Sget_simple_extent_type) X(H5Sis_regular_hyperslab)          \
  X(H5Sselect_hyperslab) X(H5Sselect_intersect_block) X(H5Sselect_project_intersection)            \
  X(H5Sselect_valid) X(H5Tarray_create2) X(H5Tconvert) X(H5Tcopy) X(H5Tcreate) X(H5Tdetect_class)  \
  X(H5Tenum_create) X(H5Tenum_insert) X(H5Tequal) X(H5Tget_array_dims2) X(H5Tget_class)            \
  X(H5Tget_member_name) X(H5Tget_member_offset) X(H5Tget_member_type) X(H5Tget_native_type)        \
  X(H5Tget_nmembers) X(H5Tget_sign) X(H5Tget_size) X(H5Tget_super) X(H5Tinsert)                    \
  X(H5Tis_variable_str) X(H5Tset_size) X(H5Zfilter_avail) X(H5Zregister) X(H5allocate_memory)      \
  X(H5Tset_norm) X(H5Tcommit2) X(H5Pset_type_conv_cb) X(H5Literate) X(H5free_memory) X(H5open)     \
  X(H5Dset_extent) X(H5Tget_order) X(H5Iget_name)                                                  \
  X(H5Lget_val) X(H5Tget_member_value) X(H5Tvlen_create)
#define TESSEL_HDF5_CONSTANTS(X)                                                                   \
  X(H5P_CLS_DATASET_ACCESS_ID_g) X(H5P_CLS_DATASET_CREATE_ID_g) X(H5P_CLS_FILE_ACCESS_ID_g)        \
  X(H5P_CLS_FILE_CREATE_ID_g) X(H5P_CLS_LINK_CREATE_ID_g) X(H5T_C_S1_g) X(H5T_IEEE_F32LE_g)        \
  X(H5T_IEEE_F64LE_g) X(H5T_NATIVE_LDOUBLE_g) X(H5T_STD_I32LE_g) X(H5T_STD_I64LE_g)                \
  X(H5T_STD_I8LE_g) X(H5P_CLS_DATATYPE_CREATE_ID_g) X(H5P_CLS_DATASET_XFER_ID_g) X(H5T_STD_REF_OBJ_g)
// clang-format on

struct Hdf5Library {
#define TESSEL_DECLARE(name) decltype(&::name) name;
  TESSEL_HDF5_FUNCTIONS(TESSEL_DECLARE)
  TESSEL_HDF5_CONSTANTS(TESSEL_DECLARE)
#undef TESSEL_DECLARE
};

/// Throws a UserError if the library is not installed.
const Hdf5Library& hdf5();

/// H5F_ACC_RDONLY and the like are macros that call the library.
constexpr unsigned kHdf5ReadOnly = 0, kHdf5ReadWrite = 1, kHdf5Truncate = 2;

/// If `result` is negative, throws Malformed with `expected` and the library's reason; or a
/// WorldError, if the disk is to blame. Also throws what the gate refused (hdf5/gate.h).
std::int64_t hdf5_check(std::int64_t result, std::string_view expected);

/// Owns a file, dataset, type, dataspace or property list.
class Hdf5Id {
 public:
  explicit Hdf5Id(hid_t id, std::string_view expected = "a sound HDF5 file")
      : id_(hdf5_check(id, expected)) {}
  Hdf5Id(Hdf5Id&& other) noexcept : id_(std::exchange(other.id_, -1)) {}
  ~Hdf5Id() {
    if (id_ >= 0) hdf5().H5Idec_ref(id_);
  }
  operator hid_t() const { return id_; }
  hid_t release() { return std::exchange(id_, -1); }

 private:
  hid_t id_;
};

/// With room to cache a few large chunks.
Hdf5Id hdf5_file_access();

/// Nothing if there is no such dataset. External links are followed as the gate allows.
std::optional<Hdf5Id> find_dataset(hid_t file, const std::string& name);

bool has_fill_value(hid_t creation);

/// Dataspaces. The limits are how far each extent may grow.
Hdf5Id make_space(const Shape& shape, const hsize_t* limits = nullptr);
Shape extents_of(hid_t space);
std::vector<hsize_t> limits_of(hid_t space);
void select(hid_t space, const Box& box, H5S_seloper_t how = H5S_SELECT_SET);

}  // namespace tessel::files
