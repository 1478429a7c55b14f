#include "cluster/checkpoint/stager.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "cluster/checkpoint/piece_decoder.h"
#include "cluster/checkpoint/piece_encoder.h"
#include "cluster/checkpoint/shortcut.h"

namespace tessel::checkpoint {
namespace {

static_assert(packing::bound(job::kMostOptionalBytes) <= kMaxPartBytes);

/// The most that a piece adds to the staging memory, with the gaps between parts and parcels.
std::uint64_t room_for(const job::Snapshot::Piece& piece) {
  const std::uint64_t bytes = packing::bound(piece.bytes);
  return bytes + bytes / 128 + 64;
}

/// A piece that differs usually does so at once, and then little is read.
bool has_same_bytes(const job::Snapshot::Piece& piece, const ByteSource& stored) try {
  bool is_same = true;
  std::byte buffer[16 << 10];
  piece.write_to([&](std::span<const std::byte> run) {
    while (is_same && !run.empty()) {
      const std::size_t bytes = std::min(run.size(), sizeof buffer);
      stored({buffer, bytes});
      is_same = std::memcmp(buffer, run.data(), bytes) == 0;
      run = run.subspan(bytes);
    }
  });
  return is_same;
} catch (const WorldError&) {
  return false;
}

std::vector<Part> as_kept(std::vector<Part> parts) {
  for (Part& part : parts) part.offset = Part::kKept;
  return parts;
}

}  // namespace

void Stager::reserve(std::uint64_t bytes, Node& node) {
  constexpr std::uint64_t kWorthAHugePage = 128 << 10;
  if (shelf_.slot >= 0) return;  // Memory that was short once will be so again.
  const std::uint64_t held = memory_.bytes().size();
  if (bytes > kRingBytes &&
      (bytes > most_bytes_ || !node.has_room_for(bytes - std::min(bytes, held)))) {
    ::fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_, held);
    bytes = kRingBytes;
    shelf_ = {.slot = 0};
  } else if (bytes <= held) {
    shelf_.offset = 0;
    return;
  } else {
    shelf_ = {};
  }
  memory_ = {};
  memory_ = SharedMapping(file_, offset_, bytes);
  shelf_.memory_bytes = memory_.bytes().size();
  if (bytes >= kWorthAHugePage) memory_.make_huge();
}

/// A copy that rots on its disk is replaced in the end, even if it never changes: soon if that adds
/// little to what is written anyway, and otherwise every hour.
void Stager::renew_if_due() {
  constexpr std::uint64_t kLeastCheckpoints = 32, kNegligibleBytes = 4 << 20;
  if (++since_renewal_.checkpoints < kLeastCheckpoints) return;
  std::uint64_t kept_bytes = 0;
  for (const auto& [key, known] : known_)
    kept_bytes += job::is_optional(key.second) ? 0 : known.bytes;
  if (kept_bytes > kNegligibleBytes + since_renewal_.bytes / 8 &&
      std::chrono::steady_clock::now() < since_renewal_.start + std::chrono::hours(1))
    return;
  std::erase_if(known_, [](const auto& entry) { return !job::is_optional(entry.first.second); });
  since_renewal_ = {};
}

const Stager::Known* Stager::unchanged(int tile, const job::Snapshot::Piece& piece) const {
  // A small piece would pin a page that it hardly uses.
  if (piece.bytes < kPageBytes && !job::is_optional(piece.key)) return nullptr;
  const auto found = known_.find({tile, piece.key});
  if (found == known_.end() || found->second.bytes != piece.bytes) return nullptr;
  const Known& known = found->second;
  if (known.is_passed_over) return nullptr;
  const bool is_same = known.open
                           ? piece.version == piece.kAsLoaded || has_same_bytes(piece, known.open())
                           : known.version == piece.version;
  return is_same ? &known : nullptr;
}

bool Stager::has_stored(int tile, const job::Snapshot::Piece& piece) const {
  const Known* same = unchanged(tile, piece);
  return same != nullptr && !same->parts.empty();
}

void Stager::stage(Point point, const job::Snapshot& snapshot, Node& node,
                   std::uint64_t allowance) {
  std::map<Key, Known> now_known;
  std::vector<Part> base;
  const auto is_list = [](const job::Snapshot::Piece& one) { return one.key == kFirstShortcutKey; };
  if (point.is_shortcut() && std::ranges::any_of(snapshot.images.front().pieces, is_list)) {
    for (const auto& [key, known] : known_) {
      if (is_of_shortcut(key.second)) continue;
      now_known[key] = known;
      base.insert(base.end(), known.parts.begin(), known.parts.end());
    }
  } else {
    renew_if_due();
  }
  std::vector<Offer> offers;
  std::uint64_t most_bytes = 0, most_optional_bytes = 0;
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      const auto [entry, is_new] =
          now_known.insert({{image.tile, piece.key}, {piece.version, piece.bytes}});
      TESSEL_CHECK(is_new, "the pieces of an image have different keys");
      const Known* same = unchanged(image.tile, piece);
      if (same) {
        entry->second.parts = same->parts;
        entry->second.stored_at = same->stored_at;
      }
      if (job::is_optional(piece.key))
        offers.push_back({image.tile, &piece, same != nullptr});
      else if (!same)
        most_bytes += room_for(piece);
    }
  }
  known_ = std::move(now_known);
  const std::vector<Offer> chosen = choose(offers, allowance);
  for (const Offer& offer : chosen) most_optional_bytes += room_for(*offer.piece);
  reserve(whole_pages(most_bytes) + std::min(whole_pages(most_optional_bytes), kRingBytes), node);

  parcel_ = {CheckpointId::at(epoch_, point)};
  if (!chosen.empty()) stage_optional(chosen, most_optional_bytes > kRingBytes, node);
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      std::vector<Part>& parts = known_.at({image.tile, piece.key}).parts;
      // An optional piece that has just been posted is not yet marked as kept.
      for (const Part& part : parts)
        if (part.offset == Part::kKept) parcel_.add(part);
      if (parts.empty() && !job::is_optional(piece.key)) parts = encode(image.tile, piece, node);
      parts = as_kept(std::move(parts));
    }
  }
  for (const Part& part : base) parcel_.add(part);
  if (snapshot.confirm) snapshot.confirm();
  parcel_.tiles = snapshot.images.size();
  post(node);
}

/// Those that are stored are renewed too, in case they rot or a holder had no room for them. Their
/// old places are free only after the save, so few are renewed at a time.
std::vector<Stager::Offer> Stager::choose(const std::vector<Offer>& offers,
                                          std::uint64_t allowance) {
  constexpr std::uint64_t kNegligibleBytes = 256 << 10;
  const auto long_ago = std::chrono::steady_clock::now() - std::chrono::hours(1);
  const auto known = [&](const Offer& offer) -> const Known& {
    return known_.at({offer.tile, offer.piece->key});
  };
  left_out_bytes_ = 0;
  for (const Offer& offer : offers)
    if (known(offer).parts.empty()) left_out_bytes_ += offer.piece->bytes;
  const bool takes_all = left_out_bytes_ <= kNegligibleBytes;

  std::vector<Offer> chosen;
  for (std::uint64_t bytes = 0; const Offer& offer : offers) {
    if (known(offer).parts.empty()) {
      if (!takes_all && (!offer.has_lasted || bytes >= allowance)) continue;
      left_out_bytes_ -= offer.piece->bytes;
    } else if (known(offer).stored_at > long_ago || bytes >= std::min(allowance, kRingBytes)) {
      continue;
    }
    bytes += offer.piece->bytes;
    chosen.push_back(offer);
  }
  return chosen;
}

/// If they go through a ring of their own, that is the start of the staging memory.
void Stager::stage_optional(const std::vector<Offer>& chosen, bool through_ring, Node& node) {
  const bool has_own_ring = through_ring && shelf_.slot < 0;
  if (has_own_ring) shelf_.slot = 0;
  for (const Offer& offer : chosen) {
    known_.at({offer.tile, offer.piece->key}) = {offer.piece->version, offer.piece->bytes,
                                                 encode(offer.tile, *offer.piece, node)};
  }
  post(node);
  if (has_own_ring) shelf_ = {kRingBytes, shelf_.memory_bytes};
}

std::vector<Part> Stager::encode(int tile, const job::Snapshot::Piece& piece, Node& node) {
  std::vector<Part> parts;
  PieceEncoder encoder(
      piece.bytes, effort_,
      [&](std::uint64_t most_bytes) {
        if (!parcel_.has_room_for(most_bytes)) post(node);
        if (shelf_.slot >= 0) node.await_slot(shelf_.slot);
        return &memory_.bytes()[shelf_.offset + parcel_.end()];
      },
      [&](std::uint64_t bytes, std::uint64_t hash) {
        parts.push_back(
            {tile, std::uint32_t(parts.size()), piece.key, 0, bytes, hash, piece.bytes});
        parcel_.add(parts.back());
      });
  piece.write_to([&](std::span<const std::byte> run) { encoder.add(run); });
  encoder.finish();
  return parts;
}

void Stager::post(Node& node) {
  const std::uint64_t bytes = parcel_.bytes;
  node.post(std::exchange(parcel_, {parcel_.checkpoint}), bytes > 0 ? shelf_ : Shelf());
  since_renewal_.bytes += bytes;
  if (shelf_.slot >= 0) shelf_.slot = (shelf_.slot + 1) % kRingSlots;
  shelf_.offset = shelf_.slot >= 0 ? shelf_.slot * Parcel::kMaxBytes : shelf_.offset + bytes;
}

std::vector<job::SavedImage> Stager::load(std::shared_ptr<CopyReader> copy,
                                          const CheckpointId& checkpoint, TileRun tiles) {
  const std::optional<Manifest> manifest = copy->manifest(checkpoint);
  if (!manifest) throw WorldError("this machine's copy of the checkpoint cannot be read");
  std::vector<job::SavedImage> images;
  for (int tile = tiles.begin; tile < tiles.end; ++tile) images.push_back({TileId(tile)});
  const std::span<const Part> all = manifest->parts_of(tiles);
  for (const std::vector<Part>& parts : by_piece(all)) {
    const int tile = parts.front().tile;
    const auto& piece = images[tile - tiles.begin].pieces.emplace_back(saved_piece(copy, parts));
    known_[{tile, piece.key}] = {0, piece.bytes, as_kept(parts), piece.open};
  }
  parcel_ = {CheckpointId::at(epoch_, checkpoint.point()), tiles.end - tiles.begin, 0,
             as_kept({all.begin(), all.end()})};
  return images;
}

void Stager::stage_loaded(Node& node) { post(node); }

}  // namespace tessel::checkpoint
