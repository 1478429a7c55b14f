#include "base/files/hdf5_names.h"

#include <filesystem>

#include "base/files/hdf5_gate.h"
#include "base/files/hdf5_objects.h"
#include "base/files/sandbox.h"
#include "base/files/write_table.h"

namespace tessel::files {
namespace {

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

/// The last group on its path that exists, and the rest of the path.
auto entry_in(hid_t file, const std::string& name) {
  const std::filesystem::path whole = full_name(name);
  for (auto path = whole.parent_path(); path.has_relative_path(); path = path.parent_path())
    if (const std::optional<Hdf5Id> group = open_within(file, path))
      return std::pair(identity_of(*group), whole.lexically_relative(path));
  return std::pair(identity_of(file), whole.relative_path());
}

}  // namespace

std::pair<unsigned long, haddr_t> identity_of(hid_t object) {
  H5O_info_t info;
  hdf5_check(hdf5().H5Oget_info2(object, &info, H5O_INFO_BASIC), "a sound dataset");
  return {info.fileno, info.addr};
}

std::vector<std::string> names_of_one_entry(const Location& location,
                                            std::vector<std::string> names) {
  hdf5_gate::admit(location.path);
  const Hdf5Id file(hdf5().H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  const auto entry = entry_in(file, location.dataset);
  std::erase_if(names, [&](const std::string& name) { return entry_in(file, name) != entry; });
  return names;
}

std::vector<std::string> names_of_fields(const Location& location) {
  const auto& h5 = hdf5();
  hdf5_gate::admit(location.path);
  const Hdf5Id file(h5.H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  const std::optional<Hdf5Id> dataset = find_dataset(file, location.dataset);
  if (!dataset) return {};
  const Hdf5Id type(h5.H5Dget_type(*dataset));
  std::vector<std::string> names;
  for (int i = 0; i < h5.H5Tget_nmembers(type); ++i) {
    char* const name = h5.H5Tget_member_name(type, i);
    names.emplace_back(name ? name : "");
    h5.H5free_memory(name);
  }
  return names;
}

void harden_other_names(hid_t file, const std::string& name, hid_t dataset) {
  const auto& h5 = hdf5();
  for (const std::string& other : links_in(file, /*only_hard=*/false)) {
    H5L_info_t link;
    if (h5.H5Lget_info(file, other.c_str(), &link, H5P_DEFAULT) < 0 || link.type != H5L_TYPE_SOFT)
      continue;
    const std::optional<Hdf5Id> object = open_within(file, other);
    if (!object || identity_of(*object) != identity_of(dataset) ||
        entry_in(file, other) == entry_in(file, name))
      continue;
    hdf5_check(h5.H5Ldelete(file, other.c_str(), H5P_DEFAULT), "to keep " + other);
    hdf5_check(h5.H5Olink(dataset, file, other.c_str(), H5P_DEFAULT, H5P_DEFAULT),
               "to keep " + other);
  }
}

}  // namespace tessel::files
