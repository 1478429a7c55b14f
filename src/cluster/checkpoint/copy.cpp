#include "cluster/checkpoint/copy.h"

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

void write_run(const FileDescriptor& file, std::span<const Write> run) {
  std::vector<iovec> vectors;
  for (const Write& write : run) {
    vectors.push_back({const_cast<std::byte*>(write.bytes.data()), write.bytes.size()});
  }
  const int count = std::min<int>(vectors.size(), IOV_MAX);
  const std::uint64_t reached =
      run[0].offset +
      std::max<ssize_t>(0, ::pwritev(file.get(), &vectors[0], count, run[0].offset));
  // Whatever is left goes piecemeal, which also finds out why it was left.
  for (const Write& write : run) {
    const std::uint64_t from = std::max(reached, write.offset);
    if (from < write.end()) file.write_at(from, write.bytes.subspan(from - write.offset));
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
  std::array<std::byte, Root::kEnd> pages;
  std::vector<Root> roots;
  if (!read(0, pages)) return roots;
  for (std::uint64_t at : {std::uint64_t{0}, kPageBytes}) {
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

bool WriteCount::add(const Write& write) {
  if (write.count > 0) expected_ = write.count;
  if (++seen_ != expected_) return false;
  seen_ = expected_ = 0;
  return true;
}

bool CopyWriter::write(std::span<const Write> run) {
  make_room(run.back().end());
  write_run(file_, run);
  {
    std::lock_guard lock(mutex_);
    bool whole = false;
    for (const Write& write : run) whole = count_.add(write);
    if (!whole) return false;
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
