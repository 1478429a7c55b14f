#include "base/files/hdf5/netcdf.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/files/hdf5/objects.h"
#include "base/files/sandbox.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr char kBareDimension[] = "This is a netCDF dimension but not a netCDF variable";

NetcdfAttributes netcdf_attributes(hid_t variable) {
  return [variable](const char* name) -> std::optional<NetcdfAttribute> {
    if (!has_attribute(variable, name)) return std::nullopt;
    NetcdfAttribute attribute = read_numbers(variable, name);
    attribute.text = read_text(variable, name);
    return attribute;
  };
}

/// The datasets that an attribute of references leads to, each with the reference's place in it.
void visit_referred(
    hid_t dataset, const char* name,
    const std::function<void(hid_t other, hid_t type, std::byte* item, std::size_t place)>& visit) {
  if (!has_attribute(dataset, name)) return;
  Hdf5Attribute list = read_attribute(dataset, name);
  const std::size_t bytes = hdf5().H5Tget_size(list.type);
  for (std::size_t at = 0; at < list.value.size(); at += bytes) {
    visit_references(list.type, &list.value[at], 1, [&](H5R_type_t kind, std::byte* reference) {
      const hid_t other = hdf5().H5Rdereference2(dataset, H5P_DEFAULT, kind, reference);
      if (other >= 0) visit(Hdf5Id(other), list.type, &list.value[at], at / bytes);
    });
  }
}

Shape shape_of(hid_t dataset) { return extents_of(Hdf5Id(hdf5().H5Dget_space(dataset))); }

bool keeps_order(hid_t file) {
  const auto stop = [](hid_t, const char*, const H5L_info_t*, void*) { return herr_t{1}; };
  return hdf5().H5Literate(file, H5_INDEX_CRT_ORDER, H5_ITER_INC, nullptr, stop, nullptr) >= 0;
}

/// Shows `visit` each dimension in the file that holds `variable`.
void visit_dimensions(hid_t variable, const std::function<void(hid_t dimension)>& visit) {
  const Hdf5Id file(hdf5().H5Iget_file_id(variable));
  for (const std::string& name : links_in(file, /*only_hard=*/true)) {
    const hid_t opened = hdf5().H5Oopen(file, name.c_str(), H5P_DEFAULT);
    if (opened < 0) continue;
    const Hdf5Id object(opened);
    if (hdf5().H5Iget_type(object) == H5I_DATASET && is_dimension(object)) visit(object);
    Sandbox::note_progress();
  }
}

/// A coordinate variable is its own first dimension. HDF5 lets it refer to no others, so it lists
/// those only by their numbers. Gives the places in that list which `dimension` has.
std::vector<std::size_t> places_in_coordinate(hid_t coordinate, hid_t dimension) {
  const Numbers listed = read_numbers(coordinate, "_Netcdf4Coordinates").values;
  std::vector<std::size_t> places;
  for (std::size_t d = 1; d < listed.size(); ++d)
    if (read_numbers(dimension, "_Netcdf4Dimid").values == Numbers{listed[d]}) places.push_back(d);
  return places;
}

}  // namespace

bool is_dimension(hid_t dataset) { return read_text(dataset, "CLASS") == "DIMENSION_SCALE"; }

/// Each item of a dimension's REFERENCE_LIST is a variable, and which of its dimensions this is.
std::int64_t length_of(hid_t dimension) {
  std::int64_t length = is_bare_dimension(dimension) ? 0 : shape_of(dimension).at(0);
  const auto include = [&](hid_t user, std::size_t d) {
    if (const Shape shape = shape_of(user); d < shape.size()) length = std::max(length, shape[d]);
  };
  visit_referred(dimension, "REFERENCE_LIST", [&](hid_t user, hid_t type, std::byte* item, auto) {
    include(user, from_bytes<std::uint32_t>(item + hdf5().H5Tget_member_offset(type, 1)));
  });
  visit_dimensions(dimension, [&](hid_t coordinate) {
    for (const std::size_t d : places_in_coordinate(coordinate, dimension)) include(coordinate, d);
  });
  return length;
}

Numbers implied_marks(hid_t variable, Number stored) {
  if ((stored.bytes == 1 || !is_made_as_netcdf(variable)) &&
      !has_fill_value(Hdf5Id(hdf5().H5Dget_create_plist(variable))))
    return {};
  return {default_fill(stored)};
}

bool is_made_as_netcdf(hid_t object) {
  const auto has_any = [](hid_t holder, const auto& names) {
    return std::ranges::any_of(names,
                               [&](const char* name) { return has_attribute(holder, name); });
  };
  const Hdf5Id file(hdf5().H5Iget_file_id(object));
  if (has_any(file, std::array{"_NCProperties", "_nc3_strict"})) return true;
  if (hdf5().H5Iget_type(object) != H5I_DATASET) return false;

  // Before version 4.4.1 the library marked only dimensions, and at first not all of those.
  // But it has always kept the order in which variables were made, which HDF5 does only if asked.
  if (has_dimensions(object) && has_any(object, kPackingAttributes) && keeps_order(file))
    return true;
  bool is_marked = false;
  const auto look_at = [&](hid_t dataset, auto...) {
    is_marked |= is_bare_dimension(dataset) ||
                 has_any(dataset, std::array{"_Netcdf4Dimid", "_Netcdf4Coordinates"});
  };
  look_at(object);
  visit_referred(object, "DIMENSION_LIST", look_at);
  if (shape_of(object).empty()) visit_dimensions(object, look_at);
  return is_marked;
}

bool is_unsigned(hid_t variable) { return is_unsigned(netcdf_attributes(variable)); }

bool is_bare_dimension(hid_t dataset) {
  return read_text(dataset, "NAME").starts_with(kBareDimension);
}

void mark_as_bare_dimension(hid_t dataset) {
  write_text(dataset, "CLASS", "DIMENSION_SCALE");
  write_text(dataset, "NAME", kBareDimension + std::string("."));
}

std::string stored_name(hid_t file, const std::string& variable) {
  const std::optional<Hdf5Id> plain = find_dataset(file, variable);
  if (!plain || !is_bare_dimension(*plain)) return variable;
  const std::string other =
      std::string(variable).insert(variable.rfind('/') + 1, "_nc4_non_coord_");
  return find_dataset(file, other) ? other : variable;
}

bool has_dimensions(hid_t dataset) {
  return has_attribute(dataset, "DIMENSION_LIST") || is_dimension(dataset);
}

bool ties_to_dimensions(hid_t dataset, const std::string& attribute) {
  if (attribute == "CLASS" || attribute == "NAME") return is_dimension(dataset);
  return attribute == "DIMENSION_LIST" || attribute == "REFERENCE_LIST" ||
         attribute == kChosenDimensions || attribute.starts_with("_Netcdf4");
}

Shape netcdf_shape(hid_t variable) {
  Shape shape = shape_of(variable);
  const std::vector<hsize_t> limits = limits_of(Hdf5Id(hdf5().H5Dget_space(variable)));
  const auto extend = [&](std::size_t d, hid_t dimension) {
    if (d < shape.size() && limits[d] == H5S_UNLIMITED)
      shape[d] = std::max(shape[d], length_of(dimension));
  };
  if (is_dimension(variable)) extend(0, variable);
  if (is_dimension(variable) && shape.size() > 1)
    visit_dimensions(variable, [&](hid_t dimension) {
      for (const std::size_t d : places_in_coordinate(variable, dimension)) extend(d, dimension);
    });
  visit_referred(variable, "DIMENSION_LIST",
                 [&](hid_t dimension, hid_t, std::byte*, std::size_t d) { extend(d, dimension); });
  return shape;
}

std::optional<NetcdfPacking> packing_of(hid_t variable) {
  const std::optional<Number> stored = number_of(Hdf5Id(hdf5().H5Dget_type(variable)));
  if (!stored) return std::nullopt;
  return packing_from(*stored, !implied_marks(variable, *stored).empty(),
                      netcdf_attributes(variable));
}

}  // namespace tessel::files
