#include "data/dense/file_order.h"

#include <map>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

using collectives::Parcel;

constexpr std::int64_t kChunkBytes = 1 << 20;  // What a writer gathers in one exchange.

/// Into how many stretches of the file a box falls.
std::int64_t runs_in(const Box& box, const Box& whole) {
  if (box.empty()) return 0;
  int cut = box.rank - 1;
  while (cut > 0 && box.extent(cut) == whole.extent(cut)) --cut;
  std::int64_t runs = 1;
  for (int d = 0; d < cut; ++d) runs *= box.extent(d);
  return runs;
}

/// The row-major positions begin <= i < end.
struct Stretch {
  std::int64_t begin = 0, end = 0;
};

std::vector<Box> boxes_of(Stretch stretch, const Region& region) {
  std::vector<Box> boxes;
  if (stretch.end <= stretch.begin) return boxes;
  for (const auto& part :
       files::boxes_of_run(shape_of(region), stretch.begin, stretch.end - stretch.begin)) {
    Box& box = boxes.emplace_back(Box{region.rank});
    for (int d = 0; d < region.rank; ++d) {
      box.low[d] = part.begin[d];
      box.high[d] = part.begin[d] + part.count[d];
    }
  }
  return boxes;
}

/// This worker's elements of a stretch: for each of its boxes, each tile's part in turn.
Bytes pack_own(const Array& array, Stretch stretch) {
  Bytes bytes;
  for (const Box& box : boxes_of(stretch, array.region())) {
    array.layout().for_each_overlap(box, [&](TileId tile, const Box& part) {
      if (!array.owned().contains(tile)) return;
      const std::size_t start = bytes.size();
      bytes.resize(start + part.size() * array.element_bytes());
      pack(array.tile(tile).patch, part, bytes.data() + start);
    });
  }
  return bytes;
}

/// Puts what `pack_own` made on each worker into row-major order.
void assemble(const collectives::Team& team, const Array& array, Stretch stretch,
              const std::vector<Parcel>& parcels, std::byte* out) {
  constexpr const char* kWhat = "a part of an output";
  std::map<int, transport::MessageReader> readers;
  for (const auto& [rank, bytes] : parcels) readers.try_emplace(rank, bytes, kWhat);
  for (const Box& box : boxes_of(stretch, array.region())) {
    const Patch patch = Patch::packed(out, box, array.element_bytes());
    array.layout().for_each_overlap(box, [&](TileId tile, const Box& part) {
      const auto reader = readers.find(team.owner_of(tile));
      transport::expect_framed(reader != readers.end(), kWhat);
      unpack(reader->second.take_bytes(part.size(), array.element_bytes()).data(), patch, part);
    });
    out += box.size() * array.element_bytes();
  }
}

/// The opposite of `assemble`.
std::vector<Parcel> deal_out(const collectives::Team& team, const Array& array, Stretch stretch,
                             std::byte* values) {
  std::map<int, Bytes> shares;
  for (const Box& box : boxes_of(stretch, array.region())) {
    const Patch patch = Patch::packed(values, box, array.element_bytes());
    array.layout().for_each_overlap(box, [&](TileId tile, const Box& part) {
      Bytes& bytes = shares[team.owner_of(tile)];
      const std::size_t start = bytes.size();
      bytes.resize(start + part.size() * array.element_bytes());
      pack(patch, part, bytes.data() + start);
    });
    values += box.size() * array.element_bytes();
  }
  std::vector<Parcel> parcels;
  for (auto& [rank, bytes] : shares)
    if (!bytes.empty()) parcels.push_back({Rank(rank), std::move(bytes)});
  return parcels;
}

/// The opposite of `pack_own`.
void unpack_own(Array& array, Stretch stretch, const Bytes& bytes) {
  transport::MessageReader reader(bytes, "a part of an input");
  for (const Box& box : boxes_of(stretch, array.region())) {
    array.layout().for_each_overlap(box, [&](TileId tile, const Box& part) {
      if (!array.owned().contains(tile)) return;
      unpack(reader.take_bytes(part.size(), array.element_bytes()).data(), array.tile(tile).patch,
             part);
    });
  }
}

/// Evenly spaced workers each take a `part` of the file, a `step` at a time.
struct Streams {
  Streams(const collectives::Team& team, const Array& array, int count, Alignment alignment)
      : total(array.region().size()),
        step(divide_up(kChunkBytes * (count == team.size() ? 1 : 8), array.element_bytes())),
        spacing(team.size() / count) {
    if (total < count * alignment.grain) alignment = {};
    skew = alignment.skew % alignment.grain;
    part = divide_up(total + skew, count * alignment.grain) * alignment.grain;
  }

  Stretch chunk_of(std::int64_t stream, std::int64_t done) const {
    const std::int64_t first = stream * part - skew;
    return {std::max<std::int64_t>(0, first + done),
            std::min(total, first + std::min(part, done + step))};
  }

  std::int64_t total, step, skew = 0, part = 0;
  int spacing;
};

/// From this worker's first element to its last.
Stretch own_stretch(const Array& array) {
  const Box whole = array.region().box();
  Stretch own{whole.size(), 0};
  for (const Tile& tile : array.tiles()) {
    const Box box = array.layout().box(tile.number);
    if (box.empty()) continue;
    own.begin = std::min(own.begin, whole.offset_of(box.low));
    own.end = std::max(own.end, whole.offset_of(box.position_at(box.size() - 1)) + 1);
  }
  return own;
}

void visit_tile(const Array& array, const Tile& tile, const RunVisitor& visit) {
  const Box whole = array.region().box(), box = array.layout().box(tile.number);
  if (box.empty()) return;
  const std::int64_t row = box.extent(box.rank - 1),
                     row_bytes = row * std::int64_t(array.element_bytes());
  Bytes waiting;  // Rows that follow one another in the file, though perhaps not in memory.
  Stretch stretch;
  const auto flush = [&] {
    if (!waiting.empty()) visit(stretch.begin, stretch.end - stretch.begin, waiting.data());
    waiting.clear();
  };
  for_each_row(box, [&](const Point& start) {
    const auto* values = reinterpret_cast<const std::byte*>(tile.patch.at(start));
    const std::int64_t position = whole.offset_of(start);
    if (row_bytes >= kChunkBytes / 4) return visit(position, row, values);
    if (position != stretch.end || std::ssize(waiting) + row_bytes > kChunkBytes / 2) {
      flush();
      stretch = {position, position};
    }
    waiting.insert(waiting.end(), values, values + row_bytes);
    stretch.end += row;
  });
  flush();
}

}  // namespace

bool has_long_runs(collectives::Team& team, const Array& array, std::int64_t least_bytes) {
  constexpr std::int64_t kLongRunBytes = 64 << 10;
  const Box whole = array.region().box();
  std::int64_t runs = 0;
  for (const Tile& tile : array.tiles()) runs += runs_in(tile.box, whole);
  runs = collectives::sum_of_all(team, runs);
  if (runs <= 1) return true;
  const std::int64_t mean_bytes = whole.size() / runs * std::int64_t(array.element_bytes());
  return mean_bytes >= least_bytes && (runs <= 4 * team.tiles() || mean_bytes >= kLongRunBytes);
}

void visit_own_runs(const Array& array, const RunVisitor& visit) {
  for (const Tile& tile : array.tiles()) visit_tile(array, tile, visit);
}

int streams_for(collectives::Team& team, std::int64_t wanted) {
  const std::int64_t most = std::max(team.endpoint().placement().machines(), threshold(512, 3));
  return int(std::clamp<std::int64_t>(wanted, 1, team.size() / divide_up(team.size(), most)));
}

void gather_runs(collectives::Team& team, const Array& array, int writers, const RunVisitor& visit,
                 Alignment alignment) {
  const Streams streams(team, array, writers, alignment);
  const Stretch own = own_stretch(array);
  Bytes values;
  for (std::int64_t done = 0; done < streams.part; done += streams.step) {
    std::vector<Parcel> parcels;
    for (std::int64_t writer = (own.begin + streams.skew) / streams.part;
         writer * streams.part - streams.skew < own.end; ++writer)
      if (Bytes bytes = pack_own(array, streams.chunk_of(writer, done)); !bytes.empty())
        parcels.push_back({Rank(writer * streams.spacing), std::move(bytes)});
    parcels = collectives::all_to_all(team, std::move(parcels));
    if (parcels.empty()) continue;
    const Stretch chunk = streams.chunk_of(team.rank() / streams.spacing, done);
    values.resize((chunk.end - chunk.begin) * array.element_bytes());
    assemble(team, array, chunk, parcels, values.data());
    visit(chunk.begin, chunk.end - chunk.begin, values.data());
  }
}

void scatter_runs(collectives::Team& team, Array& array, int readers, const RunFiller& fill,
                  Alignment alignment) {
  const Streams streams(team, array, readers, alignment);
  Bytes values;
  for (std::int64_t done = 0; done < streams.part; done += streams.step) {
    std::vector<Parcel> parcels;
    const Stretch chunk = streams.chunk_of(team.rank() / streams.spacing, done);
    if (team.rank() % streams.spacing == 0 && chunk.begin < chunk.end) {
      values.resize((chunk.end - chunk.begin) * array.element_bytes());
      fill(chunk.begin, chunk.end - chunk.begin, values.data());
      parcels = deal_out(team, array, chunk, values.data());
    }
    for (const auto& [reader, bytes] : collectives::all_to_all(team, std::move(parcels)))
      unpack_own(array, streams.chunk_of(reader / streams.spacing, done), bytes);
  }
}

}  // namespace tessel::dense
