#include "data/sparse/packed_entries.h"

#include <cstring>

#include "comm/transport/message_reader.h"

namespace tessel::sparse {
namespace {

using Half = std::uint32_t;
constexpr std::size_t kLabelBytes = sizeof(std::uint64_t);

struct Head {
  std::int64_t row;
  Half upper, length;
};

Half upper_half(std::int64_t column) { return Half(column >> 32); }

}  // namespace

std::byte* EntryPacker::extend(std::size_t bytes) {
  if (size_ + bytes > memory_.size()) {
    LargeVector<std::byte> larger(2 * size_ + bytes);
    std::copy_n(memory_.data(), size_, larger.data());
    memory_.swap(larger);
  }
  return memory_.data() + std::exchange(size_, size_ + bytes);
}

void EntryPacker::add(const EntryList& from, const EntryList::Run& part) {
  const std::int64_t* const columns = from.columns().data();
  for (std::size_t begin = part.begin, end = begin; begin < part.end; begin = end) {
    const Half upper = upper_half(columns[begin]);
    while (end < part.end && upper_half(columns[end]) == upper) ++end;

    Head head{.row = -1};
    if (size_ == 0)
      extend(kLabelBytes);
    else
      std::memcpy(&head, &memory_[last_head_], sizeof head);
    if (size_ == kLabelBytes || head.row != part.row || head.upper != upper) {
      head = {part.row, upper, 0};
      last_head_ = size_;
      extend(sizeof head);
    }
    head.length += Half(end - begin);
    std::memcpy(&memory_[last_head_], &head, sizeof head);

    with_size(from.element_bytes(), [&, begin, end](auto bytes) {
      std::byte* to = extend((end - begin) * (sizeof(Half) + bytes));
      const std::byte* value = from.value(begin);
      for (std::size_t i = begin; i < end; ++i, to += sizeof(Half) + bytes, value += bytes) {
        const Half lower = Half(columns[i]);
        std::memcpy(to, &lower, sizeof lower);
        std::memcpy(to + sizeof lower, value, bytes);
      }
    });
  }
}

std::span<const std::byte> EntryPacker::finish(std::uint64_t label) {
  const std::size_t padding = -size_ % sizeof label;
  std::fill_n(extend(padding), padding, std::byte{0});
  std::memcpy(memory_.data(), &label, sizeof label);
  return {memory_.data(), size_};
}

std::size_t EntryUnpacker::take(std::int64_t row, std::size_t count) {
  transport::expect_framed(count > 0 && count <= columns_.size() - used_, kParcelOfEntries);
  if (used_runs_ == 0 || runs_[used_runs_ - 1].row != row) {
    transport::expect_framed(used_runs_ < runs_.size(), kParcelOfEntries);
    runs_[used_runs_++] = {row, first_ + used_};
  }
  runs_[used_runs_ - 1].end = first_ + used_ + count;
  return std::exchange(used_, used_ + count);
}

void EntryUnpacker::add(std::span<const std::byte> packed) {
  with_size(element_bytes_, [&](auto bytes) {
    for (transport::MessageReader reader(packed, kParcelOfEntries);
         reader.bytes_left() >= kLabelBytes;) {
      const auto [row, upper, length] = reader.take<Head>();
      const std::byte* from = reader.take_bytes(length, sizeof(Half) + bytes).data();
      const std::size_t place = take(row, length);
      std::int64_t* const columns = &columns_[place];
      std::byte* const values = values_ + place * bytes;
      for (std::size_t i = 0; i < length; ++i, from += sizeof(Half) + bytes) {
        Half lower;
        std::memcpy(&lower, from, sizeof lower);
        columns[i] = std::int64_t(std::uint64_t{upper} << 32 | lower);
        std::memcpy(values + i * bytes, from + sizeof lower, bytes);
      }
    }
  });
}

void EntryUnpacker::add(const EntryList& from, const EntryList::Run& part) {
  const std::size_t place = take(part.row, part.size());
  std::ranges::copy(from.columns(part), &columns_[place]);
  std::copy_n(from.value(part.begin), part.size() * element_bytes_,
              values_ + place * element_bytes_);
}

}  // namespace tessel::sparse
