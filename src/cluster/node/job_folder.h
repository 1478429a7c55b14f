#pragma once

#include <memory>

#include "base/files/file_server.h"
#include "base/own_folder.h"

namespace tessel::node {

/// A job's directory. Each process opens it once, and reaches every file in it through this, so it
/// never believes another user's file or writes into a later job's directory of the same name.
using JobFolder = std::shared_ptr<const OwnFolder>;

/// Throws a UserError if there is no such directory, or if it is not this user's.
inline JobFolder open_job_folder(const std::string& path) {
  files::look_afresh(path);
  std::optional<OwnFolder> folder = OwnFolder::find(path);
  if (!folder) throw UserError("there is no " + path + ": is that one of your jobs' directories?");
  return std::make_shared<const OwnFolder>(std::move(*folder));
}

/// Whether it has been removed, and not just renamed.
inline bool is_removed(const OwnFolder& folder) {
  struct stat status;
  return ::fstat(folder.descriptor().get(), &status) == 0 && status.st_nlink == 0;
}

/// Whether its path now ends on another device. It was then neither removed nor renamed, and may
/// be back in a moment, as after a remount.
inline bool is_unmounted(const OwnFolder& folder) {
  const Way way = way_to(folder.path());
  struct stat own, reached;
  return ::fstat(folder.descriptor().get(), &own) == 0 && own.st_nlink > 0 &&
         ::fstat(way.folder.get(), &reached) == 0 && reached.st_dev != own.st_dev;
}

}  // namespace tessel::node
