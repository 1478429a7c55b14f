#include "data/dense/pieces.h"

#include <fmt/core.h>

#include <filesystem>
#include <set>

#include "base/files/hdf5.h"
#include "base/files/temporary.h"
#include "base/hash.h"
#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

namespace fs = std::filesystem;

struct WrittenTile {
  int number = 0;
  Box box;
  std::uint64_t hash = 0;

  std::string file_name() const { return fmt::format("{}-{:016x}.h5", number, hash); }
  files::Box place() const {
    files::Box place{{box.low.begin(), box.low.begin() + box.rank}};
    for (int d = 0; d < box.rank; ++d) place.count.push_back(box.extent(d));
    return place;
  }
};

/// From the output's directory. A dataset's slashes must not make one folder hold another's.
fs::path folder_of(const files::Location& location, const files::Declared& declared) {
  std::string dataset;
  for (const char letter : files::dataset_to_write(location, declared))
    dataset += std::isalnum(static_cast<unsigned char>(letter)) || letter == '_'
                   ? std::string(1, letter)
                   : fmt::format("-{:02x}", std::uint8_t(letter));
  return fs::path(files::target_of(location.path) + ".pieces").filename() / dataset;
}

WrittenTile write_tile(const fs::path& folder, const Tile& tile, const Box& box, const Type& type) {
  constexpr std::size_t kRunBytes = 2 << 20;  // Each is a write of its own.
  const files::Element element = files::element_of(type);
  WrittenTile written{tile.number, box};
  const files::Declared declared{files::kPieceDataset, type, written.place().count};
  Hasher hasher(hash_text(to_string(type) + files::to_string(declared.shape)));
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
  written.hash = hasher.value();

  const files::Location location{folder / written.file_name()};
  // Old drafts go with the old pieces, which spares each tile a look through the whole folder.
  files::Draft draft(
      location, declared,
      {.dense = true, .earlier_contents = [] { return ""; }, .removes_earlier = false});
  files::Writer writer(location, declared, draft.address());
  std::int64_t done = 0;
  pack(tile.patch, box, kRunBytes, [&](std::span<const std::byte> run) {
    writer.write_run(done, run.size() / element.bytes, run.data());
    done += run.size() / element.bytes;
  });
  writer.finish();
  draft.publish();
  return written;
}

std::vector<fs::path> others_in(const fs::path& folder, const std::vector<WrittenTile>& tiles) {
  std::set<std::string> wanted;
  for (const WrittenTile& tile : tiles) wanted.insert(tile.file_name());
  std::vector<fs::path> others = paths_in(folder);
  std::erase_if(others, [&](const fs::path& path) { return wanted.contains(path.filename()); });
  return others;
}

}  // namespace

std::vector<fs::path> write_in_pieces(collectives::Team& team, const files::Location& location,
                                      const files::Declared& declared, const Array& array,
                                      files::DraftOptions options) {
  const fs::path relative = folder_of(location, declared),
                 folder = directory_of(files::target_of(location.path)) / relative;
  const bool is_first_here = team.endpoint().seat() == 0;
  std::vector<WrittenTile> own;
  together(team, [&] {
    for (const Tile& tile : array.tiles())
      if (const Box box = array.layout().box(tile.number); !box.empty())
        own.push_back(write_tile(folder, tile, box, declared.element));
    if (own.empty()) return;
    sync_directory(folder.parent_path());
    sync_directory(directory_of(files::target_of(location.path)));
  });
  const std::vector<WrittenTile> all = collectives::values_in<WrittenTile>(
      broadcast_to_machines(team, gather_joined(team, std::as_bytes(std::span(own)))));
  // Listed now, so that a worker which freezes and wakes much later removes nothing newer.
  const std::vector<fs::path> stale =
      is_first_here ? others_in(folder, all) : std::vector<fs::path>();
  collectives::barrier(team);

  together(team, [&] {
    if (team.rank() != 0) return;
    for (const WrittenTile& tile : all)
      options.pieces.push_back({relative / tile.file_name(), tile.place()});
    files::Draft(location, declared, options).publish();
  });
  return stale;
}

}  // namespace tessel::dense
