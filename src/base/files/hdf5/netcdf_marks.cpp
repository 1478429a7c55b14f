#include "base/files/hdf5/netcdf_marks.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/objects.h"
#include "base/files/hdf5/placing.h"

namespace tessel::files {
namespace {

using Stored = NetcdfPacking::Stored;

/// NaN where the box reaches beyond the variable.
Numbers numbers_in(hid_t variable, const Box& box) {
  const Hdf5Id from(hdf5().H5Dget_space(variable)), to = make_space(box.count);
  const Shape shape = extents_of(from);
  Numbers numbers(volume(box.count), NAN);
  if (shape.size() != box.count.size() && !(shape.empty() && numbers.size() == 1)) return numbers;
  Shape count(shape.size());
  for (std::size_t d = 0; d < shape.size(); ++d)
    count[d] = std::clamp<std::int64_t>(shape[d] - box.begin[d], 0, box.count[d]);
  if (volume(count) == 0) return numbers;
  select(from, {box.begin, count});
  select(to, {Shape(count.size()), count});
  hdf5_check(
      hdf5().H5Dread(variable, *hdf5().H5T_NATIVE_LDOUBLE_g, to, from, H5P_DEFAULT, numbers.data()),
      "the old values");
  return numbers;
}

/// The new integers that one of the old variable's rules would call missing.
struct Masked {
  Masked(hid_t old, Stored wrap, const PlaceDataset& request,
         const std::function<bool(Stored)>& masks) {
    const Number number = element_of(request.item).fields[0].number;
    visit_values(request, [&](const Box& box, std::span<const std::byte> values) {
      Numbers before;
      for (std::size_t i = 0; i < values.size() / number.bytes; ++i) {
        const Stored value = load_real(number, &values[i * number.bytes]);
        if (!masks(value)) continue;
        if (before.empty()) before = numbers_in(old, box);
        (before[i] + (before[i] < 0 ? wrap : 0) == value ? gap : fresh) = value;
      }
    });
    if (gap && fresh)
      throw Malformed(
          fmt::format("{} has missing cells that hold {:.20g}, and so its new value {:.20g} would "
                      "be missing too. Write "
                      "real numbers, with NaN for the missing ones, or choose another name",
                      request.name, *gap, *fresh));
  }

  std::optional<Stored> gap;    // One that the cell held already, and so is missing.
  std::optional<Stored> fresh;  // One that it did not, and so is a value.
};

using Attributes = std::map<std::string, Numbers>;

/// Stated marks are kept, and a valid range unless a new value is outside it. Stored numbers keep
/// all the rules.
Attributes marks_for_integers(hid_t old, const NetcdfPacking& packing, const PlaceDataset& request,
                              Number number) {
  Attributes marks;
  for (const char* name : {"_FillValue", "missing_value"}) {
    marks[name] = read_numbers(old, name).values;
    for (Stored& value : marks[name]) value += value < 0 ? packing.wrap : 0;
  }
  // Another type implies another mark, so the old one must be stated if it is in use.
  const Number stored = number_of(Hdf5Id(hdf5().H5Dget_type(old))).value();
  if (const Numbers implied = implied_marks(old, stored);
      marks["_FillValue"].empty() && !implied.empty() && stored != number && packing.wrap == 0 &&
      (request.is_stored ||
       Masked(old, 0, request, [&](Stored value) { return value == implied[0]; }).gap))
    marks["_FillValue"] = implied;

  const Stored low = std::ceil(packing.lowest), high = std::floor(packing.highest);
  const auto is_invalid = [&](Stored value) {
    return (value < low || value > high) && std::ranges::count(packing.missing, value) == 0;
  };
  if ((std::isfinite(low) || std::isfinite(high)) &&
      (request.is_stored || !Masked(old, packing.wrap, request, is_invalid).fresh)) {
    if (has_attribute(old, "valid_range") && holds(number, low) && holds(number, high)) {
      marks["valid_range"] = {low, high};
    } else {
      marks["valid_min"] = {low};
      marks["valid_max"] = {high};
    }
  }
  for (auto& [name, values] : marks)
    std::erase_if(values, [&](Stored value) { return !holds(number, value); });
  return marks;
}

}  // namespace

void prepare_for_values(hid_t variable, hid_t old, const PlaceDataset& request, hid_t type) {
  const auto& h5 = hdf5();
  const std::string& name = request.name;
  const bool is_real = request.item.is_float(), is_integer = request.item.is_integer();
  const bool keeps_type = h5.H5Tequal(Hdf5Id(h5.H5Dget_type(old)), type) > 0;
  if (!is_real && !is_integer && variable == old && has_dimensions(old) && !keeps_type)
    throw Malformed(fmt::format(
        "NetCDF could not read {} if it held anything but real numbers. Choose another name",
        name));
  const std::optional<NetcdfPacking> packing =
      request.follows_reals ? std::nullopt : packing_of(old);
  if (packing && is_integer && packing->is_scaled() && !request.is_stored)
    throw Malformed(fmt::format(
        "{} has a scale_factor or an add_offset, so integers could be its values or its stored "
        "numbers. Write its values as real numbers, end the path in `,stored`, or choose another "
        "name",
        name));

  // Integers were read with their marks for missing values, and real numbers with NaN for those.
  Attributes marks;
  if (is_integer && packing)
    marks = marks_for_integers(old, *packing, request, number_of(type).value());
  if (is_real && (has_attribute(old, "_FillValue") || has_attribute(old, "missing_value")))
    marks["_FillValue"] = {NAN};
  std::vector<Hdf5Attribute> scale;
  for (const char* attribute : {"scale_factor", "add_offset"})
    if (packing && request.is_stored && has_attribute(old, attribute))
      scale.push_back(read_attribute(old, attribute));
  for (const char* attribute : kPackingAttributes)
    set_numbers(variable, attribute, type, marks[attribute]);
  for (const Hdf5Attribute& attribute : scale) write_attribute(variable, attribute);

  // These describe the old values. By `dtype`, xarray turns bytes into booleans.
  remove_attribute(variable, "actual_range");
  if (!keeps_type && read_text(variable, "dtype") == "bool") remove_attribute(variable, "dtype");
  if (is_bare_dimension(variable)) write_text(variable, "NAME", name.substr(name.rfind('/') + 1));
}

void set_netcdf_fill(hid_t creation, std::optional<hid_t> old, hid_t type) {
  if (hdf5().H5Tget_class(type) != H5T_FLOAT && hdf5().H5Tget_class(type) != H5T_INTEGER) return;
  const Numbers given = old ? read_numbers(*old, "_FillValue").values : Numbers();
  const Stored fill = given.empty() ? default_fill(number_of(type).value()) : given[0];
  hdf5_check(hdf5().H5Pset_fill_value(creation, *hdf5().H5T_NATIVE_LDOUBLE_g, &fill), "a fill");
}

}  // namespace tessel::files
