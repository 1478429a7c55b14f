#include "runtime/members/saved_loop.h"

#include "base/types/values.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime::members {
namespace {

/// A key is kFirstKey, plus kKinds times a member's number, plus its kind. A piece of a
/// member's state has its serial in place of that number, and a slice its own. No array's key gets
/// so far.
enum Kind : std::uint64_t { kPosition, kReport, kParcel, kPaused, kStatePiece, kSlice, kKinds };
constexpr std::uint64_t kFirstKey = std::uint64_t{1} << 59;

using Runs = std::vector<std::span<const std::byte>>;

/// Each run follows its length. They must last as long as the snapshot, or be part of `owned`.
job::Snapshot::Piece piece_of(Kind kind, std::int64_t member, std::int64_t version, Runs runs,
                              std::shared_ptr<const void> owned = nullptr) {
  std::uint64_t bytes = 0;
  for (const auto& run : runs) bytes += sizeof(std::size_t) + run.size();
  return {.key = kFirstKey + kKinds * member + kind,
          .version = std::uint64_t(version),
          .bytes = bytes,
          .write_to = [runs = std::move(runs), owned = std::move(owned)](const ByteSink& sink) {
            for (const auto& run : runs) {
              sink(to_bytes(run.size()));
              sink(run);
            }
          }};
}

std::vector<std::string> runs_of(const job::SavedImage::Piece& piece) {
  std::vector<std::string> runs;
  const ByteSource source = piece.open();
  for (std::size_t at = 0, size = 0; at < piece.bytes; at += sizeof size + size) {
    source(std::as_writable_bytes(std::span(&size, 1)));
    source(std::as_writable_bytes(std::span(runs.emplace_back(size, '\0'))));
  }
  return runs;
}

template <class Value>
std::span<const std::byte> plain(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

/// What a `kPaused` piece holds.
struct Contents {
  job::Point point;
  std::map<int, std::map<std::uint64_t, std::uint64_t>> serials;  // By tile and key.
  TESSEL_FIELDS(point, serials)
};

void add_paused(job::Snapshot::Image& image, const Paused& paused) {
  Contents contents{paused.point};
  for (const auto& [tile, state] : *paused.state) {
    for (const auto& [key, piece] : state) {
      contents.serials[tile][key] = piece.serial;
      image.pieces.push_back(piece_of(kStatePiece, std::int64_t(piece.serial), 0,
                                      {bytes_of(*piece.bytes)}, piece.bytes));
    }
  }
  const auto bytes = std::make_shared<std::string>(encoding::encode(contents));
  image.pieces.push_back(
      piece_of(kPaused, paused.member, std::int64_t(paused.serial), {bytes_of(*bytes)}, bytes));
}

Paused paused_from(std::int64_t member, const Contents& contents, const job::SavedImage& image) {
  std::map<std::uint64_t, const job::SavedImage::Piece*> by_key;
  for (const job::SavedImage::Piece& piece : image.pieces) by_key[piece.key] = &piece;
  auto state = std::make_shared<TileStates>();
  for (const auto& [tile, serials] : contents.serials)
    for (const auto& [key, serial] : serials)
      (*state)[tile][key] = {std::make_shared<std::string>(
          std::move(runs_of(*by_key.at(kFirstKey + kKinds * serial + kStatePiece)).at(0)))};
  return {member, contents.point, std::move(state)};
}

/// What tile 0 holds for all.
struct Common {
  std::string position;
  std::vector<std::string> reports;
  TESSEL_FIELDS(position, reports)
};

}  // namespace

void add_loop(job::Snapshot& snapshot, Worker& worker, const Loop& loop) {
  const auto pieces_of = [&](int tile) -> auto& {
    return snapshot.images[tile - worker.team.own_tiles().begin].pieces;
  };
  const std::int64_t run = worker.progress.members_began;
  if (worker.team.rank() == 0)
    pieces_of(0).push_back(
        piece_of(kPosition, 0, worker.progress.moment, {plain(loop.position())}));
  for (const auto& [first, contribution] : loop.waiting()) {
    if (contribution.report.has_failed()) continue;  // The fault may be its machine's.
    if (worker.team.rank() == 0) {
      const auto report = std::make_shared<std::string>(encoding::encode(contribution.report));
      pieces_of(0).push_back(piece_of(kReport, first, run, {bytes_of(*report)}, report));
      for (const Event& event : contribution.report.events)
        if (const auto* input = std::get_if<job::Input>(&event)) worker.inputs.report_early(*input);
    }
    for (const auto& [tile, parcel] : contribution.parcels) {
      Runs runs{bytes_of(parcel.changes)};
      for (const std::string& file : parcel.files) runs.push_back(bytes_of(file));
      pieces_of(tile).push_back(piece_of(kParcel, first, run, std::move(runs)));
    }
  }
  for (const auto& [number, total] : loop.slice_totals())
    pieces_of(loop.terms().slices[number].tile)
        .push_back(piece_of(kSlice, std::int64_t(number), worker.progress.moment, {total}));
  for (const auto& [member, paused] : loop.paused()) add_paused(snapshot.images.front(), paused);
}

Loop::State restore_loop(Worker& worker, std::span<const job::SavedImage> images) {
  Loop::State state;
  Common common;
  for (const job::SavedImage& image : images) {
    for (const job::SavedImage::Piece& piece : image.pieces) {
      if (piece.key / kFirstKey != 1) continue;
      const auto member = std::int64_t((piece.key - kFirstKey) / kKinds);
      const std::uint64_t kind = (piece.key - kFirstKey) % kKinds;
      if (kind == kStatePiece) continue;
      std::vector<std::string> runs = runs_of(piece);
      if (kind == kPosition)
        common.position = runs.at(0);
      else if (kind == kReport)
        common.reports.push_back(runs.at(0));
      else if (kind == kSlice)
        std::ranges::copy(bytes_of(runs.at(0)), std::back_inserter(state.slice_totals[member]));
      else if (kind == kParcel)
        state.waiting[member].parcels[image.tile] = {
            std::move(runs.at(0)),
            {std::move_iterator(runs.begin() + 1), std::move_iterator(runs.end())}};
      else
        state.paused.push_back(
            paused_from(member, encoding::decode<Contents>(runs.at(0)).value(), image));
    }
  }
  common = encoding::decode<Common>(text_of(collectives::broadcast(
                                        worker.team, Rank(0), bytes_of(encoding::encode(common)))))
               .value();
  state.position = from_bytes<Loop::Position>(bytes_of(common.position).data());
  for (const std::string& bytes : common.reports) {
    Report report = encoding::decode<Report>(bytes).value();
    state.waiting[report.batch.first].report = std::move(report);
  }
  return state;
}

}  // namespace tessel::runtime::members
