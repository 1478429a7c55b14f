#include "checkpoint/stager.h"

#include <sched.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>
#include "base/knob.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "checkpoint/streamer.h"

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

std::uint32_t parts_in(std::uint64_t bytes) {
  return std::max<std::uint64_t>(1, round_up(bytes, max_part_bytes) / max_part_bytes);
}

bool streams = true;
/// Also sets the hashes of the piece's parts.
void copy_piece(const job::Snapshot::Piece& piece, std::span<std::byte> into,
                std::span<Part> parts) {
  if (streams && piece.for_each_run && piece.bytes >= max_part_bytes) {
    Streamer streamer(into.data());
    piece.for_each_run([&](std::span<const std::byte> run) { streamer.add(run); });
    std::vector<std::uint64_t> hashes = streamer.finish();
    TESSEL_CHECK(hashes.size() == parts.size(), "a piece has as many bytes as it says");
    for (Part& part : parts) part.hash = hashes[part.index];
    return;
  }
  if (!into.empty()) piece.copy_to(into);
  for (Part& part : parts)
    part.hash = hash_bytes(into.subspan(part.index * max_part_bytes, part.bytes));
}

}  // namespace

void Stager::reserve(std::uint64_t bytes) {
  constexpr std::uint64_t worth_a_huge_page = 128 << 10;
  if (bytes <= memory_.bytes().size()) return;
  memory_ = Pages(file_, offset_, bytes);
  if (KNOB("XH", 1) && bytes >= worth_a_huge_page) memory_.make_huge();
}

Parcel Stager::stage(std::int64_t iteration, const job::Snapshot& snapshot) {
  // A copy that rots on its disk is replaced in the end, even if it never changes.
  constexpr std::uint64_t renewal_period = 32;
  const bool renews = ++parcels_ % renewal_period == 0;
  streams = !KNOB("XA", 0) || iteration / 25 % 3 != 0;
  Parcel parcel{iteration};
  std::vector<const job::Snapshot::Piece*> pieces;  // Of each part.
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) {
      auto before = known_.find({image.tile, piece.key});
      // A small piece would pin a page that it hardly uses.
      bool kept = piece.bytes >= page_bytes && before != known_.end() &&
                  before->second.version == piece.version && before->second.bytes == piece.bytes &&
                  !renews;
      for (std::uint32_t index = 0; index < parts_in(piece.bytes); ++index) {
        parcel.parts.push_back({image.tile, index, piece.key, kept ? Part::kept : 0,
                                std::min(max_part_bytes, piece.bytes - index * max_part_bytes),
                                kept ? before->second.hashes[index] : 0});
        pieces.push_back(&piece);
      }
    }
  }
  parcel.bytes = lay_out(parcel.parts);
  reserve(parcel.bytes);

  known_.clear();
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    Part& part = parcel.parts[i];
    if (part.offset != Part::kept && part.index == 0) {
      copy_piece(*pieces[i], memory_.bytes().subspan(part.offset, pieces[i]->bytes),
                 std::span(parcel.parts).subspan(i, parts_in(pieces[i]->bytes)));
    }
    Known& known = known_[{part.tile, part.key}];
    TESSEL_CHECK(known.hashes.size() == part.index, "the pieces of an image have different keys");
    known.version = pieces[i]->version;
    known.bytes = pieces[i]->bytes;
    known.hashes.push_back(part.hash);
  }
  return parcel;
}

Parcel Stager::load(const CheckpointId& checkpoint, TileRun tiles,
                    const std::vector<Origin>& origins) {
  Origins copies(checkpoint, origins);
  Parcel parcel{checkpoint.iteration};
  for (int tile = tiles.begin; tile < tiles.end; ++tile) {
    copies.try_each(tile, [&](CopyReader&, std::span<const Part> parts) {
      parcel.parts.insert(parcel.parts.end(), parts.begin(), parts.end());
      return true;
    });
  }
  parcel.bytes = lay_out(parcel.parts);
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
  }
  return parcel;
}

std::vector<job::SavedImage> Stager::images(const Parcel& loaded, TileRun tiles) const {
  std::vector<job::SavedImage> images;
  for (int tile = tiles.begin; tile < tiles.end; ++tile) images.push_back({tile});
  for (const Part& part : loaded.parts) {
    auto& pieces = images[part.tile - tiles.begin].pieces;
    if (part.index == 0) pieces.push_back({part.key, memory_.bytes().subspan(part.offset, 0)});
    std::span<const std::byte>& bytes = pieces.back().bytes;
    bytes = {bytes.data(), bytes.size() + part.bytes};
  }
  return images;
}

}  // namespace tessel::checkpoint
