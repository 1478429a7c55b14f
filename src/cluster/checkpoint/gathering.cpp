#include "cluster/checkpoint/gathering.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <future>

#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/receive_window.h"
#include "cluster/checkpoint/store.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {
namespace {

/// One thread's readers of the origins, each opened at most once.
class Readers {
 public:
  Readers(const CheckpointId& checkpoint, const Origins& origins)
      : checkpoint_(checkpoint), last_resort_(origins.last_resort) {
    for (const Origin& origin : origins.nearest) copies_.push_back({origin});
  }

  /// Calls `attempt(reader, parts)` for one copy of `tile` after another, until it returns true.
  void try_each(int tile, const auto& attempt) {
    std::string trouble;
    for (std::size_t i = 0; i < copies_.size() || add_last_resort(); ++i) {
      Opened& copy = copies_[i];
      if (!copy.origin.tiles.contains(tile)) continue;
      try {
        if (!std::exchange(copy.tried, true)) {
          copy.reader = copy.origin.open();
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

  /// False if it is optional, and none of the nearest origins gives it.
  bool read(const Part& part, std::span<std::byte> into) try {
    if (part.is_optional()) last_resort_ = nullptr;
    try_each(part.tile, [&](CopyReader& reader, std::span<const Part> theirs) {
      const auto name = [](const Part& one) { return std::pair(one.key, one.index); };
      const auto same = std::ranges::lower_bound(theirs, name(part), {}, name);
      return same != theirs.end() && same->hash == part.hash && same->bytes == part.bytes &&
             reader.read_part(*same, into);
    });
    return true;
  } catch (const WorldError&) {
    if (!part.is_optional()) throw;
    return false;
  }

 private:
  struct Opened {
    Origin origin;
    bool tried = false;
    std::unique_ptr<CopyReader> reader;
    std::optional<Manifest> manifest;
    std::string trouble;
  };

  bool add_last_resort() {
    if (!last_resort_) return false;
    const std::vector<Origin> more = std::exchange(last_resort_, nullptr)();
    for (const Origin& origin : more) copies_.push_back({origin});
    return !more.empty();
  }

  CheckpointId checkpoint_;
  std::function<std::vector<Origin>()> last_resort_;
  std::vector<Opened> copies_;
};

std::vector<Parcel> parcels_of(const CheckpointId& checkpoint, std::span<const Part> parts) {
  std::vector<Parcel> parcels;
  for (const Part& part : parts) {
    if (parcels.empty() || !parcels.back().has_room_for(part.bytes))
      parcels.push_back({checkpoint});
    parcels.back().add(part);
  }
  return parcels;
}

/// One thread keeps neither a disk nor a network busy. Each calls `work(next)`, where `next()`
/// gives the items below `count` that no other has taken, and then nothing.
void share_out(std::size_t count, const auto& work) {
  constexpr std::size_t kMostThreads = 4, kLeastItems = 4;
  std::atomic<std::size_t> taken = 0;
  const auto run = [&] {
    try {
      work([&] {
        const std::size_t item = taken++;
        return item < count ? std::optional(item) : std::nullopt;
      });
    } catch (...) {
      taken = count;
      throw;
    }
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min(kMostThreads, count / kLeastItems))
    others.push_back(std::async(std::launch::async, run));
  run();
  for (std::future<void>& other : others) other.get();
}

bool link_in(const std::filesystem::path& directory, const std::string& file,
             const std::string& name) {
  const OwnFolder folder = make_folder(directory);
  const int at = folder.descriptor().get();
  return ::linkat(at, file.c_str(), at, name.c_str(), 0) == 0;
}

}  // namespace

std::vector<Origin> origins_in(const std::filesystem::path& directory, Epoch epoch) try {
  std::vector<Origin> origins;
  for (const CopyName& name : copies_in(directory)) {
    if (name.epoch != epoch) continue;
    origins.push_back(
        {name.tiles, [file = directory / name.file_name()] { return read_copy(file); }});
  }
  return origins;
} catch (const WorldError& error) {
  // It may hold any tile, but that matters only if no other origin does.
  return {{{0, INT_MAX}, [error]() -> std::unique_ptr<CopyReader> { throw error; }}};
}

std::optional<CopyReader::Found> find_intact(const std::filesystem::path& file,
                                             const CheckpointId& checkpoint, const Step& step) {
  std::unique_ptr<CopyReader> reader;
  std::optional<CopyReader::Found> found;
  step([&] {
    try {
      reader = read_copy(file);
      found = reader->find(checkpoint);
    } catch (const WorldError&) {
      // Gathering tries it again, and says so if that matters.
    }
  });
  if (!found) return std::nullopt;
  std::vector<Part> parts = found->manifest.parts;
  std::erase_if(parts, std::mem_fn(&Part::is_optional));
  std::atomic<bool> is_intact = true;
  share_out(parts.size(), [&](const auto& next) {
    std::vector<std::byte> buffer(kMaxPartBytes);
    for (auto item = next(); item && is_intact; item = next()) {
      step([&] {
        if (!reader->read_part(parts[*item], buffer)) is_intact = false;
      });
    }
  });
  return is_intact ? found : std::nullopt;
}

bool link_copy(const std::filesystem::path& file, const std::filesystem::path& name,
               std::span<const std::filesystem::path> other_disks) {
  if (files_of_copy(file).size() != 1 + other_disks.size()) return false;
  // The copy's own file comes first, so that whatever a crash leaves can be found.
  bool is_linked = link_in(file.parent_path(), file.filename(), name);
  for (std::size_t disk = 1; is_linked && disk <= other_disks.size(); ++disk) {
    const std::filesystem::path& other = other_disks[disk - 1];
    is_linked = is_own_stripe(file, disk, other_disks) && link_in(other, file.filename(), name);
    if (is_linked) make_link_to_disk(file.parent_path() / name, disk, other / name);
  }
  if (!is_linked) remove_copy(file.parent_path() / name, other_disks);
  return is_linked;
}

Planner gather(const CheckpointId& checkpoint, TileRun tiles, const Origins& origins,
               const std::function<void(const Write&)>& write,
               const std::function<void()>& after_each_part,
               const std::function<bool(std::uint64_t)>& has_room_for) {
  std::vector<Part> required, optional;
  {
    Readers readers(checkpoint, origins);
    for (int tile = tiles.begin; tile < tiles.end; ++tile) {
      readers.try_each(tile, [&](CopyReader&, std::span<const Part> theirs) {
        for (const Part& part : theirs) (part.is_optional() ? optional : required).push_back(part);
        return true;
      });
    }
  }
  Planner planner(tiles);
  std::mutex planning;
  ReceiveWindow window;
  const auto store = [&](const Parcel& parcel, std::span<const std::byte> bytes) {
    std::unique_lock lock(planning);
    const std::vector<Write> writes = planner.add(parcel, bytes, nullptr);
    lock.unlock();
    for (const Write& one : writes) write(one);
  };
  for (const std::vector<Part>* parts : {&required, &optional}) {
    const std::vector<Parcel> parcels = parcels_of(checkpoint, *parts);
    share_out(parcels.size(), [&](const auto& next) {
      Readers readers(checkpoint, origins);
      const std::shared_ptr<std::byte[]> buffer = window.take(Parcel::kMaxBytes);
      while (const auto item = next()) {
        Parcel parcel = parcels[*item];
        if (parcel.is_optional() && !has_room_for(parcel.bytes)) return;
        const std::span memory(buffer.get(), parcel.bytes);
        std::erase_if(parcel.parts, [&](const Part& part) {
          const bool is_read = readers.read(part, memory.subspan(part.offset));
          after_each_part();
          return !is_read;
        });
        if (!parcel.parts.empty()) store(parcel, memory);
      }
    });
  }
  store({checkpoint, tiles.end - tiles.begin}, {});
  return planner;
}

}  // namespace tessel::checkpoint
