#include "base/files/originals.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <iomanip>
#include <map>
#include <sstream>

#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/temporary.h"
#include "base/hash.h"
#include "base/hmac.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// In place of a write's hash in a record: somebody else had changed the file.
constexpr std::uint64_t kByAnother = 0;

std::string beside(const std::string& entry, const std::string& name) {
  return fs::path(directory_of(entry)) / name;
}

/// `start` and the file's name, or as much of its end as a name has room for.
std::string name_after(const std::string& start, const std::string& path) {
  constexpr std::size_t kKeptLetters = 100;
  const std::string name = fs::path(path).filename();
  if (start.size() + name.size() <= NAME_MAX) return start + name;
  return fmt::format("{}{:016x}-{}", start, hash_text(name),
                     name.substr(name.size() - kKeptLetters));
}

/// For a file system without hard links, or another user's file, which may not be linked.
void copy_privately(const std::string& from, const std::string& to) {
  const FileDescriptor source = FileDescriptor::open(from, O_RDONLY | O_NOFOLLOW);
  const FileDescriptor copy = FileDescriptor::open(to, O_WRONLY | O_CREAT | O_EXCL, 0600);
  std::vector<std::byte> part;
  for (std::int64_t done = 0, bytes = source.size(); done < bytes; done += part.size()) {
    part.resize(std::min<std::int64_t>(bytes - done, 4 << 20));
    source.read_at(done, part);
    copy.write(part);
  }
}

/// Gives the file that a write to `path` replaces a second name, and syncs both. That goes through
/// one open folder: by two paths, whoever can swap the folder could have a private file linked out.
void keep_beside(const std::string& path, const std::string& name) {
  const fs::path target = target_of(path);
  const FileDescriptor folder = open_output(directory_of(target), O_PATH | O_DIRECTORY);
  if (!folder) throw_errno("cannot open " + directory_of(target));
  const fs::path here = path_to(folder), file = here / target.filename(), kept = here / name;
  if (link(file.c_str(), kept.c_str()) < 0) copy_privately(file, kept);
  FileDescriptor::open(kept, O_RDONLY | O_NOFOLLOW).sync();
  sync_directory(here);
}

/// The date of every record. A write changes it, and only the file's owner can put it back. It is
/// late, so that nothing takes a record for stale.
constexpr timespec kSeal{.tv_sec = 2'145'000'000};

/// Another user may have linked a file of ours here that he can write to. But the seal shows
/// that he has not, as after a `chmod -R` of the directory.
std::optional<FileDescriptor> open_record(const std::string& path, int flags) {
  std::optional<FileDescriptor> file = open_own_file(path, flags);
  struct stat status;
  if (!file) return file;
  if (fstat(file->get(), &status) < 0) throw_errno("cannot examine " + path);
  if (!(status.st_mode & (S_IWGRP | S_IWOTH))) return file;
  if (status.st_mtim.tv_sec != kSeal.tv_sec)
    throw Untrusted("others can write to " + path + ", so it is not used");
  fchmod(file->get(), S_IRUSR | S_IWUSR);
  return file;
}

}  // namespace

Changed Changed::since_written(const std::string& path) {
  return Changed(fmt::format(
      "the job cannot go on, because {} has changed since the job wrote it. Put that file back, or "
      "add --accept-older to compute it again",
      path));
}

std::string entry_of(const std::string& path) {
  constexpr int kMostLinks = 40;  // As in Linux, which then reports the loop.
  fs::path whole = fs::absolute(path);
  for (int links = 0; links < kMostLinks; ++links) {
    const std::optional<std::string> link = link_if_present(whole);
    if (!link) break;
    whole = whole.parent_path() / *link;
  }
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(whole.parent_path(), error);
  if (error && !is_absence(error.value()))
    throw WorldError(fmt::format("cannot examine {}: {}", path, error.message()));
  return error ? whole.lexically_normal() : directory / whole.filename();
}

std::set<std::string> directories_of(const std::vector<std::string>& paths) {
  std::set<std::string> directories;
  for (const std::string& path : paths) {
    try {
      directories.insert(directory_of(entry_of(path)));
    } catch (const WorldError&) {
      directories.insert(directory_of(path));
    }
  }
  return directories;
}

std::string hidden_prefix(const std::string& job, const std::string& directory) {
  return fs::path(directory) / fmt::format(".tessel-{}-", job);
}

/// A record is only ever added to, so a worker that wakes after it was replaced can undo nothing.
/// Its lines are `original HASH "NAME" ;`, of which the first counts, and `then HASH "NUMBER
/// OUTLINE" ;`.
struct Originals::Record {
  job::Version original;  // Empty if there was no file.
  std::vector<std::uint64_t> writes;
  std::multimap<std::int64_t, std::uint64_t> outlines;  // By the numbers of their writes.

  bool has_written(std::uint64_t hash) const {
    return hash != kByAnother && std::ranges::count(writes, hash) > 0;
  }
};

std::string Originals::record_path(const std::string& entry) const {
  // Not of the directory, which may have another path on each machine.
  const std::string tag = hmac_text(secret_, fs::path(entry).filename().string());
  return beside(entry, name_after(hidden_prefix(job_, "") + "record-" + tag + "-", entry));
}

std::optional<Originals::Record> Originals::record_of(const std::string& entry) const try {
  // Opening a directory makes NFS forget which names it did not find there before.
  const FileDescriptor directory(open(directory_of(entry).c_str(), O_RDONLY | O_CLOEXEC));
  const std::string path = record_path(entry);
  if (access(path.c_str(), F_OK) < 0 && (errno == ENOTDIR || errno == EACCES)) return std::nullopt;
  const std::optional<FileDescriptor> file = open_record(path, O_RDONLY);
  std::optional<Record> record;
  std::istringstream lines(file ? file->read_to_end() : "");
  for (std::string line; std::getline(lines, line, '\0');) {
    std::string kind, end;
    job::Version version;
    std::istringstream(line) >> kind >> version.hash >> std::quoted(version.name) >> end;
    if (end == ";" && kind == "original" && !record) record = {version};
    if (end != ";" || kind != "then" || !record) continue;
    record->writes.push_back(version.hash);
    std::pair<std::int64_t, std::uint64_t> write;
    if (std::istringstream(version.name) >> write.first >> write.second)
      record->outlines.insert(write);
  }
  return record;
} catch (const Untrusted&) {
  return std::nullopt;
}

void Originals::add_to_record(const std::string& entry, const std::string& line) const {
  const std::optional<FileDescriptor> file =
      open_record(record_path(entry), O_WRONLY | O_CREAT | O_APPEND);
  if (!file) throw WorldError("the directory of " + entry + " was removed");
  file->write('\0' + line + " ;\n");  // The zero ends any line that was torn.
  const timespec dates[] = {{.tv_nsec = UTIME_OMIT}, kSeal};
  futimens(file->get(), dates);
  file->sync();
}

std::string Originals::as_found(const std::string& path) const {
  const std::string entry = entry_of(path);
  const std::optional<Record> record = record_of(entry);
  if (!record || record->original.name.empty()) return path;
  const std::string original = beside(entry, record->original.name);
  if (find_version(path, record->original.name).empty() && stamp_of(original).value != 0)
    throw Untrusted(original + " is not the file that the job kept there");
  return original;
}

bool Originals::is_made_by_job(const std::string& path) const {
  const std::optional<Record> record = record_of(entry_of(path));
  return record && record->original.name.empty();
}

bool Originals::is_displaced(const std::string& path) const {
  if (!record_of(entry_of(path))) return false;
  // The file is looked at first, since a job that is running lists each write before it shows.
  const std::uint64_t hash = hash_of(path);
  const std::optional<Record> record = record_of(entry_of(path));
  return record && hash != 0 && hash != record->original.hash && !record->has_written(hash);
}

std::string Originals::new_name(const std::string& path, const std::string& tag) const {
  return name_after(hidden_prefix(job_, "") + tag + unique_suffix() + "-", path);
}

std::string Originals::find_version(const std::string& path, const std::string& name) {
  const std::string version = beside(entry_of(path), name);
  return !name.empty() && !link_if_present(version) && stamp_of(version).value ? version : "";
}

Originals::Record Originals::keep_original(const job::Write& write, std::uint64_t hash) const {
  const std::string entry = entry_of(write.path);
  if (hash != 0 && write.input_hash != 0 && hash != write.input_hash)
    throw Changed(job::Input{.path = write.path});
  const std::string name = hash == 0 ? "" : new_name(write.path, "original-");
  if (!name.empty()) keep_beside(write.path, name);
  std::ostringstream line;
  line << "original " << hash << ' ' << std::quoted(name);
  add_to_record(entry, line.str());
  sync_directory(directory_of(entry));
  const std::optional<Record> record = record_of(entry);
  if (!record) throw WorldError("cannot read back " + record_path(entry));
  return *record;
}

job::Base Originals::prepare(const job::Write& write) const {
  if (write.next.name.empty()) return {write.path};
  const std::optional<Record> earlier = record_of(entry_of(write.path));
  job::Base base = choose_base(write, earlier);
  if (earlier)
    for (const auto& [number, outline] : earlier->outlines)
      if (number >= write.number) base.lost_outlines.push_back(outline);
  return base;
}

job::Base Originals::choose_base(const job::Write& write,
                                 const std::optional<Record>& earlier) const {
  const std::string entry = entry_of(write.path);
  if (earlier && !write.merges && !write.is_input) return {write.path};
  const std::uint64_t now = hash_of(entry);
  const Record record = earlier ? *earlier : keep_original(write, now);
  const bool is_first = write.previous.name.empty();
  const job::Version& last = is_first ? record.original : write.previous;
  const std::string kept = find_version(write.path, last.name);
  const auto last_version = [&] {
    if (kept.empty() && !last.name.empty()) throw Changed::since_written(write.path);
    return kept;
  };
  if (write.is_only_a_version) return {last_version()};
  if (now == last.hash) return {write.path};

  // The job keeps its own copy of what it may read, so that may be removed, or the old one put
  // back.
  const bool is_harmless = (now == record.original.hash && (is_first || write.may_be_read)) ||
                           (now == 0 && write.may_be_read);
  const bool is_anothers = !is_harmless && !record.has_written(now);
  if (is_anothers && write.is_input) throw Changed(job::Input{.path = write.path});
  if (!write.merges) return {write.path};

  const auto newest = record.writes.rbegin(), oldest = record.writes.rend();
  const std::vector<std::uint64_t> since(newest,
                                         is_first ? oldest : std::find(newest, oldest, last.hash));
  const auto by_others = std::ranges::count(since, kByAnother);
  if (is_anothers || (by_others > 0 && !(is_harmless && write.may_be_read))) {
    const bool is_ahead = write.may_be_read && by_others < std::ssize(since);
    if (is_ahead) last_version();  // Better to fail before anything is changed.
    if (is_anothers) add_to_record(entry, fmt::format("then {} \"\"", kByAnother));
    return {write.path, is_ahead};
  }
  if (!write.may_be_read && kept.empty() && !last.name.empty()) return {write.path};
  return {last_version()};
}

std::string Originals::announce(const job::Write& write) const {
  if (write.next.name.empty()) return "";
  const std::string entry = entry_of(write.path);
  if (!write.is_only_a_version)
    add_to_record(entry,
                  fmt::format("then {} \"{} {}\"", write.next.hash, write.number, write.outline));
  return beside(entry, write.next.name);
}

void Originals::remove_obsolete(const job::Write& write) {
  for (const auto& [path, name] : write.obsolete) unlink(beside(entry_of(path), name).c_str());
}

std::vector<std::string> originals_left_in(const std::string& directory) {
  std::vector<std::string> found;
  for (const fs::path& path : paths_in(directory))
    if (const std::string name = path.filename();
        name.starts_with(".tessel-") && name.find("-original-") != name.npos)
      found.push_back(path);
  return found;
}

void remove_prefixed(const std::string& prefix, const std::set<std::string>& spared) {
  const std::string start = fs::path(prefix).filename();
  for (const fs::path& path : paths_in(directory_of(prefix)))
    if (path.filename().string().starts_with(start) && !spared.contains(path)) unlink(path.c_str());
}

void sync_removals(const std::string& directory) {
  if (const FileDescriptor opened(open(directory.c_str(), O_RDONLY | O_CLOEXEC)); opened)
    fsync(opened.get());
}

}  // namespace tessel::files
