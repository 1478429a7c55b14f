#include "data/sparse/entries.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "comm/transport/message_reader.h"

namespace tessel::sparse {
namespace {

template <class Part>
bool all_parts_zero(const std::byte* value, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(Part)) {
    Part part;
    std::memcpy(&part, value + at, sizeof part);
    if (part != 0) return false;
  }
  return true;
}

}  // namespace

dense::Point Coordinates::position_of(Key key) const {
  dense::Point position = rows_.position_at(key.row);
  if (columns_.rank > 0)
    std::copy_n(columns_.position_at(key.column).begin(), columns_.rank, &position[rows_.rank]);
  return position;
}

Key Coordinates::key_of(const dense::Point& position) const {
  dense::Point rest{};
  std::copy_n(position.begin() + rows_.rank, columns_.rank, rest.begin());
  return {rows_.offset_of(position), columns_.offset_of(rest)};
}

std::optional<KeyShift> KeyShift::of(const Shape& shape, const dense::Affine& positions,
                                     int direction) {
  KeyShift shift;
  const int rank = shape.region.rank;
  for (std::int64_t d = rank - 1, stride = 1; d >= 0; --d) {
    const std::int64_t extent = shape.region.ranges[d].count;
    for (int along = 0; along < positions.sweep_rank; ++along)
      if (positions.slope[d][along] != (along == d && extent > 1)) return std::nullopt;
    const bool is_first = d == 0 || d == shape.row_rank;
    if (positions.base[d] != 0)
      shift.moves_.push_back({d < shape.row_rank, is_first, stride, extent,
                              direction * std::clamp(positions.base[d], -extent, extent)});
    stride = is_first ? 1 : stride * extent;
  }
  return shift;
}

KeyShift KeyShift::back() const {
  KeyShift opposite = *this;
  for (Move& move : opposite.moves_) move.distance = -move.distance;
  return opposite;
}

EntryList::EntryList(std::size_t element_bytes, LargeVector<Run> runs,
                     LargeVector<std::int64_t> columns, LargeVector<std::byte> values)
    : element_bytes_(element_bytes),
      runs_(std::move(runs)),
      columns_(std::move(columns)),
      values_(std::move(values)) {}

void EntryList::reserve(std::size_t entries, std::size_t runs) {
  runs_.reserve(runs);
  columns_.reserve(entries);
  values_.reserve(entries * element_bytes_);
}

void EntryList::append(std::int64_t row, std::span<const std::int64_t> columns,
                       const void* values) {
  if (columns.empty()) return;
  if (runs_.empty() || runs_.back().row != row) runs_.push_back({row, size(), size()});
  runs_.back().end += columns.size();
  const std::size_t first = size();
  columns_.resize(first + columns.size());
  values_.resize(size() * element_bytes_);
  std::copy(columns.begin(), columns.end(), &columns_[first]);
  std::copy_n(static_cast<const std::byte*>(values), columns.size() * element_bytes_, value(first));
}

void EntryList::append(const EntryList& from) {
  for (const Run& run : from.runs()) append(from, run);
}

void EntryList::splice(std::size_t begin, std::size_t end, const EntryList& others,
                       std::size_t split) {
  const auto splice_vector = [&](auto& own, const auto& theirs, std::size_t each) {
    const std::size_t kept = (end - begin) * each, size = kept + theirs.size();
    const auto* const from = own.data() + begin * each;
    std::remove_reference_t<decltype(own)> larger(size > own.capacity() ? size : 0);
    auto& to = larger.empty() ? own : larger;
    if (to.size() < size) to.resize(size);
    if (kept > 0 && to.data() + split * each != from)
      std::memmove(to.data() + split * each, from, kept * sizeof own[0]);
    std::copy_n(theirs.begin(), split * each, to.begin());
    std::copy(theirs.begin() + split * each, theirs.end(), to.begin() + split * each + kept);
    to.resize(size);
    own.swap(to);
  };
  splice_vector(columns_, others.columns_, 1);
  splice_vector(values_, others.values_, element_bytes_);

  const LargeVector<Run> own_runs = std::exchange(runs_, {});
  runs_.reserve(own_runs.size() + others.runs_.size() + 1);
  const auto add_runs = [&](std::span<const Run> runs, std::size_t from, std::size_t to) {
    for (const Run& run : runs) {
      if (std::max(run.begin, from) >= std::min(run.end, to)) continue;
      const std::size_t place = runs_.empty() ? 0 : runs_.back().end;
      if (runs_.empty() || runs_.back().row != run.row) runs_.push_back({run.row, place, place});
      runs_.back().end += std::min(run.end, to) - std::max(run.begin, from);
    }
  };
  add_runs(others.runs_, 0, split);
  add_runs(own_runs, begin, end);
  add_runs(others.runs_, split, others.size());
}

void EntryList::clear(std::size_t element_bytes) {
  element_bytes_ = element_bytes;
  runs_.clear();
  columns_.clear();
  values_.clear();
}

void EntryList::drop_zeros(const Type& element, Zeros zeros) {
  const ZeroTest is_zero = zero_test(element, zeros);
  if (!is_zero) return;
  std::size_t kept = 0;
  const auto sift = [&](auto bytes, auto test) {
    const std::byte* const first = value(0);
    for (const std::size_t count = size(); kept < count && !test(first + kept * bytes, bytes);)
      ++kept;
    if (kept == size()) return;
    kept = 0;
    for (Run& run : runs_) {
      for (std::size_t i = std::exchange(run.begin, kept); i < run.end; ++i) {
        if (test(value(i), bytes)) continue;
        if (kept < i) {
          columns_[kept] = columns_[i];
          std::memcpy(value(kept), value(i), bytes);
        }
        ++kept;
      }
      run.end = kept;
    }
  };
  if (is_zero == all_parts_zero<double> && element_bytes_ == 8)
    sift(std::integral_constant<std::size_t, 8>(),
         [](auto... at) { return all_parts_zero<double>(at...); });
  else
    sift(element_bytes_, is_zero);
  if (kept == size()) return;
  std::erase_if(runs_, [](const Run& run) { return run.size() == 0; });
  columns_.resize(kept);
  values_.resize(kept * element_bytes_);
}

bool EntryList::is_sorted() const {
  const auto rises = [&](const Run& run) {
    const auto in_run = columns(run);
    return std::ranges::adjacent_find(in_run, std::greater_equal{}) == in_run.end();
  };
  return std::ranges::is_sorted(runs_, {}, &Run::row) && std::ranges::all_of(runs_, rises);
}

std::size_t EntryList::image_bytes() const {
  return sizeof(std::size_t) + runs_.size() * sizeof(RunEnd) + size() * sizeof(std::int64_t) +
         values_.size();
}

void EntryList::write_image(const ByteSink& sink) const {
  const std::size_t run_count = runs_.size();
  sink(std::as_bytes(std::span(&run_count, 1)));
  RunEnd batch[1024];
  for (std::size_t done = 0; done < run_count; done += std::size(batch)) {
    const auto some = runs().subspan(done, std::min(std::size(batch), run_count - done));
    std::ranges::transform(some, batch, [](const Run& run) { return RunEnd{run.row, run.end}; });
    sink(std::as_bytes(std::span(batch, some.size())));
  }
  sink(std::as_bytes(columns()));
  sink(values_);
}

Bytes EntryList::image() const {
  Bytes image;
  image.reserve(image_bytes());
  write_image([&](auto run) { image.insert(image.end(), run.begin(), run.end()); });
  return image;
}

std::size_t EntryList::append_image(std::span<const std::byte> image) {
  transport::MessageReader reader(image, "a list of entries");
  const std::size_t before = size();
  std::size_t count = 0;
  for (auto left = reader.take<std::size_t>(); left > 0; --left) {
    const auto [row, end] = reader.take<RunEnd>();
    reader.expect(count < end && end <= image.size());
    if (runs_.empty() || runs_.back().row != row) runs_.push_back({row, before + count});
    runs_.back().end = before + (count = end);
  }
  reader.append_to(columns_, count, sizeof(std::int64_t));
  reader.append_to(values_, count, element_bytes_);
  return image.size() - reader.bytes_left();
}

ZeroTest zero_test(const Type& element, Zeros zeros) {
  if (zeros != Zeros::drop) return zeros == Zeros::keep ? nullptr : all_parts_zero<unsigned char>;
  switch (element.kind) {
    case Type::Kind::f32:
    case Type::Kind::c64:
      return all_parts_zero<float>;
    case Type::Kind::f64:
    case Type::Kind::c128:
      return all_parts_zero<double>;
    default:
      return all_parts_zero<unsigned char>;
  }
}

}  // namespace tessel::sparse
