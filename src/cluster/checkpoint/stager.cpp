#include "cluster/checkpoint/stager.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/checkpoint/piece_decoder.h"
#include "cluster/checkpoint/piece_encoder.h"

namespace tessel::checkpoint {
namespace {

/// The origins of one load, each opened at most once.
class Origins {
 public:
  Origins(const CheckpointId& checkpoint, const std::vector<Origin>& origins)
      : checkpoint_(checkpoint), origins_(origins), opened_(origins.size()) {}

  /// Calls `attempt(reader, parts)` for one copy of `tile` after another, until it returns true.
  template <class Attempt>
  void try_each(int tile, Attempt attempt) {
    std::string trouble;
    for (std::size_t i = 0; i < origins_.size(); ++i) {
      if (!origins_[i].tiles.contains(tile)) continue;
      Opened& copy = opened_[i];
      try {
        if (!std::exchange(copy.tried, true)) {
          copy.reader = origins_[i].open();
          copy.manifest = copy.reader->manifest(checkpoint_);
        }
        if (copy.manifest && attempt(*copy.reader, copy.manifest->parts_of(tile))) return;
      } catch (const WorldError& error) {
        copy.manifest.reset();
        copy.trouble = error.what();
      }
      if (!copy.trouble.empty()) trouble = copy.trouble;
    }
    if (!trouble.empty()) throw WorldError(fmt::format("cannot load tile {}: {}", tile, trouble));
    throw Damaged(fmt::format("every copy of tile {} of iteration {} is damaged", tile,
                              checkpoint_.iteration));
  }

 private:
  struct Opened {
    bool tried = false;
    std::unique_ptr<CopyReader> reader;
    std::optional<Manifest> manifest;
    std::string trouble;
  };
  CheckpointId checkpoint_;
  const std::vector<Origin>& origins_;
  std::vector<Opened> opened_;
};

/// Returns the piece's parts. `memory` has room for `packing::bound` of it, from `offset` on.
std::vector<Part> encode_piece(int tile, const job::Snapshot::Piece& piece,
                               std::span<std::byte> memory, std::uint64_t offset) {
  PieceEncoder encoder(&memory[offset]);
  piece.write_to([&](std::span<const std::byte> run) { encoder.add(run); });
  const PieceEncoder::Result stored = encoder.finish();

  std::vector<Part> parts;
  for (std::uint64_t at = 0; const std::uint64_t hash : stored.hashes) {
    parts.push_back({tile, std::uint32_t(parts.size()), piece.key, offset + at,
                     std::min(kMaxPartBytes, stored.bytes - at), hash, piece.bytes});
    at += kMaxPartBytes;
  }
  return parts;
}

}  // namespace

void Stager::reserve(std::uint64_t bytes) {
  constexpr std::uint64_t kWorthAHugePage = 128 << 10;
  if (bytes <= memory_.bytes().size()) return;
  memory_ = SharedMapping(file_, offset_, bytes);
  if (bytes >= kWorthAHugePage) memory_.make_huge();
}

/// A copy that rots on its disk is replaced in the end, even if it never changes: soon if that adds
/// little to what is written anyway, and otherwise every hour.
void Stager::renew_if_due() {
  constexpr std::uint64_t kLeastParcels = 32, kNegligibleBytes = 4 << 20;
  if (++since_renewal_.parcels < kLeastParcels) return;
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
  if (found == known_.end()) return nullptr;
  const Known& known = found->second;
  return known.version == piece.version && known.bytes == piece.bytes ? &known : nullptr;
}

Parcel Stager::stage(std::int64_t iteration, const job::Snapshot& snapshot) {
  renew_if_due();
  std::uint64_t most_bytes = 0;
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      if (!unchanged(image.tile, piece))
        most_bytes += StagingCursor::room_for(packing::bound(piece.bytes));
    }
  }
  reserve(whole_pages(most_bytes));

  Parcel parcel{iteration};
  StagingCursor cursor;
  decltype(known_) now_known;
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      const Known* same = unchanged(image.tile, piece);
      std::vector<Part> parts = same ? same->parts
                                     : encode_piece(image.tile, piece, memory_.bytes(),
                                                    cursor.next(packing::bound(piece.bytes)));
      for (Part& part : parts) {
        if (!same) cursor.add(part);
        parcel.parts.push_back(part);
        part.offset = Part::kKept;
      }
      const bool is_new =
          now_known
              .insert({{image.tile, piece.key}, {piece.version, piece.bytes, std::move(parts)}})
              .second;
      TESSEL_CHECK(is_new, "the pieces of an image have different keys");
    }
  }
  known_ = std::move(now_known);
  parcel.bytes = cursor.bytes();
  since_renewal_.bytes += parcel.bytes;
  return parcel;
}

Parcel Stager::load(const CheckpointId& checkpoint, TileRun tiles,
                    const std::vector<Origin>& origins,
                    const std::function<void()>& after_each_part) {
  Origins copies(checkpoint, origins);
  Parcel parcel{checkpoint.iteration};
  for (int tile = tiles.begin; tile < tiles.end; ++tile) {
    copies.try_each(tile, [&](CopyReader&, std::span<const Part> parts) {
      parcel.parts.insert(parcel.parts.end(), parts.begin(), parts.end());
      return true;
    });
  }
  StagingCursor cursor;
  for (Part& part : parcel.parts) {
    part.offset = cursor.next(part.bytes);  // Only a piece's last part ends within a page.
    cursor.add(part);
  }
  parcel.bytes = cursor.bytes();
  reserve(parcel.bytes);

  std::size_t place = 0;  // Among the parts of its tile.
  for (std::size_t i = 0; i < parcel.parts.size(); ++i, ++place) {
    const Part& part = parcel.parts[i];
    if (i > 0 && parcel.parts[i - 1].tile != part.tile) place = 0;
    copies.try_each(part.tile, [&](CopyReader& reader, std::span<const Part> theirs) {
      return place < theirs.size() && theirs[place].hash == part.hash &&
             theirs[place].bytes == part.bytes &&
             reader.read_part(theirs[place], memory_.bytes().subspan(part.offset));
    });
    after_each_part();
  }
  return parcel;
}

std::vector<job::SavedImage> Stager::images(const Parcel& loaded, TileRun tiles) {
  const auto read_part = [this](const Part& part, std::span<std::byte> into) {
    std::ranges::copy(memory_.bytes().subspan(part.offset, part.bytes), into.begin());
  };
  std::vector<job::SavedImage> images;
  for (int tile = tiles.begin; tile < tiles.end; ++tile) images.push_back({TileId(tile)});
  for (auto first = loaded.parts.begin(), end = first; first != loaded.parts.end(); first = end) {
    end = std::ranges::find(first + 1, loaded.parts.end(), 0u, &Part::index);
    const auto open = [=, parts = std::vector(first, end)] {
      return std::bind_front(&PieceDecoder::read, std::make_shared<PieceDecoder>(parts, read_part));
    };
    images[first->tile - tiles.begin].pieces.push_back({first->key, first->unpacked_bytes, open});
  }
  return images;
}

}  // namespace tessel::checkpoint
