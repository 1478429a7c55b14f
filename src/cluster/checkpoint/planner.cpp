#include "cluster/checkpoint/planner.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace tessel::checkpoint {
namespace {

struct alignas(kPageBytes) Page {
  std::byte bytes[kPageBytes];
};

void expect(bool condition) {
  if (!condition) throw WorldError("tiles do not fit the checkpoint that is being written");
}

}  // namespace

Planner::Planner(TileRun tiles) : manifest_{.tiles = tiles}, gaps_{{Superblock::kEnd, kNoEnd}} {}

Planner::Planner(const CopyReader::Found& saved)
    : manifest_{.tiles = saved.manifest.tiles},
      previous_(saved.manifest),
      slot_(1 - saved.slot),
      gaps_(gaps_around(saved.manifest, saved.superblock)) {}

std::vector<Write> Planner::add(const Parcel& parcel, std::span<const std::byte> bytes,
                                const std::shared_ptr<const void>& owner) {
  if (manifest_.parts.empty() && tiles_done_ == 0) manifest_.checkpoint = parcel.checkpoint;
  const int tiles_left = manifest_.tiles.end - manifest_.tiles.begin - tiles_done_;
  expect(parcel.checkpoint == manifest_.checkpoint && parcel.tiles <= tiles_left);

  std::vector<Write> writes;
  if (!bytes.empty()) {
    // Small parcels should lie side by side, so it looks for room for those to come as well.
    const bool is_small = parcel.tiles > 0 && bytes.size() < kMaxPartBytes;
    const std::uint64_t ahead = is_small ? bytes.size() * tiles_left / parcel.tiles : 0;
    const std::uint64_t wanted = std::min(Write::kMaxBytes, whole_pages(ahead + ahead / 8));
    writes.push_back({parcel.checkpoint.point(), allocate(bytes.size(), wanted), 0, bytes, owner});
    ++writes_;
  }
  const std::uint64_t start = writes.empty() ? 0 : writes.front().offset;
  for (Part part : parcel.parts) {
    expect(manifest_.tiles.contains(part.tile));
    if (part.offset != Part::kKept) {
      part.offset += start;
      manifest_.parts.push_back(part);
    } else if (const Part* same = kept(part)) {
      manifest_.parts.push_back(*same);
    }
  }
  tiles_done_ += parcel.tiles;
  if (parcel.tiles == tiles_left) finish(writes);
  return writes;
}

std::uint64_t Planner::list(const Parcel& parcel) {
  manifest_.checkpoint = parcel.checkpoint;
  const std::uint64_t start = allocate(parcel.bytes, 0);
  for (const Part& part : parcel.parts) manifest_.parts.emplace_back(part).offset += start;
  return start;
}

bool Planner::still_lists(const Parcel& parcel, std::uint64_t offset) const {
  return std::ranges::all_of(parcel.parts, [&](const Part& part) {
    const Part* same = kept(part);
    return same != nullptr && same->offset == offset + part.offset;
  });
}

Gaps Planner::forget_optional() {
  Gaps places;
  for (Manifest* manifest : {&previous_, &manifest_}) {
    for (const Part& part : manifest->parts)
      if (part.is_optional()) places[part.offset] = part.offset + part.bytes;
    std::erase_if(manifest->parts, std::mem_fn(&Part::is_optional));
  }
  forgotten_.insert(places.begin(), places.end());
  return places;
}

Gaps Planner::unused() const {
  Gaps all = manifest_.parts.empty() ? left_over_ : gaps_;
  all.insert(forgotten_.begin(), forgotten_.end());
  return all;
}

const Part* Planner::kept(const Part& part) const {
  std::span<const Part> before = previous_.parts_of(part.tile);
  // Parts are in the order of their keys, so a piece's first can be looked up.
  auto first = std::ranges::lower_bound(before, part.key, {}, &Part::key);
  const bool is_there = before.end() - first > part.index && first[part.index].key == part.key &&
                        first[part.index].hash == part.hash;
  expect(is_there || part.is_optional());
  return is_there ? &first[part.index] : nullptr;
}

void Planner::finish(std::vector<Write>& writes) {
  std::ranges::sort(manifest_.parts, {},
                    [](const Part& part) { return std::tuple(part.tile, part.key, part.index); });
  const std::string encoded = encode(manifest_);
  const auto superblock =
      Superblock::of(manifest_, encoded, allocate(whole_pages(encoded.size()), 0));
  const auto bytes = std::as_bytes(std::span(encoded));
  for (std::uint64_t at = 0; at < bytes.size(); at += Write::kMaxBytes) {
    writes.push_back(write_of(superblock.offset + at,
                              bytes.subspan(at, std::min(Write::kMaxBytes, bytes.size() - at))));
  }
  writes.push_back(write_of(slot_ * kPageBytes, std::as_bytes(std::span(&superblock, 1))));
  writes.back().count = writes_;
  writes.back().checkpoint_bytes = Superblock::kEnd + encoded.size();
  for (const Part& part : manifest_.parts)
    (part.is_optional() ? writes.back().optional_bytes : writes.back().checkpoint_bytes) +=
        part.bytes;

  previous_ = manifest_;
  left_over_ = std::exchange(gaps_, gaps_around(manifest_, superblock));
  left_over_.merge(std::exchange(forgotten_, {}));
  manifest_.parts.clear();
  slot_ = 1 - slot_;
  tiles_done_ = 0;
  writes_ = last_end_ = 0;
}

Write Planner::write_of(std::uint64_t offset, std::span<const std::byte> bytes) {
  auto pages = std::make_shared<std::vector<Page>>(whole_pages(bytes.size()) / kPageBytes);
  std::memcpy(pages->data(), bytes.data(), bytes.size());
  ++writes_;
  return {manifest_.checkpoint.point(), offset, 0, std::as_bytes(std::span(*pages)), pages};
}

/// Right after the last, if there is room, so that the disk can take both in one request. Otherwise
/// in the first gap that has `wanted` bytes too.
std::uint64_t Planner::allocate(std::uint64_t bytes, std::uint64_t wanted) {
  auto gap = gaps_.find(last_end_);
  if (gap == gaps_.end() || gap->second - gap->first < bytes) {
    gap = std::ranges::find_if(
        gaps_, [&](auto& one) { return one.second - one.first >= std::max(bytes, wanted); });
  }
  auto [start, end] = *gap;
  gaps_.erase(gap);
  if (start + bytes < end) gaps_[start + bytes] = end;
  last_end_ = start + bytes;
  return start;
}

}  // namespace tessel::checkpoint
