#include "runtime/sparse_row.h"

#include <algorithm>

namespace tessel::runtime {
namespace {

constexpr std::size_t kPage = 1024;  // Elements.
constexpr std::size_t kLeastSlotsPerEntry = 4;

std::size_t fibonacci_hash(std::int64_t position, int bits) {
  return std::uint64_t(position) * 0x9e3779b97f4a7c15 >> (64 - bits);
}

}  // namespace

SparseRow::SparseRow(std::size_t element_bytes)
    : Fetcher{}, element_bytes_(element_bytes), table_(std::size_t{1} << bits_) {
  find = [](Fetcher* self, std::int64_t position) {
    return reinterpret_cast<const char*>(static_cast<SparseRow*>(self)->element(position));
  };
}

SparseRow::Entry& SparseRow::slot_for(std::int64_t position) {
  std::size_t slot = fibonacci_hash(position, bits_);
  while (table_[slot].position != position && table_[slot].value)
    slot = (slot + 1) & (table_.size() - 1);
  return table_[slot];
}

std::byte* SparseRow::element(std::int64_t position) {
  std::byte* const known = slot_for(position).value;
  return known ? known : add(position);
}

std::byte* SparseRow::add(std::int64_t position) {
  const std::size_t number = entries_.size();
  if (number * kLeastSlotsPerEntry >= table_.size()) {
    table_.assign(std::size_t{1} << ++bits_, {});
    for (const Entry& entry : entries_) slot_for(entry.position) = entry;
  }
  if (number == pages_.size() * kPage) pages_.emplace_back(kPage * element_bytes_);
  std::byte* const value = &pages_[number / kPage][number % kPage * element_bytes_];
  slot_for(position) = entries_.emplace_back(Entry{position, value});
  return value;
}

void SparseRow::move_to(sparse::UpdateList& list) {
  // Last in, first out: no entry's probes then pass a slot that has been emptied.
  for (std::size_t e = entries_.size(); e-- > 0;) slot_for(entries_[e].position) = {};
  // A path's elements come nearly in order, forwards or backwards.
  if (!entries_.empty() && entries_.front().position > entries_.back().position)
    std::ranges::reverse(entries_);
  std::ranges::sort(entries_, {}, &Entry::position);
  std::size_t next = list.positions.size();
  list.positions.resize(next + entries_.size());
  list.values.resize(list.positions.size() * element_bytes_);
  for (const auto& [position, value] : entries_) {
    list.positions[next] = position;
    std::copy_n(value, element_bytes_, &list.values[next++ * element_bytes_]);
  }
  for (std::size_t first = 0; first < entries_.size(); first += kPage)
    std::fill_n(pages_[first / kPage].data(),
                std::min(kPage, entries_.size() - first) * element_bytes_, std::byte{});
  entries_.clear();
}

}  // namespace tessel::runtime
