#include "base/flat.h"

#include <algorithm>

namespace tessel {

void Flat::borrow(std::span<const std::byte> bytes) {
  if (!bytes.empty()) runs_.push_back({size() + bytes.size(), bytes});
}

void Flat::copy(std::span<const std::byte> bytes) {
  if (runs_.empty() || !runs_.back().borrowed.empty()) runs_.push_back({size()});
  runs_.back().copied.insert(runs_.back().copied.end(), bytes.begin(), bytes.end());
  runs_.back().end += bytes.size();
}

void Flat::write(std::uint64_t begin, std::uint64_t end, const ByteSink& sink) const {
  for (auto run = std::ranges::upper_bound(runs_, begin, {}, &Run::end); begin < end; ++run) {
    const std::span<const std::byte> all = run->borrowed.empty() ? run->copied : run->borrowed;
    const auto wanted = all.last(run->end - begin).first(std::min(end, run->end) - begin);
    sink(wanted);
    begin += wanted.size();
  }
}

}  // namespace tessel
