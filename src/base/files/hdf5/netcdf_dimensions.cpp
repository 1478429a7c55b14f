#include "base/files/hdf5/netcdf_dimensions.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/objects.h"
#include "base/files/sandbox.h"
#include "base/files/write_table.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr char kDimensions[] = "DIMENSION_LIST", kUsers[] = "REFERENCE_LIST",
               kNumber[] = "_Netcdf4Dimid";
constexpr std::string_view kNameless = "length_";

Hdf5Id follow(hid_t file, hobj_ref_t reference) {
  return Hdf5Id(hdf5().H5Rdereference2(file, H5P_DEFAULT, H5R_OBJECT, &reference), "a dimension");
}

References attached_to(hid_t variable) {
  References found;
  if (!has_attribute(variable, kDimensions)) return found;
  Hdf5Attribute list = read_attribute(variable, kDimensions);
  visit_references(list.type, list.value.data(), list.value.size() / hdf5().H5Tget_size(list.type),
                   [&](H5R_type_t, std::byte* reference) {
                     found.push_back(from_bytes<hobj_ref_t>(reference));
                   });
  return found;
}

template <class Item>
void write_list(hid_t object, const char* name, Hdf5Id type, const std::vector<Item>& items) {
  if (items.empty()) return remove_attribute(object, name);
  const auto bytes = std::as_bytes(std::span(items));
  write_attribute(object, {name, std::move(type), make_space({std::ssize(items)}),
                           Bytes(bytes.begin(), bytes.end())});
}

/// An item of a dimension's REFERENCE_LIST.
struct User {
  hobj_ref_t variable = 0;
  std::int32_t place = 0, padding = 0;
};

void change_users(hid_t dimension, const std::function<void(std::vector<User>&)>& change) {
  const auto& h5 = hdf5();
  Hdf5Id type(h5.H5Tcreate(H5T_COMPOUND, sizeof(User)));
  h5.H5Tinsert(type, "dataset", offsetof(User, variable), *h5.H5T_STD_REF_OBJ_g);
  h5.H5Tinsert(type, "dimension", offsetof(User, place), *h5.H5T_STD_I32LE_g);
  std::vector<User> users;
  if (has_attribute(dimension, kUsers)) {
    const Hdf5Id list(h5.H5Aopen(dimension, kUsers, H5P_DEFAULT));
    users.resize(volume(extents_of(Hdf5Id(h5.H5Aget_space(list)))));
    hdf5_check(h5.H5Aread(list, type, users.data()), "a dimension's list of variables");
  }
  change(users);
  write_list(dimension, kUsers, std::move(type), users);
}

/// What a new variable's group, and the groups above it, have of its lengths.
struct Neighbours {
  Neighbours(hid_t file, const std::string& name, const Shape& shape, const Lengths& lengths) {
    for (const std::string& other : links_in(file, /*only_hard=*/true)) {
      Sandbox::note_progress();
      const Hdf5Id object(hdf5().H5Oopen(file, other.c_str(), H5P_DEFAULT));
      if (hdf5().H5Iget_type(object) != H5I_DATASET) continue;
      const bool is_in_sight =
          full_name(name).starts_with("/" + other.substr(0, other.rfind('/') + 1));
      if (is_dimension(object)) {
        const Numbers number = read_numbers(object, kNumber).values;
        next_number = std::max(next_number, number.empty() ? 0 : int(number[0])) + 1;
        const Shape extents = extents_of(Hdf5Id(hdf5().H5Dget_space(object)));
        if (!is_in_sight || extents.empty() || other.starts_with(kNameless)) continue;
        const bool is_fixed = limits_of(Hdf5Id(hdf5().H5Dget_space(object)))[0] != H5S_UNLIMITED;
        const hobj_ref_t dimension = reference_to(object);
        const Shape length{is_fixed ? extents[0] : length_of(object)};
        by_length[lengthened(length, {dimension}, lengths)[0]].push_back(dimension);
        if (!is_fixed ||
            std::ranges::count(full_name(name), '/') > std::ranges::count(other, '/') + 1)
          missed.insert(dimension);
      } else if (is_in_sight && !has_attribute(object, kChosenDimensions)) {
        const References own = attached_to(object);
        if (own.size() == shape.size() && lengthened(netcdf_shape(object), own, lengths) == shape)
          of_that_shape.insert(own);
      }
    }
  }

  std::map<std::int64_t, References> by_length;
  std::set<hobj_ref_t> missed;  // By the library: they are unlimited, or in a group further up.
  std::set<References> of_that_shape;
  int next_number = 0;  // No dimension has this one, or any above it.
};

std::string name_of_nameless(const Shape& shape, std::size_t d) {
  const auto repeat = std::ranges::count(std::span(shape).first(d), shape[d]);
  return fmt::format("{}{}{}", kNameless, shape[d], std::string(repeat, '_'));
}

Hdf5Id nameless_dimension(hid_t file, const Shape& shape, std::size_t d, int number) {
  const auto& h5 = hdf5();
  const std::string name = name_of_nameless(shape, d);
  if (std::optional<Hdf5Id> old = find_dataset(file, name); old && is_bare_dimension(*old))
    return std::move(*old);
  Hdf5Id dimension(
      h5.H5Dcreate2(file, name.c_str(), *h5.H5T_IEEE_F32LE_g, make_space({shape[d]}), H5P_DEFAULT,
                    undated(*h5.H5P_CLS_DATASET_CREATE_ID_g), H5P_DEFAULT),
      "to make the dimension " + name);
  mark_as_bare_dimension(dimension);
  set_numbers(dimension, kNumber, *h5.H5T_STD_I32LE_g, {NetcdfPacking::Stored(number)});
  return dimension;
}

References choose_among(Neighbours& neighbours, const Shape& shape) {
  const auto is_in_doubt = [&](std::int64_t length) {
    return std::ssize(neighbours.by_length[length]) * std::ranges::count(shape, length) > 1;
  };
  const auto needs_naming = [&](std::int64_t length) {
    const References& fitting = neighbours.by_length[length];
    return is_in_doubt(length) || (!fitting.empty() && neighbours.missed.contains(fitting[0]));
  };
  if (volume(shape) == 0 || std::ranges::none_of(shape, needs_naming)) return {};
  // Nothing tells along which of two dimensions a vector lies.
  if (neighbours.of_that_shape.size() == 1 && shape.size() > 1)
    return *neighbours.of_that_shape.begin();
  References chosen;
  for (const std::int64_t length : shape) {
    const References& fitting = neighbours.by_length[length];
    chosen.push_back(fitting.empty() || is_in_doubt(length) ? 0 : fitting[0]);
  }
  return chosen;
}

}  // namespace

References dimensions_of(hid_t variable) {
  return is_dimension(variable) ? References{reference_to(variable)} : attached_to(variable);
}

Lengths lengths_given_by(hid_t file, const std::map<std::string, Shape>& writes) {
  Lengths lengths;
  for (const auto& [name, shape] : writes) {
    Sandbox::note_progress();
    const std::optional<Hdf5Id> old = find_dataset(file, stored_name(file, name));
    if (!old || !has_own_dimensions(*old)) continue;
    const References dimensions = dimensions_of(*old);
    const Shape before = netcdf_shape(*old);
    for (std::size_t d = 0; d < std::min({dimensions.size(), before.size(), shape.size()}); ++d)
      if (shape[d] > before[d]) lengths[dimensions[d]] = std::max(lengths[dimensions[d]], shape[d]);
  }
  return lengths;
}

Shape lengthened(Shape shape, const References& dimensions, const Lengths& lengths) {
  for (std::size_t d = 0; d < std::min(shape.size(), dimensions.size()); ++d)
    if (const auto length = lengths.find(dimensions[d]); length != lengths.end())
      shape[d] = std::max(shape[d], length->second);
  return shape;
}

bool has_own_dimensions(hid_t variable) {
  return has_dimensions(variable) && !has_attribute(variable, kChosenDimensions);
}

bool has_those_to_choose(hid_t file, const std::string& name, hid_t variable) {
  const Shape shape = extents_of(Hdf5Id(hdf5().H5Dget_space(variable)));
  References chosen = foresee_dimensions(file, name, shape, {});
  for (std::size_t d = 0; d < chosen.size(); ++d)
    if (const auto nameless = find_dataset(file, name_of_nameless(shape, d));
        nameless && chosen[d] == 0)
      chosen[d] = reference_to(*nameless);
  return chosen == attached_to(variable);
}

References foresee_dimensions(hid_t file, const std::string& name, const Shape& shape,
                              const Lengths& lengths) {
  Neighbours neighbours(file, name, shape, lengths);
  return choose_among(neighbours, shape);
}

std::vector<Hdf5Id> choose_dimensions(hid_t file, const std::string& name, const Shape& shape) {
  if (shape.empty() || volume(shape) == 0) return {};
  Neighbours neighbours(file, name, shape, {});
  std::vector<Hdf5Id> chosen;
  for (const hobj_ref_t dimension : choose_among(neighbours, shape))
    chosen.push_back(
        dimension != 0 ? follow(file, dimension)
                       : nameless_dimension(file, shape, chosen.size(), neighbours.next_number++));
  return chosen;
}

void attach_dimensions(hid_t variable, const std::vector<Hdf5Id>& dimensions) {
  References references(dimensions.size());
  std::vector<hvl_t> lists;
  for (std::int32_t d = 0; d < std::ssize(dimensions); ++d) {
    references[d] = reference_to(dimensions[d]);
    lists.push_back({1, &references[d]});
    change_users(dimensions[d], [&](std::vector<User>& users) {
      users.push_back({reference_to(variable), d});
    });
  }
  write_list(variable, kDimensions, Hdf5Id(hdf5().H5Tvlen_create(*hdf5().H5T_STD_REF_OBJ_g)),
             lists);
  write_text(variable, kChosenDimensions, "by its shape");
}

void detach_chosen_dimensions(hid_t variable) {
  if (!has_attribute(variable, kChosenDimensions)) return;
  const auto is_it = [own = reference_to(variable)](const User& user) {
    return user.variable == own;
  };
  for (const hobj_ref_t dimension : attached_to(variable))
    change_users(follow(variable, dimension),
                 [&](std::vector<User>& users) { std::erase_if(users, is_it); });
  for (const char* name : {kDimensions, kChosenDimensions, "_Netcdf4Coordinates", kNumber})
    remove_attribute(variable, name);
}

}  // namespace tessel::files
