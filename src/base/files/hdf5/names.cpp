#include "base/files/hdf5/names.h"

#include <algorithm>
#include <filesystem>

#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/objects.h"
#include "base/files/sandbox.h"
#include "base/files/write_table.h"

namespace tessel::files {
namespace {

constexpr int kMostLinks = 16;  // The library follows no more.

/// Follows no link to another file.
std::optional<Hdf5Id> open_within(hid_t file, const std::string& name) {
  const Hdf5Id access(hdf5().H5Pcreate(*hdf5().H5P_CLS_DATASET_ACCESS_ID_g));
  const auto stop = [](const char*, const char*, const char*, const char*, unsigned*, hid_t,
                       void*) { return herr_t{-1}; };
  hdf5().H5Pset_elink_cb(access, stop, nullptr);
  const hid_t object = hdf5().H5Oopen(file, name.c_str(), access);
  Sandbox::note_progress();
  return object < 0 ? std::nullopt : std::optional(Hdf5Id(object));
}

/// Equal for two handles of one object.
std::pair<unsigned long, haddr_t> identity_of(hid_t object) {
  H5O_info_t info;
  hdf5_check(hdf5().H5Oget_info2(object, &info, H5O_INFO_BASIC), "a sound dataset");
  return {info.fileno, info.addr};
}

/// The last group on its path that exists, and the rest of the path.
auto entry_in(hid_t file, const std::string& name) {
  const std::filesystem::path whole = full_name(name);
  for (auto path = whole.parent_path(); path.has_relative_path(); path = path.parent_path())
    if (const std::optional<Hdf5Id> group = open_within(file, path))
      return std::pair(identity_of(*group), whole.lexically_relative(path));
  return std::pair(identity_of(file), whole.relative_path());
}

/// Empty unless it is a soft link.
std::filesystem::path target_of_link(hid_t file, const std::filesystem::path& name) {
  const std::optional<Hdf5Id> group = open_within(file, name.parent_path());
  H5L_info_t link;
  if (!group || hdf5().H5Lget_info(*group, name.filename().c_str(), &link, H5P_DEFAULT) < 0 ||
      link.type != H5L_TYPE_SOFT)
    return {};
  std::vector<char> target(link.u.val_size + 1);
  hdf5().H5Lget_val(*group, name.filename().c_str(), target.data(), link.u.val_size, H5P_DEFAULT);
  return full_name(name.parent_path() / target.data());
}

}  // namespace

std::string name_behind_links(hid_t file, std::string name) {
  for (int links = 0; links < kMostLinks; ++links) {
    const std::string target = target_of_link(file, full_name(name));
    if (target.empty()) break;
    name = target;
  }
  return name;
}

std::vector<std::string> names_of_one_entry(const Location& location,
                                            const std::vector<std::string>& names) {
  hdf5_gate::admit(location.path);
  const Hdf5Id file(hdf5().H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  std::filesystem::path name = full_name(location.dataset);
  for (int links = 0; links <= kMostLinks && !name.empty(); ++links) {
    const auto entry = entry_in(file, name);
    std::vector<std::string> found;
    std::ranges::copy_if(names, std::back_inserter(found), [&](const std::string& other) {
      return full_name(other).ends_with(name.filename().string()) && entry_in(file, other) == entry;
    });
    if (!found.empty()) return found;
    name = target_of_link(file, name);
  }
  return {};
}

}  // namespace tessel::files
