#include "cluster/checkpoint/planner.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "base/hash.h"

namespace tessel::checkpoint {
namespace {

constexpr std::uint64_t kStretchBytes = 2 << 20;

struct alignas(kPageBytes) Page {
  std::byte bytes[kPageBytes];
};

}  // namespace

Planner::Planner(CopyName name, int parcels)
    : parcels_(parcels), manifest_{{name.epoch}, name.tiles}, gaps_{{Superblock::kEnd, kNoEnd}} {}

std::vector<Write> Planner::add(const Parcel& parcel, std::span<const std::byte> memory,
                                const std::shared_ptr<const void>& owner) {
  if (arrived_ == 0) manifest_.checkpoint.iteration = parcel.iteration;
  TESSEL_CHECK(parcel.iteration == manifest_.checkpoint.iteration, "workers save one iteration");

  // Room for the parcels to come as well, if they are like this one.
  const std::uint64_t ahead = parcel.bytes * (parcels_ - arrived_);
  wanted_ = std::min(Write::kMaxBytes, whole_pages(ahead + ahead / 8));
  std::uint64_t start = 0;
  std::size_t first = 0;
  auto cut = [&](std::size_t part, std::uint64_t offset) {
    append(std::span(parcel.parts).subspan(first, part - first), start,
           memory.subspan(start, offset - start), owner);
    first = part;
    start = offset;
  };
  for (std::size_t i = 0; i < parcel.parts.size(); ++i) {
    const Part& part = parcel.parts[i];
    if (part.offset == Part::kKept || part.offset % kPageBytes != 0 || part.offset == start)
      continue;
    if (part.offset + kMaxPartBytes - start > kStretchBytes) cut(i, part.offset);
  }
  cut(parcel.parts.size(), parcel.bytes);
  if (++arrived_ == parcels_) finish();
  return std::exchange(ready_, {});
}

void Planner::keep(const Part& part) {
  std::span<const Part> before = previous_.parts_of(part.tile);
  // Parts are in the order of their keys, so a piece's first can be looked up.
  auto first = std::ranges::lower_bound(before, part.key, {}, &Part::key);
  TESSEL_CHECK(before.end() - first > part.index && first[part.index].hash == part.hash,
               "a part that is kept was in the last checkpoint");
  manifest_.parts.push_back(first[part.index]);
}

void Planner::append(std::span<const Part> parts, std::uint64_t start,
                     std::span<const std::byte> stretch, const std::shared_ptr<const void>& owner) {
  Write write{.iteration = manifest_.checkpoint.iteration,
              .offset = stretch.empty() ? 0 : allocate(stretch.size()),
              .bytes = stretch,
              .owner = owner,
              .staged = true};
  for (Part part : parts) {
    if (part.offset == Part::kKept) {
      keep(part);
      continue;
    }
    write.checks.push_back({part.offset - start, part.bytes, part.hash});
    part.offset = write.offset + (part.offset - start);
    manifest_.parts.push_back(part);
  }
  if (stretch.empty()) return;
  ready_.push_back(std::move(write));
  ++writes_;
}

void Planner::finish() {
  std::ranges::sort(manifest_.parts, {},
                    [](const Part& part) { return std::tuple(part.tile, part.key, part.index); });
  std::string encoded = encode(manifest_);
  Superblock superblock = Superblock::of(manifest_, encoded, allocate(whole_pages(encoded.size())));
  auto bytes = std::as_bytes(std::span(encoded));
  for (std::uint64_t at = 0; at < bytes.size(); at += kStretchBytes) {
    add_write(superblock.offset + at, bytes.subspan(at, std::min(kStretchBytes, bytes.size() - at)),
              0);
  }
  add_write(checkpoints_++ % 2 * kPageBytes, std::as_bytes(std::span(&superblock, 1)), writes_ + 1);

  previous_ = manifest_;
  gaps_ = gaps_around(manifest_, superblock);
  manifest_.parts.clear();
  arrived_ = 0;
  writes_ = last_end_ = 0;
}

void Planner::add_write(std::uint64_t offset, std::span<const std::byte> bytes,
                        std::uint64_t count) {
  auto pages = std::make_shared<std::vector<Page>>(whole_pages(bytes.size()) / kPageBytes);
  std::memcpy(pages->data(), bytes.data(), bytes.size());
  ready_.push_back({.iteration = manifest_.checkpoint.iteration,
                    .offset = offset,
                    .count = count,
                    .bytes = std::as_bytes(std::span(*pages)),
                    .checks = {{0, bytes.size(), hash_bytes(bytes)}},
                    .owner = pages});
  ++writes_;
}

/// Right after the last, if there is room, so that the disk can take both in one request.
std::uint64_t Planner::allocate(std::uint64_t bytes) {
  auto gap = gaps_.find(last_end_);
  if (gap == gaps_.end() || gap->second - gap->first < bytes) {
    gap = std::ranges::find_if(
        gaps_, [&](auto& one) { return one.second - one.first >= std::max(bytes, wanted_); });
  }
  auto [start, end] = *gap;
  gaps_.erase(gap);
  if (start + bytes < end) gaps_[start + bytes] = end;
  last_end_ = start + bytes;
  return start;
}

}  // namespace tessel::checkpoint
