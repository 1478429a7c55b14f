#include "cluster/launch/ledger.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/files/originals.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

constexpr off_t kKeeperByte = 0, kViewerByte = 1;
constexpr const char* kOrderFiles[] = {"order.leave", "order.stop", "order.accept-older",
                                       "order.revive"};

std::optional<std::string> read_if_there(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path);
  return file ? std::optional(file.read_to_end()) : std::nullopt;
}

template <class Value>
std::optional<Value> read_json(const fs::path& path) {
  try {
    return nlohmann::json::parse(read_if_there(path).value_or("")).get<Value>();
  } catch (const Json::exception&) {
    return std::nullopt;  // It is not synced, so a power cut may leave it empty.
  }
}

FileDescriptor lock(const fs::path& path, short type, off_t byte) {
  FileDescriptor file = FileDescriptor::open(path, O_RDWR | O_CREAT, 0600);
  const struct flock range = {.l_type = type, .l_start = byte, .l_len = 1};
  if (::fcntl(file.get(), F_OFD_SETLK, &range) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) throw_errno("cannot lock " + path.string());
  return {};
}

bool is_locked(const fs::path& path, off_t byte) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock range = {.l_type = F_WRLCK, .l_start = byte, .l_len = 1};
  return file && ::fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunState, state, ended, reason, iteration, saved, at_stake,
                                   first_event, events, host, pid, workers)

std::optional<Json> Ledger::description() const {
  const fs::path path = directory_ / "job.json";
  const auto text = read_if_there(path);
  if (!text || text->empty()) return std::nullopt;
  Json description = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!description.contains("program_hash")) {
    throw UserError(path.string() + " is damaged or not Tessel's; choose another --job directory");
  }
  return description;
}

void Ledger::sync() const {
  for (const auto& key : fs::directory_iterator(directory_ / "keys")) {
    FileDescriptor::open(key.path(), O_RDONLY).sync();
  }
  FileDescriptor::open(directory_ / "job.json", O_RDONLY).sync();
  sync_directory(directory_ / "keys");
  sync_ancestors(directory_ / "keys");
}

void Ledger::describe(const Json& description) const {
  // A new one waits for `sync`, but replacing an old one must never leave an empty file.
  const auto durability =
      fs::exists(directory_ / "job.json") ? Durability::synced : Durability::cached;
  write_file_atomically(directory_ / "job.json",
                        description.dump(2, ' ', false, Json::error_handler_t::replace) + "\n",
                        durability);
}

std::optional<RunState> Ledger::state() const {
  return read_json<RunState>(directory_ / "state.json");
}

void Ledger::set_state(const RunState& state) const {
  write_file_atomically(directory_ / "state.json", to_line(nlohmann::json(state)),
                        Durability::cached);
}

std::optional<job::Summary> Ledger::summary() const {
  return read_json<job::Summary>(directory_ / "summary.json");
}

void Ledger::set_summary(const job::Summary& summary) const {
  write_file_atomically(directory_ / "summary.json", to_line(nlohmann::json(summary)),
                        Durability::cached);
}

void Ledger::remove_leftovers(const job::Summary& summary) const {
  if (summary.leftovers.empty()) return;
  for (const char* name : {"summary.json", "state.json"})
    FileDescriptor::open(directory_ / name, O_RDONLY).sync();
  sync_directory(directory_);
  for (const std::string& prefix : summary.leftovers) files::remove_prefixed(prefix);
  // Removing a file's hidden name counts as a change to it, so the later date is synced first.
  ::utimensat(AT_FDCWD, (directory_ / "summary.json").c_str(), nullptr, 0);
  FileDescriptor::open(directory_ / "summary.json", O_RDONLY).sync();
  for (const std::string& prefix : summary.leftovers) files::sync_removals(directory_of(prefix));
}

bool Ledger::changed_since_end(const fs::path& path) const {
  struct stat file, end;
  return ::stat(path.c_str(), &file) < 0 ||
         ::stat((directory_ / "summary.json").c_str(), &end) < 0 ||
         std::tie(file.st_ctim.tv_sec, file.st_ctim.tv_nsec) >
             std::tie(end.st_mtim.tv_sec, end.st_mtim.tv_nsec);
}

void Ledger::clear() const {
  inputs().clear();
  for (const fs::path& path : {log(), log_length(), events(), directory_ / "state.json",
                               directory_ / "summary.json", directory_ / "job.json"}) {
    fs::remove(path);
  }
}

FileDescriptor Ledger::lock_as_keeper() const {
  return lock(directory_ / "lock", F_WRLCK, kKeeperByte);
}

FileDescriptor Ledger::lock_as_viewer() const {
  return lock(directory_ / "lock", F_RDLCK, kViewerByte);
}

bool Ledger::has_keeper() const { return is_locked(directory_ / "lock", kKeeperByte); }
bool Ledger::has_viewers() const { return is_locked(directory_ / "lock", kViewerByte); }

// The order is in the name, so that it can be given when the disk is full.
void Ledger::give(KeeperOrder order) const {
  FileDescriptor::open(directory_ / kOrderFiles[static_cast<int>(order)], O_WRONLY | O_CREAT);
}

std::optional<KeeperOrder> Ledger::take_order() const {
  std::optional<KeeperOrder> first;
  for (int order = std::ssize(kOrderFiles); order-- > 0;) {
    if (::unlink((directory_ / kOrderFiles[order]).c_str()) == 0) first = KeeperOrder{order};
  }
  return first;
}

}  // namespace tessel::launch
