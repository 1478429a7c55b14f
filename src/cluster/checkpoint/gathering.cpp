#include "cluster/checkpoint/gathering.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <future>
#include <ranges>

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
        open(copy);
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

  void open_all() {
    for (Opened& copy : copies_) open(copy);
  }

  /// False if it is optional, and no origin gives it. So many parts `ahead` are asked for with it.
  bool read(const Part& part, std::span<std::byte> into, std::size_t ahead = 0) try {
    try_each(part.tile, [&](CopyReader& reader, std::span<const Part> theirs) {
      const auto name = [](const Part& one) { return std::pair(one.key, one.index); };
      const auto same = std::ranges::lower_bound(theirs, name(part), {}, name);
      if (same == theirs.end() || same->hash != part.hash || same->bytes != part.bytes)
        return false;
      for (const Part& next : std::span(same, theirs.end()) | std::views::take(1 + ahead))
        if (next.bytes > 0) reader.expect_read(next.offset, next.bytes);
      return reader.read_part(*same, into);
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

  void open(Opened& copy) const try {
    if (std::exchange(copy.tried, true)) return;
    copy.reader = copy.origin.open();
    copy.manifest = copy.reader->manifest(checkpoint_);
  } catch (const WorldError& error) {
    copy.trouble = error.what();
  }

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

void fetch(Owed& owed, Readers& readers, ReceiveWindow& window, const Settle& settle) {
  if (owed.is_settled) return;
  const std::shared_ptr<std::byte[]> buffer = window.take(Parcel::kMaxBytes);
  const std::span memory(buffer.get(), owed.parcel.bytes);
  const auto read = [&](const Part& part) {
    return readers.read(part, memory.subspan(part.offset));
  };
  const auto found = std::ranges::count_if(owed.parcel.parts, read);
  if (found > 0) settle(owed, memory);
  if (found == std::ssize(owed.parcel.parts)) owed.is_settled = true;
}

bool link_in(const std::filesystem::path& directory, const std::string& file,
             const std::string& name) {
  const std::optional<OwnFolder> folder = find_folder(directory);
  if (!folder) return false;
  const int at = folder->descriptor().get();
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

Gathered gather(const CheckpointId& checkpoint, TileRun tiles, const Origins& origins,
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
  Gathered gathered{Planner(tiles)};
  Planner& planner = gathered.planner;
  std::mutex planning;
  ReceiveWindow window;
  const auto store = [&](const Parcel& parcel, std::span<const std::byte> bytes) {
    std::unique_lock lock(planning);
    const std::vector<Write> writes = planner.add(parcel, bytes, nullptr);
    lock.unlock();
    for (const Write& one : writes) write(one);
  };
  const std::vector<Parcel> parcels = parcels_of(checkpoint, required);
  share_out(parcels.size(), [&](const auto& next) {
    Readers readers(checkpoint, origins);
    const std::shared_ptr<std::byte[]> buffer = window.take(Parcel::kMaxBytes);
    while (const auto item = next()) {
      const Parcel& parcel = parcels[*item];
      const std::span memory(buffer.get(), parcel.bytes);
      for (const Part& part : parcel.parts) {
        readers.read(part, memory.subspan(part.offset));
        after_each_part();
      }
      store(parcel, memory);
    }
  });
  for (Parcel& parcel : parcels_of(checkpoint, optional)) {
    if (!has_room_for(parcel.bytes)) break;
    const std::uint64_t offset = planner.list(parcel);
    Owed& owed = gathered.backlog->emplace_back();
    owed.parcel = std::move(parcel);
    owed.offset = offset;
  }
  store({checkpoint, tiles.end - tiles.begin}, {});
  return gathered;
}

std::function<void()> fetch_later(std::shared_ptr<Backlog> backlog, const CheckpointId& checkpoint,
                                  const std::vector<Origin>& origins, Settle settle) {
  const auto readers = std::make_shared<Readers>(checkpoint, Origins{origins});
  readers->open_all();
  return [readers, backlog = std::move(backlog), settle = std::move(settle)] {
    ReceiveWindow window;
    for (Owed& owed : *backlog) fetch(owed, *readers, window, settle);
  };
}

class OwedCopyReader::Elsewhere : public Readers {
  using Readers::Readers;
};

OwedCopyReader::OwedCopyReader(std::unique_ptr<CopyReader> copy, const CheckpointId& checkpoint,
                               const std::vector<Origin>& origins)
    : copy_(std::move(copy)),
      elsewhere_(std::make_unique<Elsewhere>(checkpoint, Origins{origins})) {}

OwedCopyReader::~OwedCopyReader() = default;

bool OwedCopyReader::read_part(const Part& part, std::span<std::byte> into) {
  constexpr std::size_t kAhead = 2;  // They wait in the socket while this one is unpacked.
  if (!part.is_optional() || !elsewhere_) return copy_->read_part(part, into);
  const bool tries_here_first = !has_lacked_a_part_;
  if (tries_here_first && copy_->read_part(part, into)) return true;
  has_lacked_a_part_ = true;
  return elsewhere_->read(part, into, kAhead) ||
         (!tries_here_first && copy_->read_part(part, into));
}

void OwedCopyReader::drop_origins() { elsewhere_.reset(); }

}  // namespace tessel::checkpoint
