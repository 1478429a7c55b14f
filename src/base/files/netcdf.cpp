#include "base/files/netcdf.h"

#include <algorithm>
#include <cmath>
#include <memory>

namespace tessel::files {
namespace {

struct Attribute {
  std::vector<double> values;  // None if there is no such attribute.
  bool is_double = false;
};

Attribute read_attribute(hid_t variable, const char* name) {
  const auto& h5 = hdf5();
  if (hdf5_check(h5.H5Aexists_by_name(variable, ".", name, H5P_DEFAULT), "sound attributes") == 0)
    return {};
  const std::string expected = std::string("numbers in the attribute ") + name;
  const Hdf5Id attribute(h5.H5Aopen(variable, name, H5P_DEFAULT), expected);
  std::vector<double> values(
      hdf5_check(h5.H5Sget_simple_extent_npoints(Hdf5Id(h5.H5Aget_space(attribute))), expected));
  if (values.empty()) return {};
  hdf5_check(h5.H5Aread(attribute, *h5.H5T_IEEE_F64LE_g, values.data()), expected);
  return {values, h5.H5Tget_size(Hdf5Id(h5.H5Aget_type(attribute))) > sizeof(float)};
}

/// Empty if there is no such attribute, or if it is not one text.
std::string read_text(hid_t variable, const char* name) {
  const auto& h5 = hdf5();
  if (h5.H5Aexists_by_name(variable, ".", name, H5P_DEFAULT) <= 0) return "";
  const Hdf5Id attribute(h5.H5Aopen(variable, name, H5P_DEFAULT));
  const Hdf5Id type(h5.H5Aget_type(attribute));
  if (h5.H5Tget_class(type) != H5T_STRING ||
      h5.H5Sget_simple_extent_npoints(Hdf5Id(h5.H5Aget_space(attribute))) != 1)
    return "";
  if (h5.H5Tis_variable_str(type) > 0) {
    char* text = nullptr;
    hdf5_check(h5.H5Aread(attribute, type, &text), "sound attributes");
    const std::unique_ptr<char, decltype(h5.H5free_memory)> owner(text, h5.H5free_memory);
    return text ? text : "";
  }
  std::string text(h5.H5Tget_size(type), '\0');
  hdf5_check(h5.H5Aread(attribute, type, text.data()), "sound attributes");
  return text.c_str();
}

/// What the NetCDF library stores for a missing value if the variable has no `_FillValue`.
std::vector<double> default_fill(Number stored) {
  if (stored.kind == Number::Kind::real) return {0x1.ep122};
  if (stored.bytes != 2 && stored.bytes != 4) return {};
  const double span = std::ldexp(1, 8 * stored.bytes);
  return {stored.kind == Number::Kind::natural ? span - 1 : 1 - span / 2};
}

}  // namespace

bool is_unsigned(hid_t variable) {
  const std::string text = read_text(variable, "_Unsigned");
  return text == "true" || text == "True";
}

bool is_bare_dimension(hid_t dataset) {
  return read_text(dataset, "NAME")
      .starts_with("This is a netCDF dimension but not a netCDF variable");
}

double NetcdfPacking::unpack(double stored) const {
  if (stored < 0) stored += wrap;
  if (std::ranges::count(missing, stored) || stored < lowest || stored > highest) return NAN;
  if (scale == 1 && offset == 0) return stored;
  return is_single ? float(stored) * float(scale) + float(offset) : stored * scale + offset;
}

std::optional<NetcdfPacking> packing_of(hid_t variable, Number stored) {
  const Attribute scale = read_attribute(variable, "scale_factor");
  const Attribute offset = read_attribute(variable, "add_offset");
  const bool is_float = stored.kind == Number::Kind::real;
  NetcdfPacking packing{.is_single = !scale.is_double && !offset.is_double &&
                                     stored.bytes <= (is_float ? 4 : 2)};
  packing.missing = read_attribute(variable, "_FillValue").values;
  if (packing.missing.empty()) packing.missing = default_fill(stored);
  for (const double value : read_attribute(variable, "missing_value").values)
    packing.missing.push_back(value);
  std::vector<double> lowest = read_attribute(variable, "valid_min").values;
  std::vector<double> highest = read_attribute(variable, "valid_max").values;
  if (const auto range = read_attribute(variable, "valid_range").values; range.size() == 2)
    lowest = {range[0]}, highest = {range[1]};
  const bool has_range = !lowest.empty() || !highest.empty();
  if (packing.missing.empty() && scale.values.empty() && offset.values.empty() && !has_range)
    return std::nullopt;

  if (stored.kind == Number::Kind::integer && is_unsigned(variable))
    packing.wrap = std::ldexp(1, 8 * stored.bytes);
  const auto as_stored = [&](double value) {
    if (is_float) return stored.bytes == 4 ? double(float(value)) : value;
    return value < 0 ? value + packing.wrap : value;
  };
  for (double& value : packing.missing) value = as_stored(value);
  if (!lowest.empty()) packing.lowest = as_stored(lowest[0]);
  if (!highest.empty()) packing.highest = as_stored(highest[0]);
  if (!scale.values.empty()) packing.scale = scale.values[0];
  if (!offset.values.empty()) packing.offset = offset.values[0];
  return packing;
}

}  // namespace tessel::files
