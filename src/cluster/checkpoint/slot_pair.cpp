#include "cluster/checkpoint/slot_pair.h"

#include <fcntl.h>

#include <cstring>

#include "base/errors.h"
#include "base/file.h"
#include "base/hash.h"
#include "cluster/checkpoint/manifest.h"

namespace tessel::checkpoint {
namespace {

struct Header {
  std::uint64_t hash = 0, serial = 0, bytes = 0;
};

}  // namespace

SlotPair::SlotPair(std::filesystem::path stem) : stem_(std::move(stem)) {
  for (std::uint64_t slot : {0, 1}) {
    std::string contents = read_or_nothing(path(slot));
    Header header;
    if (contents.size() < sizeof header) continue;
    std::memcpy(&header, contents.data(), sizeof header);
    std::string value = contents.substr(sizeof header, header.bytes);
    if (header.hash != hash_text(value, header.serial) || header.serial <= serial_) continue;
    serial_ = header.serial;
    value_ = std::move(value);
  }
}

std::string SlotPair::path(std::uint64_t serial) const {
  return stem_.string() + (serial % 2 == 0 ? ".0" : ".1");
}

void SlotPair::write(std::string value) {
  std::uint64_t serial = serial_ + 1;
  Header header{hash_text(value, serial), serial, value.size()};
  std::string contents(reinterpret_cast<const char*>(&header), sizeof header);
  contents += value;
  contents.resize(whole_pages(contents.size()));

  FileDescriptor file = FileDescriptor::open(path(serial), O_WRONLY | O_CREAT, 0600);
  bool& name_is_synced = name_is_synced_[serial % 2];
  if (file.size() == 0) name_is_synced = false;
  file.write(contents);
  file.sync();
  if (!name_is_synced) sync_directory(stem_.parent_path());
  name_is_synced = true;
  serial_ = serial;
  value_ = std::move(value);
}

}  // namespace tessel::checkpoint
