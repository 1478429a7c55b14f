#include "base/files/hdf5/placing.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "base/files/hdf5/codes.h"
#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/netcdf.h"
#include "base/files/hdf5/netcdf_dimensions.h"
#include "base/files/hdf5/netcdf_marks.h"
#include "base/files/hdf5/objects.h"
#include "base/files/hdf5/pieces.h"
#include "base/files/publishing/temporary.h"
#include "base/hash.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

/// With a `number`, that stands for every number in the type.
Hdf5Id packed_type(const Type& type, std::optional<hid_t> number = std::nullopt);

Hdf5Id boolean_type() {
  Hdf5Id type(hdf5().H5Tenum_create(*hdf5().H5T_STD_I8LE_g));
  for (const std::int8_t value : {0, 1})
    hdf5().H5Tenum_insert(type, value ? "TRUE" : "FALSE", &value);
  return type;
}

Hdf5Id compound_type(const Type& tuple, std::optional<hid_t> number) {
  std::vector<Hdf5Id> fields;
  std::size_t bytes = 0, offset = 0;
  for (const Type& field : tuple.fields)
    bytes += hdf5().H5Tget_size(fields.emplace_back(packed_type(field, number)));
  Hdf5Id type(hdf5().H5Tcreate(H5T_COMPOUND, bytes));
  for (std::size_t i = 0; i < fields.size(); ++i) {
    hdf5().H5Tinsert(type, field_name(tuple, i).c_str(), offset, fields[i]);
    offset += hdf5().H5Tget_size(fields[i]);
  }
  return type;
}

Hdf5Id packed_type(const Type& type, std::optional<hid_t> number) {
  using Kind = Type::Kind;
  const auto& h5 = hdf5();
  if (type.kind == Kind::boolean) return boolean_type();
  if (number && (type.is_integer() || type.is_float())) return Hdf5Id(h5.H5Tcopy(*number));
  if (type.is_integer())
    return Hdf5Id(h5.H5Tcopy(type.kind == Kind::i32 ? *h5.H5T_STD_I32LE_g : *h5.H5T_STD_I64LE_g));
  if (type.is_float())
    return Hdf5Id(h5.H5Tcopy(type.kind == Kind::f32 ? *h5.H5T_IEEE_F32LE_g : *h5.H5T_IEEE_F64LE_g));
  if (type.is_complex()) {
    const Type part{type.kind == Kind::c64 ? Kind::f32 : Kind::f64};
    return compound_type({.fields = {part, part}, .field_names = {"r", "i"}}, number);
  }
  if (type.kind != Kind::small) return compound_type(type, number);
  const hsize_t length = type.length;
  return Hdf5Id(h5.H5Tarray_create2(packed_type(type.fields[0], number), 1, &length));
}

/// Whether its small arrays hold only real numbers. If a named type has any other, NetCDF or the
/// `netCDF4` package cannot open the file at all.
bool may_be_named(const Type& type) {
  if (type.kind != Type::Kind::small) return std::ranges::all_of(type.fields, may_be_named);
  return type.fields[0].is_integer() || type.fields[0].is_float();
}

/// NetCDF passes over a variable whose type, unless it is a number, is not among the named ones
/// that it has met before. It may meet names in their order, so these start with `prefix`, and the
/// parts of a type come first. Returns how deeply such types are nested.
int name_types(hid_t file, const Type& type, std::string_view prefix) {
  if (type.is_integer() || type.is_float()) return 0;
  int depth = 0;
  for (const Type& field : type.fields) depth = std::max(depth, name_types(file, field, prefix));
  if (type.kind == Type::Kind::small) return depth;
  const auto& h5 = hdf5();
  const std::string name =
      fmt::format("{}{:02}_{:016x}", prefix, depth, hash_text(encoding::encode(type)));
  if (h5.H5Lexists(file, name.c_str(), H5P_DEFAULT) <= 0)
    hdf5_check(h5.H5Tcommit2(file, name.c_str(), packed_type(type), H5P_DEFAULT,
                             undated(*h5.H5P_CLS_DATATYPE_CREATE_ID_g), H5P_DEFAULT),
               "to name a type");
  return depth + 1;
}

/// Other datasets are the user's data, so an existing file is added to, never replaced.
Hdf5Id open_for_adding(const std::string& draft) {
  const auto& h5 = hdf5();
  hdf5_gate::admit(draft, /*for_writing=*/true);
  if (open_draft(draft, O_RDONLY).size() == 0)
    return Hdf5Id(h5.H5Fcreate(draft.c_str(), kHdf5Truncate, undated(*h5.H5P_CLS_FILE_CREATE_ID_g),
                               hdf5_file_access()));
  return Hdf5Id(h5.H5Fopen(draft.c_str(), kHdf5ReadWrite, hdf5_file_access()),
                "the file that is already there to be HDF5");
}

bool holds_netcdf_variable(hid_t file, const std::string& name) {
  H5L_info_t link;
  if (hdf5().H5Lget_info(file, name.c_str(), &link, H5P_DEFAULT) < 0 || link.type != H5L_TYPE_HARD)
    return false;
  const std::optional<Hdf5Id> dataset = find_dataset(file, name);
  return dataset && is_made_as_netcdf(*dataset);
}

/// The library would follow an external link, and change the other file where it lies.
void expect_groups_within(hid_t file, const std::string& name) {
  const auto& h5 = hdf5();
  const Hdf5Id access(h5.H5Pcreate(*h5.H5P_CLS_DATASET_ACCESS_ID_g));
  std::string other;
  const auto stop = [](const char*, const char*, const char* child, const char*, unsigned*, hid_t,
                       void* found) {
    *static_cast<std::string*>(found) = child;
    return herr_t{-1};
  };
  h5.H5Pset_elink_cb(access, stop, &other);
  h5.H5Lexists(file, name.c_str(), access);
  if (!other.empty())
    throw Malformed(fmt::format("{} is in a group that is a link to {}. Write to that file itself",
                                name, other));
}

/// Where a dataset's packed elements lie, if they are in one stretch of its own file.
std::optional<std::int64_t> offset_of(hid_t dataset, std::int64_t bytes) {
  const auto& h5 = hdf5();
  const Hdf5Id creation(h5.H5Dget_create_plist(dataset));
  // Without storage the offset is meaningless, and in a file with a user block it looks sound.
  if (h5.H5Pget_layout(creation) != H5D_CONTIGUOUS || h5.H5Pget_external_count(creation) != 0 ||
      h5.H5Dget_storage_size(dataset) != hsize_t(bytes))
    return std::nullopt;
  return bytes == 0 ? 0 : hdf5_check(h5.H5Dget_offset(dataset), "room for the values");
}

H5O_info_t info_of(hid_t object) {
  H5O_info_t info;
  hdf5_check(hdf5().H5Oget_info2(object, &info, H5O_INFO_BASIC), "a sound dataset");
  return info;
}

bool is_scalar(hid_t space) { return hdf5().H5Sget_simple_extent_type(space) == H5S_SCALAR; }

/// Runs of elements in their order, which cut each dimension evenly. The shape has no 0.
std::vector<hsize_t> chunk_for(const Shape& shape) {
  std::int64_t room = 1 << 16;
  std::vector<hsize_t> chunk(shape.size());
  for (std::size_t d = shape.size(); d-- > 0;) {
    const std::int64_t parts = (shape[d] + room - 1) / room;
    chunk[d] = (shape[d] + parts - 1) / parts;
    room /= std::int64_t(chunk[d]);
  }
  return chunk;
}

/// One dataset on its way into an open draft.
class Placing {
 public:
  Placing(hid_t file, const PlaceDataset& request, bool may_lengthen)
      : file_(file),
        request_(request),
        may_lengthen_(may_lengthen),
        name_(request.name.c_str()),
        shape_(request.shape),
        type_(packed_type(request.item)),
        bytes_(volume(request.shape) * hdf5().H5Tget_size(type_)),
        creation_(undated(*hdf5().H5P_CLS_DATASET_CREATE_ID_g)) {}

  std::optional<std::int64_t> run() {
    if (std::optional<Hdf5Id> old = find_old()) {
      if (!has_no_other_name(*old)) return fill(leave_to_other_names(std::move(*old)));
      if (holds_codes(*old)) {
        write_codes(*old, request_);
        return std::nullopt;
      }
      const Hdf5Id space(hdf5().H5Dget_space(*old));
      if (is_scalar(space) && shape_ == Shape{1} && request_.pieces.empty()) shape_.clear();
      const bool has_that_shape =
          hdf5().H5Sget_simple_extent_type(space) != H5S_NULL && extents_of(space) == shape_;
      keeps_dimensions_ = !request_.is_netcdf || has_own_dimensions(*old) ||
                          (has_that_shape && has_those_to_choose(file_, request_.name, *old));
      if (!keeps_dimensions_) detach_chosen_dimensions(*old);
      const bool is_alike = keeps_dimensions_ && has_that_shape &&
                            hdf5().H5Tequal(Hdf5Id(hdf5().H5Dget_type(*old)), type_) > 0;
      if (has_dimensions(*old)) expect_to_fit_dimensions(*old, space);
      if (has_dimensions(*old) || !request_.is_netcdf) keep_growing(*old, space);
      if (request_.is_netcdf) prepare_for_values(*old, *old, request_, type_);
      // Reusing it is what makes a second writing give the same bytes as the first.
      if (const auto offset = offset_of(*old, bytes_);
          offset && request_.pieces.empty() && is_alike)
        return offset;
      if (can_grow()) {
        const bool lengthens = has_dimensions(*old) && netcdf_shape(*old) != shape_;
        if (lengthens ? !may_lengthen_ : request_.values.empty()) return std::nullopt;
      }
      return fill(replace(std::move(*old)));
    }
    return fill(create());
  }

 private:
  std::optional<Hdf5Id> find_old() const {
    if (hdf5().H5Lexists(file_, name_, H5P_DEFAULT) <= 0) return std::nullopt;
    std::optional<Hdf5Id> old = find_dataset(file_, name_);
    if (!old)
      throw Malformed(
          fmt::format("expected {} to be a dataset, but found a group or a broken link", name_));
    return old;
  }

  bool holds_codes(hid_t old) const {
    const Hdf5Id type(hdf5().H5Dget_type(old));
    return names_its_values(type) ||
           (request_.is_stored && !request_.follows_reals && request_.is_netcdf &&
            hdf5().H5Tget_class(type) == H5T_INTEGER &&
            packing_of(old).value_or(NetcdfPacking()).is_scaled());
  }

  bool has_no_other_name(hid_t old) const {
    H5L_info_t link;
    hdf5_check(hdf5().H5Lget_info(file_, name_, &link, H5P_DEFAULT), "a sound link");
    return link.type == H5L_TYPE_HARD && info_of(old).rc == 1;
  }

  /// The new dataset gets a copy of the attributes, but none of another file's, and no part in the
  /// old one's dimensions.
  Hdf5Id leave_to_other_names(Hdf5Id old) {
    std::vector<Hdf5Attribute> attributes;
    if (info_of(old).fileno == info_of(file_).fileno)
      for (Hdf5Attribute& attribute : attributes_of(old))
        if (!ties_to_dimensions(old, attribute.name)) attributes.push_back(std::move(attribute));
    const Hdf5Id kept(hdf5().H5Oopen(old, ".", H5P_DEFAULT));
    Hdf5Id dataset = create_instead(std::move(old), attributes);
    if (request_.is_netcdf && !attributes.empty())
      prepare_for_values(dataset, kept, request_, type_);
    return dataset;
  }

  /// The old one goes first, so that the new one can have its room.
  Hdf5Id create_instead(Hdf5Id old, const std::vector<Hdf5Attribute>& attributes) {
    const auto& h5 = hdf5();
    if (!attributes.empty())
      h5.H5Pset_attr_creation_order(creation_, H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED);
    h5.H5Idec_ref(old.release());
    hdf5_check(h5.H5Ldelete(file_, name_, H5P_DEFAULT), "to replace " + request_.name);
    Hdf5Id dataset = create();
    for (const Hdf5Attribute& attribute : attributes) write_attribute(dataset, attribute);
    return dataset;
  }

  /// Other datasets share its dimensions, so only an unlimited one may change, and only grow.
  void expect_to_fit_dimensions(hid_t old, hid_t space) const {
    const Shape shape = request_.is_netcdf ? netcdf_shape(old) : extents_of(space);
    const std::vector<hsize_t> limits = limits_of(space);
    bool fits = shape.size() == request_.shape.size();
    for (std::size_t d = 0; fits && d < shape.size(); ++d)
      fits = request_.shape[d] >= shape[d] && hsize_t(request_.shape[d]) <= limits[d];
    if (!fits)
      throw Malformed(fmt::format(
          "{} has dimensions of the shape {}, which other datasets may share, but this array has "
          "{}. Choose another name",
          name_, to_string(shape), to_string(request_.shape)));
  }

  void keep_growing(hid_t old, hid_t space) {
    const std::vector<hsize_t> limits = limits_of(space);
    if (!request_.pieces.empty() || !std::ranges::count(limits, H5S_UNLIMITED) ||
        limits.size() != shape_.size() ||
        hdf5().H5Pget_layout(Hdf5Id(hdf5().H5Dget_create_plist(old))) != H5D_CHUNKED)
      return;
    for (const hsize_t limit : limits)
      limits_.push_back(std::max<hsize_t>(limit, shape_[limits_.size()]));
    keep_chunks(Hdf5Id(hdf5().H5Dget_create_plist(old)));
  }

  /// Only a chunked dataset can grow, and only the library can fill one.
  bool can_grow() const { return !limits_.empty(); }

  void keep_chunks(hid_t old) const {
    const auto& h5 = hdf5();
    hsize_t chunk[H5S_MAX_RANK];
    const auto rank = hdf5_check(h5.H5Pget_chunk(old, H5S_MAX_RANK, chunk), "chunks");
    hdf5_check(h5.H5Pset_chunk(creation_, int(rank), chunk), "chunks");
    if (Bytes fill(h5.H5Tget_size(type_)); !request_.is_netcdf && has_fill_value(old) &&
                                           h5.H5Pget_fill_value(old, type_, fill.data()) >= 0)
      h5.H5Pset_fill_value(creation_, type_, fill.data());
    for (int i = 0; i < h5.H5Pget_nfilters(old); ++i) {
      unsigned flags = 0, level = 0;
      std::size_t count = 1;
      const H5Z_filter_t id =
          h5.H5Pget_filter2(old, i, &flags, &count, &level, 0, nullptr, nullptr);
      // Others may change the values, or depend on the type.
      if (id == H5Z_FILTER_DEFLATE || id == H5Z_FILTER_SHUFFLE || id == H5Z_FILTER_FLETCHER32)
        h5.H5Pset_filter(creation_, id, flags, id == H5Z_FILTER_DEFLATE, &level);
    }
  }

  Hdf5Id replace(Hdf5Id old) {
    const auto& h5 = hdf5();
    const hobj_ref_t before = reference_to(old);
    bool is_referred_to = false;
    visit_references(file_, [&](H5R_type_t kind, std::byte* reference) {
      if (kind == H5R_OBJECT)
        return void(is_referred_to |= from_bytes<hobj_ref_t>(reference) == before);
      const hid_t other = h5.H5Rdereference2(file_, H5P_DEFAULT, kind, reference);
      if (other >= 0 && reference_to(Hdf5Id(other)) == before)
        throw Malformed(fmt::format(
            "the file refers to a region of {}, which must therefore keep its type, shape and "
            "storage. Choose another name",
            name_));
    });
    const std::vector<Hdf5Attribute> attributes = attributes_of(old);
    if (request_.is_netcdf && can_grow()) set_netcdf_fill(creation_, old, type_);
    Hdf5Id dataset = create_instead(std::move(old), attributes);
    const hobj_ref_t after = reference_to(dataset);
    if (!is_referred_to || after == before) return dataset;
    visit_references(file_, [&](H5R_type_t kind, std::byte* reference) {
      if (kind == H5R_OBJECT && from_bytes<hobj_ref_t>(reference) == before)
        std::memcpy(reference, &after, sizeof after);
    });
    return dataset;
  }

  Hdf5Id create() {
    const auto& h5 = hdf5();
    const Hdf5Id links(h5.H5Pcreate(*h5.H5P_CLS_LINK_CREATE_ID_g));
    h5.H5Pset_create_intermediate_group(links, true);
    // Only the first is a name that NetCDF would let a copy of the file have.
    if (request_.is_netcdf && may_be_named(request_.item)) {
      const std::string_view name = name_ + (*name_ == '/');
      name_types(file_, request_.item, name >= "0u" ? "0type" : "+type");
    }
    std::vector<Hdf5Id> dimensions;
    if (request_.is_netcdf && !keeps_dimensions_ && request_.pieces.empty())
      dimensions = choose_dimensions(file_, request_.name, shape_);
    grow_with(dimensions);
    if (!request_.pieces.empty()) {
      // Only a copy that has left both its file and the index behind gives this: NaN, or -1.
      const Bytes all_ones(h5.H5Tget_size(type_), std::byte{0xff});
      h5.H5Pset_fill_value(creation_, type_, all_ones.data());
      map_pieces(file_, request_, packed_type(request_.item, unconvertible_number()), creation_);
    } else if (!can_grow()) {
      h5.H5Pset_alloc_time(creation_, H5D_ALLOC_TIME_EARLY);
      h5.H5Pset_fill_time(creation_, H5D_FILL_TIME_NEVER);
    }
    const Hdf5Id space = make_space(shape_, can_grow() ? limits_.data() : nullptr);
    Hdf5Id dataset(h5.H5Dcreate2(file_, name_, type_, space, links, creation_, H5P_DEFAULT),
                   "to create the dataset " + request_.name);
    if (!dimensions.empty()) attach_dimensions(dataset, dimensions);
    return dataset;
  }

  /// Lets a new variable grow along those that are unlimited.
  void grow_with(const std::vector<Hdf5Id>& dimensions) {
    std::vector<hsize_t> limits;
    for (const Hdf5Id& dimension : dimensions) {
      const bool is_unlimited =
          limits_of(Hdf5Id(hdf5().H5Dget_space(dimension))).at(0) == H5S_UNLIMITED;
      limits.push_back(is_unlimited ? H5S_UNLIMITED : shape_[limits.size()]);
    }
    if (std::ranges::count(limits, H5S_UNLIMITED) == 0) return;
    limits_ = limits;
    const std::vector<hsize_t> chunk = chunk_for(shape_);
    hdf5_check(hdf5().H5Pset_chunk(creation_, int(chunk.size()), chunk.data()), "chunks");
    set_netcdf_fill(creation_, std::nullopt, type_);
  }

  /// Gives the new dataset its values if they are at hand, and otherwise says where they go.
  std::optional<std::int64_t> fill(const Hdf5Id& dataset) const {
    if (!request_.pieces.empty()) return 0;
    if (!can_grow()) return offset_of(dataset, bytes_).value();
    if (request_.values.empty()) return std::nullopt;
    const auto& h5 = hdf5();
    const Hdf5Id space(h5.H5Dget_space(dataset));
    visit_values(request_, [&](const Box& box, std::span<const std::byte> values) {
      select(space, box);
      hdf5_check(
          h5.H5Dwrite(dataset, type_, make_space(box.count), space, H5P_DEFAULT, values.data()),
          "to write the values");
    });
    hdf5_check(h5.H5Dflush(dataset), "to write the values");
    return std::nullopt;
  }

  hid_t file_;
  const PlaceDataset& request_;
  bool may_lengthen_;
  const char* name_;
  Shape shape_;  // The request's, or none for a scalar variable.
  Hdf5Id type_;
  std::int64_t bytes_;
  Hdf5Id creation_;
  bool keeps_dimensions_ = false;
  std::vector<hsize_t> limits_;  // Empty unless the dataset is to be able to grow.
};

}  // namespace

void visit_values(const PlaceDataset& request,
                  const std::function<void(const Box&, std::span<const std::byte>)>& visit) {
  const FileDescriptor values = open_draft(request.values, O_RDONLY);
  const auto item = std::int64_t(packed_bytes(element_of(request.item)));
  const std::int64_t count = volume(request.shape), step = 1 + (8 << 20) / item;
  Bytes buffer;
  for (std::int64_t done = 0; done < count; Sandbox::note_progress()) {
    for (const Box& box : boxes_of_run(request.shape, done, std::min(step, count - done))) {
      buffer.resize(volume(box.count) * item);
      values.read_at(request.values_offset + done * item, buffer);
      visit(box, buffer);
      done += volume(box.count);
    }
  }
}

void mark_like(const PlaceDataset& draft, const std::string& old_path) {
  hdf5_gate::admit(old_path);
  const Hdf5Id old_file(hdf5().H5Fopen(old_path.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  if (!draft.is_netcdf && !is_made_as_netcdf(old_file) &&
      !holds_netcdf_variable(old_file, draft.name))
    return;
  const std::optional<Hdf5Id> old = find_dataset(old_file, stored_name(old_file, draft.name));
  if (old && info_of(*old).fileno != info_of(old_file).fileno) return;
  Hdf5Id file = open_for_adding(draft.draft);
  if (const std::optional<Hdf5Id> dataset = find_dataset(file, draft.name); dataset && old) {
    prepare_for_values(*dataset, *old, draft, packed_type(draft.item));
    if (draft.is_stored && !draft.follows_reals &&
        packing_of(*old).value_or(NetcdfPacking()).is_single)
      write_text(*dataset, kUnpacksAsSingle, "true");
  }
  if (is_made_as_netcdf(old ? *old : old_file)) write_text(file, "_NCProperties", "version=2");
  hdf5_check(hdf5().H5Fclose(file.release()), "to write the file");
}

bool is_more_than_values(const Location& old) {
  hdf5_gate::admit(old.path);
  const Hdf5Id file(hdf5().H5Fopen(old.path.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  const std::optional<Hdf5Id> dataset = find_dataset(file, stored_name(file, old.dataset));
  return dataset &&
         (names_its_values(Hdf5Id(hdf5().H5Dget_type(*dataset))) ||
          std::ranges::count(limits_of(Hdf5Id(hdf5().H5Dget_space(*dataset))), H5S_UNLIMITED) > 0);
}

std::optional<std::int64_t> place_dataset(PlaceDataset request, bool may_lengthen) {
  Hdf5Id file = open_for_adding(request.draft);
  expect_groups_within(file, request.name);
  request.is_netcdf |= is_made_as_netcdf(file) || holds_netcdf_variable(file, request.name);
  if (request.is_netcdf) request.name = stored_name(file, request.name);
  const std::optional<std::int64_t> offset = Placing(file, request, may_lengthen).run();
  remove_unshown_pieces(file);
  hdf5_check(hdf5().H5Fflush(file, H5F_SCOPE_LOCAL), "to write the file");
  hdf5_check(hdf5().H5Fclose(file.release()), "to write the file");
  // What cannot be opened again must not take the place of the user's file.
  const Hdf5Id again(hdf5().H5Fopen(request.draft.c_str(), kHdf5ReadOnly, hdf5_file_access()));
  if (!find_dataset(again, request.name))
    throw Malformed("expected a sound file, but found damage that loses the dataset");
  return offset;
}

}  // namespace tessel::files
