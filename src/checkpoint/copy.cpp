#include "checkpoint/copy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <limits.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/errors.h"
#include "base/hash.h"

namespace tessel::checkpoint {
namespace {

class FileReader final : public CopyReader {
 public:
  explicit FileReader(const std::filesystem::path& path)
      : file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path) {}

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    try {
      file_.read_at(offset, into);
      return true;
    } catch (const WorldError&) {
      return false;
    }
  }

 private:
  FileDescriptor file_;
};

void write_segments(const FileDescriptor& file, const Write& write) {
  std::vector<iovec> vectors;
  for (auto segment : write.segments) {
    vectors.push_back({const_cast<std::byte*>(segment.data()), segment.size()});
  }
  int count = std::min<int>(vectors.size(), IOV_MAX);
  std::uint64_t done =
      std::max<ssize_t>(0, ::pwritev(file.get(), &vectors[0], count, write.offset));
  // Whatever is left goes piecemeal, which also finds out why it was left.
  std::uint64_t start = 0;
  for (auto segment : write.segments) {
    std::uint64_t skip = std::clamp(done, start, start + segment.size()) - start;
    if (skip < segment.size()) file.write_at(write.offset + start + skip, segment.subspan(skip));
    start += segment.size();
  }
}

}  // namespace

std::string CopyName::file_name() const {
  return fmt::format("epoch-{}-{:08x}.tiles-{}-{}.copy", epoch.number, epoch.tag, tiles.begin,
                     tiles.end);
}

std::vector<CopyName> copies_in(const std::filesystem::path& directory) {
  std::vector<CopyName> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::string file = entry->path().filename();
    CopyName name;
    std::sscanf(file.c_str(), "epoch-%u-%x.tiles-%d-%d", &name.epoch.number, &name.epoch.tag,
                &name.tiles.begin, &name.tiles.end);
    if (name.file_name() == file) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::vector<Root> CopyReader::roots() {
  std::array<std::byte, Root::end> pages;
  std::vector<Root> roots;
  if (!read(0, pages)) return roots;
  for (std::uint64_t at : {std::uint64_t{0}, page_bytes}) {
    if (auto root = Root::parse(std::span(pages).subspan(at))) roots.push_back(*root);
  }
  return roots;
}

std::optional<Manifest> CopyReader::manifest(const Root& root) {
  std::string bytes(root.bytes, '\0');
  if (!read(root.offset, std::as_writable_bytes(std::span(bytes)))) return std::nullopt;
  return decode_manifest(bytes, root);
}

std::optional<Manifest> CopyReader::manifest(const CheckpointId& checkpoint) {
  for (const Root& root : roots()) {
    if (root.checkpoint == checkpoint) return manifest(root);
  }
  return std::nullopt;
}

bool CopyReader::read_part(const Part& part, std::span<std::byte> into) {
  into = into.first(part.bytes);
  return (into.empty() || read(part.offset, into)) && hash_bytes(into) == part.hash;
}

std::unique_ptr<CopyReader> read_copy(const std::filesystem::path& file) {
  return std::make_unique<FileReader>(file);
}

std::uint64_t Write::bytes() const {
  std::uint64_t total = 0;
  for (auto segment : segments) total += segment.size();
  return total;
}

bool CopyWriter::write(const Write& write) {
  make_room(write.offset + write.bytes());
  write_segments(file_, write);
  {
    std::lock_guard lock(mutex_);
    if (write.count > 0) count_ = write.count;
    if (++done_ != count_) return false;
    done_ = count_ = 0;
  }
  sync();
  return true;
}

void CopyWriter::make_room(std::uint64_t end) {
  std::lock_guard lock(mutex_);
  if (!file_) {
    file_ = FileDescriptor::open(path_, O_WRONLY | O_CREAT, 0600);
    ::fcntl(file_.get(), F_SETFL, O_DIRECT);  // Not every file system has it.
  }
  if (end <= size_) return;
  // Writes that extend a file go one at a time, and so does growing it, so grow it in strides.
  for (std::uint64_t size : {end + end / 8, end}) {
    if (::fallocate(file_.get(), 0, size_, size - size_) == 0 || errno == EOPNOTSUPP) {
      size_ = size;
      return;
    }
  }
  throw_errno("cannot make room in " + file_.name());
}

void CopyWriter::sync() {
  file_.sync();
  struct stat status;
  if (::fstat(file_.get(), &status) != 0 || status.st_nlink == 0) {
    throw WorldError(file_.name() + " was removed while it was in use");
  }
  if (!std::exchange(name_is_synced_, true)) sync_directory(path_.parent_path());
}

}  // namespace tessel::checkpoint
