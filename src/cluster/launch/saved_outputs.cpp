#include "cluster/launch/saved_outputs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <ranges>
#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/replacing.h"
#include "base/sealed.h"
#include "cluster/launch/frontier.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

constexpr char kRecord[] = "record";

void restore(const OwnFolder& saved, const std::string& old_name, const std::string& path) {
  const std::string target = files::target_of(path), name = files::file_name_of(target);
  if (!status_if_present(directory_of(target))) return;  // Its user has taken the folder away.
  const auto directory = FileDescriptor::open(directory_of(target), O_PATH | O_DIRECTORY);
  if (old_name.empty()) {
    if (::unlinkat(directory.get(), name.c_str(), 0) < 0 && errno != ENOENT)
      throw_errno("cannot remove " + path);
  } else {
    const std::string draft = ".partial-" + old_name;
    link_or_copy(FileDescriptor::open(saved.path(old_name), O_RDONLY), directory, draft);
    if (!files::rename_between(directory, draft, directory, name))
      throw_errno("cannot write " + path);
    ::unlinkat(directory.get(), draft.c_str(), 0);  // A rename leaves both names of one file.
  }
  files::sync_names_in(directory_of(target));
}

}  // namespace

void link_or_copy(const FileDescriptor& file, const FileDescriptor& folder,
                  const std::string& name) {
  ::unlinkat(folder.get(), name.c_str(), 0);
  if (::linkat(AT_FDCWD, path_to(file).c_str(), folder.get(), name.c_str(), AT_SYMLINK_FOLLOW) == 0)
    return;
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  const FileDescriptor copy(
      ::openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
               status.st_mode & ACCESSPERMS),
      folder.name() + "/" + name);
  if (!copy) throw_errno("cannot write " + copy.name());
  copy_range(file, 0, copy, 0, status.st_size);
  copy.sync();
}

SavedOutputs::SavedOutputs(node::JobFolder folder, files::Publisher& publisher)
    : folder_(std::move(folder)),
      publisher_(&publisher),
      record_{.logged_entries = publisher.logged_entries(), .frontier = Frontier(folder_).place()} {
}

void SavedOutputs::keep(const job::Output& write) {
  const std::string& path = write.file.path;
  if (record_.files.contains(path)) return;
  File file{.has_datasets = !write.dataset.empty()};
  touches_[path] = publisher_->touches(path);
  if (const auto status = status_if_present(path); status && S_ISREG(status->st_mode)) {
    file.old_name = unique_suffix();
    link_or_copy(FileDescriptor::open(path, O_RDONLY), folder_->make_folder(kFolder).descriptor(),
                 file.old_name);
  }
  record_.files[path] = file;
}

void SavedOutputs::record(bool has_published) {
  for (auto& [path, file] : record_.files) {
    if (has_published) file.hash = files::hash_of(path);
    file.is_shared = publisher_->touches(path) > touches_.at(path);
  }
  folder_->make_folder(kFolder).replace(kRecord, encode_sealed(record_));
  folder_->sync();
}

void SavedOutputs::drop() const {
  for (const auto& [path, file] : record_.files)
    if (!file.old_name.empty()) folder_->make_folder(kFolder).remove(file.old_name);
}

void SavedOutputs::put_back(const node::JobFolder& folder, bool has_change, const Tell& tell) {
  const std::optional<OwnFolder> saved = folder->find_folder(kFolder);
  if (!saved) return;
  const std::optional<std::string> bytes = saved->read(kRecord);
  const std::optional<Record> record = decode_sealed<Record>(bytes.value_or(""));
  if (bytes && !record && has_change)
    throw Refusal(saved->path(kRecord) +
                  " is damaged, so the job cannot take back what it wrote after its last save. Put "
                  "that back, or start afresh with another --job");
  if (!record) return folder->remove(kFolder);

  const files::Relocation moved = node::relocation_in(*folder);
  std::map<std::string, std::string> own;  // With their old names.
  for (const auto& [old_path, file] : record->files) {
    const std::string path = moved(old_path);
    const std::uint64_t hash = files::hash_of(path);
    // A command that was killed may have put it back already.
    if (hash == 0 || (!file.is_shared && hash == file.hash.value_or(hash)) ||
        (!file.old_name.empty() && hash == files::hash_of(saved->path(file.old_name)))) {
      own[path] = file.old_name;
    } else if (file.has_datasets) {
      if (!has_change) return folder->remove(kFolder);
      throw Refusal(
          fmt::format("the change would take back what the job wrote to {} after its last save, "
                      "but others have changed that file too. "
                      "Move it away, and the job puts back the one that it had then",
                      path));
    }
  }
  for (const auto& [path, old_name] : own) restore(*saved, old_name, path);
  PublishedLog log(folder);
  if (log.read().size() > record->logged_entries) log.keep_first(record->logged_entries);
  Frontier(folder).lower(record->frontier);
  saved->remove(kRecord);
  saved->sync();
  folder->remove(kFolder);
  if (has_change && !own.empty())
    tell(fmt::format("the change comes before what the job last wrote to {}, so that is taken back",
                     fmt::join(std::views::keys(own), ", ")));
}

}  // namespace tessel::launch
