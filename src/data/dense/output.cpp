#include "data/dense/output.h"

#include <unistd.h>

#include <map>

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

/// Writes of less than this cost more in the file system than an exchange does.
bool has_long_runs(collectives::Team& team, const Array& array) {
  constexpr std::int64_t kLongRunBytes = 64 << 10;
  const Box whole = array.region().box();
  std::int64_t runs = 0;
  for (const Tile& tile : array.tiles()) runs += runs_in(tile.box, whole);
  runs = collectives::sum_of_all(team, runs);
  return runs <= 4 * team.tiles() ||
         whole.size() / runs * std::int64_t(array.element_bytes()) >= kLongRunBytes;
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

}  // namespace

Output::Output(collectives::Team& team, const files::Location& location,
               const files::Declared& declared, const files::DraftOptions& options)
    : team_(team), element_bytes_(size_of(declared.element)) {
  files::DraftAddress address;
  together(team, [&] {
    if (team.rank() == 0) address = draft_.emplace(location, declared, options).address();
  });
  collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(&address, 1)));

  const bool is_hidden = collectives::max_of_all(team, access(address.path, W_OK) != 0);
  writers_ = is_hidden ? 1 : team.size();
  if (team.rank() < writers_)
    attempt([&] {
      writer_.emplace(location, declared, address, files::Share{team.rank(), writers_});
    });
}

void Output::attempt(const std::function<void()>& action) {
  try {
    if (!failure_) action();
  } catch (const std::runtime_error&) {
    failure_ = std::current_exception();
  }
}

void Output::write(const Array& array) {
  if (array.region().size() == 0) return;
  if (!is_shared() || !has_long_runs(team_, array)) return write_by_exchange(array);
  for (const Tile& tile : array.tiles()) attempt([&] { write_tile(array, tile); });
}

void Output::write_tile(const Array& array, const Tile& tile) {
  const Box whole = array.region().box(), box = array.layout().box(tile.number);
  if (box.empty()) return;
  const std::int64_t row = box.extent(box.rank - 1), row_bytes = row * element_bytes_;
  Bytes waiting;  // Rows that follow one another in the file, though perhaps not in memory.
  Stretch stretch;
  const auto flush = [&] {
    writer_->write_run(stretch.begin, stretch.end - stretch.begin, waiting.data());
    waiting.clear();
  };
  for_each_row(box, [&](const Point& start) {
    const auto* values = reinterpret_cast<const std::byte*>(tile.patch.at(start));
    const std::int64_t position = whole.offset_of(start);
    if (row_bytes >= kChunkBytes / 4) return writer_->write_run(position, row, values);
    if (position != stretch.end || std::ssize(waiting) + row_bytes > kChunkBytes / 2) {
      flush();
      stretch = {position, position};
    }
    waiting.insert(waiting.end(), values, values + row_bytes);
    stretch.end += row;
  });
  flush();
}

/// Each writer has an equal part of the file, and gathers and writes one chunk of it at a time.
void Output::write_by_exchange(const Array& array) {
  const std::int64_t total = array.region().size(), part = divide_up(total, writers_);
  const std::int64_t step = divide_up(kChunkBytes * (is_shared() ? 1 : 8), element_bytes_);
  const Stretch own = own_stretch(array);
  Bytes values;
  for (std::int64_t done = 0; done < part; done += step) {
    const auto chunk_of = [&](std::int64_t writer) {
      return Stretch{writer * part + done,
                     std::min(total, writer * part + std::min(part, done + step))};
    };
    std::vector<Parcel> parcels;
    for (std::int64_t writer = own.begin / part; writer * part < own.end; ++writer)
      if (Bytes bytes = pack_own(array, chunk_of(writer)); !bytes.empty())
        parcels.push_back({Rank(writer), std::move(bytes)});
    parcels = collectives::all_to_all(team_, std::move(parcels));
    if (parcels.empty()) continue;
    const Stretch chunk = chunk_of(team_.rank());
    values.resize((chunk.end - chunk.begin) * element_bytes_);
    assemble(team_, array, chunk, parcels, values.data());
    attempt([&] { writer_->write_run(chunk.begin, chunk.end - chunk.begin, values.data()); });
  }
}

void Output::write_entries(std::int64_t first,
                           const std::function<void(const files::EntryVisitor&)>& own_entries) {
  if (!is_shared()) return send_entries_to_rank_0(first, own_entries);
  own_entries([&](const files::Entries& entries) {
    attempt([&] { writer_->write_entries(first, entries); });
    first += entries.size();
  });
}

/// A batch travels as: its first place, its rows, its columns and its values. Only a few workers
/// send at once, so rank 0 holds a bounded amount.
void Output::send_entries_to_rank_0(
    std::int64_t first, const std::function<void(const files::EntryVisitor&)>& own_entries) {
  constexpr std::int64_t kBatchesAtOnce = 64;
  std::vector<Parcel> batches;
  own_entries([&](const files::Entries& entries) {
    Bytes& bytes = batches.emplace_back().bytes;
    for (const auto piece : {std::as_bytes(std::span<const std::int64_t>(&first, 1)),
                             std::as_bytes(entries.rows),
                             std::as_bytes(entries.columns),
                             {entries.values, entries.size() * element_bytes_}})
      bytes.insert(bytes.end(), piece.begin(), piece.end());
    first += entries.size();
  });
  const std::int64_t own = std::ssize(batches), total = collectives::sum_of_all(team_, own);
  const std::int64_t before = collectives::exclusive_sums(team_, {&own, 1})[0];
  for (std::int64_t done = 0, next = 0; done < total; done += kBatchesAtOnce) {
    std::vector<Parcel> parcels;
    while (next < own && before + next < done + kBatchesAtOnce)
      parcels.push_back(std::move(batches[next++]));
    for (const Parcel& batch : collectives::all_to_all(team_, std::move(parcels))) {
      transport::MessageReader reader(batch.bytes, "a batch of an output's entries");
      const auto place = reader.take<std::int64_t>();
      const std::size_t count = reader.bytes_left() / (2 * sizeof(std::int64_t) + element_bytes_);
      const files::Entries entries{reader.take<std::int64_t>(count),
                                   reader.take<std::int64_t>(count),
                                   reader.take_bytes(count, element_bytes_).data()};
      reader.expect(reader.is_done());
      attempt([&] { writer_->write_entries(place, entries); });
    }
  }
}

void Output::publish() {
  together(team_, [&] {
    if (failure_) std::rethrow_exception(failure_);
    if (writer_) writer_->finish();
  });
  together(team_, [&] {
    if (draft_) draft_->publish();
  });
}

}  // namespace tessel::dense
