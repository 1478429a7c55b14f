#include "base/files/originals.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/temporary.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// For a file system without hard links, or another user's file, which may not be linked.
void copy_whole(const std::string& from, const std::string& to) {
  const std::string partial = to + "." + unique_suffix();
  std::error_code error;
  fs::copy(from, partial, fs::copy_options::copy_symlinks, error);
  if (!error && !fs::is_symlink(partial)) FileDescriptor::open(partial, O_RDONLY).sync();
  if (!error) fs::rename(partial, to, error);
  if (!error) return;
  unlink(partial.c_str());
  throw WorldError(
      fmt::format("cannot keep a copy of {} to recover from: {}", from, error.message()));
}

/// The entry itself, even if it is a link.
std::string spelt_alike(const std::string& path) {
  const fs::path whole = fs::absolute(path);
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(whole.parent_path(), error);
  return error ? whole.lexically_normal() : directory / whole.filename();
}

}  // namespace

std::string entry_of(const std::string& path) { return spelt_alike(target_of(path)); }

std::string Originals::prefix_in(const std::string& directory) const {
  return fs::path(directory) / fmt::format(".tessel-{}-", job_);
}

std::string Originals::hidden_name(const std::string& path, const std::string& tag) const {
  return prefix_in(directory_of(path)) + tag + "-" + fs::path(path).filename().string();
}

void Originals::keep(const std::string& output) const {
  const std::string path = target_of(output);
  const std::string kept = hidden_name(path, "original");
  std::error_code error;
  fs::create_directories(directory_of(path), error);
  // The write itself will say what is wrong with such a place.
  if (fs::is_directory(path, error) || access(directory_of(path).c_str(), W_OK) != 0) return;
  if (!fs::exists(fs::symlink_status(kept, error))) {
    if (!fs::exists(fs::symlink_status(path, error)))
      FileDescriptor::open(kept, O_WRONLY | O_CREAT);
    else if (link(path.c_str(), kept.c_str()) < 0 && errno != EEXIST)
      copy_whole(path, kept);
  }
  if (const FileDescriptor file(open(kept.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW), kept); file)
    file.sync();
  sync_directory(directory_of(path));
}

Originals::Trail Originals::follow(const std::string& path) const {
  constexpr std::size_t kMostLinks = 40;  // As in Linux, which then reports the loop.
  Trail trail{.file = path};
  bool is_replaced = false;
  std::error_code error;
  for (std::string entry = spelt_alike(path); trail.entries.size() < kMostLinks;) {
    trail.entries.push_back(entry);
    // Opening a directory makes NFS forget which names it did not find there before.
    const FileDescriptor directory(open(directory_of(entry).c_str(), O_RDONLY | O_CLOEXEC));
    const std::string kept = hidden_name(entry, "original");
    const bool is_kept = fs::exists(fs::symlink_status(kept, error));
    const std::string file = is_kept ? kept : entry;
    is_replaced |= is_kept;
    if (fs::is_symlink(file, error)) {
      entry = spelt_alike(fs::path(directory_of(entry)) / fs::read_symlink(file, error));
      continue;
    }
    if (is_replaced) trail.file = is_kept && fs::is_empty(kept, error) ? "" : file;
    break;
  }
  return trail;
}

std::vector<std::string> originals_left_in(const std::string& directory) {
  std::vector<std::string> found;
  std::error_code ignored;
  for (const fs::path& path : paths_in(directory))
    if (const std::string name = path.filename(); name.starts_with(".tessel-") &&
                                                  name.find("-original-") != name.npos &&
                                                  !fs::is_empty(path, ignored))
      found.push_back(path);
  return found;
}

void remove_prefixed(const std::string& prefix) {
  const std::string start = fs::path(prefix).filename();
  for (const fs::path& path : paths_in(directory_of(prefix)))
    if (path.filename().string().starts_with(start)) unlink(path.c_str());
}

void sync_removals(const std::string& directory) {
  if (const FileDescriptor opened(open(directory.c_str(), O_RDONLY | O_CLOEXEC)); opened)
    fsync(opened.get());
}

}  // namespace tessel::files
