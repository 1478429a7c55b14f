#include "base/files/hdf5/codes.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <memory>

#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/placing.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

bool is_boolean(hid_t enumeration) {
  const auto& h5 = hdf5();
  for (int i = 0; i < h5.H5Tget_nmembers(enumeration); ++i) {
    const std::unique_ptr<char, decltype(h5.H5free_memory)> text(
        h5.H5Tget_member_name(enumeration, i), h5.H5free_memory);
    if (const std::string_view name = text ? text.get() : ""; name != "FALSE" && name != "TRUE")
      return false;
  }
  return true;
}

/// The bytes that stand for each value.
std::map<std::int64_t, std::string> members_of(hid_t enumeration) {
  const auto& h5 = hdf5();
  const Hdf5Id base(h5.H5Tget_super(enumeration));
  std::map<std::int64_t, std::string> members;
  for (int i = 0; i < h5.H5Tget_nmembers(enumeration); ++i) {
    std::string stored(h5.H5Tget_size(enumeration), '\0');
    hdf5_check(h5.H5Tget_member_value(enumeration, i, stored.data()), "a sound type");
    std::string value = stored + std::string(sizeof(std::int64_t), '\0');
    hdf5_check(h5.H5Tconvert(base, *h5.H5T_STD_I64LE_g, 1, value.data(), nullptr, H5P_DEFAULT),
               "a sound type");
    members[from_bytes<std::int64_t>(std::as_bytes(std::span(value)).data())] = stored;
  }
  return members;
}

/// Nothing if the dataset's integers cannot hold it.
std::optional<std::string> as_stored(std::int64_t value, Number number, bool big_endian) {
  if (number.bytes > int(sizeof value) || !holds(number, NetcdfPacking::Stored(value)))
    return std::nullopt;
  std::string bytes(number.bytes, '\0');
  std::memcpy(bytes.data(), &value, bytes.size());
  if (big_endian) std::ranges::reverse(bytes);
  return bytes;
}

/// Returns whether it has that shape now.
bool grow_to(hid_t dataset, const PlaceDataset& request) {
  const Hdf5Id space(hdf5().H5Dget_space(dataset));
  const Shape own = extents_of(space), least = request.is_netcdf ? netcdf_shape(dataset) : own;
  if (own.empty()) return request.shape == Shape{1};
  const std::vector<hsize_t> extents(request.shape.begin(), request.shape.end());
  return std::ranges::equal(request.shape, least, std::greater_equal()) &&
         (request.shape == own || hdf5().H5Dset_extent(dataset, extents.data()) >= 0);
}

}  // namespace

bool names_its_values(hid_t type) {
  const auto& h5 = hdf5();
  const H5T_class_t kind = h5.H5Tget_class(type);
  if (kind == H5T_ARRAY) return names_its_values(Hdf5Id(h5.H5Tget_super(type)));
  for (int i = 0; kind == H5T_COMPOUND && i < h5.H5Tget_nmembers(type); ++i)
    if (names_its_values(Hdf5Id(h5.H5Tget_member_type(type, i)))) return true;
  return kind == H5T_ENUM && !is_boolean(type);
}

void write_codes(hid_t dataset, const PlaceDataset& request) {
  const auto& h5 = hdf5();
  const Hdf5Id type(h5.H5Dget_type(dataset));
  const H5T_class_t kind = h5.H5Tget_class(type);
  if (!request.pieces.empty())
    throw Malformed(
        fmt::format("in pieces, {} would lose its type. Leave out --pieces", request.name));
  if ((kind != H5T_ENUM && kind != H5T_INTEGER) || !request.item.is_integer() ||
      !grow_to(dataset, request))
    throw Malformed(fmt::format(
        "the type of {} gives its values their meaning, which would be lost. Only integers in its "
        "shape can replace them. Choose another name",
        request.name));
  const auto members = kind == H5T_ENUM ? members_of(type) : std::map<std::int64_t, std::string>();
  const bool is_signed =
      kind == H5T_INTEGER && h5.H5Tget_sign(type) != H5T_SGN_NONE && !is_unsigned(dataset);
  const Number stored{is_signed ? Number::Kind::integer : Number::Kind::natural,
                      int(h5.H5Tget_size(type))};
  const bool big_endian = h5.H5Tget_order(type) == H5T_ORDER_BE;
  const auto code_for = [&](std::int64_t value) {
    if (const auto member = members.find(value); member != members.end()) return member->second;
    if (const auto bytes = kind == H5T_ENUM ? std::nullopt : as_stored(value, stored, big_endian))
      return *bytes;
    throw Malformed(fmt::format("the type of {} has no {} for {}. Choose another name",
                                request.name, kind == H5T_ENUM ? "name" : "room", value));
  };
  const Hdf5Id space(h5.H5Dget_space(dataset));
  const Number number = element_of(request.item).fields[0].number;
  visit_values(request, [&](const Box& box, std::span<const std::byte> values) {
    std::string codes;
    for (std::size_t at = 0; at < values.size(); at += number.bytes)
      codes += code_for(std::int64_t(load_real(number, &values[at])));
    if (!extents_of(space).empty()) select(space, box);
    hdf5_check(h5.H5Dwrite(dataset, type, make_space(box.count), space, H5P_DEFAULT, codes.data()),
               "to write the values");
  });
  hdf5_check(h5.H5Dflush(dataset), "to write the values");
}

}  // namespace tessel::files
