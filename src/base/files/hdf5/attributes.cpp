#include "base/files/hdf5/attributes.h"

#include <algorithm>

#include "base/files/hdf5/objects.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Stored = NetcdfPacking::Stored;

}  // namespace

std::optional<Number> number_of(hid_t type) {
  const auto& h5 = hdf5();
  const int bytes = int(h5.H5Tget_size(type));
  const H5T_class_t kind = h5.H5Tget_class(type);
  if (kind == H5T_ENUM) return number_of(Hdf5Id(h5.H5Tget_super(type)));
  if (kind == H5T_FLOAT) return Number{Kind::real, bytes};
  if (kind != H5T_INTEGER) return std::nullopt;
  return Number{h5.H5Tget_sign(type) ? Kind::integer : Kind::natural, bytes};
}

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

void set_numbers(hid_t variable, const char* name, hid_t type, const Numbers& values) {
  const auto& h5 = hdf5();
  if (values.empty()) return remove_attribute(variable, name);
  const auto is_same = [](Stored a, Stored b) {
    return a == b || (std::isnan(a) && std::isnan(b));
  };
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

}  // namespace tessel::files
