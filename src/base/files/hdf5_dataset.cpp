#include "base/files/hdf5_dataset.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/files/source.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;
using Kind = Number::Kind;

Element element_of_native(hid_t type);

Element compound_element(hid_t type) {
  const auto& h5 = hdf5();
  Element record{.bytes = h5.H5Tget_size(type)};
  for (int i = 0; i < h5.H5Tget_nmembers(type); ++i) {
    const std::unique_ptr<char, decltype(h5.H5free_memory)> name(h5.H5Tget_member_name(type, i),
                                                                 h5.H5free_memory);
    record.add(name ? name.get() : "", element_of_native(Hdf5Id(h5.H5Tget_member_type(type, i))),
               h5.H5Tget_member_offset(type, i));
  }
  const auto& parts = record.fields;
  const bool is_complex = parts.size() == 2 && parts[0].name == "r" && parts[1].name == "i" &&
                          parts[0].number == Number{Kind::real, int(record.bytes / 2)} &&
                          parts[1].number == parts[0].number;
  return is_complex ? Element::of({Kind::complex, int(record.bytes)}) : record;
}

Element array_element(hid_t type) {
  hsize_t extents[H5S_MAX_RANK];
  Element item = element_of_native(Hdf5Id(hdf5().H5Tget_super(type)));
  for (int d = hdf5().H5Tget_array_dims2(type, extents); d-- > 0;) item = item.repeated(extents[d]);
  return item;
}

/// What is not a number, such as text, has a size but no fields.
Element element_of_native(hid_t type) {
  const auto& h5 = hdf5();
  const int bytes = int(h5.H5Tget_size(type));
  switch (h5.H5Tget_class(type)) {
    case H5T_INTEGER:
      return Element::of({h5.H5Tget_sign(type) ? Kind::integer : Kind::natural, bytes});
    case H5T_FLOAT:
      return Element::of({Kind::real, bytes});
    case H5T_ENUM:
      return element_of_native(Hdf5Id(h5.H5Tget_super(type)));
    case H5T_COMPOUND:
      return compound_element(type);
    case H5T_ARRAY:
      return array_element(type);
    default:
      return {.bytes = std::size_t(bytes)};
  }
}

std::vector<std::string> datasets_in(hid_t file) {
  std::vector<std::string> names;
  const auto note = [](hid_t group, const char* name, const H5L_info_t*, void* found) {
    const hid_t object = hdf5().H5Oopen(group, name, H5P_DEFAULT);
    if (object >= 0 && hdf5().H5Iget_type(Hdf5Id(object)) == H5I_DATASET)
      static_cast<std::vector<std::string>*>(found)->push_back(name);
    return herr_t{0};
  };
  hdf5_check(hdf5().H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &names), "a sound HDF5 file");
  return names;
}

/// Whether it only labels a dimension of other datasets, as NetCDF's coordinates do.
bool is_scale(hid_t file, const std::string& name) {
  return hdf5().H5Aexists_by_name(file, name.c_str(), "REFERENCE_LIST", H5P_DEFAULT) > 0;
}

/// Where the library looks for a file that another names: see its manual on H5Pset_virtual.
std::vector<std::string> places_of(const fs::path& file, const fs::path& named_by) {
  if (file == ".") return {named_by};
  const fs::path directory = named_by.parent_path(),
                 relative = file.is_absolute() ? file.filename() : file;
  return {directory / file, directory / relative, relative};
}

Hdf5Id open_dataset(hid_t file, const Location& location, std::vector<std::string>* linked) {
  const Hdf5Id access(hdf5().H5Pcreate(*hdf5().H5P_CLS_DATASET_ACCESS_ID_g));
  const auto note = [](const char* parent, const char*, const char* child, const char*, unsigned*,
                       hid_t, void* list) {
    std::ranges::copy(places_of(child, parent),
                      std::back_inserter(*static_cast<std::vector<std::string>*>(list)));
    return herr_t{0};
  };
  hdf5().H5Pset_elink_cb(access, note, linked);
  const std::string& wanted = location.dataset.empty() ? location.name : location.dataset;
  const hid_t direct = hdf5().H5Dopen2(file, wanted.c_str(), access);
  if (direct >= 0 || !linked->empty())
    return Hdf5Id(direct, "the link " + wanted + " to lead to a dataset");
  std::vector<std::string> names = datasets_in(file);
  if (location.dataset.empty())
    std::erase_if(names, [&](const std::string& name) { return is_scale(file, name); });
  return Hdf5Id(hdf5().H5Dopen2(file, choose_dataset(location, names).c_str(), access));
}

/// A name that the library gives by filling a buffer.
template <class Getter, class... Arguments>
std::string name_from(Getter get, Arguments... arguments) {
  std::string name(hdf5_check(get(arguments..., nullptr, 0), "a name"), '\0');
  get(arguments..., name.data(), name.size() + 1);
  return name;
}

bool source_exists(const fs::path& virtual_file, const fs::path& file, const std::string& dataset) {
  const char* prefix = std::getenv("HDF5_VDS_PREFIX");
  if (prefix && *prefix)
    return true;  // The library has more rules for that than are worth copying.
  for (const std::string& path : places_of(file, virtual_file)) {
    const hid_t opened = hdf5().H5Fopen(path.c_str(), kHdf5ReadOnly, hdf5_file_access());
    if (opened < 0) continue;
    const hid_t found = hdf5().H5Dopen2(Hdf5Id(opened), dataset.c_str(), H5P_DEFAULT);
    return found >= 0 && Hdf5Id(found) >= 0;
  }
  return false;
}

std::vector<Piece> sources_of(hid_t creation, int rank) {
  const auto& h5 = hdf5();
  std::size_t count = 0;
  h5.H5Pget_virtual_count(creation, &count);
  std::vector<Piece> sources(count);
  for (std::size_t i = 0; i < count; ++i) {
    hsize_t first[H5S_MAX_RANK], last[H5S_MAX_RANK];
    const bool is_bounded =
        h5.H5Sget_select_bounds(Hdf5Id(h5.H5Pget_virtual_vspace(creation, i)), first, last) >= 0;
    for (int d = 0; d < rank; ++d) {
      const bool is_known = is_bounded && last[d] < INT64_MAX;
      sources[i].box.begin.push_back(is_known ? first[d] : 0);
      sources[i].box.count.push_back(is_known ? last[d] - first[d] + 1 : INT64_MAX);
    }
    sources[i].path = name_from(h5.H5Pget_virtual_filename, creation, i);
  }
  return sources;
}

/// The library keeps every source open, and takes one that it cannot open for one that is missing.
void expect_spare_descriptor() {
  if (!FileDescriptor(open("/", O_RDONLY | O_CLOEXEC)))
    throw Malformed(
        "it is a virtual dataset of more files than may be open at once. Raise `ulimit -n`, or use "
        "more processes");
}

bool overlap(const Box& a, const Box& b) {
  for (std::size_t d = 0; d < a.begin.size(); ++d)
    if (a.begin[d] - b.begin[d] >= b.count[d] || b.begin[d] - a.begin[d] >= a.count[d])
      return false;
  return true;
}

}  // namespace

Hdf5Dataset::Hdf5Dataset(const Location& location, bool unpack)
    : file_(hdf5().H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()),
            "a whole HDF5 or NetCDF-4 file"),
      dataset_(open_dataset(file_, location, &linked_files_)),
      creation_(hdf5().H5Dget_create_plist(dataset_)),
      space_(hdf5().H5Dget_space(dataset_)),
      type_(hdf5().H5Tget_native_type(Hdf5Id(hdf5().H5Dget_type(dataset_)), H5T_DIR_ASCEND)) {
  if (hdf5().H5Sget_simple_extent_type(space_) == H5S_NULL)
    throw Malformed("expected an array, but found a dataset with no shape");
  hsize_t extents[H5S_MAX_RANK];
  const auto rank = hdf5().H5Sget_simple_extent_dims(space_, extents, nullptr);
  shape_.assign(extents, extents + hdf5_check(rank, "a shape"));
  if (std::ranges::any_of(shape_, [](std::int64_t extent) { return extent < 0; }))
    throw Malformed("expected a shape, but found an extent of 2^63 or more");
  note_other_files();
  element_ = element_of_native(type_);
  if (unpack && !element_.is_record()) packing_ = packing_of(dataset_, element_.fields[0].number);
  if (is_bare_dimension(dataset_))
    throw Malformed("expected a variable, but found a NetCDF dimension that has no values");
  if (!element_.is_record() && element_.fields[0].number.kind == Kind::integer &&
      is_netcdf(location) && is_unsigned(dataset_))
    element_.fields[0].number.kind = Kind::natural;
  if (packing_) element_ = Element::of({Kind::real, sizeof(double)});
}

void Hdf5Dataset::note_other_files() {
  const auto& h5 = hdf5();
  if (h5.H5Pget_layout(creation_) == H5D_VIRTUAL)
    unseen_sources_ = sources_of(creation_, int(shape_.size()));
  for (const Piece& source : unseen_sources_)
    if (source.path != ".")
      std::ranges::copy(places_of(source.path, name_from(h5.H5Fget_name, hid_t{dataset_})),
                        std::back_inserter(linked_files_));
  for (int i = 0; i < h5.H5Pget_external_count(creation_); ++i) {
    char name[PATH_MAX] = {};
    h5.H5Pget_external(creation_, i, sizeof name - 1, name, nullptr, nullptr);
    linked_files_.push_back(name);
  }
}

/// The library would read a missing source as the fill value, without a word.
void Hdf5Dataset::expect_sources(const Box& box) {
  for (std::size_t i = 0; i < unseen_sources_.size(); ++i) {
    if (unseen_sources_[i].path.empty() || !overlap(unseen_sources_[i].box, box)) continue;
    const std::string file = std::exchange(unseen_sources_[i].path, "");
    const std::string name = name_from(hdf5().H5Pget_virtual_dsetname, hid_t{creation_}, i);
    const bool is_pattern = (file + name).find('%') != std::string::npos;
    expect_spare_descriptor();
    if (!is_pattern && !source_exists(name_from(hdf5().H5Fget_name, hid_t{dataset_}), file, name))
      throw Malformed(fmt::format("expected {}:{}, a part of this virtual dataset, but found none",
                                  file, name));
  }
}

std::string Hdf5Dataset::read(const Box& box) {
  expect_sources(box);
  const auto& h5 = hdf5();
  const std::vector<hsize_t> begin(box.begin.begin(), box.begin.end());
  const std::vector<hsize_t> count(box.count.begin(), box.count.end());
  if (!shape_.empty())
    h5.H5Sselect_hyperslab(space_, H5S_SELECT_SET, begin.data(), nullptr, count.data(), nullptr);
  const Hdf5Id packed(h5.H5Screate_simple(int(count.size()), count.data(), nullptr));
  std::string bytes(volume(box.count) * element_.bytes, '\0');
  const hid_t type = packing_ ? *h5.H5T_IEEE_F64LE_g : hid_t{type_};
  hdf5_check(h5.H5Dread(dataset_, type, packed, space_, H5P_DEFAULT, bytes.data()),
             "readable data");
  if (!unseen_sources_.empty()) expect_spare_descriptor();
  if (packing_)
    for (double& value : std::span(reinterpret_cast<double*>(bytes.data()), volume(box.count)))
      value = packing_->unpack(value);
  return bytes;
}

}  // namespace tessel::files
