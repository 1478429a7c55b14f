#include "base/files/hdf5/library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/elements.h"
#include "base/files/hdf5/chunks.h"
#include "base/files/hdf5/gate.h"

namespace tessel::files {
namespace {

Hdf5Library load() {
  const auto must = [](void* found) {
    if (found) return found;
    throw UserError(fmt::format("HDF5 files need the HDF5 library: {}", dlerror()));
  };
  // Many cluster file systems have no locks, and hdf5/turn.h does the locking. Only this way of
  // saying so reaches a virtual dataset's sources, which would otherwise seem to be missing.
  setenv("HDF5_USE_FILE_LOCKING", "FALSE", /*overwrite=*/1);
  void* const handle = must(dlopen(TESSEL_HDF5_SONAME, RTLD_NOW | RTLD_LOCAL));
  Hdf5Library library;
#define TESSEL_FIND(name) \
  library.name = reinterpret_cast<decltype(library.name)>(must(dlsym(handle, #name)));
  TESSEL_HDF5_FUNCTIONS(TESSEL_FIND)
  TESSEL_HDF5_CONSTANTS(TESSEL_FIND)
#undef TESSEL_FIND
  hdf5_gate::install(handle);
  library.H5open();
  library.H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // It would print every error's stack.
  register_lzf(library);
  return library;
}

struct Failure {
  std::string reason = "an error";  // The innermost.
  int disk_error = 0;
};

/// The library tells of a failed system call only in its text.
herr_t note_failure(unsigned depth, const H5E_error2_t* error, void* data) {
  Failure& failure = *static_cast<Failure*>(data);
  const std::string_view text = error->desc ? error->desc : "";
  if (depth == 0 && !text.empty()) failure.reason = text;
  constexpr std::string_view kLabel = "errno = ";
  if (const std::size_t at = text.rfind(kLabel); at != text.npos)
    if (const int number = std::atoi(&text[at] + kLabel.size()); is_trouble(number))
      failure.disk_error = number;
  return 0;
}

herr_t admit_link(const char* parent, const char*, const char* child, const char*, unsigned* flags,
                  hid_t, void*) noexcept try {
  *flags = kHdf5ReadOnly;
  if (hdf5_gate::follow(hdf5_gate::Naming::link, child, parent)) return 0;
  return -1;
} catch (const std::exception&) {
  hdf5_gate::note_refusal();
  return -1;
}

/// The library's reason for what it last failed to do. Throws if that is no fault of the file's.
std::string reason_for_failure() {
  Failure failure;
  hdf5().H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, note_failure, &failure);
  if (failure.disk_error)
    throw WorldError(
        fmt::format("cannot read or write an HDF5 file: {}", std::strerror(failure.disk_error)));
  if (failure.reason.find("version") != std::string::npos)
    throw Malformed(
        fmt::format("it is in a newer version of HDF5's format than this library ({}.{}) reads, or "
                    "else damaged: {}. Write it again without libver=\"latest\", or convert it "
                    "with a newer `h5repack --high=2`",
                    H5_VERS_MAJOR, H5_VERS_MINOR, failure.reason));
  return failure.reason;
}

}  // namespace

const Hdf5Library& hdf5() {
  static const Hdf5Library library = load();
  return library;
}

std::int64_t hdf5_check(std::int64_t result, std::string_view expected) {
  hdf5_gate::throw_if_refused();
  if (result >= 0) return result;
  throw Malformed(fmt::format("expected {}, but HDF5 found: {}", expected, reason_for_failure()));
}

Hdf5Id hdf5_file_access() {
  Hdf5Id access(hdf5().H5Pcreate(*hdf5().H5P_CLS_FILE_ACCESS_ID_g));
  hdf5().H5Pset_cache(access, 0, 10007, 64 << 20, 0.75);
  return access;
}

std::optional<Hdf5Id> find_dataset(hid_t file, const std::string& name) {
  const Hdf5Id access(hdf5().H5Pcreate(*hdf5().H5P_CLS_DATASET_ACCESS_ID_g));
  hdf5().H5Pset_elink_cb(access, admit_link, nullptr);
  const hid_t dataset = hdf5().H5Dopen2(file, name.c_str(), access);
  hdf5_gate::throw_if_refused();
  if (dataset >= 0) return Hdf5Id(dataset);
  reason_for_failure();
  return std::nullopt;
}

bool has_fill_value(hid_t creation) {
  H5D_fill_value_t fill;
  return hdf5().H5Pfill_value_defined(creation, &fill) >= 0 && fill == H5D_FILL_VALUE_USER_DEFINED;
}

Hdf5Id make_space(const Shape& shape, const hsize_t* limits) {
  const std::vector<hsize_t> extents(shape.begin(), shape.end());
  return Hdf5Id(hdf5().H5Screate_simple(int(extents.size()), extents.data(), limits), "a shape");
}

Shape extents_of(hid_t space) {
  hsize_t extents[H5S_MAX_RANK];
  const auto rank =
      hdf5_check(hdf5().H5Sget_simple_extent_dims(space, extents, nullptr), "a shape");
  const Shape shape(extents, extents + rank);
  if (std::ranges::any_of(shape, [](std::int64_t extent) { return extent < 0; }))
    throw Malformed("expected a shape, but found an extent of 2^63 or more");
  return shape;
}

std::vector<hsize_t> limits_of(hid_t space) {
  std::vector<hsize_t> limits(H5S_MAX_RANK);
  limits.resize(
      hdf5_check(hdf5().H5Sget_simple_extent_dims(space, nullptr, limits.data()), "a shape"));
  return limits;
}

void select(hid_t space, const Box& box, H5S_seloper_t how) {
  if (box.count.empty()) return;
  const std::vector<hsize_t> begin(box.begin.begin(), box.begin.end());
  const std::vector<hsize_t> count(box.count.begin(), box.count.end());
  hdf5_check(hdf5().H5Sselect_hyperslab(space, how, begin.data(), nullptr, count.data(), nullptr),
             "a selection");
}

}  // namespace tessel::files
