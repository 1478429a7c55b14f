#include "base/files/strided.h"

#include <algorithm>

#include "base/files/lender.h"

namespace tessel::files {
namespace {

constexpr std::int64_t kBufferBytes = 256 << 10;

struct Axis {
  std::int64_t count, from, to;  // The last two are strides.
};

/// In the source's order, with axes that continue one another joined. Never empty.
std::vector<Axis> axes_of(const Converter& converter, const Shape& count, const Shape& from,
                          const Shape& to) {
  std::vector<Axis> sorted, axes;
  for (std::size_t d = 0; d < count.size(); ++d)
    if (count[d] > 1) sorted.push_back({count[d], from[d], to[d]});
  std::ranges::stable_sort(sorted, std::greater{}, &Axis::from);
  for (const Axis& axis : sorted) {
    if (!axes.empty() && axes.back().from == axis.count * axis.from &&
        axes.back().to == axis.count * axis.to)
      axes.back() = {axes.back().count * axis.count, axis.from, axis.to};
    else
      axes.push_back(axis);
  }
  if (axes.empty())
    axes.push_back({1, std::int64_t(converter.from_bytes()), std::int64_t(converter.to_bytes())});
  return axes;
}

void convert_axes(const Converter& converter, std::span<const Axis> axes, const std::byte* from,
                  std::byte* to) {
  const Axis& axis = axes[0];
  if (axes.size() == 1) return converter.convert(from, axis.from, to, axis.to, axis.count);
  for (std::int64_t i = 0; i < axis.count; ++i)
    convert_axes(converter, axes.subspan(1), from + i * axis.from, to + i * axis.to);
}

struct BoxReader {
  ByteSource& contents;
  const Converter& converter;
  Bytes& buffer;

  /// From the first byte of the first element to the last of the last.
  std::int64_t reach(std::span<const Axis> axes) const {
    std::int64_t bytes = converter.from_bytes();
    for (const Axis& axis : axes) bytes += (axis.count - 1) * axis.from;
    return bytes;
  }

  bool gaps_are_short(std::span<const Axis> axes) const {
    for (; !axes.empty(); axes = axes.subspan(1))
      if (axes[0].from - reach(axes.subspan(1)) > contents.gap_bytes()) return false;
    return true;
  }

  void read(std::span<const Axis> axes, std::int64_t offset, std::byte* out) {
    const Axis& axis = axes[0];
    const auto inner = axes.subspan(1);
    if (inner.empty() && converter.copies() && axis.from == axis.to && axis.from == reach({}))
      return contents.read_at(offset, {out, std::size_t(reach(axes))});
    const bool in_bulk = reach(inner) <= kBufferBytes && gaps_are_short(axes);
    if (!in_bulk && gaps_are_short(inner))
      contents.will_read({offset, reach(inner), axis.from, axis.count});
    if (!in_bulk && !inner.empty()) {
      for (std::int64_t i = 0; i < axis.count; ++i)
        read(inner, offset + i * axis.from, out + i * axis.to);
      return;
    }
    const std::int64_t step = in_bulk ? std::max<std::int64_t>(1, kBufferBytes / axis.from) : 1;
    std::vector<Axis> piece(axes.begin(), axes.end());
    for (std::int64_t i = 0; i < axis.count; i += step) {
      piece[0].count = std::min(step, axis.count - i);
      buffer.resize(reach(piece));
      contents.read_at(offset + i * axis.from, buffer);
      convert_axes(converter, piece, buffer.data(), out + i * axis.to);
    }
  }
};

}  // namespace

void StridedSource::read_box(const View& view, const Box& box, const Converter& converter,
                             std::byte* out, const Shape& out_strides) {
  const Shape from = view.strides(strides);
  std::int64_t start = offset;
  for (std::size_t d = 0; d < from.size(); ++d) start += box.begin[d] * from[d];
  BoxReader{*contents, converter, buffer_}.read(axes_of(converter, box.count, from, out_strides),
                                                start, out);
}

void BufferedSource::read_box(const View& view, const Box& box, const Converter& converter,
                              std::byte* out, const Shape& out_strides) {
  const Box cover = view.covering(box);
  const auto cut = std::ranges::find_if(box.count, [](std::int64_t count) { return count > 1; });
  if (volume(cover.count) > kBufferBytes / std::int64_t(element.bytes) && cut != box.count.end()) {
    const std::size_t d = cut - box.count.begin();
    Box half = box;
    half.count[d] /= 2;
    read_box(view, half, converter, out, out_strides);
    out += half.count[d] * out_strides[d];
    half.begin[d] += half.count[d];
    half.count[d] = box.count[d] - half.count[d];
    return read_box(view, half, converter, out, out_strides);
  }
  const auto stored = elements_of(cover);
  const Shape strides = packed_strides(cover.count, element.bytes);
  convert_box(converter, box.count, stored.data(), view.strides(strides), out, out_strides);
}

void convert_box(const Converter& converter, const Shape& count, const std::byte* from,
                 const Shape& from_strides, std::byte* to, const Shape& to_strides) {
  convert_axes(converter, axes_of(converter, count, from_strides, to_strides), from, to);
}

}  // namespace tessel::files
