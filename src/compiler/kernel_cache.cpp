#include "compiler/kernel_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/hash.h"
#include "base/own_folder.h"

namespace tessel::compiler {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOthersWrite =
    S_IWGRP | S_IWOTH;  // The group's bit also shows what an ACL grants.

struct stat status_of(const FileDescriptor& file) {
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return status;
}

bool is_only_ours(const struct stat& status) {
  return status.st_uid == geteuid() && !(status.st_mode & kOthersWrite);
}

fs::path chosen_folder() {
  if (const char* named = std::getenv("TESSEL_CACHE")) return named;
  if (const char* caches = std::getenv("XDG_CACHE_HOME")) return fs::path(caches) / "tessel";
  if (const char* home = std::getenv("HOME")) return fs::path(home) / ".cache/tessel";
  return {};
}

void make_private_folders(const fs::path& folder) {
  if (mkdir(folder.c_str(), S_IRWXU) == 0 || errno != ENOENT) return;
  make_private_folders(folder.parent_path());
  mkdir(folder.c_str(), S_IRWXU);
}

/// A file ends with this, so that one which is damaged, or was renamed, is built again.
std::string checksum(const std::string& name, std::string_view contents) {
  return fmt::format("{:016x}", hash_text(contents, hash_text(name)));
}

}  // namespace

KernelCache::KernelCache() {
  const fs::path folder = chosen_folder();
  if (folder.empty()) return;
  make_private_folders(fs::absolute(folder));
  try {
    FileDescriptor opened = open_safe_folder(folder);
    if (!is_only_ours(status_of(opened))) throw UserError(opened.name() + " is not yours alone");
    folder_ = std::move(opened);
  } catch (const UserError& why) {
    fmt::print(stderr,
               "tessel: kernels are not cached, because {}. Set TESSEL_CACHE to a private folder\n",
               why.what());
  } catch (const WorldError&) {
    // There is no such folder, and none can be made.
  }
}

std::optional<std::string> KernelCache::read(const std::string& name) const try {
  constexpr std::size_t kChecksumBytes = 16;
  const FileDescriptor file(
      openat(folder_.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC), name);
  if (!file) return std::nullopt;
  const struct stat status = status_of(file);
  if (!S_ISREG(status.st_mode) || !is_only_ours(status) || status.st_nlink != 1)
    return std::nullopt;
  const std::string stored = file.read_to_end();
  std::string contents = stored.substr(0, stored.size() - std::min(stored.size(), kChecksumBytes));
  if (stored != contents + checksum(name, contents)) return std::nullopt;
  return contents;
} catch (const WorldError&) {
  return std::nullopt;
}

void KernelCache::write(const std::string& name, const std::string& contents) const try {
  if (!folder_) return;
  // By its path, which nobody else can make lead elsewhere.
  write_file_atomically(folder_.name() + "/" + name, contents + checksum(name, contents),
                        Durability::cached, S_IRUSR | S_IWUSR);
} catch (const WorldError&) {
}

}  // namespace tessel::compiler
