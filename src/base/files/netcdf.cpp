#include "base/files/netcdf.h"

#include <algorithm>
#include <cmath>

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

/// What the NetCDF library stores for a missing value if the variable has no `_FillValue`.
std::vector<double> default_fill(Number stored) {
  if (stored.kind == Number::Kind::real) return {0x1.ep122};
  if (stored.bytes != 2 && stored.bytes != 4) return {};
  const double span = std::ldexp(1, 8 * stored.bytes);
  return {stored.kind == Number::Kind::natural ? span - 1 : 1 - span / 2};
}

}  // namespace

double Packing::unpack(double stored) const {
  if (std::ranges::count(missing, stored)) return NAN;
  if (scale == 1 && offset == 0) return stored;
  return is_single ? float(stored) * float(scale) + float(offset) : stored * scale + offset;
}

std::optional<Packing> packing_of(hid_t variable, Number stored) {
  const Attribute scale = read_attribute(variable, "scale_factor");
  const Attribute offset = read_attribute(variable, "add_offset");
  const bool is_float = stored.kind == Number::Kind::real;
  Packing packing{.is_single =
                      !scale.is_double && !offset.is_double && stored.bytes <= (is_float ? 4 : 2)};
  packing.missing = read_attribute(variable, "_FillValue").values;
  if (packing.missing.empty()) packing.missing = default_fill(stored);
  for (const double value : read_attribute(variable, "missing_value").values)
    packing.missing.push_back(is_float && stored.bytes == 4 ? float(value) : value);
  if (packing.missing.empty() && scale.values.empty() && offset.values.empty()) return std::nullopt;
  if (!scale.values.empty()) packing.scale = scale.values[0];
  if (!offset.values.empty()) packing.offset = offset.values[0];
  return packing;
}

}  // namespace tessel::files
