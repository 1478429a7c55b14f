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

}  // namespace tessel::node
