#include "base/files/hdf5/dataset.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/names.h"
#include "base/files/hdf5/netcdf_dimensions.h"
#include "base/files/hdf5/netcdf_marks.h"
#include "base/files/hdf5/objects.h"
#include "base/files/hdf5/pieces.h"
#include "base/files/sandbox.h"
#include "base/files/source.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

Element element_of_native(hid_t type);

Element compound_element(hid_t type) {
  const auto& h5 = hdf5();
  Element record{.bytes = h5.H5Tget_size(type)};
  for (int i = 0; i < h5.H5Tget_nmembers(type); ++i) {
    const std::unique_ptr<char, decltype(h5.H5free_memory)> name(h5.H5Tget_member_name(type, i),
                                                                 h5.H5free_memory);
    record.add(name ? name.get() : "", element_of_native(Hdf5Id(h5.H5Tget_member_type(type, i))),
               h5.H5Tget_member_offset(type, i));
  }
  const auto& parts = record.fields;
  const bool is_complex = parts.size() == 2 && parts[0].name == "r" && parts[1].name == "i" &&
                          parts[0].number == Number{Kind::real, int(record.bytes / 2)} &&
                          parts[1].number == parts[0].number;
  return is_complex ? Element::of({Kind::complex, int(record.bytes)}) : record;
}

Element array_element(hid_t type) {
  hsize_t extents[H5S_MAX_RANK];
  Element item = element_of_native(Hdf5Id(hdf5().H5Tget_super(type)));
  for (int d = hdf5().H5Tget_array_dims2(type, extents); d-- > 0;) item = item.repeated(extents[d]);
  return item;
}

/// What is not a number, such as text, has a size but no fields.
Element element_of_native(hid_t type) {
  const auto& h5 = hdf5();
  const int bytes = int(h5.H5Tget_size(type));
  switch (h5.H5Tget_class(type)) {
    case H5T_INTEGER:
      return Element::of({h5.H5Tget_sign(type) ? Kind::integer : Kind::natural, bytes});
    case H5T_FLOAT:
      return Element::of({Kind::real, bytes});
    case H5T_ENUM:
      return element_of_native(Hdf5Id(h5.H5Tget_super(type)));
    case H5T_COMPOUND:
      return compound_element(type);
    case H5T_ARRAY:
      return array_element(type);
    default:
      return {.bytes = std::size_t(bytes)};
  }
}

Hdf5Id open_file(const std::string& path) {
  const auto& h5 = hdf5();
  hdf5_gate::admit(path);
  return Hdf5Id(h5.H5Fopen(path.c_str(), kHdf5ReadOnly, hdf5_file_access()),
                "a whole HDF5 or NetCDF-4 file");
}

/// A group or a type, rather than a broken link or a dataset that is damaged.
bool is_sound_but_no_dataset(hid_t file, const std::string& name) {
  // Where a link leads to another file, only `find_dataset` may follow it.
  if (!hdf5_gate::places_searched().empty()) return false;
  const hid_t object = hdf5().H5Oopen(file, name.c_str(), H5P_DEFAULT);
  return object >= 0 && hdf5().H5Iget_type(Hdf5Id(object)) != H5I_DATASET;
}

/// With those that cannot be opened. Those that only label a dimension of others, as NetCDF's
/// coordinates do, count only if asked for.
std::vector<std::string> datasets_in(hid_t file, bool with_scales) {
  std::vector<std::string> names = links_in(file, /*only_hard=*/false);
  std::erase_if(names, [&](const std::string& name) {
    if (names_pieces(name)) return true;
    try {
      hdf5_gate::places_searched().clear();
      const std::optional<Hdf5Id> dataset = find_dataset(file, name);
      if (!dataset) return is_sound_but_no_dataset(file, name);
      return !with_scales && has_attribute(*dataset, "REFERENCE_LIST");
    } catch (const Malformed&) {
      return false;  // That is said if it is chosen.
    }
  });
  hdf5_gate::places_searched().clear();
  return names;
}

/// Sets `name` to that of the dataset.
Hdf5Id open_dataset(hid_t file, const Location& location, std::string& name) {
  name = stored_name(file, location.meant_dataset());
  if (std::optional<Hdf5Id> dataset = find_dataset(file, name)) return std::move(*dataset);
  if (hdf5_gate::places_searched().empty()) {
    const std::string only =
        choose_dataset(location, datasets_in(file, !location.named_dataset().empty()));
    // It stands in for a name that is absent, or for the group that holds it.
    if (only.starts_with(name + "/") || hdf5().H5Lexists(file, name.c_str(), H5P_DEFAULT) <= 0)
      name = only;
    if (std::optional<Hdf5Id> dataset = find_dataset(file, name)) return std::move(*dataset);
  }
  throw Malformed(fmt::format("expected the link {} to lead to a dataset, but found none", name));
}

Hdf5Id open_dataset(const Location& location) {
  std::string name;
  return open_dataset(open_file(location.path), location, name);
}

/// Sets `name` to the one that a write would have to replace.
Hdf5Id open_and_name(const Location& location, std::string& name) {
  const Hdf5Id file = open_file(location.path);
  Hdf5Id dataset = open_dataset(file, location, name);
  const std::string meant = location.meant_dataset();
  name = name != meant && name == stored_name(file, meant) ? meant : name_behind_links(file, name);
  return dataset;
}

/// What an array type holds, after adding its dimensions to `shape`.
Element unfold_type(hid_t type, Shape& shape) {
  if (hdf5().H5Tget_class(type) != H5T_ARRAY) return element_of_native(type);
  hsize_t extents[H5S_MAX_RANK];
  const auto rank = hdf5_check(hdf5().H5Tget_array_dims2(type, extents), "a sound type");
  shape.insert(shape.end(), extents, extents + rank);
  return unfold_type(Hdf5Id(hdf5().H5Tget_super(type)), shape);
}

/// A file may have numbers of more range than any native type, which the library would clip.
Hdf5Id without_clipping() {
  Hdf5Id transfer(hdf5().H5Pcreate(*hdf5().H5P_CLS_DATASET_XFER_ID_g));
  const auto judge = [](H5T_conv_except_t kind, hid_t, hid_t, void*, void*, void*) {
    const bool is_clipped = kind == H5T_CONV_EXCEPT_RANGE_HI || kind == H5T_CONV_EXCEPT_RANGE_LOW;
    return is_clipped ? H5T_CONV_ABORT : H5T_CONV_UNHANDLED;
  };
  hdf5().H5Pset_type_conv_cb(transfer, judge, nullptr);
  return transfer;
}

/// Appends a box of the packed array at `from`.
void append_box(std::string& to, const char* from, std::span<const std::int64_t> shape,
                const std::int64_t* begin, const std::int64_t* count, std::size_t bytes) {
  const std::int64_t stride = volume(shape.subspan(1)) * bytes;
  if (shape.size() == 1) return void(to.append(from + *begin * stride, *count * stride));
  for (std::int64_t i = *begin; i < *begin + *count; ++i)
    append_box(to, from + i * stride, shape.subspan(1), begin + 1, count + 1, bytes);
}

/// What a staged variable will seem to hold beyond its end, once it is in its file.
Hdf5Id fill_once_merged(hid_t staged, hid_t type) {
  Hdf5Id creation(hdf5().H5Pcreate(*hdf5().H5P_CLS_DATASET_CREATE_ID_g));
  const double missing = NAN;
  if (hdf5().H5Tget_class(type) == H5T_FLOAT)
    hdf5().H5Pset_fill_value(creation, *hdf5().H5T_IEEE_F64LE_g, &missing);
  else
    set_netcdf_fill(creation, staged, type);
  return creation;
}

}  // namespace

Hdf5Dataset::Hdf5Dataset(const Location& location, bool unpack, bool as_written)
    : stored_(open_and_name(location, name_)),
      type_(hdf5().H5Tget_native_type(Hdf5Id(hdf5().H5Dget_type(stored_.id())), H5T_DIR_ASCEND)),
      shape_(stored_.shape()) {
  if (stored_.file_name() != location.path) {
    linked_file_ = stored_.file_name();
    name_ = stored_.name_in_file();
  }
  // NetCDF's library reads plain HDF5 too, so a file without its marks may be meant as either.
  const bool is_variable = is_made_as_netcdf(stored_.id()) || is_netcdf(location);
  if (is_variable && !as_written) shape_ = netcdf_shape(stored_.id());
  if (is_bare_dimension(stored_.id()))
    throw Malformed("expected a variable, but found a NetCDF dimension that has no values");
  if (shape_ != stored_.shape() && !has_fill_value(stored_.creation()))
    throw Malformed(
        fmt::format("expected the shape {} of its dimensions, but found only {} written",
                    to_string(shape_), to_string(stored_.shape())));
  if (!shape_.empty() && location.grown.size() == shape_.size()) {
    std::ranges::transform(shape_, location.grown, shape_.begin(), std::ranges::max);
    if (!has_fill_value(stored_.creation()))
      staged_fill_.emplace(fill_once_merged(stored_.id(), type_));
  }
  element_ = unfold_type(type_, shape_);
  if (is_variable && shape_.empty()) shape_ = {1};  // A scalar is read as it is written.
  if (!is_variable || element_.is_record()) return;
  if (element_.fields[0].number.kind == Kind::integer && is_unsigned(stored_.id()))
    element_.fields[0].number.kind = Kind::natural;
  try {
    packing_ = packing_of(stored_.id());
  } catch (const Malformed&) {
    if (unpack) throw;
  }
  if (packing_ && has_attribute(stored_.id(), kUnpacksAsSingle)) packing_->is_single = true;
  unpacks_ = unpack && packing_;
  if (unpacks_) element_ = packing_->unpacked_element();
}

/// `box` has only the dataset's own dimensions.
std::string Hdf5Dataset::read_items(const Box& box, hid_t type) {
  const auto& h5 = hdf5();
  const std::size_t item_bytes = h5.H5Tget_size(type);
  std::string bytes(volume(Shape{volume(box.count), std::int64_t(item_bytes)}), '\0');
  Box written = box;
  for (std::size_t d = 0; d < box.count.size(); ++d)
    written.count[d] = std::clamp<std::int64_t>(stored_.shape()[d] - box.begin[d], 0, box.count[d]);
  const Hdf5Id from(h5.H5Dget_space(stored_.id())), to = make_space(box.count);
  if (written.count != box.count) {
    const hid_t creation = staged_fill_ ? hid_t{*staged_fill_} : stored_.creation();
    hdf5_check(h5.H5Pget_fill_value(creation, type, bytes.data()), "a fill value");
    for (std::size_t at = item_bytes; at < bytes.size(); ++at) bytes[at] = bytes[at - item_bytes];
    select(to, {Shape(box.count.size()), written.count});
  }
  if (volume(written.count) == 0) return bytes;
  select(from, written);
  stored_.expect_whole(from);
  hdf5_check(h5.H5Dread(stored_.id(), type, to, from, without_clipping(), bytes.data()),
             "readable data");
  return bytes;
}

std::string Hdf5Dataset::read(const Box& box) {
  const std::size_t rank = stored_.shape().size();
  Box outer = box;
  outer.begin.resize(rank);
  outer.count.resize(rank);
  if (unpacks_ && packing_->fits_double) {
    std::string values = read_items(outer, *hdf5().H5T_IEEE_F64LE_g);
    packing_->unpack_all(
        {reinterpret_cast<double*>(values.data()), values.size() / sizeof(double)});
    return values;
  }
  const std::string items =
      read_items(outer, unpacks_ ? *hdf5().H5T_NATIVE_LDOUBLE_g : hid_t{type_});
  if (!unpacks_ && rank == shape_.size()) return items;
  std::string elements;
  elements.reserve(volume(box.count) * element_.bytes);
  const std::size_t step = unpacks_ ? sizeof(NetcdfPacking::Stored) : hdf5().H5Tget_size(type_);
  for (std::size_t at = 0; at < items.size(); at += step) {
    if (unpacks_) {
      NetcdfPacking::Stored stored;
      std::memcpy(&stored, &items[at], step);
      const NetcdfPacking::Stored value = packing_->unpack(stored);
      elements.append(reinterpret_cast<const char*>(&value), sizeof value);
    } else {
      append_box(elements, &items[at], std::span(shape_).subspan(rank), &box.begin[rank],
                 &box.count[rank], element_.bytes);
    }
  }
  return elements;
}

DatasetPlace list_links(const Location& location) {
  std::string name;
  StoredDataset(open_dataset(open_file(location.path), location, name)).find_all_sources();
  std::vector<std::string> paths = hdf5_gate::places_searched();
  std::ranges::sort(paths);
  paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
  return {name, paths};
}

std::vector<std::string> list_sources(const std::vector<std::string>& files) {
  std::set<std::string> sources;
  for (const std::string& path : files) {
    const auto& h5 = hdf5();
    hdf5_gate::admit(path);
    if (hdf5_check(h5.H5Fis_hdf5(path.c_str()), "a file") == 0) continue;
    const Hdf5Id file = open_file(path);
    for (const std::string& name : links_in(file, /*only_hard=*/true)) {
      const Hdf5Id object(h5.H5Oopen(file, name.c_str(), H5P_DEFAULT));
      if (h5.H5Iget_type(object) != H5I_DATASET) continue;
      std::ranges::copy(source_files_of(Hdf5Id(h5.H5Dget_create_plist(object))),
                        std::inserter(sources, sources.end()));
      Sandbox::note_progress();
    }
  }
  return {sources.begin(), sources.end()};
}

Shape shape_after(const Location& location, const std::map<std::string, Shape>& writes,
                  const std::optional<PendingVariable>& pending) {
  const Hdf5Id file = open_file(location.path);
  const Lengths lengths = lengths_given_by(file, writes);
  if (lengths.empty()) return {};
  const std::string name = stored_name(file, location.meant_dataset());
  const std::optional<Hdf5Id> old = pending ? find_dataset(file, name) : open_dataset(location);
  if (!is_netcdf(location) && !is_made_as_netcdf(old ? *old : file)) return {};
  // A scalar variable stays one.
  if (old && netcdf_shape(*old).empty() && (!pending || pending->shape == Shape{1})) return {};
  const bool is_new = pending && !(old && has_own_dimensions(*old));
  const Shape before = is_new ? pending->shape : netcdf_shape(*old);
  const References dimensions =
      is_new ? foresee_dimensions(file, name, before, lengths_given_by(file, pending->earlier))
             : dimensions_of(*old);
  const Shape after = lengthened(before, dimensions, lengths);
  return after == before ? Shape() : after;
}

bool has_longer_write(const std::string& path, const std::map<std::string, Shape>& writes) {
  return !lengths_given_by(open_file(path), writes).empty();
}

std::uint64_t hash_sources(const Location& location) {
  const Hdf5Id creation(hdf5().H5Dget_create_plist(open_dataset(location)));
  return hash_text(encoding::encode(source_datasets_of(creation)));
}

}  // namespace tessel::files
