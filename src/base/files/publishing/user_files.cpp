#include "base/files/publishing/user_files.h"
#include "base/files/own_names.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/old_contents.h"
#include "base/files/paths.h"
#include "base/files/publishing/old_pieces.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/temporary.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

std::optional<Stage> stage_of(const job::StagedFile& file) {
  expect_no_bait(file.path);
  return Stage::find(file);
}

/// The name may be a link to another file, which the library finds only from the destination's
/// directory. False if the file cannot have a second name there.
bool add_from_beside(const Stage& stage, const std::string& name, const std::string& placement,
                     const std::string& values) {
  const std::string beside = ".partial-" + Temporary::new_suffix();
  const int directory = stage.directory().get();
  if (linkat(stage.folder().descriptor().get(), name.c_str(), directory, beside.c_str(), 0) < 0)
    return false;
  try {
    Hdf5Merger(fs::path(directory_of(stage.target())) / beside).add(placement, values);
  } catch (const std::runtime_error&) {
    unlinkat(directory, beside.c_str(), 0);
    throw;
  }
  unlinkat(directory, beside.c_str(), 0);
  return true;
}

}  // namespace

bool UserFiles::has(const job::StagedFile& file) {
  const std::optional<Stage> stage = stage_of(file);
  return stage && stage->size_of(file.name) == file.bytes;
}

std::optional<Destinations::Look> UserFiles::look_at(const std::string& path) {
  if (!status_if_present(directory_of(path))) return std::nullopt;
  const std::optional<struct stat> status = fresh_status(target_of(path));
  if (!status) return std::nullopt;
  return Look{status->st_size, lasting_stamp(*status)};
}

bool UserFiles::holds(const job::Output& write) {
  return write.hash != 0 && hash_now(write, write.file.path) == write.hash;
}

bool UserFiles::is_damaged(const job::Output& write) {
  const std::optional<Stage> stage = stage_of(write.file);
  return stage && write.hash != 0 && hash_now(write, stage->path(write.file.name)) != write.hash;
}

bool UserFiles::lacks_pieces(const std::string& path) {
  const fs::path target = target_of(path);
  return std::ranges::any_of(pieces_named_in({target}), [&](const std::string& piece) {
    return piece.starts_with(file_name_of(target) + ".pieces/") &&
           !status_if_present(fs::path(directory_of(target)) / piece);
  });
}

Candidate UserFiles::prepare(const Request& request) {
  const job::StagedFile& staged = request.steps.back().write->file;
  Candidate candidate{staged};
  try {
    make_candidate(request, candidate);
    return candidate;
  } catch (const std::runtime_error& error) {
    if (stage_ && candidate.file.name != staged.name) stage_->remove(candidate.file.name);
    let_go();
    if (dynamic_cast<const Malformed*>(&error))
      throw UserError(fmt::format("cannot write {}: {}", staged.path, error.what()));
    throw;
  }
}

void UserFiles::make_candidate(const Request& request, Candidate& candidate) {
  const job::Output& last = *request.steps.back().write;
  stage_ = stage_of(last.file);
  if (!stage_) throw WorldError("cannot write " + last.file.path + ": its folder has been removed");
  const std::string& target = stage_->target();
  if (!last.dataset.empty()) {
    expect_replaceable(target);
    turn_.emplace(target);
    old_ = OldHdf5File::lock(target);
  }
  if (old_) candidate.old_stamp = lasting_stamp(old_->status());
  if (old_ || request.steps.size() > 1 || !request.may_use_up || !last.base.empty()) {
    candidate.file.name = staged_name("copy-" + unique_suffix() + "-", last.file.path);
    fill(request, candidate.file.name);
    stage_->folder().sync();
  }

  const FileDescriptor file(openat(stage_->folder().descriptor().get(), candidate.file.name.c_str(),
                                   O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC),
                            last.file.path);
  if (!file) throw_errno("cannot write " + last.file.path);
  if (const auto old = expect_replaceable(target)) inherit_permissions(file, target, *old);
  if (last.dataset.empty() && !request.keeps_old) expect_nothing_lost(target, last.file.path, file);
  sync_with_permissions(file);
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot write " + last.file.path);
  candidate.file.bytes = status.st_size;
  candidate.stamp = lasting_stamp(status);
  if (request.keeps_old) {
    candidate.aside = aside_name(target, std::nullopt);
    candidate.was_changed = true;
  }
  if (!old_) return;

  // Where a writer would not show, the old file stays if the library has marked it as open. It also
  // stays for a while unless it has nothing of anybody else's: it is the job's own, or it is on a
  // file server and had only what is now written anew.
  const bool had_only_that = request.steps.size() == 1 && !is_on_own_disk(old_->file()) &&
                             old_->status().st_size == last.file.bytes &&
                             status.st_size == last.file.bytes;
  const bool is_blind = !old_->shows_writers(), is_open = is_blind && old_->is_marked_as_open();
  const bool is_suspect = is_blind && !is_open && !request.keeps_old &&
                          candidate.old_stamp != request.own_stamp && !had_only_that;
  candidate.aside =
      aside_name(target, is_suspect ? std::optional(candidate.old_stamp) : std::nullopt);
  candidate.keeps_aside = is_open || is_suspect;
}

void UserFiles::fill(const Request& request, const std::string& name) const {
  const job::Output& last = *request.steps.back().write;
  const int folder = stage_->folder().descriptor().get();
  const FileDescriptor copy(
      openat(folder, name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, old_ ? 0600 : 0666),
      last.file.path);
  if (!copy) cannot_write(last.file.path, errno);
  if (last.dataset.empty()) {
    copy_range(open_draft(stage_->path(last.file.name), O_RDONLY), 0, copy, 0, last.file.bytes);
    return expect_writes_accepted(copy);
  }

  if (old_) {
    copy_range(old_->file(), 0, copy, 0, old_->file().size());
  } else if (!last.base.empty()) {
    const FileDescriptor base = open_draft(stage_->path(last.base), O_RDONLY);
    copy_range(base, 0, copy, 0, base.size());
  }
  expect_writes_accepted(copy);
  std::optional<Hdf5Merger> merger(stage_->path(name));
  for (const auto [write, has_values] : request.steps) {
    try {
      std::string values;
      if (has_values || is_marked_by_its_values(write->placement))
        values = fs::path(directory_of(stage_->target())) / write->file.stage / write->file.name;
      try {
        // The writes of a series that waits may differ in shape, and only the last one's is known.
        merger->add(write->placement, values, has_values || !write->waits);
      } catch (const Malformed& problem) {
        // Only that refusal is sure to have changed nothing.
        if (!std::string_view(problem.what()).ends_with("a broken link")) throw;
        merger.emplace(stage_->path(name));  // The library may still have the file open.
        if (!old_ || !add_from_beside(*stage_, name, write->placement, values)) throw;
      }
    } catch (const Malformed& problem) {
      throw RefusedWrite(fmt::format("cannot write {}: {}", write->shown, problem.what()),
                         write->number);
    }
  }
  expect_writes_accepted(copy);
}

void UserFiles::rename(const Candidate& candidate) {
  const std::string name = file_name_of(stage_->target());
  const int from = stage_->folder().descriptor().get(), to = stage_->directory().get();
  if (old_) old_->expect_untouched(candidate.old_stamp);
  if (!candidate.aside.empty()) {
    const bool is_shown = candidate.keeps_aside || candidate.was_changed;
    const std::string aside =
        is_shown ? candidate.aside : name_while_aside(candidate.aside, candidate.old_stamp);
    // Some file systems have no links.
    if (linkat(to, name.c_str(), is_shown ? to : from, aside.c_str(), 0) < 0 && errno != EPERM &&
        is_trouble(errno))
      cannot_write(candidate.file.path, errno);
  } else if (turn_) {
    if (renameat2(from, candidate.file.name.c_str(), to, name.c_str(), RENAME_NOREPLACE) == 0)
      return;
    // NFS has no such rename, but there too a link replaces nothing.
    if (errno == EINVAL && linkat(from, candidate.file.name.c_str(), to, name.c_str(), 0) == 0)
      return stage_->remove(candidate.file.name);
    if (errno == EEXIST || fresh_status(stage_->target()))
      throw WorldError(
          fmt::format("cannot write {}: another program has just made it, and it is left as it is",
                      candidate.file.path));
  }
  if (!rename_between(stage_->folder().descriptor(), candidate.file.name, stage_->directory(),
                      name))
    throw_errno("cannot write " + candidate.file.path);
}

void UserFiles::settle(const Candidate& candidate) try {
  const std::string target = stage_ ? stage_->target() : target_of(candidate.file.path);
  if (stage_ || status_if_present(directory_of(target))) {
    note_published_in(directory_of(target));
    sync_names_in(directory_of(target));
    if (!candidate.aside.empty()) settle_aside(candidate, target);
    if (!stage_) Turn::remove_abandoned(target);
  }
  let_go();
} catch (const std::runtime_error&) {
  let_go();
  throw;
}

void UserFiles::settle_aside(const Candidate& candidate, const std::string& target) {
  const std::string path = fs::path(directory_of(target)) / candidate.aside;
  std::string present = fs::path(directory_of(target)) / candidate.file.stage /
                        name_while_aside(candidate.aside, candidate.old_stamp);
  if (!fresh_status(present)) present = path;
  std::optional<OldHdf5File> aside = OldHdf5File::find(present);
  if (!aside) return;
  const auto show = [&] {
    if (present == path) return;
    if (std::rename(present.c_str(), path.c_str()) < 0) cannot_write(path, errno);
    present = path;
    sync_names_in(directory_of(target));
  };
  const std::optional<struct stat> now = fresh_status(target);
  const bool is_replaced = !now || now->st_ino != aside->status().st_ino;
  if (is_replaced && candidate.was_changed)
    return tell_(
        fmt::format("somebody changed {} while the job ran, so that is kept as {}", target, path));
  if (is_replaced && (aside->has_late_writer(candidate.old_stamp, show) || candidate.keeps_aside)) {
    show();
    remove_cleared_asides(directory_of(target));
    // A later publisher comes here again, with the last entry of the log.
    return tell_(fmt::format(
        "{} is kept as {}, since another program may have it open for writing. If none has, you "
        "can remove that: {} has the other datasets too",
        "the old " + target, path, file_name_of(target)));
  }
  aside.reset();
  old_.reset();  // NFS would keep a file that is open, under a name of its own.
  unlink(present.c_str());
  sync_removals(directory_of(present));
}

void UserFiles::let_go() {
  old_.reset();
  turn_.reset();
  stage_.reset();
}

void UserFiles::remove(const job::StagedFile& file) try {
  if (const std::optional<Stage> stage = Stage::find(file)) stage->remove(file.name);
} catch (const std::runtime_error&) {
  // It goes with its stage.
}

void UserFiles::remove_old_pieces(const job::Output& write, bool is_last) try {
  const std::string target = target_of(write.file.path);
  const Turn turn(target);
  if (has_stages_of_others(directory_of(target), write.file.stage)) return;
  remove_unused_pieces(target, dataset_of(write.placement),
                       is_last ? std::nullopt : std::optional(write.revision));
} catch (const std::runtime_error&) {
  // A later write removes them.
}

}  // namespace tessel::files
