#include "base/files/hdf5_library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include "base/errors.h"
#include "base/files/elements.h"

namespace tessel::files {
namespace {

Hdf5Library load() {
  const auto must = [](void* found) {
    if (found) return found;
    throw UserError(fmt::format("HDF5 files need the HDF5 library: {}", dlerror()));
  };
  void* const handle = must(dlopen(TESSEL_HDF5_SONAME, RTLD_NOW | RTLD_LOCAL));
  Hdf5Library library;
#define TESSEL_FIND(name) \
  library.name = reinterpret_cast<decltype(library.name)>(must(dlsym(handle, #name)));
  TESSEL_HDF5_FUNCTIONS(TESSEL_FIND)
  TESSEL_HDF5_CONSTANTS(TESSEL_FIND)
#undef TESSEL_FIND
  library.H5open();
  return library;
}

}  // namespace

const Hdf5Library& hdf5() {
  static const Hdf5Library library = load();
  // Each thread has its own setting, which by default prints every error's whole stack.
  [[maybe_unused]] thread_local const herr_t quiet =
      library.H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return library;
}

std::int64_t hdf5_check(std::int64_t result, std::string_view expected) {
  if (result >= 0) return result;
  std::string reason = "an error";
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) {
    if (depth == 0 && error->desc) *static_cast<std::string*>(text) = error->desc;
    return herr_t{0};
  };
  hdf5().H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &reason);
  throw Malformed(fmt::format("expected {}, but HDF5 found: {}", expected, reason));
}

Hdf5Id hdf5_file_access() {
  Hdf5Id access(hdf5().H5Pcreate(*hdf5().H5P_CLS_FILE_ACCESS_ID_g));
  hdf5().H5Pset_file_locking(access, false, true);
  hdf5().H5Pset_cache(access, 0, 10007, 64 << 20, 0.75);
  return access;
}

}  // namespace tessel::files
