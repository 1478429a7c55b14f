#include "cluster/launch/attic.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/replacing.h"

namespace tessel::launch {
namespace {

constexpr char kFolder[] = "outputs.saved", kRecord[] = "record", kAside[] = "taken-back";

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
  try {
    copy_range(file, 0, copy, 0, status.st_size);
    copy.sync();
  } catch (const WorldError&) {
    ::unlinkat(folder.get(), name.c_str(), 0);  // Half a copy may have filled the disk.
    throw;
  }
}

std::string Attic::keep(const std::string& path) {
  if (const auto status = status_if_present(path); !status || !S_ISREG(status->st_mode)) return "";
  std::string name = unique_suffix();
  link_or_copy(FileDescriptor::open(path, O_RDONLY), folder_->make_folder(kFolder).descriptor(),
               name);
  return name;
}

void Attic::drop(const std::string& name) { folder_->make_folder(kFolder).remove(name); }

bool Attic::set_aside(const std::string& path) try {
  const std::uint64_t hash = hash_at(path);
  if (hash == 0) return true;
  const OwnFolder all = folder_->make_folder(kAside);
  const OwnFolder own = all.make_folder(fmt::format("{:016x}", hash));
  const std::string name = files::file_name_of(path);
  if (own.has(name) && files::hash_of(own.path(name)) == hash) return true;
  link_or_copy(FileDescriptor::open(path, O_RDONLY), own.descriptor(), name);
  for (const OwnFolder* folder : {&own, &all, &*folder_}) folder->sync();
  return true;
} catch (const WorldError&) {
  return false;
}

void Attic::restore(const std::string& name, const std::string& path) {
  const std::string target = files::target_of(path), entry = files::file_name_of(target);
  if (!status_if_present(directory_of(target))) return;  // Its user has taken the folder away.
  const auto directory = FileDescriptor::open(directory_of(target), O_PATH | O_DIRECTORY);
  if (name.empty()) {
    if (::unlinkat(directory.get(), entry.c_str(), 0) < 0 && errno != ENOENT)
      throw_errno("cannot remove " + path);
  } else {
    const std::string draft = ".partial-" + name;
    link_or_copy(FileDescriptor::open(folder_->make_folder(kFolder).path(name), O_RDONLY),
                 directory, draft);
    if (!files::rename_between(directory, draft, directory, entry))
      throw_errno("cannot write " + path);
    ::unlinkat(directory.get(), draft.c_str(), 0);  // A rename leaves both names of one file.
  }
  files::sync_names_in(directory_of(target));
}

std::uint64_t Attic::hash_at(const std::string& path) { return files::hash_of(path); }

std::uint64_t Attic::hash_of(const std::string& name) {
  return files::hash_of(folder_->make_folder(kFolder).path(name));
}

std::optional<std::string> Attic::read_record() {
  const std::optional<OwnFolder> own = folder_->find_folder(kFolder);
  return own ? own->read(kRecord) : std::nullopt;
}

void Attic::write_record(const std::string& bytes) {
  folder_->make_folder(kFolder).replace(kRecord, bytes);
  folder_->sync();
}

void Attic::clear() {
  const std::optional<OwnFolder> own = folder_->find_folder(kFolder);
  if (!own) return;
  own->remove(kRecord);
  own->sync();
  folder_->remove(kFolder);
}

}  // namespace tessel::launch
