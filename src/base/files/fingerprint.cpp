#include "base/files/fingerprint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/formats/npz.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/mounts.h"
#include "base/files/paths.h"
#include "base/files/signatures.h"
#include "base/files/writers_watch.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

/// Tells this machine's own file systems from every other, even from a clone of the same image.
/// It is 0 for one that other machines may mount.
std::uint64_t disk_of(const FileDescriptor& file, const struct stat& status) {
  if (!is_on_own_disk(file)) return 0;
  static const std::string kernel = read_file("/proc/sys/kernel/random/boot_id");
  return hash_text(kernel, status.st_dev);
}

bool is_in_memory(const FileDescriptor& file) {
  constexpr long kKinds[] = {TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC};
  struct statfs system;
  return fstatfs(file.get(), &system) == 0 && std::ranges::count(kKinds, system.f_type) > 0;
}

/// The HDF5 library locks a file that it writes, and in its newer formats marks it too. Both show
/// on other machines. Any other writer shows only on its own.
bool is_being_written(const std::string& path, const Malformed& problem) {
  if (std::string_view(problem.what()).find("already open for write") != std::string_view::npos)
    return true;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) return false;
  if (is_on_own_disk(file))
    if (const std::optional<bool> answer = has_writer(file)) return *answer;
  return flock(file.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK;
}

/// Repeats `look` for as long as a writer may be why it finds the file malformed.
template <class Look>
auto between_writers(const std::string& path, Acquaintance acquaintance, bool tells, Look look) {
  while (true) {
    const Stamp before = stamp_of(path);
    try {
      return look();
    } catch (const Malformed& problem) {
      if (acquaintance == Acquaintance::none) throw;
      if (!is_being_written(path, problem) && stamp_of(path).value == before.value) throw;
    }
    if (std::exchange(tells, false))
      fmt::print(stderr,
                 "tessel: waiting for another program to close {}. If that has died, `h5clear -s` "
                 "mends an HDF5 file\n",
                 path);
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
  }
}

/// For an input that is part of a file, which `hash` may find malformed.
template <class Hash>
std::uint64_t hash_part(const job::Input& input, const std::string& path, Acquaintance acquaintance,
                        Share share, Hash hash) try {
  return between_writers(path, acquaintance, /*tells=*/share.index == 0, hash);
} catch (const Malformed& problem) {
  // A linked file may only be missing on this machine.
  if (acquaintance == Acquaintance::itself && input.kind != job::Input::Kind::linked_dataset)
    return hash_text(problem.what(), share.index);
  throw UserError(fmt::format("cannot read {}{}: {}",
                              input.array.empty() ? "" : "`" + input.array + "` from ",
                              to_string(Location{input.path, input.dataset}), problem.what()));
}

FileDescriptor open_archive(const std::string& path) {
  FileDescriptor file = open_input(path, O_RDONLY | O_NONBLOCK);
  if (!file) throw_errno("cannot open " + path);
  return file;
}

}  // namespace

bool is_on_own_disk(const FileDescriptor& file) {
  constexpr long kOwnKinds[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC,
                                TMPFS_MAGIC,      OVERLAYFS_SUPER_MAGIC, SQUASHFS_MAGIC,
                                F2FS_SUPER_MAGIC, RAMFS_MAGIC,           0x2fc12fc1 /* ZFS */};
  struct statfs system;
  return fstatfs(file.get(), &system) == 0 && std::ranges::count(kOwnKinds, system.f_type) > 0;
}

Stamp stamp_of(const std::string& path, Glance how) {
  if (how.trusts_cached_names)
    await_mount(path);
  else
    look_afresh(path);
  struct stat status;
  const FileDescriptor file = open_and_examine(AT_FDCWD, path, O_RDONLY | O_NONBLOCK, status, path);
  if (!file && (is_absence(errno) || errno == ENXIO)) return {};
  if (!file) throw_errno("cannot examine " + path);
  if (!S_ISREG(status.st_mode)) return {};
  if (how.dates_mapped_writes) {
    sync_file_range(
        file.get(), 0, 0,
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    if (fstat(file.get(), &status) < 0) return stamp_of(path);
  }
  const std::int64_t facts[] = {std::int64_t(status.st_ino), status.st_size,
                                status.st_mtim.tv_sec,       status.st_mtim.tv_nsec,
                                status.st_ctim.tv_sec,       status.st_ctim.tv_nsec};
  const auto bytes = std::as_bytes(std::span(facts));
  return {hash_bytes(bytes, disk_of(file, status)), status.st_size, is_in_memory(file),
          hash_bytes(bytes)};
}

void watch_mappings(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (file) fdatasync(file.get());
}

std::uint64_t hash_share(const std::string& path, Share share) {
  const InputFile file = FileDescriptor::open(path, O_RDONLY);
  const std::int64_t chunks = hashed_chunks_in(file.size());
  return hash_chunks(file, share.begin(chunks), share.end(chunks));
}

std::uint64_t hash_chunks(const InputFile& file, std::int64_t begin, std::int64_t end,
                          const ChunkHashes& known) {
  const std::int64_t size = file.size();
  std::uint64_t sum = 0;
  Bytes chunk;
  for (std::int64_t i = begin; i < end; ++i) {
    if (const auto found = known.find(i); found != known.end()) {
      sum += found->second;
      continue;
    }
    chunk.resize(std::clamp<std::int64_t>(size - i * kHashedChunkBytes, 0, kHashedChunkBytes));
    file.read_at(i * kHashedChunkBytes, chunk);
    sum += hash_bytes(chunk, i);
  }
  return sum;
}

std::uint64_t hash_of(const std::string& path) {
  return stamp_of(path).value == 0 ? 0 : hash_share(path);
}

job::Input input_at(const Location& location, const std::string& path, Acquaintance acquaintance) {
  using Kind = job::Input::Kind;
  const job::Input whole{.path = location.path};
  Location here = location;
  here.path = path;
  if (stamp_of(path).value == 0) return whole;
  const Format format = format_of_input(here);
  if (format != Format::hdf5 && format != Format::npz) return whole;
  job::Input part{Kind::members, location.path, location.dataset, location.name};
  try {
    between_writers(path, acquaintance, /*tells=*/true, [&] {
      if (format == Format::npz) {
        part.chosen = array_in_npz(open_archive(path), here);
        return;
      }
      const DatasetPlace place = place_of_dataset(here);
      part.kind = place.linked_files.empty() ? Kind::dataset : Kind::linked_dataset;
      part.chosen = place.name;
    });
  } catch (const Malformed&) {
    return whole;  // Whoever reads it will say what is wrong.
  }
  return part;
}

std::uint64_t hash_share(const job::Input& input, const std::string& path,
                         Acquaintance acquaintance, Share share, const ChunkHashes& known) {
  if (!input.is_part_of_file()) return hash_share(path, share);
  return hash_part(input, path, acquaintance, share, [&] {
    if (input.kind == job::Input::Kind::members)
      return hash_npz_array(open_archive(path), input.chosen, share);
    return hash_hdf5_values({path, input.chosen}, share, known);
  });
}

std::uint64_t hash_if_intact(const job::Input& input, const std::string& path,
                             Acquaintance acquaintance) {
  return hash_part(input, path, acquaintance, {},
                   [&] { return hash_npz_array(open_archive(path), input.chosen, std::nullopt); });
}

std::vector<std::string> linked_files(const Location& location) try {
  if (!status_if_present(location.path) || format_of_input(location) != Format::hdf5) return {};
  return place_of_dataset(location).linked_files;
} catch (const Malformed&) {
  return {};  // Whoever reads it will say what is wrong.
}

void expect_same_file(const job::Input& input, const std::vector<std::string>& outputs) {
  if (input.kind == job::Input::Kind::library) return;
  if (input.called.empty()) return;
  for (const std::string& other : files_named(input.called, directory_of(input.path))) {
    const std::string entry = entry_of(other);
    const auto is_it = [&](const std::string& path) { return entry_of(path) == entry; };
    if (is_it(input.path) || std::ranges::any_of(outputs, is_it)) continue;
    throw Changed(fmt::format(
        "the job cannot go on, because the input `{}` has changed since the job read it: it was "
        "{}, and now there is {}. Take that away, or start afresh with another --job",
        input.called, input.path, other));
  }
}

void expect_same_file(const job::Input& input) {
  if (input.called.empty()) return;
  const std::string directory = directory_of(input.path);
  const std::vector<std::string> first = files_named(input.called, directory);
  const std::vector<std::string> lesser = lesser_files_named(input.called, directory);
  if ((std::ranges::count(lesser, input.path) > 0) == (first == lesser))
    expect_same_file(input, {});
}

void expect_unchanged(const job::Input& input, const std::vector<std::string>& outputs) {
  expect_same_file(input, outputs);
  const std::string& path = input.path;
  if (stamp_of(path).value == 0 || hash_share(input, path, Acquaintance::itself) == input.hash)
    return;
  throw Changed(input);
}

std::uint64_t hash_now(const job::Output& write, const std::string& path) {
  // The command asks once the job is over, when no recovery would make good a passing failure.
  for (int tries_left = 2;; --tries_left) {
    try {
      if (write.dataset.empty()) return hash_of(path);
      if (stamp_of(path).value == 0) return 0;
      return write.is_in_pieces
                 ? hash_of_sources({path, write.dataset})
                 : hash_as_staged({path, write.dataset}, is_netcdf({path}), {}, write.hash);
    } catch (const Malformed&) {
      return 0;
    } catch (const WorldError&) {
      if (tries_left == 0) throw;
    }
  }
}

std::vector<job::Output> no_longer_held(const std::vector<job::Output>& writes) {
  const std::vector<job::Output> last = job::last_writes(writes);
  const auto is_held = [&](const job::Output& write) {
    const std::string& path = write.file.path;
    const std::uint64_t hash = hash_now(write, path);
    if (hash == write.hash)
      return !write.is_in_pieces || hash_now({.dataset = write.dataset}, path) != 0;
    // Through a link among the groups, a later write may have been to the same dataset.
    std::vector<std::string> later;
    for (const job::Output& other : last)
      if (other.file.path == path && other.number > write.number && other.hash == hash)
        later.push_back(other.dataset);
    return !later.empty() && !aliases_among({path, write.dataset}, later).empty();
  };
  std::vector<job::Output> lost;
  std::ranges::remove_copy_if(last, std::back_inserter(lost), is_held);
  return lost;
}

}  // namespace tessel::files
