#include "cluster/checkpoint/manifest.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/hash.h"

namespace tessel::checkpoint {
namespace {

static_assert(std::has_unique_object_representations_v<Superblock>);

std::uint64_t hash_of(const Superblock& superblock) {
  const auto fields = std::as_bytes(std::span(&superblock, 1)).first(offsetof(Superblock, format));
  return hash_bytes(fields.subspan(sizeof superblock.own_hash), superblock.format);
}

/// Whether `part` may follow `before`, if there is one, in a manifest.
bool follows(const Part* before, const Part& part) {
  if (part.bytes > kMaxPartBytes || part.offset >= std::uint64_t{1} << 60) return false;
  if (before && part.tile < before->tile) return false;
  return part.index == 0 || (before && before->tile == part.tile && before->key == part.key &&
                             before->index + 1 == part.index && before->bytes == kMaxPartBytes);
}

}  // namespace

std::span<const Part> Manifest::parts_of(TileRun run) const {
  return {std::ranges::lower_bound(parts, run.begin, {}, &Part::tile),
          std::ranges::lower_bound(parts, run.end, {}, &Part::tile)};
}

void Parcel::add(Part part) {
  if (part.offset != Part::kKept) {
    part.offset = end();
    end_ = part.offset + part.bytes;
    bytes = whole_pages(end_);
  }
  parts.push_back(part);
}

bool Parcel::is_optional() const {
  return bytes > 0 && std::ranges::all_of(parts, &Part::is_optional);
}

Superblock Superblock::of(const Manifest& manifest, std::string_view encoded,
                          std::uint64_t offset) {
  Superblock superblock{0,
                        manifest.checkpoint.epoch,
                        manifest.checkpoint.point().word(),
                        offset,
                        encoded.size(),
                        hash_text(encoded)};
  superblock.own_hash = hash_of(superblock);
  return superblock;
}

std::optional<Superblock> Superblock::parse(std::span<const std::byte> page) {
  constexpr std::uint64_t kLongestManifest = 1 << 30;
  Superblock superblock;
  if (page.size() < sizeof superblock) return std::nullopt;
  std::memcpy(&superblock, page.data(), sizeof superblock);
  if (superblock.own_hash != hash_of(superblock) || superblock.bytes > kLongestManifest)
    return std::nullopt;
  require_stored_format(superblock.format, "a checkpoint");
  return superblock;
}

Gaps gaps_around(const Manifest& manifest, const Superblock& superblock) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> used{{superblock.offset, superblock.bytes}};
  for (const Part& part : manifest.parts) {
    if (part.bytes > 0) used.emplace_back(part.offset, part.bytes);
  }
  std::ranges::sort(used);
  Gaps gaps;
  std::uint64_t free_from = Superblock::kEnd;
  for (auto [offset, bytes] : used) {
    std::uint64_t page = offset / kPageBytes * kPageBytes;
    if (page > free_from) gaps[free_from] = page;
    free_from = std::max(free_from, whole_pages(offset + bytes));
  }
  gaps[free_from] = kNoEnd;
  return gaps;
}

std::string encode(const Manifest& manifest) { return encoding::encode(manifest); }

std::optional<Manifest> decode_manifest(std::string_view bytes, const Superblock& superblock) {
  if (hash_text(bytes) != superblock.hash) return std::nullopt;
  std::optional<Manifest> manifest = encoding::decode<Manifest>(bytes);
  if (!manifest || manifest->checkpoint != superblock.checkpoint()) return std::nullopt;
  const Part* before = nullptr;
  for (const Part& part : manifest->parts) {
    if (!manifest->tiles.contains(part.tile) || !follows(before, part)) return std::nullopt;
    before = &part;
  }
  return manifest;
}

}  // namespace tessel::checkpoint
