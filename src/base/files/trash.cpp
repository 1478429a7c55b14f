#include "base/files/trash.h"

#include <unistd.h>

#include <cstdio>

#include "base/files/temporary.h"

namespace tessel::files {
namespace {

constexpr std::string_view kPrefix = ".trash.partial-";

std::string new_name() { return std::string(kPrefix) + Temporary::new_suffix(); }

bool move(const OwnFolder& from, const std::string& name, const OwnFolder& to,
          const std::string& new_name) {
  return renameat(from.descriptor().get(), name.c_str(), to.descriptor().get(), new_name.c_str()) ==
         0;
}

/// Each file is removed outside, since NFS keeps a name for one that somebody has open.
void empty(const OwnFolder& trash, const OwnFolder& folder) {
  for (const std::string& name : trash.names()) {
    if (const std::string outside = new_name(); move(trash, name, folder, outside))
      folder.remove(outside);
    else
      trash.remove(name);
  }
}

/// Its maker may still be filling it, and others may be removing it too.
void revoke(const OwnFolder& folder, const std::string& name) {
  constexpr int kMostAttempts = 1000;
  for (int attempt = 1;; ++attempt) {
    try {
      const std::optional<struct stat> status =
          status_if_present(path_to(folder.descriptor()) + "/" + name, LastLink::kept);
      if (!status || status->st_uid != geteuid()) return;
      if (!S_ISDIR(status->st_mode)) return folder.remove(name);  // It was on its way out.
      if (const std::optional<OwnFolder> trash = folder.find_folder(name)) empty(*trash, folder);
      if (unlinkat(folder.descriptor().get(), name.c_str(), AT_REMOVEDIR) == 0) return;
      throw_errno("cannot remove " + folder.path(name));
    } catch (const WorldError&) {
      if (attempt == kMostAttempts) throw;
    }
  }
}

}  // namespace

Trash::Trash(OwnFolder folder)
    : folder_(std::move(folder)), name_(new_name()), trash_(folder_.make_folder(name_)) {}

Trash::~Trash() {
  try {
    revoke(folder_, name_);
  } catch (const std::runtime_error&) {
    // It only takes up room, until the next write.
  }
}

void Trash::remove(const std::vector<std::string>& names) const {
  for (const std::string& name : names)
    if (!Temporary::is_living_rivals(folder_.path(name))) move(folder_, name, trash_, name);
}

void Trash::revoke_all(const OwnFolder& folder) {
  for (const std::string& name : folder.names())
    if (name.starts_with(kPrefix)) revoke(folder, name);
}

}  // namespace tessel::files
