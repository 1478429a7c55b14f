#include <fmt/core.h>

#include <algorithm>

#include "files/hdf5.h"
#include "files/hdf5_library.h"
#include "files/strided.h"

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
  for (int d = hdf5().H5Tget_array_dims2(type, extents); d-- > 0;) {
    Element row{.bytes = extents[d] * item.bytes};
    for (hsize_t i = 0; i < extents[d]; ++i) row.add(fmt::format("[{}]", i), item, i * item.bytes);
    item = std::move(row);
  }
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

std::vector<std::string> datasets_in(hid_t file) {
  std::vector<std::string> names;
  const auto note = [](hid_t group, const char* name, const H5L_info_t*, void* found) {
    const hid_t object = hdf5().H5Oopen(group, name, H5P_DEFAULT);
    if (object >= 0 && hdf5().H5Iget_type(Hdf5Id(object)) == H5I_DATASET)
      static_cast<std::vector<std::string>*>(found)->push_back(name);
    return herr_t{0};
  };
  hdf5_check(hdf5().H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &names), "a sound HDF5 file");
  return names;
}

Hdf5Id open_dataset(hid_t file, const Location& location) {
  const std::string& wanted = location.dataset.empty() ? location.name : location.dataset;
  const hid_t direct = hdf5().H5Dopen2(file, wanted.c_str(), H5P_DEFAULT);
  if (direct >= 0) return Hdf5Id(direct);
  const std::string name = choose_dataset(location, datasets_in(file));
  return Hdf5Id(hdf5().H5Dopen2(file, name.c_str(), H5P_DEFAULT));
}

class Hdf5Source : public DenseSource {
 public:
  explicit Hdf5Source(const Location& location)
      : file_(hdf5().H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()),
              "a whole HDF5 or NetCDF-4 file"),
        dataset_(open_dataset(file_, location)),
        space_(hdf5().H5Dget_space(dataset_)),
        type_(hdf5().H5Tget_native_type(Hdf5Id(hdf5().H5Dget_type(dataset_)), H5T_DIR_ASCEND)) {
    if (hdf5().H5Sget_simple_extent_type(space_) == H5S_NULL)
      throw Malformed("expected an array, but found a dataset with no shape");
    hsize_t extents[H5S_MAX_RANK];
    const auto rank = hdf5().H5Sget_simple_extent_dims(space_, extents, nullptr);
    shape.assign(extents, extents + hdf5_check(rank, "a shape"));
    element = element_of_native(type_);
  }

  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override {
    const Box cover = covering(view, box);
    const auto cut = std::ranges::find_if(box.count, [](std::int64_t count) { return count > 1; });
    if (volume(cover.count) > kBufferBytes / std::int64_t(element.bytes) &&
        cut != box.count.end()) {
      const std::size_t d = cut - box.count.begin();
      Box half = box;
      half.count[d] /= 2;
      read_box(view, half, converter, out, out_strides);
      out += half.count[d] * out_strides[d];
      half.begin[d] += half.count[d];
      half.count[d] = box.count[d] - half.count[d];
      return read_box(view, half, converter, out, out_strides);
    }
    read_stored(cover);
    Shape strides = row_major_strides(cover.count);
    for (std::int64_t& stride : strides) stride *= element.bytes;
    convert_box(converter, box.count, buffer_.data(), view.strides(strides), out, out_strides);
  }

 private:
  static constexpr std::int64_t kBufferBytes = 8 << 20;

  /// The smallest box of the file that holds a box of the view.
  Box covering(const View& view, const Box& box) const {
    const Shape strides = view.strides(Shape(shape.size(), 1));
    Box cover{Shape(shape.size(), 0), Shape(shape.size(), 1)};
    for (std::size_t file = 0, d = 0; file < shape.size(); ++file) {
      for (int i = 0; i < view.splits[file]; ++i, ++d) {
        cover.begin[file] += box.begin[d] * strides[d];
        cover.count[file] += (box.count[d] - 1) * strides[d];
      }
    }
    return cover;
  }

  void read_stored(const Box& box) {
    const auto& h5 = hdf5();
    const std::vector<hsize_t> begin(box.begin.begin(), box.begin.end());
    const std::vector<hsize_t> count(box.count.begin(), box.count.end());
    if (!shape.empty())
      h5.H5Sselect_hyperslab(space_, H5S_SELECT_SET, begin.data(), nullptr, count.data(), nullptr);
    const Hdf5Id packed(h5.H5Screate_simple(int(count.size()), count.data(), nullptr));
    buffer_.assign(volume(box.count) * element.bytes, {});
    hdf5_check(h5.H5Dread(dataset_, type_, packed, space_, H5P_DEFAULT, buffer_.data()),
               "readable data");
  }

  Hdf5Id file_, dataset_, space_, type_;
  Bytes buffer_;
};

}  // namespace

std::unique_ptr<DenseSource> open_hdf5(const Location& location) {
  return std::make_unique<Hdf5Source>(location);
}

}  // namespace tessel::files
