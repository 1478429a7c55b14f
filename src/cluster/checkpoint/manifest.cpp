#include "cluster/checkpoint/manifest.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/hash.h"

namespace tessel::checkpoint {
namespace {

static_assert(std::has_unique_object_representations_v<Root>);

std::uint64_t hash_of(const Root& root) {
  return hash_bytes(std::as_bytes(std::span(&root, 1)).subspan(sizeof root.own_hash));
}

/// Whether `part` may follow `before`, if there is one, in a manifest.
bool follows(const Part* before, const Part& part) {
  if (part.bytes > kMaxPartBytes || part.offset >= std::uint64_t{1} << 60) return false;
  if (before && part.tile < before->tile) return false;
  return part.index == 0 || (before && before->tile == part.tile && before->key == part.key &&
                             before->index + 1 == part.index && before->bytes == kMaxPartBytes);
}

}  // namespace

std::span<const Part> Manifest::parts_of(int tile) const {
  return {std::ranges::lower_bound(parts, tile, {}, &Part::tile),
          std::ranges::upper_bound(parts, tile, {}, &Part::tile)};
}

std::uint64_t StagingCursor::next(std::uint64_t bytes) const {
  constexpr std::uint64_t kCacheLine = 64;
  const bool cut = bytes >= kMaxPartBytes || end_ - last_cut_ >= kMaxPartBytes;
  return round_up(end_, cut ? kPageBytes : kCacheLine);
}

void StagingCursor::add(const Part& part) {
  if (part.offset % kPageBytes == 0) last_cut_ = part.offset;
  end_ = part.offset + part.bytes;
}

Root Root::of(const Manifest& manifest, std::string_view encoded, std::uint64_t offset) {
  Root root{0, manifest.checkpoint, offset, encoded.size(), hash_text(encoded)};
  root.own_hash = hash_of(root);
  return root;
}

std::optional<Root> Root::parse(std::span<const std::byte> page) {
  constexpr std::uint64_t kLongestManifest = 1 << 30;
  Root root;
  if (page.size() < sizeof root) return std::nullopt;
  std::memcpy(&root, page.data(), sizeof root);
  if (root.own_hash != hash_of(root) || root.bytes > kLongestManifest) return std::nullopt;
  return root;
}

std::string encode(const Manifest& manifest) { return encoding::encode(manifest); }

std::optional<Manifest> decode_manifest(std::string_view bytes, const Root& root) {
  if (hash_text(bytes) != root.hash) return std::nullopt;
  std::optional<Manifest> manifest = encoding::decode<Manifest>(bytes);
  if (!manifest || manifest->checkpoint != root.checkpoint) return std::nullopt;
  const Part* before = nullptr;
  for (const Part& part : manifest->parts) {
    if (!manifest->tiles.contains(part.tile) || !follows(before, part)) return std::nullopt;
    before = &part;
  }
  return manifest;
}

}  // namespace tessel::checkpoint
