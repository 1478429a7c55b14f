#include "cluster/checkpoint/slot_pair.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/errors.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/stored_format.h"
#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/manifest.h"

namespace tessel::checkpoint {
namespace {

struct Header {
  std::uint64_t hash = 0, serial = 0;
  std::uint32_t bytes = 0, format = kStoredFormat;

  std::uint64_t hash_of(const std::string& value) const {
    return hash_text(value, serial + (std::uint64_t{format} << 48));
  }
};

}  // namespace

SlotPair::SlotPair(std::filesystem::path stem) : stem_(std::move(stem)) {
  for (std::uint64_t slot : {0, 1}) {
    const std::optional<FileDescriptor> file = open_to_read(path(slot));
    const std::string contents = file ? file->read_to_end() : "";
    Header header;
    if (contents.size() < sizeof header) continue;
    std::memcpy(&header, contents.data(), sizeof header);
    std::string value = contents.substr(sizeof header, header.bytes);
    if (header.hash != header.hash_of(value)) continue;
    require_stored_format(header.format, path(slot));
    if (header.serial <= serial_) continue;
    serial_ = header.serial;
    value_ = std::move(value);
  }
}

std::string SlotPair::path(std::uint64_t serial) const {
  return stem_.string() + (serial % 2 == 0 ? ".0" : ".1");
}

bool SlotPair::is_removed() const {
  if (!value_ || status_if_present(path(serial_))) return false;
  const SlotPair now(stem_);
  return !now.value_ || now.serial_ + 1 == serial_;
}

bool SlotPair::has_another_writer() const {
  const SlotPair now(stem_);
  return now.serial_ >= serial_ && now.value_ != value_ && now.value_ != attempted_;
}

void SlotPair::put(const FileDescriptor& file, const std::string& value) {
  Header header{.serial = serial_ + 1, .bytes = std::uint32_t(value.size())};
  header.hash = header.hash_of(value);
  std::string contents(reinterpret_cast<const char*>(&header), sizeof header);
  contents += value;
  contents.resize(whole_pages(contents.size()));
  attempted_ = value;
  file.write(contents);
  file.sync();
}

void SlotPair::write(std::string value) {
  const std::uint64_t serial = serial_ + 1;
  written_[serial % 2] = {};
  FileDescriptor file = open_to_write(path(serial));
  struct stat status {};
  const bool has_room =
      ::fstat(file.get(), &status) == 0 && status.st_blocks * S_BLKSIZE >= std::int64_t{kPageBytes};
  if (file.size() == 0 && !has_room) {  // It has just been made.
    names_are_synced_ = false;
    // So the next value has its room, even if others fill the disk meanwhile.
    ::fallocate(open_to_write(path(serial + 1)).get(), FALLOC_FL_KEEP_SIZE, 0,
                off_t(whole_pages(sizeof(Header) + value.size())));
  }
  put(file, value);
  if (!names_are_synced_) sync_directory(stem_.parent_path());
  names_are_synced_ = true;
  written_[serial % 2] = std::move(file);
  serial_ = serial;
  value_ = std::move(value);
}

bool SlotPair::overwrite(std::string value) {
  const std::uint64_t serial = serial_ + 1;
  const FileDescriptor& file = written_[serial % 2];
  struct stat named {};
  struct stat held {};
  if (!file || !names_are_synced_ || ::stat(path(serial).c_str(), &named) != 0 ||
      ::fstat(file.get(), &held) != 0 || named.st_ino != held.st_ino ||
      named.st_dev != held.st_dev || ::lseek(file.get(), 0, SEEK_SET) != 0)
    return false;
  put(file, value);
  serial_ = serial;
  value_ = std::move(value);
  return true;
}

}  // namespace tessel::checkpoint
