#include "runtime/saved_forms.h"

#include "base/errors.h"
#include "base/flat.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/retained.h"

namespace tessel::runtime {
namespace {

using Piece = job::Snapshot::Piece;

constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.

std::uint64_t most_piece_bytes() {
  return threshold<std::uint64_t>(job::kMostOptionalBytes, 2 * kPageBytes);
}

/// Piece i has the key `first + 2 i`, or one more if it is the last.
struct Keys {
  static constexpr std::uint64_t kFirstRequired = job::kFirstOptionalKey / 2, kCount = 1 << 22;
  static constexpr std::uint64_t kSerials = kFirstRequired / kCount / kForms;

  Keys(const Instance& instance, Form form, Need need)
      : first((need == Need::optional ? job::kFirstOptionalKey : kFirstRequired) +
              (instance.serial % kSerials * kForms + form) * kCount) {}

  std::uint64_t of(std::size_t piece, std::size_t pieces) const {
    return first + 2 * piece + (piece + 1 == pieces);
  }
  bool contains(std::uint64_t key) const { return key - first < kCount; }

  std::uint64_t first;
};

std::uint64_t piece_version(const Instance& instance, Form form, std::uint64_t version) {
  return version == instance.loaded_versions[form] ? Piece::kAsLoaded : version;
}

/// `flatten` is given each of this worker's tiles, from 0.
void add_flat(job::Snapshot& snapshot, Keys keys, std::uint64_t version,
              const std::function<void(int, Flat&)>& flatten) {
  const std::uint64_t most = most_piece_bytes();
  for (int tile = 0; job::Snapshot::Image & image : snapshot.images) {
    const auto flat = std::make_shared<Flat>();
    flatten(tile++, *flat);
    const std::size_t pieces = (flat->size() + most - 1) / most;
    for (std::size_t piece = 0; piece < pieces; ++piece) {
      const std::uint64_t begin = piece * most, end = std::min(begin + most, flat->size());
      image.pieces.push_back({keys.of(piece, pieces), version, end - begin,
                              [=](const ByteSink& sink) { flat->write(begin, end, sink); }});
    }
  }
}

/// Into runs of at most so many positions, in row-major order.
void cut(const dense::Box& box, std::int64_t most, std::vector<dense::Box>& runs) {
  if (box.size() <= most) return runs.push_back(box);
  int d = 0;
  while (box.extent(d) == 1) ++d;
  const std::int64_t step = std::max<std::int64_t>(1, most / (box.size() / box.extent(d)));
  for (dense::Box run = box; run.low[d] < box.high[d]; run.low[d] += step) {
    run.high[d] = std::min(run.low[d] + step, box.high[d]);
    cut(run, most, runs);
  }
}

/// Reads the pieces one after another.
FlatReader join(std::span<const job::SavedImage::Piece* const> pieces) {
  return FlatReader(
      [pieces, source = ByteSource(), left = std::size_t{0}](std::span<std::byte> into) mutable {
        while (!into.empty()) {
          if (left == 0) {
            TESSEL_CHECK(!pieces.empty(), "a saved array ends too soon");
            source = pieces.front()->open();
            left = pieces.front()->bytes;
            pieces = pieces.subspan(1);
          }
          const std::size_t bytes = std::min(left, into.size());
          source(into.first(bytes));
          into = into.subspan(bytes);
          left -= bytes;
        }
      });
}

}  // namespace

/// A piece is a box, and then its elements.
void add_elements(job::Snapshot& snapshot, Instance& instance) {
  const dense::Array& array = *instance.dense;
  const Keys keys(instance, kElements, Need::optional);
  const std::int64_t most =
      (most_piece_bytes() - sizeof(dense::Box)) / std::max<std::size_t>(1, array.element_bytes());
  if (most == 0) return;
  for (job::Snapshot::Image& image : snapshot.images) {
    const dense::Tile& tile = array.tile(image.tile);
    // A copy of a replicated array is saved only by the tile that owns it.
    std::vector<dense::Box> boxes;
    cut(array.layout().box(image.tile), most, boxes);
    for (std::size_t piece = 0; const dense::Box& box : boxes) {
      const auto write = [&instance, &tile, box](const ByteSink& sink) {
        instance.reads.add(box);
        for (const dense::Point* corner : {&box.low, &box.high})
          sink(std::as_bytes(std::span(*corner)));
        if (!box.empty()) pack(tile.patch, box, kRunBytes, sink);
      };
      image.pieces.push_back(
          {keys.of(piece++, boxes.size()), piece_version(instance, kElements, array.version()),
           2 * sizeof(dense::Point) + box.size() * array.element_bytes(), write});
    }
  }
}

void add_entries(job::Snapshot& snapshot, const Instance& instance, const sparse::Sorted& entries,
                 Need need) {
  constexpr std::uint64_t kWaiting = std::uint64_t{1} << 62;  // Sorting those in changes the bytes.
  const std::uint64_t version = instance.version() | (instance.sparse->waiting() ? kWaiting : 0);
  add_flat(snapshot, {instance, kEntries, need}, piece_version(instance, kEntries, version),
           [&](int tile, Flat& flat) { flat(entries.tiles[tile]); });
}

void add_operator(job::Snapshot& snapshot, const Instance& instance, const sparse::Operator& matrix,
                  Need need) {
  add_flat(snapshot, {instance, kOperator, need},
           piece_version(instance, kOperator, matrix.serial()),
           std::bind_front(&sparse::Operator::flatten, &matrix));
}

FormLoader::FormLoader(Worker& worker, std::span<const job::SavedImage> images, Instance& instance)
    : worker_(worker), team_(worker.team), images_(images), instance_(instance) {}

bool FormLoader::each_tile(Form form, Need need, const std::function<bool(Retained&)>& take,
                           const std::function<void(TileId, const Pieces&)>& load) {
  const Keys keys(instance_, form, need);
  std::map<TileId, Pieces> by_tile;
  bool lacks_some = false;
  for (const job::SavedImage& image : images_) {
    Pieces& pieces = by_tile[image.tile];
    for (const job::SavedImage::Piece& piece : image.pieces)
      if (keys.contains(piece.key)) pieces.push_back(&piece);
    std::ranges::sort(pieces, {}, &job::SavedImage::Piece::key);
    lacks_some |= pieces.empty() || pieces.back()->key != keys.of(pieces.size() - 1, pieces.size());
  }
  TESSEL_CHECK(need == Need::optional || !lacks_some, "a saved array lacks a piece");
  const auto for_any = [&](bool is_so) {
    return need == Need::optional && collectives::max_of_all(team_, is_so) > 0;
  };
  Retained* const retained = worker_.retained;
  const bool is_retained = retained != nullptr && retained->has(instance_, form);
  if (for_any(lacks_some && !is_retained)) {
    if (is_retained) retained->drop(instance_, form);  // Reading the input needs the room.
    return false;
  }
  // Survivors check their seals while newcomers load.
  if (is_retained && take(*retained)) return !for_any(false);
  try {
    if (!lacks_some)
      for (const auto& [tile, pieces] : by_tile) load(tile, pieces);
  } catch (const WorldError&) {
    if (need == Need::required) throw;
    lacks_some = true;
  }
  return !for_any(lacks_some);
}

bool FormLoader::elements(dense::Array& target) {
  const auto take = [&](Retained& retained) {
    return retained.give_elements(worker_, instance_, target);
  };
  return each_tile(kElements, Need::optional, take, [&](TileId number, const Pieces& pieces) {
    const dense::Tile& tile = target.tile(number);
    for (const job::SavedImage::Piece* piece : pieces) {
      const ByteSource source = piece->open();
      dense::Box box{tile.box.rank};
      for (dense::Point* corner : {&box.low, &box.high})
        source(std::as_writable_bytes(std::span(*corner)));
      TESSEL_CHECK(tile.box.contains(box), "a saved tile has the wrong size");
      if (!box.empty()) unpack(source, kRunBytes, tile.patch, box);
    }
  });
}

std::optional<sparse::Sorted> FormLoader::entries(const plan::Array& declared, Need need) {
  sparse::Sorted sorted{{instance_.region, row_rank_of(declared)}, declared.element};
  const auto take = [&](Retained& retained) {
    sorted.tiles = retained.give_entries(worker_, instance_);
    return !sorted.tiles.empty();
  };
  const auto load = [&](TileId, const Pieces& pieces) {
    join(pieces)(sorted.tiles.emplace_back());
  };
  if (!each_tile(kEntries, need, take, load)) return std::nullopt;
  sorted.count = collectives::sum_of_all(team_, sorted.held());
  sorted.before = collectives::combine_earlier(team_, sorted.held(), std::plus());
  return sorted;
}

std::optional<std::vector<sparse::Operator::Tile>> FormLoader::operator_tiles(Need need) {
  std::vector<sparse::Operator::Tile> tiles;
  const auto take = [&](Retained& retained) {
    tiles = retained.give_operator(worker_, instance_);
    return !tiles.empty();
  };
  const auto load = [&](TileId, const Pieces& pieces) { join(pieces)(tiles.emplace_back()); };
  if (!each_tile(kOperator, need, take, load)) return std::nullopt;
  return tiles;
}

}  // namespace tessel::runtime
