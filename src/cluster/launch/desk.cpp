#include "cluster/launch/desk.h"

#include <fcntl.h>

#include <cstring>

#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/checkpoint/archive.h"

namespace tessel::launch {
namespace {

constexpr char kWitness[] = "witness";
constexpr std::size_t kPageBytes = 4096;

struct Header {
  std::uint64_t hash = 0, serial = 0, bytes = 0;
};

struct Entry {
  std::string job_name;
  protocol::Memory memory;
  TESSEL_FIELDS(job_name, memory)
};

std::string page_of(const Entry& entry, std::uint64_t serial) {
  const std::string value = encoding::encode(entry);
  const Header header{hash_text(value, serial), serial, value.size()};
  std::string page = std::string(reinterpret_cast<const char*>(&header), sizeof header) + value;
  page.resize(kPageBytes);
  return page;
}

struct Found {
  protocol::Memory memory;
  std::uint64_t serial = 0;
};

Found read_witness(const node::JobDirectory& directory) {
  std::optional<std::string> pages = directory.folder()->read(kWitness);
  if (!pages) return {};
  pages->resize(2 * kPageBytes);
  Found found;
  bool is_intact = true;
  for (const std::size_t offset : {std::size_t{0}, kPageBytes}) {
    Header header;
    std::memcpy(&header, pages->data() + offset, sizeof header);
    const std::string value = pages->substr(offset + sizeof header, header.bytes);
    const auto entry = encoding::decode<Entry>(value);
    if (!entry || header.hash != hash_text(value, header.serial)) {
      is_intact = false;
    } else if (entry->job_name == directory.job_name() && header.serial > found.serial) {
      found = {entry->memory, header.serial};
    }
  }
  // The lost page may have accepted an epoch.
  if (!is_intact) found.memory.ceiling.reset();
  return found;
}

/// A coordinator may have ended the job while no client listened.
protocol::Memory with_last_end(protocol::Memory memory, const node::JobDirectory& directory) {
  if (const auto outcome = directory.earlier_dismissal()) memory.note_end(*outcome);
  return memory;
}

}  // namespace

protocol::Memory recall_memory(const node::JobDirectory& directory) {
  return with_last_end(read_witness(directory).memory, directory);
}

Desk::Desk(net::Loop& loop, const node::JobDirectory& directory, const protocol::JobTerms& job)
    : directory_(directory),
      saves_(job.saves),
      archive_(job.archive),
      tiles_(job.tiles),
      errands_(loop),
      writer_(loop) {
  if (!saves_) return;
  // A keeper that was killed may have left a write that is not synced, and it would be believed.
  if (const auto file = directory.folder()->open_if_present(kWitness, O_RDONLY)) {
    file->sync();
    directory.folder()->sync();
  }
  const Found found = read_witness(directory);
  memory_ = with_last_end(found.memory, directory);
  serial_ = found.serial;
}

void Desk::remember(const protocol::Memory& memory, std::function<void(std::string)> then) {
  writer_.run([=, this]() -> net::Callback {
    try {
      if (saves_) write(memory);
      return [then] { then(""); };
    } catch (const std::runtime_error& error) {
      return [then, text = std::string(error.what())] { then(text); };
    }
  });
}

void Desk::write(const protocol::Memory& memory) {
  const std::string page = page_of({directory_.job_name(), memory}, serial_ + 1);
  const OwnFolder& folder = *directory_.folder();
  const auto file = serial_ > 0 ? folder.open_if_present(kWitness, O_WRONLY) : std::nullopt;
  if (file) {
    file->write_at((serial_ + 1) % 2 * kPageBytes, std::as_bytes(std::span(page)));
    file->sync();
  } else {
    folder.replace(kWitness, page + page);
  }
  ++serial_;
}

void Desk::list_archive(
    std::function<void(std::vector<protocol::CheckpointId>, std::string)> then) {
  errands_.run([then, path = archive_, tiles = tiles_](const net::Errands::Post& post) {
    try {
      if (!OwnFolder::find(path)) sync_ancestors(OwnFolder::make(path).path());
      post([then, whole = checkpoint::Archive(path, tiles).whole()] { then(whole, ""); });
    } catch (const std::exception& error) {
      post([then, text = std::string(error.what())] { then({}, text); });
    }
  });
}

}  // namespace tessel::launch
