#include "cluster/checkpoint/copy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <limits.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/errors.h"
#include "base/hash.h"
#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {
namespace {

class FileReader final : public CopyReader {
 public:
  explicit FileReader(std::span<const std::filesystem::path> files) {
    for (const std::filesystem::path& file : files)
      files_.push_back(open_to_read(file).value_or(FileDescriptor()));
  }

  bool read(std::uint64_t offset, std::span<std::byte> into) override try {
    while (!into.empty()) {
      const Stripe stripe = Stripe::at(offset, into.size(), files_.size());
      files_[stripe.disk].read_at(stripe.offset, into.first(stripe.bytes));
      into = into.subspan(stripe.bytes);
      offset += stripe.bytes;
    }
    return true;
  } catch (const WorldError&) {
    return false;
  }

 private:
  std::vector<FileDescriptor> files_;
};

/// The bytes of a run of writes that lie from `begin` to `end` in their copy.
std::vector<iovec> bytes_between(std::span<const Write> run, std::uint64_t begin,
                                 std::uint64_t end) {
  std::vector<iovec> vectors;
  for (const Write& write : run) {
    const std::uint64_t from = std::max(begin, write.offset), to = std::min(end, write.end());
    if (from < to)
      vectors.push_back({const_cast<std::byte*>(&write.bytes[from - write.offset]), to - from});
  }
  return vectors;
}

void write_vectors(const FileDescriptor& file, std::uint64_t offset,
                   std::span<const iovec> vectors) {
  const int count = std::min<int>(vectors.size(), IOV_MAX);
  const std::uint64_t reached =
      offset + std::max<ssize_t>(0, ::pwritev(file.get(), vectors.data(), count, offset));
  // Whatever is left goes piecemeal, which also finds out why it was left.
  for (const auto [start, size] : vectors) {
    const std::span bytes(static_cast<const std::byte*>(start), size);
    const std::uint64_t from = std::max(reached, offset);
    if (from < offset + size) file.write_at(from, bytes.subspan(from - offset));
    offset += size;
  }
}

/// Gives a file blocks from `start` to `end`, and one part in `slack` more if there is room.
/// Returns where they end.
std::uint64_t allocate(const FileDescriptor& file, std::uint64_t start, std::uint64_t end,
                       int slack) {
  for (const std::uint64_t size : {whole_pages(end + end / slack), whole_pages(end)}) {
    if (::fallocate(file.get(), 0, start, size - start) == 0 || errno == EOPNOTSUPP) return size;
  }
  throw_errno("cannot make room in " + file.name());
}

std::uint64_t bytes_held_by(const FileDescriptor& file) {
  struct stat status;
  return ::fstat(file.get(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

void copy_bytes(const FileDescriptor& from, const FileDescriptor& to) {
  std::vector<std::byte> buffer(Write::kMaxBytes);
  for (std::int64_t at = 0, size = from.size(); at < size; at += buffer.size()) {
    const auto bytes = std::span(buffer).first(std::min<std::int64_t>(buffer.size(), size - at));
    from.read_at(at, bytes);
    to.write_at(at, bytes);
  }
}

}  // namespace

std::string CopyName::file_name() const {
  return fmt::format("epoch-{}-{:08x}.tiles-{}-{}.copy", epoch.number, epoch.tag, tiles.begin,
                     tiles.end);
}

std::vector<CopyName> copies_in(const std::filesystem::path& directory) {
  std::vector<CopyName> names;
  for (const std::string& file : names_in(directory)) {
    CopyName name;
    std::sscanf(file.c_str(), "epoch-%u-%x.tiles-%d-%d", &name.epoch.number, &name.epoch.tag,
                &name.tiles.begin, &name.tiles.end);
    if (name.file_name() == file) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::vector<Superblock> CopyReader::superblocks() {
  std::array<std::byte, Superblock::kEnd> pages;
  std::vector<Superblock> superblocks;
  if (!read(0, pages)) return superblocks;
  for (std::uint64_t at : {std::uint64_t{0}, kPageBytes}) {
    if (auto superblock = Superblock::parse(std::span(pages).subspan(at)))
      superblocks.push_back(*superblock);
  }
  return superblocks;
}

std::optional<Manifest> CopyReader::manifest(const Superblock& superblock) {
  std::string bytes(superblock.bytes, '\0');
  if (!read(superblock.offset, std::as_writable_bytes(std::span(bytes)))) return std::nullopt;
  return decode_manifest(bytes, superblock);
}

std::optional<CopyReader::Found> CopyReader::find(const CheckpointId& checkpoint) {
  std::array<std::byte, Superblock::kEnd> pages;
  if (!read(0, pages)) return std::nullopt;
  for (int slot : {0, 1}) {
    const auto superblock = Superblock::parse(std::span(pages).subspan(slot * kPageBytes));
    if (!superblock || superblock->checkpoint() != checkpoint) continue;
    if (std::optional<Manifest> intact = manifest(*superblock))
      return Found{slot, *superblock, std::move(*intact)};
  }
  return std::nullopt;
}

std::optional<Manifest> CopyReader::manifest(const CheckpointId& checkpoint) {
  std::optional<Found> found = find(checkpoint);
  return found ? std::optional(std::move(found->manifest)) : std::nullopt;
}

bool CopyReader::read_part(const Part& part, std::span<std::byte> into) {
  into = into.first(part.bytes);
  return (into.empty() || read(part.offset, into)) && hash_bytes(into) == part.hash;
}

std::unique_ptr<CopyReader> read_copy(const std::filesystem::path& file) {
  return read_stripes(files_of_copy(file));
}

std::unique_ptr<CopyReader> read_stripes(std::span<const std::filesystem::path> files) {
  return std::make_unique<FileReader>(files);
}

CopyWriter::CopyWriter(std::filesystem::path file,
                       std::span<const std::filesystem::path> other_disks, Reclaim reclaim)
    : reclaim_(std::move(reclaim)) {
  files_.push_back({file});
  for (const std::filesystem::path& directory : other_disks)
    files_.push_back({directory / file.filename()});
}

void CopyWriter::put(std::span<const Write> run, Use use) {
  for (std::uint64_t at = run.front().offset, end = run.back().end(); at < end;) {
    const Stripe stripe = Stripe::at(at, end - at, files_.size());
    File& file = files_[stripe.disk];
    make_room(file, stripe.offset + stripe.bytes);
    const std::vector<iovec> vectors = bytes_between(run, at, at + stripe.bytes);
    if (use == Use::soon) {
      const FileDescriptor cached = FileDescriptor::open(path_to(file.descriptor), O_WRONLY);
      write_vectors(cached, stripe.offset, vectors);
      ::sync_file_range(cached.get(), stripe.offset, stripe.bytes, SYNC_FILE_RANGE_WRITE);
    } else {
      write_vectors(file.descriptor, stripe.offset, vectors);
    }
    at += stripe.bytes;
  }
}

void CopyWriter::fill_in(const Write& write) {
  const std::shared_lock in_use(descriptors_);
  put({&write, 1});
}

void CopyWriter::reclaiming_if_full(Point point, Need need, const std::function<void()>& work) {
  constexpr int kMostAttempts = 4;  // The other copy may take the room that has been made.
  for (int attempt = 1;; ++attempt) {
    try {
      return work();
    } catch (const WorldError&) {
      if ((errno != ENOSPC && errno != EDQUOT) || attempt == kMostAttempts) throw;
      reclaim_(point, need);
    }
  }
}

void CopyWriter::reserve(const std::function<std::uint64_t()>& bytes, Point point) {
  std::shared_lock in_use(descriptors_);
  reclaiming_if_full(point, Need::claim, [&] {
    std::lock_guard lock(mutex_);
    if (!files_.back().descriptor) open();
    for (File& file : files_) {
      // A state that grows a little at each save should not have to wait for this each time.
      constexpr int kSlack = 64;
      // The file may have holes. They are filled from its start, until it has enough blocks.
      for (std::uint64_t at = 0;;) {
        const std::uint64_t held = bytes_held_by(file.descriptor);
        const std::uint64_t each = bytes() / files_.size();
        if (std::max(held, at) >= each) break;
        const std::uint64_t end = std::min(each, at + std::max(each - held, each / kSlack));
        at = allocate(file.descriptor, at, end, kSlack);
        file.size = std::max(file.size, at);
      }
    }
  });
}

bool CopyWriter::write(std::span<const Write> run, Use use) {
  std::shared_lock in_use(descriptors_);
  reclaiming_if_full(run.front().point, Need::write, [&] { put(run, use); });
  {
    std::lock_guard lock(mutex_);
    for (const Write& write : run) expected_ = std::max(expected_, write.count);
    written_ += run.size();
    if (written_ != expected_) return false;
    written_ = expected_ = 0;
  }
  in_use.unlock();
  // A cleaner may strike during the sync too, which is no fault of the disk.
  constexpr int kMostAttempts = 3;
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    mend();
    if (sync()) return true;
  }
  throw WorldError(files_[0].path.string() + " was removed while it was in use");
}

void CopyWriter::take_over(const std::filesystem::path& earlier_name) {
  std::lock_guard lock(mutex_);
  open();
  const std::vector<std::filesystem::path> earlier = files_of_copy(earlier_name);
  for (std::size_t disk = 0; disk < files_.size(); ++disk) {
    if (disk >= earlier.size() || !is_same_file(earlier[disk], path_to(files_[disk].descriptor)))
      throw WorldError(files_[disk].path.string() + " was removed while it was in use");
  }
}

std::shared_ptr<CopyWriter> CopyWriter::for_mending(
    const std::filesystem::path& file, std::span<const std::filesystem::path> other_disks) {
  const std::size_t disks = files_of_copy(file).size();
  if (disks > 1 + other_disks.size()) return nullptr;
  auto copy = std::make_shared<CopyWriter>(file, other_disks.first(disks - 1));
  for (std::size_t disk = 0; disk < disks; ++disk) {
    std::optional<FileDescriptor> descriptor = open_to_read(copy->files_[disk].path);
    if (!descriptor || !is_own_stripe(file, disk, other_disks)) return nullptr;
    copy->files_[disk].descriptor = std::move(*descriptor);
  }
  copy->finish();
  return copy;
}

void CopyWriter::open() {
  for (std::size_t disk = 0; disk < files_.size(); ++disk) {
    files_[disk].descriptor = open_on(disk);
    files_[disk].size = files_[disk].descriptor.size();
    ::fcntl(files_[disk].descriptor.get(), F_SETFL, O_DIRECT);  // Not every file system has it.
  }
  opened_ = std::chrono::steady_clock::now();
}

FileDescriptor CopyWriter::open_on(std::size_t disk) const {
  const std::filesystem::path& path = files_[disk].path;
  if (!is_retired_ && !find_folder(path.parent_path())) make_folder(path.parent_path());
  if (disk > 0) make_link_to_disk(files_[0].path, disk, path);
  return open_to_write(path);
}

bool CopyWriter::is_removed(std::size_t disk) const {
  const std::filesystem::path& first = files_[0].path;
  const std::filesystem::path name = disk == 0 ? first : link_to_disk(first, disk);
  struct stat named, held;
  if (::stat(name.c_str(), &named) != 0) return is_absence(errno);
  return !is_finished_ && ::fstat(files_[disk].descriptor.get(), &held) == 0 &&
         (named.st_ino != held.st_ino || named.st_dev != held.st_dev);
}

bool CopyWriter::is_removed() {
  std::shared_lock in_use(descriptors_);
  if (std::lock_guard lock(mutex_); !files_.back().descriptor) return false;
  for (std::size_t disk = 0; disk < files_.size(); ++disk) {
    if (is_removed(disk)) return true;
  }
  return false;
}

void CopyWriter::mend() {
  if (!is_removed()) return;
  std::lock_guard alone(descriptors_);
  for (std::size_t disk = 0; disk < files_.size() && !is_retired_; ++disk) {
    if (!is_removed(disk)) continue;
    File& file = files_[disk];
    const FileDescriptor old = FileDescriptor::open(path_to(file.descriptor), O_RDONLY);
    remove_if_present(file.path);
    FileDescriptor fresh = open_on(disk);
    try {
      copy_bytes(old, fresh);
      fresh.sync();
      sync_directory(file.path.parent_path());
      if (disk > 0) sync_directory(files_[0].path.parent_path());
    } catch (const WorldError&) {
      remove_if_present(file.path);
      throw;
    }
    ::fcntl(fresh.get(), F_SETFL, O_DIRECT);
    file.descriptor = std::move(fresh);
  }
}

void CopyWriter::make_room(File& file, std::uint64_t end) {
  std::lock_guard lock(mutex_);
  if (!files_.back().descriptor) open();
  // Writes that extend a file go one at a time, and so does growing it, so grow it in strides.
  if (end > file.size) file.size = allocate(file.descriptor, file.size, end, 8);
}

bool CopyWriter::sync() {
  std::shared_lock in_use(descriptors_);
  for (std::size_t disk = 0; disk < files_.size(); ++disk) {
    files_[disk].descriptor.sync();
    if (is_removed(disk)) return false;
    if (!names_are_synced_) sync_names(files_[disk].path.parent_path(), opened_);
  }
  names_are_synced_ = true;
  return true;
}

}  // namespace tessel::checkpoint
