#include "base/files/lender.h"

#include <algorithm>
#include <cstring>
#include <optional>

namespace tessel::files {
namespace {

struct Place {
  std::int64_t run = 0, within = 0;
};

std::optional<Place> place_in(const Runs& runs, std::int64_t offset) {
  if (offset < runs.offset) return std::nullopt;
  const std::int64_t run = runs.count > 1 ? (offset - runs.offset) / runs.stride : 0;
  const std::int64_t within = offset - runs.offset - run * runs.stride;
  if (run >= runs.count || within >= runs.bytes) return std::nullopt;
  return Place{run, within};
}

}  // namespace

void Loan::read_at(std::int64_t offset, std::span<std::byte> into) {
  if (offset < 0 || std::ssize(into) > size_ - offset)
    throw WorldError("an input of the submitter's ends early");
  while (!into.empty()) {
    const std::optional<Place> place = place_in(held_, offset);
    if (!place) {
      const Runs runs = runs_to_fetch(offset, std::ssize(into));
      held_bytes_ = fetch(runs);
      held_ = runs;
      continue;
    }
    const std::int64_t bytes = std::min(std::ssize(into), held_.bytes - place->within);
    std::memcpy(into.data(), &held_bytes_[place->run * held_.bytes + place->within], bytes);
    offset += bytes;
    into = into.subspan(bytes);
  }
}

Runs Loan::runs_to_fetch(std::int64_t offset, std::int64_t bytes) {
  constexpr std::int64_t kLeastBytes = 4096, kMostAhead = 256 << 10;
  if (const auto place = place_in(expected_, offset);
      place && expected_.bytes <= kMostBytesAtOnce) {
    return {offset - place->within, expected_.bytes, expected_.stride,
            std::min(expected_.count - place->run, kMostBytesAtOnce / expected_.bytes)};
  }
  if (offset != held_.offset + held_.bytes) unbroken_since_ = offset;
  const std::int64_t ahead = std::clamp(offset - unbroken_since_, kLeastBytes, kMostAhead);
  return {offset, std::min({std::max(bytes, ahead), kMostBytesAtOnce, size_ - offset})};
}

}  // namespace tessel::files
