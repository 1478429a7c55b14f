#include "cluster/checkpoint/stager.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "cluster/checkpoint/piece_decoder.h"
#include "cluster/checkpoint/piece_encoder.h"

namespace tessel::checkpoint {
namespace {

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
  constexpr std::uint64_t kWorthAHugePage = 128 << 10, kRingBytes = kRingSlots * Parcel::kMaxBytes;
  const bool overlaps = node.overlaps_last(bytes);
  if (shelf_.slot >= 0) return;  // Memory that was short once will be so again.
  start_ = overlaps && bytes > start_ ? shelf_.offset : 0;
  shelf_.offset = start_;
  bytes += start_;
  const std::uint64_t held = memory_.bytes().size();
  if (!overlaps && bytes > kRingBytes && !node.has_room_for(bytes - std::min(bytes, held))) {
    ::fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_, held);
    bytes = kRingBytes;
    shelf_ = {.slot = 0};
  } else if (bytes <= held) {
    return;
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
  for (const auto& [key, known] : known_) kept_bytes += known.bytes;
  if (kept_bytes > kNegligibleBytes + since_renewal_.bytes / 8 &&
      std::chrono::steady_clock::now() < since_renewal_.start + std::chrono::hours(1))
    return;
  known_.clear();
  since_renewal_ = {};
}

const Stager::Known* Stager::unchanged(int tile, const job::Snapshot::Piece& piece) const {
  // A small piece would pin a page that it hardly uses.
  if (piece.bytes < kPageBytes) return nullptr;
  const auto found = known_.find({tile, piece.key});
  if (found == known_.end() || found->second.bytes != piece.bytes) return nullptr;
  const Known& known = found->second;
  const bool is_same =
      known.open ? has_same_bytes(piece, known.open()) : known.version == piece.version;
  return is_same ? &known : nullptr;
}

void Stager::stage(std::int64_t iteration, const job::Snapshot& snapshot, Node& node) {
  renew_if_due();
  std::map<Key, Known> now_known;
  std::uint64_t most_bytes = 0;
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      const auto [entry, is_new] =
          now_known.insert({{image.tile, piece.key}, {piece.version, piece.bytes}});
      TESSEL_CHECK(is_new, "the pieces of an image have different keys");
      if (const Known* same = unchanged(image.tile, piece))
        entry->second.parts = same->parts;
      else
        most_bytes += room_for(piece);
    }
  }
  known_ = std::move(now_known);
  reserve(whole_pages(most_bytes), node);

  parcel_ = {{epoch_, iteration}};
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      std::vector<Part>& parts = known_.at({image.tile, piece.key}).parts;
      for (const Part& part : parts) parcel_.add(part);
      if (parts.empty()) parts = as_kept(encode(image.tile, piece, node));
    }
  }
  parcel_.tiles = snapshot.images.size();
  post(node);
}

std::vector<Part> Stager::encode(int tile, const job::Snapshot::Piece& piece, Node& node) {
  std::vector<Part> parts;
  PieceEncoder encoder(
      piece.bytes,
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
  const auto read_part = [copy](const Part& part, std::span<std::byte> into) {
    if (!copy->read_part(part, into))
      throw WorldError(fmt::format("this machine's copy of tile {} cannot be read", part.tile));
  };
  std::vector<job::SavedImage> images;
  for (int tile = tiles.begin; tile < tiles.end; ++tile) images.push_back({TileId(tile)});
  const std::span<const Part> all = manifest->parts_of(tiles);
  for (auto first = all.begin(), end = first; first != all.end(); first = end) {
    end = std::ranges::find(first + 1, all.end(), 0u, &Part::index);
    const std::vector<Part> parts(first, end);
    const auto open = [=] {
      return std::bind_front(&PieceDecoder::read, std::make_shared<PieceDecoder>(parts, read_part));
    };
    images[first->tile - tiles.begin].pieces.push_back({first->key, first->unpacked_bytes, open});
    known_[{first->tile, first->key}] = {0, first->unpacked_bytes, as_kept(parts), open};
  }
  parcel_ = {{epoch_, checkpoint.iteration},
             tiles.end - tiles.begin,
             0,
             as_kept({all.begin(), all.end()})};
  return images;
}

void Stager::stage_loaded(Node& node) { post(node); }

}  // namespace tessel::checkpoint
