#include "base/files/temporary.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <system_error>

#include "base/errors.h"
#include "base/files/originals.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

std::string process_mark;

std::string hidden_prefix(const std::string& target) {
  return fmt::format(".{}.partial-", fs::path(target).filename().string());
}

[[noreturn]] void cannot_write(const std::string& target, int error) {
  const std::string message =
      fmt::format("cannot write {}: {}", target, std::generic_category().message(error));
  for (const int lasting : {EACCES, EPERM, EROFS, ENOENT, ENOTDIR, EISDIR, EEXIST, ENAMETOOLONG})
    if (error == lasting) throw UserError(message);
  throw WorldError(message);
}

}  // namespace

Temporary::Temporary(std::string target, bool anonymous) : target_(std::move(target)) {
  const fs::path directory = fs::absolute(directory_of(target_));
  std::error_code error;
  if (fs::create_directories(directory, error); error) cannot_write(target_, error.value());
  if (fs::is_directory(target_, error)) cannot_write(target_, EISDIR);
  hidden_ = directory / (hidden_prefix(target_) + process_mark + unique_suffix());

  if (anonymous) {
    file_ = FileDescriptor(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0666), target_);
    path_ = fmt::format("/proc/{}/fd/{}", getpid(), file_.get());
    if (file_ && access(path_.c_str(), W_OK) == 0) return;
  }
  path_ = hidden_;
  const int number = open(path_.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, 0666);
  if (number < 0) cannot_write(target_, errno);
  file_ = FileDescriptor(number, target_);
}

Temporary::~Temporary() { unlink(hidden_.c_str()); }

void Temporary::remove_earlier(const std::string& target) {
  remove_prefixed(fs::path(directory_of(target)) / hidden_prefix(target));
}

void Temporary::mark_all(std::string mark) { process_mark = std::move(mark); }

void Temporary::remove_marked(const std::string& directory, const std::string& mark) {
  for (const fs::path& path : paths_in(directory))
    if (path.filename().string().find(".partial-" + mark) != std::string::npos)
      unlink(path.c_str());
}

void Temporary::publish(Durability durability, const std::string& second_name) {
  // By name, because a library may have put another file in our descriptor's place.
  if (durability == Durability::synced) FileDescriptor::open(path_, O_RDONLY).sync();
  const auto link_as = [&](const std::string& name) {
    return linkat(AT_FDCWD, path_.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
  };
  // A link cannot replace a file, but a rename can.
  if (!second_name.empty()) {
    const std::string twin = hidden_ + "-twin";
    std::error_code error;
    if (!link_as(twin) && fs::copy_file(path_, twin, error))  // Some file systems have no links.
      FileDescriptor::open(twin, O_RDONLY).sync();
    if (error) throw WorldError(fmt::format("cannot write {}: {}", second_name, error.message()));
    if (std::rename(twin.c_str(), second_name.c_str()) < 0)
      throw_errno("cannot write " + second_name);
  }
  const bool named = path_ == hidden_;
  if (named || !link_as(target_)) {
    if ((!named && !link_as(hidden_)) || std::rename(hidden_.c_str(), target_.c_str()) < 0)
      throw_errno("cannot write " + target_);
  }
  if (durability != Durability::synced) return;
  sync_directory(directory_of(target_));
  // Once is enough, and a job may write at every iteration.
  thread_local std::string last_directory;
  if (last_directory != directory_of(target_)) sync_ancestors(directory_of(target_));
  last_directory = directory_of(target_);
}

}  // namespace tessel::files
