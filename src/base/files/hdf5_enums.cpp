#include "base/files/hdf5_enums.h"

#include <fmt/core.h>

#include <map>
#include <memory>

#include "base/files/hdf5_placing.h"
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

}  // namespace

bool names_its_values(hid_t type) {
  const auto& h5 = hdf5();
  const H5T_class_t kind = h5.H5Tget_class(type);
  if (kind == H5T_ARRAY) return names_its_values(Hdf5Id(h5.H5Tget_super(type)));
  for (int i = 0; kind == H5T_COMPOUND && i < h5.H5Tget_nmembers(type); ++i)
    if (names_its_values(Hdf5Id(h5.H5Tget_member_type(type, i)))) return true;
  return kind == H5T_ENUM && !is_boolean(type);
}

void write_named_values(hid_t dataset, const PlaceDataset& request) {
  const auto& h5 = hdf5();
  const Hdf5Id type(h5.H5Dget_type(dataset)), space(h5.H5Dget_space(dataset));
  const Shape shape = extents_of(space);
  if (h5.H5Tget_class(type) != H5T_ENUM || !request.item.is_integer() || !request.pieces.empty() ||
      request.shape != (shape.empty() ? Shape{1} : shape))
    throw Malformed(fmt::format(
        "the type of {} has names for its values, which would be lost. Only integers of the same "
        "shape can replace an enumeration. Choose another name",
        request.name));
  const std::map<std::int64_t, std::string> members = members_of(type);
  const Number number = element_of(request.item).fields[0].number;
  visit_values(request, [&](const Box& box, std::span<const std::byte> values) {
    std::string stored;
    for (std::size_t at = 0; at < values.size(); at += number.bytes) {
      const auto value = std::int64_t(load_real(number, &values[at]));
      const auto member = members.find(value);
      if (member == members.end())
        throw Malformed(
            fmt::format("{} is an enumeration, which has no name for {}. Choose another name",
                        request.name, value));
      stored += member->second;
    }
    if (!shape.empty()) select(space, box);
    hdf5_check(h5.H5Dwrite(dataset, type, make_space(box.count), space, H5P_DEFAULT, stored.data()),
               "to write the values");
  });
  hdf5_check(h5.H5Dflush(dataset), "to write the values");
}

}  // namespace tessel::files
