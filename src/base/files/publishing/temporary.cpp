#include "base/files/publishing/temporary.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

std::string process_mark = unique_suffix();

}  // namespace

FileDescriptor open_draft(const std::string& path, int flags) {
  FileDescriptor file = open_output(path, flags | O_NONBLOCK);
  if (!file) throw_errno("cannot open " + path);
  return file;
}

Temporary::Temporary(const std::string& path, TemporaryOptions options)
    : target_(target_of(path)), options_(std::move(options)) {
  if (options_.shown.empty()) options_.shown = target_;
  if (options_.permissions_of.empty() || !fresh_status(options_.permissions_of))
    options_.permissions_of = target_;
  const fs::path directory = fs::absolute(directory_of(target_));
  folder_ = make_output_folder(directory);
  if (!folder_) cannot_write(options_.shown, errno);
  expect_replaceable(target_);
  old_ = fresh_status(options_.permissions_of);
  hidden_ = directory / fmt::format(".{}.partial-{}", file_name_of(target_), new_suffix());
  const int number = create_striped(hidden_, old_ ? 0600 : 0666, options_.bytes);
  if (number < 0) cannot_write(options_.shown, errno);
  file_ = FileDescriptor(number, options_.shown);
}

Temporary::~Temporary() {
  file_.close();
  unlink(hidden_.c_str());
}

void Temporary::mark_all(std::string mark) { process_mark = std::move(mark); }

std::string Temporary::new_suffix() { return process_mark + unique_suffix(); }

void Temporary::remove_marked(const std::string& directory, const std::string& mark) {
  std::error_code ignored;
  struct stat status;
  for (const fs::path& path : paths_in(directory))
    if (path.filename().string().find(".partial-" + mark) != std::string::npos &&
        lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid())
      S_ISDIR(status.st_mode) ? fs::remove_all(path, ignored) : unlink(path.c_str());
}

void Temporary::hand_over() {
  if (!is_on_own_disk(file_)) {
    file_.sync();
    // A client learns of others' writes by the file's date, which may be too coarse to show them.
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  file_.close();
}

void Temporary::publish() {
  if (file_) expect_writes_accepted(file_);
  // By name, because a library may have put another file in our descriptor's place.
  const FileDescriptor finished(open_draft(hidden_, O_RDONLY).release(), options_.shown);
  const std::optional<struct stat> now = expect_replaceable(options_.permissions_of);
  if (now || old_) inherit_permissions(finished, options_.permissions_of, now ? *now : *old_);
  const bool syncs = options_.durability == Durability::synced;
  if (syncs) sync_with_permissions(finished);
  if (!rename_between(folder_, file_name_of(hidden_), folder_, file_name_of(target_)))
    throw_errno("cannot write " + options_.shown);
  if (syncs) sync_names_in(directory_of(target_));
}

PrivateFolder::PrivateFolder(const std::string& path) {
  const fs::path directory = fs::absolute(directory_of(target_of(path)));
  if (!make_output_folder(directory)) cannot_write(path, errno);
  path_ = directory / (".partial-" + Temporary::new_suffix());
  if (mkdir(path_.c_str(), S_IRWXU) < 0) cannot_write(path, errno);
}

PrivateFolder::~PrivateFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace tessel::files
