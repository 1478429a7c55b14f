// The reading half of hdf5.h: asks a sandboxed process for boxes of a dataset.
#include <algorithm>

#include "base/encoding.h"
#include "base/files/hdf5.h"
#include "base/files/hdf5_dataset.h"
#include "base/files/sandbox.h"
#include "base/files/strided.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

struct Header {
  Shape shape;
  Element element;
  std::vector<std::string> linked_files;
  TESSEL_FIELDS(shape, element, linked_files)
};

/// Answers the first request with a Header, and each later one, a Box, with its elements.
Sandbox::Server dataset_server(const Location& location, bool unpack) {
  hdf5();  // Loaded once, and not by each child.
  return [=, dataset = std::shared_ptr<Hdf5Dataset>()](std::string_view request) mutable {
    if (dataset) return dataset->read(encoding::decode<Box>(request).value());
    dataset = std::make_shared<Hdf5Dataset>(location, unpack);
    return encoding::encode(Header{dataset->shape(), dataset->element(), dataset->linked_files()});
  };
}

class Hdf5Source : public DenseSource {
 public:
  Hdf5Source(const Location& location, bool unpack)
      : library_(kHdf5Name, dataset_server(location, unpack)) {
    Header header = encoding::decode<Header>(library_.ask("")).value();
    linked_files = std::move(header.linked_files);
    shape = std::move(header.shape);
    element = std::move(header.element);
    for (const Element::Field& field : element.fields)
      if (field.offset > element.bytes ||
          std::size_t(field.number.bytes) > element.bytes - field.offset)
        throw Malformed("expected a sound type, but found a field that lies outside its record");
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
    const auto stored = std::as_bytes(std::span(library_.ask(encoding::encode(cover))));
    const Shape strides = packed_strides(cover.count, element.bytes);
    convert_box(converter, box.count, stored.data(), view.strides(strides), out, out_strides);
  }

  /// Hashes only the elements' numbers, since the library gives text as pointers.
  std::uint64_t hash_values(Share share) {
    const std::int64_t count = volume(shape);
    const std::int64_t step =
        std::max<std::int64_t>(1, kBufferBytes / std::max<std::size_t>(element.bytes, 1));
    std::uint64_t sum = share.index == 0 ? hash_text(encoding::encode(Header{shape, element})) : 0;
    const std::int64_t chunks = (count + step - 1) / step;
    for (std::int64_t i = share.begin(chunks); i < share.end(chunks); ++i) {
      Hasher hasher(i);
      for (const Box& box : boxes_of_run(shape, i * step, std::min(step, count - i * step))) {
        const std::string_view stored = library_.ask(encoding::encode(box));
        if (!element.is_record()) hasher.add(stored);
        for (std::size_t at = 0; element.is_record() && at < stored.size(); at += element.bytes)
          for (const Element::Field& field : element.fields)
            hasher.add(stored.substr(at + field.offset, field.number.bytes));
      }
      sum += hasher.value();
    }
    return sum;
  }

  std::vector<std::string> linked_files;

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

  Sandbox library_;
};

}  // namespace

std::unique_ptr<DenseSource> open_hdf5(const Location& location, const Type& wanted) {
  const bool wants_stored = wanted.is_integer() || wanted == Type::boolean();
  return std::make_unique<Hdf5Source>(location, is_netcdf(location) && !wants_stored);
}

std::vector<std::string> files_linked_by(const Location& location) {
  return Hdf5Source(location, false).linked_files;
}

std::uint64_t hash_hdf5_values(const Location& location, Share share) {
  return Hdf5Source(location, is_netcdf(location)).hash_values(share);
}

}  // namespace tessel::files
