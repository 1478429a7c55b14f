#include "data/dense/pieces.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <filesystem>

#include "base/files/audience.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/turn.h"
#include "base/files/paths.h"
#include "base/files/publishing/old_pieces.h"
#include "base/hash.h"
#include "base/own_folder.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMostPieces = 256;   // A quarter of the usual `ulimit -n`.
constexpr std::size_t kRunBytes = 2 << 20;  // Each is a write of its own.
constexpr mode_t kFolderMode = 0755;

struct HashedTile {
  int number = 0;
  Box box;
  std::uint64_t hash = 0;
};

files::Box place_of(const Box& box) {
  files::Box place{{box.low.begin(), box.low.begin() + box.rank}};
  for (int d = 0; d < box.rank; ++d) place.count.push_back(box.extent(d));
  return place;
}

HashedTile hash_tile(const Tile& tile, const Box& box, const Type& type) {
  const files::Element element = files::element_of(type);
  Hasher hasher(hash_text(to_string(type) + files::to_string(place_of(box).count)));
  Bytes buffer;
  pack(tile.patch, box, kRunBytes, [&](std::span<const std::byte> run) {
    const std::int64_t count = run.size() / element.bytes;
    for (std::int64_t done = 0, step = 1 + (256 << 10) / element.bytes; done < count;
         done += step) {
      const std::int64_t length = std::min(step, count - done);
      hasher.add({files::pack(element, &run[done * element.bytes], length, buffer),
                  length * files::packed_bytes(element)});
    }
  });
  return {tile.number, box, hasher.value()};
}

/// One file. Its tiles lie below one another, and one that is narrower than the rest is padded.
struct Piece {
  std::span<const HashedTile> tiles;
  std::int64_t revision = 0;

  std::string name() const {
    std::uint64_t hash = tiles[0].hash;
    for (const HashedTile& tile : tiles.subspan(1))
      hash = hash_bytes(std::as_bytes(std::span(&tile.hash, 1)), hash);
    return files::name_of_piece(tiles[0].number, hash, revision);
  }
  std::int64_t first_row(std::size_t tile) const {
    std::int64_t row = 0;
    for (const HashedTile& above : tiles.first(tile)) row += above.box.extent(0);
    return row;
  }
  Box whole() const {
    Box whole{tiles[0].box.rank};
    for (const HashedTile& tile : tiles)
      for (int d = 1; d < whole.rank; ++d)
        whole.high[d] = std::max(whole.high[d], tile.box.extent(d));
    whole.high[0] = first_row(tiles.size());
    return whole;
  }
};

std::vector<Piece> pieces_of(std::span<const HashedTile> tiles, std::int64_t revision) {
  const std::size_t each = std::bit_ceil(std::size_t(divide_up(std::ssize(tiles), kMostPieces)));
  std::vector<Piece> pieces;
  for (std::size_t first = 0; first < tiles.size(); first += each)
    pieces.push_back({tiles.subspan(first, std::min(each, tiles.size() - first)), revision});
  return pieces;
}

files::Declared declare(const Piece& piece, const Type& type) {
  return {files::kPieceDataset, type, place_of(piece.whole()).count};
}

class PieceWriter {
 public:
  PieceWriter(const Piece& piece, const fs::path& folder, const Type& type,
              const files::DraftAddress& draft)
      : piece_(piece), writer_({folder / piece.name()}, declare(piece, type), draft) {}

  void write_own_tiles(const Array& array) {
    for (std::size_t i = 0; i < piece_.tiles.size(); ++i)
      if (const TileId tile(piece_.tiles[i].number); array.owned().contains(tile))
        write(i, array.tile(tile).patch);
  }

  void write(std::size_t tile, const Patch& values) {
    const Box whole = piece_.whole(), box = piece_.tiles[tile].box;
    Box within{box.rank};
    for (int d = 0; d < box.rank; ++d) within.high[d] = box.extent(d);
    within.low[0] = piece_.first_row(tile);
    within.high[0] += within.low[0];
    std::int64_t unbroken = 1;  // How many elements follow one another in the file.
    for (int d = box.rank - 1; d >= 0; --d) {
      unbroken *= box.extent(d);
      if (box.extent(d) != whole.extent(d)) break;
    }
    std::int64_t done = 0;
    pack(values, box, kRunBytes, [&](std::span<const std::byte> run) {
      while (!run.empty()) {
        const std::int64_t count =
            std::min<std::int64_t>(run.size() / values.element_bytes, unbroken - done % unbroken);
        writer_.write_run(whole.offset_of(within.position_at(done)), count, run.data());
        run = run.subspan(count * values.element_bytes);
        done += count;
      }
    });
  }

  void finish() { writer_.finish(); }

 private:
  Piece piece_;
  files::Writer writer_;
};

void keep_others_out_of(const OwnFolder& folder, job::Readers readers) {
  const int number = folder.descriptor().get();
  mode_t allowed = readers.mode & S_IROTH ? kFolderMode : S_IRWXU;
  if ((readers.mode & S_IRGRP) && fchown(number, -1, readers.group) == 0)
    allowed |= S_IRGRP | S_IXGRP;
  if (fchmod(number, allowed) < 0 && errno != EPERM && errno != ENOTSUP)
    throw_errno("cannot protect " + folder.path());
}

/// Where a dataset's pieces are.
struct Place {
  Place(const files::Location& location, const files::Declared& declared)
      : output(files::target_of(location.path)),
        all(output + ".pieces"),
        dataset(files::folder_of_pieces(output, files::dataset_to_write(location, declared))
                    .filename()) {}

  OwnFolder make() const {
    const OwnFolder above = OwnFolder::make(direct_path(), kFolderMode);
    OwnFolder folder = above.make_folder(dataset, kFolderMode);
    if (readers) keep_others_out_of(folder, *readers);
    above.sync();
    sync_directory(directory_of(output));
    return folder;
  }
  std::optional<OwnFolder> find() const {
    if (access(all.c_str(), F_OK) < 0 && errno == ENOENT) return std::nullopt;
    const std::optional<OwnFolder> above = OwnFolder::find(direct_path());
    return above ? above->find_folder(dataset) : std::nullopt;
  }
  /// Of `all`, without the links that an output's path may have.
  fs::path direct_path() const {
    const FileDescriptor folder = files::make_output_folder(directory_of(all));
    if (!folder) throw_errno("cannot make " + directory_of(all));
    return files::real_path(folder) / fs::path(all).filename();
  }
  fs::path from_output() const { return fs::path(all).filename() / dataset; }

  std::string output, all, dataset;
  std::optional<job::Readers> readers;
};

/// One worker's part in writing the pieces. Each is made by the worker that has its first tile. A
/// worker's tiles are consecutive, so it makes at most one in which others have tiles, and is such
/// a guest in at most one.
class PieceWriting {
 public:
  PieceWriting(collectives::Team& team, const Place& place, const Array& array, const Type& type)
      : team_(team), place_(place), array_(array), type_(type) {}

  void run(const std::vector<Piece>& pieces) {
    const auto is_own = [&](const HashedTile& tile) { return owner_of(tile) == team_.rank(); };
    together(team_, [&] {
      for (const Piece& piece : pieces) {
        if (is_own(piece.tiles[0]))
          make(piece);
        else if (std::ranges::any_of(piece.tiles, is_own))
          visited_ = &piece;
      }
    });
    const std::size_t most_tiles = pieces.empty() ? 0 : pieces[0].tiles.size();
    if (most_tiles > 1) write_as_guests();
    if (first_rank_with(team_, visited_ != nullptr))
      for (std::size_t tile = 1; tile < most_tiles; ++tile) send_to_makers(tile);
    together(team_, [&] {
      publish();
      if (folder_ && !folder_->is_at_its_path())
        throw WorldError(folder_->path() + " was moved while its pieces were written");
    });
  }

 private:
  Rank owner_of(const HashedTile& tile) const { return team_.owner_of(TileId(tile.number)); }

  /// It gets the permissions of the output, if that is there already.
  void make(const Piece& piece) {
    publish();
    if (!folder_) folder_ = place_.make();
    made_ = &piece;
    draft_ = std::make_unique<files::Draft>(
        files::Location{folder_->path(piece.name())}, declare(piece, type_),
        files::DraftOptions{.dense = true, .permissions_of = place_.output});
    writer_ = std::make_unique<PieceWriter>(piece, folder_->path(), type_, draft_->address());
    writer_->write_own_tiles(array_);
  }

  void publish() {
    if (!made_) return;
    writer_->finish();
    draft_->publish();
  }

  /// A guest that sees the draft writes its own tiles there, and has then done.
  void write_as_guests() {
    std::vector<collectives::Parcel> invitations;
    for (std::size_t i = 1; made_ && i < made_->tiles.size(); ++i) {
      const auto address = std::as_bytes(std::span(&draft_->address(), 1));
      if (const Rank guest = owner_of(made_->tiles[i]); guest != owner_of(made_->tiles[i - 1]))
        invitations.push_back({guest, Bytes(address.begin(), address.end())});
    }
    invitations = collectives::all_to_all(team_, std::move(invitations));
    files::DraftAddress draft;
    transport::expect_framed(
        !visited_ || (invitations.size() == 1 && invitations[0].bytes.size() == sizeof draft),
        "the address of a piece");
    together(team_, [&] {
      if (!visited_) return;
      std::memcpy(&draft, invitations[0].bytes.data(), sizeof draft);
      if (access(draft.path, W_OK) != 0) return;
      PieceWriter writer(*visited_, directory_of(draft.path), type_, draft);
      writer.write_own_tiles(array_);
      writer.finish();
      visited_ = nullptr;
    });
  }

  /// The other guests send that tile of each piece.
  void send_to_makers(std::size_t index) {
    std::vector<collectives::Parcel> parcels;
    if (visited_ && index < visited_->tiles.size() &&
        owner_of(visited_->tiles[index]) == team_.rank()) {
      const HashedTile& tile = visited_->tiles[index];
      parcels.push_back(
          {owner_of(visited_->tiles[0]), Bytes(tile.box.size() * array_.element_bytes())});
      pack(array_.tile(TileId(tile.number)).patch, tile.box, parcels[0].bytes.data());
    }
    parcels = collectives::all_to_all(team_, std::move(parcels));
    together(team_, [&] {
      if (parcels.empty()) return;
      transport::expect_framed(
          made_ && index < made_->tiles.size() &&
              parcels[0].bytes.size() == made_->tiles[index].box.size() * array_.element_bytes(),
          "a tile of an output");
      writer_->write(index, Patch::packed(parcels[0].bytes.data(), made_->tiles[index].box,
                                          array_.element_bytes()));
    });
  }

  collectives::Team& team_;
  const Place& place_;
  const Array& array_;
  const Type& type_;
  std::optional<OwnFolder> folder_;
  const Piece* made_ = nullptr;  // The latest, to which the next two belong.
  std::unique_ptr<files::Draft> draft_;
  std::unique_ptr<PieceWriter> writer_;
  const Piece* visited_ = nullptr;  // Another's, which still lacks tiles of this worker.
};

/// Where each tile is, if the pieces are in `folder`.
std::vector<files::Piece> mappings_of(const std::vector<Piece>& pieces, const fs::path& folder) {
  std::vector<files::Piece> mappings;
  for (const Piece& piece : pieces)
    for (std::size_t i = 0; i < piece.tiles.size(); ++i)
      mappings.push_back({folder / piece.name(), place_of(piece.tiles[i].box),
                          place_of(piece.whole()).count, piece.first_row(i)});
  return mappings;
}

/// Every disk with a piece gets the index, so that whoever has any piece is told of a missing one.
/// The first writer goes ahead, which spares the others on a shared disk.
void write_index(collectives::Team& team, const std::vector<Piece>& pieces, const Place& place,
                 const std::string& name, const files::Declared& declared) {
  const auto is_own = [&](const Piece& piece) {
    return team.owner_of(TileId(piece.tiles[0].number)) == team.rank();
  };
  const auto write = [&](const OwnFolder& folder) {
    files::Draft({folder.path(name)}, {files::kPieceDataset, declared.element, declared.shape},
                 {.pieces = mappings_of(pieces, ""), .permissions_of = place.output})
        .publish();
  };
  together(team, [&] {
    if (is_own(pieces[0])) write(place.make());
  });
  together(team, [&] {
    if (std::ranges::none_of(pieces, is_own)) return;
    if (const std::optional<OwnFolder> folder = place.find(); folder && !folder->has(name))
      write(*folder);
  });
}

}  // namespace

std::string folder_of_pieces(const files::Location& location, const files::Declared& declared) {
  const Place place(location, declared);
  return fs::path(place.all) / place.dataset;
}

void write_in_pieces(collectives::Team& team, const files::Location& location,
                     const files::Declared& declared, const Array& array, const PieceOptions& how,
                     files::DraftOptions options) {
  Place place(location, declared);
  place.readers = how.readers;
  std::vector<HashedTile> own;
  for (const Tile& tile : array.tiles())
    if (const Box box = array.layout().box(tile.number); !box.empty())
      own.push_back(hash_tile(tile, box, declared.element));
  const std::vector<HashedTile> tiles = collectives::concatenate(team, own);
  const std::vector<Piece> pieces = pieces_of(tiles, how.revision);

  std::optional<files::Draft> draft;
  const std::string index = from_rank_0(team, [&] {
    // Another job's publisher may be removing pieces of these names. From now on none begins to.
    const files::Turn turn(place.output);
    options.pieces = mappings_of(pieces, place.from_output());
    draft.emplace(location, declared, options);
    return fs::path(files::index_of(options.pieces)).filename().string();
  });
  PieceWriting(team, place, array, declared.element).run(pieces);
  write_index(team, pieces, place, index, declared);
  together(team, [&] {
    if (draft) draft->publish();
  });
}

}  // namespace tessel::dense
