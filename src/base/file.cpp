#include "base/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>

#include "base/errors.h"

namespace tessel {

FileDescriptor& FileDescriptor::operator=(FileDescriptor&& other) noexcept {
  if (this == &other) return *this;
  close();
  number_ = other.release();
  name_ = std::move(other.name_);
  return *this;
}

FileDescriptor FileDescriptor::open(const std::string& path, int flags, unsigned mode) {
  const int number = TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (number < 0) throw_errno("cannot open " + path);
  return FileDescriptor(number, path);
}

void FileDescriptor::close() {
  if (number_ >= 0) ::close(release());
}

std::int64_t FileDescriptor::size() const {
  struct stat status;
  if (fstat(number_, &status) < 0) throw_errno("cannot examine " + name_);
  return status.st_size;
}

void FileDescriptor::resize(std::int64_t bytes) const {
  if (TEMP_FAILURE_RETRY(ftruncate(number_, bytes)) < 0) throw_errno("cannot resize " + name_);
}

void FileDescriptor::read_at(std::int64_t offset, std::span<std::byte> into) const {
  while (!into.empty()) {
    const auto count = TEMP_FAILURE_RETRY(pread(number_, into.data(), into.size(), offset));
    if (count < 0) throw_errno("cannot read " + name_);
    if (count == 0) throw WorldError(fmt::format("{} ends early, by byte {}", name_, offset));
    offset += count;
    into = into.subspan(count);
  }
}

void FileDescriptor::write_at(std::int64_t offset, std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const auto count = TEMP_FAILURE_RETRY(pwrite(number_, bytes.data(), bytes.size(), offset));
    if (count < 0) throw_errno("cannot write " + name_);
    offset += count;
    bytes = bytes.subspan(count);
  }
}

std::string FileDescriptor::read_to_end() const {
  std::string contents;
  char buffer[32 << 10];
  while (const auto count = TEMP_FAILURE_RETRY(read(number_, buffer, sizeof buffer))) {
    if (count < 0) throw_errno("cannot read " + name_);
    contents.append(buffer, count);
  }
  return contents;
}

void FileDescriptor::write(std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const auto count = TEMP_FAILURE_RETRY(::write(number_, bytes.data(), bytes.size()));
    if (count < 0) throw_errno("cannot write " + name_);
    bytes = bytes.subspan(count);
  }
}

void FileDescriptor::sync() const {
  if (TEMP_FAILURE_RETRY(fdatasync(number_)) < 0) throw_errno("cannot sync " + name_);
}

std::string path_to(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

void copy_range(const FileDescriptor& from, std::int64_t from_offset, const FileDescriptor& to,
                std::int64_t to_offset, std::int64_t bytes) {
  // A file server may do this by itself, and some disks share the blocks.
  off_t source = from_offset, destination = to_offset;
  for (ssize_t done = 1; bytes > 0 && done > 0; bytes -= std::max<ssize_t>(done, 0)) {
    done = copy_file_range(from.get(), &source, to.get(), &destination, bytes, 0);
    // It may be an earlier write's error, which a file server reports only once.
    if (done < 0 && (errno == ENOSPC || errno == EDQUOT || errno == EIO))
      throw_errno("cannot write " + to.name());
  }
  for (std::vector<std::byte> part; bytes > 0; bytes -= part.size()) {
    part.resize(std::min<std::int64_t>(bytes, 1 << 20));
    from.read_at(source, part);
    to.write_at(destination, part);
    source += part.size();
    destination += part.size();
  }
}

std::string read_file(const std::string& path) {
  return FileDescriptor::open(path, O_RDONLY).read_to_end();
}

std::optional<std::string> read_if_present(const std::string& path) {
  const FileDescriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), O_RDONLY | O_CLOEXEC)), path);
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) throw_errno("cannot open " + path);
  return file.read_to_end();
}

std::string read_or_nothing(const std::string& path) try {
  return read_file(path);
} catch (const WorldError&) {
  return {};
}

void sync_directory(const std::string& path) {
  const auto directory = FileDescriptor::open(path, O_RDONLY | O_DIRECTORY);
  // Some network file systems refuse, because their directories are always synced.
  if (TEMP_FAILURE_RETRY(fsync(directory.get())) < 0 && errno != EINVAL)
    throw_errno("cannot sync " + path);
}

void sync_ancestors(const std::string& directory) {
  std::error_code ignored;
  struct stat own, parent;
  if (stat(directory.c_str(), &own) < 0) return;
  for (auto path = std::filesystem::canonical(directory, ignored); path.has_relative_path();) {
    path = path.parent_path();
    // What is mounted was there before, and so was whatever this user may not change.
    if (stat(path.c_str(), &parent) < 0 || parent.st_dev != own.st_dev ||
        access(path.c_str(), R_OK | W_OK) < 0)
      return;
    sync_directory(path);
  }
}

std::string directory_of(const std::string& path) {
  const auto parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent.string();
}

bool is_absence(int error) {
  return std::ranges::count(std::array{ENOENT, ENOTDIR, EACCES, ELOOP, ENAMETOOLONG}, error) > 0;
}

bool is_trouble(int error) {
  // Not EINVAL or EOVERFLOW, which a damaged address gives.
  constexpr std::array kTroubles{ENOSPC, EDQUOT,    EFBIG,    EIO,       ESTALE, EROFS,
                                 ENOMEM, ETIMEDOUT, ENOTCONN, ESHUTDOWN, EINTR,  EAGAIN,
                                 EACCES, EPERM,     ENOENT,   ENFILE,    EMFILE};
  return std::ranges::count(kTroubles, error) > 0;
}

std::optional<struct stat> status_if_present(const std::string& path, LastLink link) {
  struct stat status;
  const auto examine = link == LastLink::followed ? stat : lstat;
  if (TEMP_FAILURE_RETRY(examine(path.c_str(), &status)) == 0) return status;
  if (!is_absence(errno)) throw_errno("cannot examine " + path);
  return std::nullopt;
}

FileDescriptor open_and_examine(int folder, const std::string& name, int flags, struct stat& status,
                                const std::string& shown) {
  constexpr int kMostAttempts = 20;
  for (int attempt = 1;; ++attempt) {
    const int number = TEMP_FAILURE_RETRY(openat(folder, name.c_str(), flags | O_CLOEXEC));
    if (number < 0) return {};
    FileDescriptor file(number, shown);
    if (fstat(number, &status) == 0) return file;
    if (errno != ESTALE || attempt == kMostAttempts) throw_errno("cannot examine " + shown);
  }
}

std::optional<std::string> link_if_present(const std::string& path) {
  char target[PATH_MAX];
  const ssize_t length = TEMP_FAILURE_RETRY(readlink(path.c_str(), target, sizeof target));
  if (length >= 0) return std::string(target, length);
  if (errno != EINVAL && !is_absence(errno)) throw_errno("cannot examine " + path);
  return std::nullopt;
}

std::vector<std::filesystem::path> all_paths_in(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error))
    paths.push_back(entry->path());
  if (error && !is_absence(error.value()))
    throw WorldError(fmt::format("cannot list {}: {}", directory.string(), error.message()));
  return paths;
}

std::vector<std::filesystem::path> paths_in(const std::filesystem::path& directory) try {
  return all_paths_in(directory);
} catch (const WorldError&) {
  return {};
}

void write_file_atomically(const std::string& path, std::string_view contents,
                           Durability durability, unsigned mode) {
  const std::string temporary = fmt::format("{}.{}.partial", path, unique_suffix());
  const auto file = FileDescriptor::open(temporary, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    file.write(contents);
    if (durability == Durability::synced) file.sync();
    if (std::rename(temporary.c_str(), path.c_str()) < 0) throw_errno("cannot replace " + path);
  } catch (...) {
    unlink(temporary.c_str());
    throw;
  }
  if (durability == Durability::synced) sync_directory(directory_of(path));
}

std::string unique_suffix() {
  std::uint64_t bits = 0;
  if (TEMP_FAILURE_RETRY(getrandom(&bits, sizeof bits, 0)) < 0)
    throw_errno("cannot get random bytes");
  return fmt::format("{:016x}", bits);
}

}  // namespace tessel
