#include "cluster/launch/desk.h"

#include <fcntl.h>

#include <cstring>
#include <future>
#include <thread>

#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/checkpoint/archive.h"
#include "cluster/launch/ledger.h"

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
  bool is_whole = false;  // Neither missing nor damaged.
};

Found read_witness(const node::JobDirectory& directory) {
  std::optional<std::string> pages = directory.folder()->read(kWitness);
  if (!pages) return {};
  pages->resize(2 * kPageBytes);
  Found found{.is_whole = true};
  for (const std::size_t offset : {std::size_t{0}, kPageBytes}) {
    Header header;
    std::memcpy(&header, pages->data() + offset, sizeof header);
    const std::string value = pages->substr(offset + sizeof header, header.bytes);
    const auto entry = encoding::decode<Entry>(value);
    if (!entry || header.hash != hash_text(value, header.serial)) {
      found.is_whole = false;
    } else if (entry->job_name == directory.job_name() && header.serial > found.serial) {
      found = {entry->memory, header.serial, found.is_whole};
    }
  }
  // The lost page may have accepted an epoch.
  if (!found.is_whole) found.memory.ceiling.reset();
  return found;
}

/// Adds what the rest of the directory proves, since the witness may be old, damaged or gone.
protocol::Memory completed(const Found& found, const node::JobDirectory& directory) {
  protocol::Memory memory = found.memory;
  // A coordinator may have ended the job while no client listened.
  if (const auto outcome = directory.earlier_dismissal()) memory.note_end(*outcome);
  memory.shown = {};
  memory.include(directory.unheard());
  if (found.is_whole) return memory;
  const std::int64_t announced = Ledger(directory.folder()).state().value_or(RunState{}).saved;
  if (announced > memory.witnessed.iteration) {
    memory.witnessed.include({announced, 0, std::max(memory.witnessed.generation, 1U)});
    memory.ceiling.reset();
  }
  return memory;
}

/// No node makes it, so one that lacks it does not share the archive.
void make_jobs_folder(const std::string& archive) {
  if (!OwnFolder::find(archive)) sync_ancestors(OwnFolder::make(archive).path());
}

}  // namespace

protocol::Memory recall_memory(const node::JobDirectory& directory) {
  return completed(read_witness(directory), directory);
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
  serial_ = found.serial;
  memory_ = completed(found, directory);
  if (memory_ != found.memory) write(memory_);
  if (!archive_.empty()) timer_ = loop.every(std::chrono::seconds(2), [this] { tend_archive(); });
}

/// A user may empty the archive to make room, and the machines must go on using it.
void Desk::tend_archive() {
  if (directory_.is_lost() || std::exchange(is_tending_, true)) return;
  errands_.run([this, path = archive_](const net::Errands::Post& post) {
    try {
      make_jobs_folder(path);
    } catch (const std::exception&) {
      // The machines say so when they come to write there.
    }
    post([this] { is_tending_ = false; });
  });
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

protocol::Unheard Desk::notes() { return saves_ ? directory_.unheard() : protocol::Unheard{}; }

bool Desk::archive_may_lack(std::int64_t iteration) const {
  if (archive_.empty() || iteration == 0) return false;
  std::packaged_task look([archive = checkpoint::Archive(archive_, tiles_), iteration] {
    return archive.latest().iteration < iteration;
  });
  std::future<bool> lacks = look.get_future();
  try {
    std::thread(std::move(look)).detach();
    return lacks.wait_for(std::chrono::seconds(5)) != std::future_status::ready || lacks.get();
  } catch (const std::exception&) {
    return true;
  }
}

void Desk::list_archive(
    std::function<void(std::vector<protocol::CheckpointId>, std::string)> then) {
  errands_.run([then, path = archive_, tiles = tiles_](const net::Errands::Post& post) {
    try {
      make_jobs_folder(path);
      post([then, whole = checkpoint::Archive(path, tiles).whole()] { then(whole, ""); });
    } catch (const std::exception& error) {
      post([then, text = std::string(error.what())] { then({}, text); });
    }
  });
}

}  // namespace tessel::launch
