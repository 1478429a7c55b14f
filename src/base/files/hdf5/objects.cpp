#include "base/files/hdf5/objects.h"

#include <cstring>

#include "base/files/sandbox.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr char kSound[] = "sound attributes";

std::vector<std::string> attribute_names(hid_t object) {
  std::vector<std::string> names;
  const auto note = [](hid_t, const char* name, const H5A_info_t*, void* found) {
    static_cast<std::vector<std::string>*>(found)->push_back(name);
    return herr_t{0};
  };
  if (hdf5().H5Aiterate2(object, H5_INDEX_CRT_ORDER, H5_ITER_INC, nullptr, note, &names) >= 0)
    return names;
  names.clear();
  hdf5_check(hdf5().H5Aiterate2(object, H5_INDEX_NAME, H5_ITER_INC, nullptr, note, &names), kSound);
  return names;
}

bool holds_references(hid_t type) { return hdf5().H5Tdetect_class(type, H5T_REFERENCE) > 0; }

std::size_t count_of(hid_t space) {
  return hdf5_check(hdf5().H5Sget_simple_extent_npoints(space), "a shape");
}

/// Room for values. The size is the file's word, so it is not left to overflow.
Bytes room_for(hid_t type, hid_t space) {
  return Bytes(
      volume(Shape{std::int64_t(hdf5().H5Tget_size(type)), std::int64_t(count_of(space))}));
}

/// Whether `visit` changed any.
bool changes_references(hid_t type, Bytes& values, const ReferenceVisitor& visit) {
  bool has_changed = false;
  visit_references(type, values.data(), values.size() / hdf5().H5Tget_size(type),
                   [&](H5R_type_t kind, std::byte* reference) {
                     const auto before = from_bytes<hobj_ref_t>(reference);
                     visit(kind, reference);
                     has_changed |= from_bytes<hobj_ref_t>(reference) != before;
                   });
  return has_changed;
}

void visit_references_in(hid_t object, const ReferenceVisitor& visit) {
  const auto& h5 = hdf5();
  for (const std::string& name : attribute_names(object)) {
    const Hdf5Id stored(h5.H5Aopen(object, name.c_str(), H5P_DEFAULT), kSound);
    if (!holds_references(Hdf5Id(h5.H5Aget_type(stored)))) continue;
    Hdf5Attribute attribute = read_attribute(object, name);
    if (changes_references(attribute.type, attribute.value, visit))
      hdf5_check(h5.H5Awrite(stored, attribute.type, attribute.value.data()), kSound);
  }
  if (h5.H5Iget_type(object) != H5I_DATASET) return;
  const Hdf5Id type(h5.H5Dget_type(object));
  if (!holds_references(type)) return;
  Bytes values = room_for(type, Hdf5Id(h5.H5Dget_space(object)));
  if (values.empty()) return;
  hdf5_check(h5.H5Dread(object, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()),
             "readable references");
  if (changes_references(type, values, visit))
    hdf5_check(h5.H5Dwrite(object, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()),
               "to keep a dataset's references");
}

}  // namespace

Hdf5Id undated(hid_t list_class) {
  Hdf5Id list(hdf5().H5Pcreate(list_class));
  hdf5().H5Pset_obj_track_times(list, false);
  return list;
}

bool has_attribute(hid_t object, const char* name) {
  return hdf5_check(hdf5().H5Aexists(object, name), kSound) > 0;
}

Hdf5Attribute read_attribute(hid_t object, const std::string& name) {
  const auto& h5 = hdf5();
  const Hdf5Id stored(h5.H5Aopen(object, name.c_str(), H5P_DEFAULT), kSound);
  Hdf5Attribute attribute{name, Hdf5Id(h5.H5Aget_type(stored)), Hdf5Id(h5.H5Aget_space(stored))};
  attribute.value = room_for(attribute.type, attribute.space);
  if (!attribute.value.empty())
    hdf5_check(h5.H5Aread(stored, attribute.type, attribute.value.data()), kSound);
  return attribute;
}

std::vector<Hdf5Attribute> attributes_of(hid_t object) {
  std::vector<Hdf5Attribute> attributes;
  for (const std::string& name : attribute_names(object))
    attributes.push_back(read_attribute(object, name));
  return attributes;
}

void write_attribute(hid_t object, const Hdf5Attribute& attribute) {
  const auto& h5 = hdf5();
  const std::string expected = "to keep the attribute " + attribute.name;
  remove_attribute(object, attribute.name.c_str());
  const Hdf5Id stored(h5.H5Acreate2(object, attribute.name.c_str(), attribute.type, attribute.space,
                                    H5P_DEFAULT, H5P_DEFAULT),
                      expected);
  if (!attribute.value.empty())
    hdf5_check(h5.H5Awrite(stored, attribute.type, attribute.value.data()), expected);
}

void remove_attribute(hid_t object, const char* name) {
  if (has_attribute(object, name)) hdf5_check(hdf5().H5Adelete(object, name), kSound);
}

std::vector<std::string> links_in(hid_t file, bool only_hard) {
  struct Search {
    bool only_hard;
    std::vector<std::string> names;
  } search{only_hard};
  const auto note = [](hid_t, const char* name, const H5L_info_t* link, void* data) {
    auto& found = *static_cast<Search*>(data);
    if (link->type == H5L_TYPE_HARD || !found.only_hard) found.names.push_back(name);
    return herr_t{0};
  };
  hdf5_check(hdf5().H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &search), "a sound HDF5 file");
  return search.names;
}

hobj_ref_t reference_to(hid_t object) {
  hobj_ref_t reference;
  hdf5_check(hdf5().H5Rcreate(&reference, object, ".", H5R_OBJECT, -1), "a reference");
  return reference;
}

void visit_references(hid_t type, std::byte* values, std::size_t count,
                      const ReferenceVisitor& visit) {
  const auto& h5 = hdf5();
  if (!holds_references(type)) return;
  const std::size_t bytes = h5.H5Tget_size(type);
  const H5T_class_t kind = h5.H5Tget_class(type);
  for (std::byte* value = values; value != values + count * bytes; value += bytes) {
    if (kind == H5T_REFERENCE) {
      visit(bytes == sizeof(hobj_ref_t) ? H5R_OBJECT : H5R_DATASET_REGION, value);
    } else if (kind == H5T_COMPOUND) {
      for (int i = 0; i < h5.H5Tget_nmembers(type); ++i)
        visit_references(Hdf5Id(h5.H5Tget_member_type(type, i)),
                         value + h5.H5Tget_member_offset(type, i), 1, visit);
    } else if (const Hdf5Id item(h5.H5Tget_super(type)); kind == H5T_ARRAY) {
      visit_references(item, value, bytes / h5.H5Tget_size(item), visit);
    } else {
      const auto list = from_bytes<hvl_t>(value);
      visit_references(item, static_cast<std::byte*>(list.p), list.len, visit);
    }
  }
}

void visit_references(hid_t file, const ReferenceVisitor& visit) {
  std::vector<std::string> names = links_in(file, /*only_hard=*/true);
  names.push_back("/");
  for (const std::string& name : names) {
    visit_references_in(Hdf5Id(hdf5().H5Oopen(file, name.c_str(), H5P_DEFAULT)), visit);
    Sandbox::note_progress();
  }
}

}  // namespace tessel::files
