// The HDF5 library, loaded on first use. Linking it would load some thirty further libraries into
// every process, and triple the time that one takes to start (journal/array-files.md).
#pragma once

#include <hdf5.h>

#include <string>
#include <string_view>
#include <utility>

namespace tessel::files {

// clang-format off
#define TESSEL_HDF5_FUNCTIONS(X)                                                                   \
  X(H5open) X(H5free_memory) X(H5Eset_auto2) X(H5Ewalk2) X(H5Idec_ref) X(H5Iget_type)              \
  X(H5Fopen) X(H5Fcreate) X(H5Fflush) X(H5Oopen) X(H5Ldelete) X(H5Lexists) X(H5Lvisit)             \
  X(H5Pcreate) X(H5Pset_file_locking) X(H5Pset_cache) X(H5Pset_alloc_time) X(H5Pset_fill_time)     \
  X(H5Pset_obj_track_times) X(H5Pset_create_intermediate_group) X(H5Lget_info)                      \
  X(H5Dopen2) X(H5Dcreate2) X(H5Dread) X(H5Dget_space) X(H5Dget_type) X(H5Dget_offset)             \
  X(H5Oget_info2) X(H5Screate_simple) X(H5Sselect_hyperslab) X(H5Sget_simple_extent_dims)          \
  X(H5Sget_simple_extent_type) X(H5Tget_native_type) X(H5Tget_class) X(H5Tget_size) X(H5Tget_sign) \
  X(H5Tget_super) X(H5Tget_nmembers) X(H5Tget_member_name) X(H5Tget_member_type)                   \
  X(H5Tget_member_offset) X(H5Tget_array_dims2) X(H5Tcreate) X(H5Tcopy) X(H5Tinsert) X(H5Tequal)   \
  X(H5Tenum_create) X(H5Tenum_insert) X(H5Tarray_create2) X(H5Aexists_by_name) X(H5Aopen)          \
  X(H5Aread) X(H5Aget_space) X(H5Aget_type) X(H5Sget_simple_extent_npoints)                    \
  X(H5Dget_create_plist) X(H5Pget_layout) X(H5Pget_external_count) X(H5Pset_elink_cb)              \
  X(H5Pget_virtual_count) X(H5Pget_virtual_filename) X(H5Pget_virtual_dsetname) X(H5Fget_name) \
  X(H5Tis_variable_str) X(H5Pset_virtual) X(H5Pset_fill_value) X(H5Pget_virtual_vspace)            \
  X(H5Sget_select_bounds) X(H5Pget_external)
#define TESSEL_HDF5_CONSTANTS(X)                                                                   \
  X(H5P_CLS_FILE_ACCESS_ID_g) X(H5P_CLS_FILE_CREATE_ID_g) X(H5P_CLS_DATASET_CREATE_ID_g)           \
  X(H5P_CLS_LINK_CREATE_ID_g) X(H5T_STD_I8LE_g) X(H5T_STD_I32LE_g) X(H5T_STD_I64LE_g)              \
  X(H5T_IEEE_F32LE_g) X(H5T_IEEE_F64LE_g) X(H5P_CLS_DATASET_ACCESS_ID_g)
// clang-format on

struct Hdf5Library {
#define TESSEL_DECLARE(name) decltype(&::name) name;
  TESSEL_HDF5_FUNCTIONS(TESSEL_DECLARE)
  TESSEL_HDF5_CONSTANTS(TESSEL_DECLARE)
#undef TESSEL_DECLARE
};

constexpr char kHdf5Name[] = "the HDF5 library";

/// Throws a UserError if the library is not installed.
const Hdf5Library& hdf5();

/// H5F_ACC_RDONLY and the like are macros that call the library.
constexpr unsigned kHdf5ReadOnly = 0, kHdf5ReadWrite = 1, kHdf5Truncate = 2;

/// If `result` is negative, throws Malformed with `expected` and the library's reason.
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

 private:
  hid_t id_;
};

/// Without locks, which many cluster file systems lack, and with room to cache a few large chunks.
Hdf5Id hdf5_file_access();

}  // namespace tessel::files
