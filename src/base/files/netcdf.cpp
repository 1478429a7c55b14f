#include "base/files/netcdf.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/files/hdf5_objects.h"
#include "base/files/sandbox.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr char kBareDimension[] = "This is a netCDF dimension but not a netCDF variable";

using Kind = Number::Kind;
using Stored = NetcdfPacking::Stored;
using Numbers = std::vector<Stored>;

/// Nothing if it is not a real number.
std::optional<Number> number_of(hid_t type) {
  const auto& h5 = hdf5();
  const int bytes = int(h5.H5Tget_size(type));
  const H5T_class_t kind = h5.H5Tget_class(type);
  if (kind == H5T_ENUM) return number_of(Hdf5Id(h5.H5Tget_super(type)));
  if (kind == H5T_FLOAT) return Number{Kind::real, bytes};
  if (kind != H5T_INTEGER) return std::nullopt;
  return Number{h5.H5Tget_sign(type) ? Kind::integer : Kind::natural, bytes};
}

/// No values if there is no such attribute, or if it holds no numbers.
NetcdfAttribute read_numbers(hid_t variable, const char* name) {
  const auto& h5 = hdf5();
  if (!has_attribute(variable, name)) return {};
  const std::string expected = std::string("numbers in the attribute ") + name;
  const Hdf5Id attribute(h5.H5Aopen(variable, name, H5P_DEFAULT), expected);
  const std::optional<Number> number = number_of(Hdf5Id(h5.H5Aget_type(attribute)));
  Numbers values(
      hdf5_check(h5.H5Sget_simple_extent_npoints(Hdf5Id(h5.H5Aget_space(attribute))), expected));
  if (!number || values.empty()) return {};
  hdf5_check(h5.H5Aread(attribute, *h5.H5T_NATIVE_LDOUBLE_g, values.data()), expected);
  return {values, *number};
}

/// Empty if there is no such attribute, or if it is not one text.
std::string read_text(hid_t variable, const char* name) {
  const auto& h5 = hdf5();
  if (!has_attribute(variable, name)) return "";
  Hdf5Attribute attribute = read_attribute(variable, name);
  if (h5.H5Tget_class(attribute.type) != H5T_STRING ||
      h5.H5Sget_simple_extent_npoints(attribute.space) != 1)
    return "";
  const bool is_pointer = h5.H5Tis_variable_str(attribute.type) > 0;
  attribute.value.push_back({});
  const char* text = is_pointer ? from_bytes<const char*>(attribute.value.data())
                                : reinterpret_cast<const char*>(attribute.value.data());
  return text ? text : "";
}

void write_text(hid_t variable, const char* name, const std::string& text) {
  const auto& h5 = hdf5();
  const auto bytes = std::as_bytes(std::span(text.c_str(), text.size() + 1));
  Hdf5Attribute attribute{name, Hdf5Id(h5.H5Tcopy(*h5.H5T_C_S1_g)), make_space({}),
                          Bytes(bytes.begin(), bytes.end())};
  h5.H5Tset_size(attribute.type, bytes.size());
  write_attribute(variable, attribute);
}

NetcdfAttributes netcdf_attributes(hid_t variable) {
  return [variable](const char* name) -> std::optional<NetcdfAttribute> {
    if (!has_attribute(variable, name)) return std::nullopt;
    NetcdfAttribute attribute = read_numbers(variable, name);
    attribute.text = read_text(variable, name);
    return attribute;
  };
}

/// Makes the attribute these values of `type`, or removes it if there are none.
void set_numbers(hid_t variable, const char* name, hid_t type, const Numbers& values) {
  const auto& h5 = hdf5();
  if (values.empty()) return remove_attribute(variable, name);
  const auto is_same = [](Stored a, Stored b) { return a == b || (a != a && b != b); };
  if (const NetcdfAttribute old = read_numbers(variable, name);
      old.number == number_of(type) && std::ranges::equal(old.values, values, is_same))
    return;
  const auto bytes = std::as_bytes(std::span(values));
  Hdf5Attribute attribute{name, Hdf5Id(h5.H5Tcopy(type)), make_space({std::ssize(values)}),
                          Bytes(bytes.begin(), bytes.end())};
  hdf5_check(h5.H5Tconvert(*h5.H5T_NATIVE_LDOUBLE_g, type, values.size(), attribute.value.data(),
                           nullptr, H5P_DEFAULT),
             "to convert an attribute");
  write_attribute(variable, attribute);
}

/// What marks the missing values of a variable without a `_FillValue`. Any byte may be a value,
/// and so may any number of plain HDF5, unless the variable was filled.
Numbers implied_marks(hid_t variable, Number stored) {
  if ((stored.bytes == 1 || !is_made_as_netcdf(variable)) &&
      !has_fill_value(Hdf5Id(hdf5().H5Dget_create_plist(variable))))
    return {};
  return {default_fill(stored)};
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

bool is_dimension(hid_t dataset) { return read_text(dataset, "CLASS") == "DIMENSION_SCALE"; }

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

}  // namespace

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
         attribute.starts_with("_Netcdf4");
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

void prepare_for_values(hid_t variable, const std::string& name, hid_t type) {
  const auto& h5 = hdf5();
  const bool is_real = h5.H5Tget_class(type) == H5T_FLOAT;
  const bool is_integer = h5.H5Tget_class(type) == H5T_INTEGER;
  if (!is_real && !is_integer && has_dimensions(variable) &&
      h5.H5Tequal(Hdf5Id(h5.H5Dget_type(variable)), type) <= 0)
    throw Malformed(fmt::format(
        "NetCDF could not read {} if it held anything but real numbers. Choose another name",
        name));
  const std::optional<NetcdfPacking> old = packing_of(variable);
  if (old && is_integer && old->is_scaled())
    throw Malformed(fmt::format(
        "{} has a scale_factor or an add_offset, so integers could be its values or its stored "
        "numbers. Write its values as real numbers, or choose another name",
        name));

  // Integers were read with their marks for missing values, and real numbers with NaN for those.
  const bool is_marked =
      has_attribute(variable, "_FillValue") || has_attribute(variable, "missing_value");
  for (const std::string_view mark : {"_FillValue", "missing_value"}) {
    Numbers values;
    if (is_integer && old) {
      values = read_numbers(variable, mark.data()).values;
      for (Stored& value : values) value += value < 0 ? old->wrap : 0;
      // Another type implies another mark, so the old one must now be stated.
      const Number stored = *number_of(Hdf5Id(h5.H5Dget_type(variable)));
      if (mark == "_FillValue" && values.empty() && stored != number_of(type) && old->wrap == 0)
        values = implied_marks(variable, stored);
      std::erase_if(values, [&](Stored value) { return !holds(*number_of(type), value); });
    }
    if (is_real && is_marked && mark == "_FillValue") values = {NAN};
    set_numbers(variable, mark.data(), type, values);
  }
  for (const char* packing :
       {"scale_factor", "add_offset", "_Unsigned", "valid_range", "valid_min", "valid_max"})
    remove_attribute(variable, packing);
  if (is_bare_dimension(variable)) write_text(variable, "NAME", name.substr(name.rfind('/') + 1));
}

void set_netcdf_fill(hid_t creation, hid_t variable, hid_t type) {
  if (hdf5().H5Tget_class(type) != H5T_FLOAT && hdf5().H5Tget_class(type) != H5T_INTEGER) return;
  const Numbers given = read_numbers(variable, "_FillValue").values;
  const Stored fill = given.empty() ? default_fill(*number_of(type)) : given[0];
  hdf5_check(hdf5().H5Pset_fill_value(creation, *hdf5().H5T_NATIVE_LDOUBLE_g, &fill), "a fill");
}

}  // namespace tessel::files
