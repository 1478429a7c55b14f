#include "cluster/node/original.h"

#include <fmt/format.h>

#include "base/files/replacing.h"
#include "cluster/net/keys.h"

namespace tessel::node {
namespace {

/// Two mounts of one directory differ in all that `stat` says.
bool is_one_directory(const OwnFolder& own, const std::filesystem::path& other) {
  std::error_code ignored;
  if (std::filesystem::equivalent(own.path(), other, ignored)) return true;
  const std::string probe = "probe." + unique_suffix();
  own.replace(probe, "", Durability::cached);
  const bool is_seen = files::fresh_status(other / probe).has_value();
  own.remove(probe);
  return is_seen;
}

}  // namespace

void require_no_original(const OwnFolder& job, const std::filesystem::path& original) {
  const auto certificate_in = [](const std::filesystem::path& directory) {
    const std::string path = directory / "keys" / net::kCertificateFile;
    return status_if_present(path) ? read_if_present(path) : std::nullopt;
  };
  if (original.empty() || original == job.path()) return;
  const std::optional<std::string> certificate = certificate_in(original);
  if (!certificate || certificate != certificate_in(job.path()) ||
      !status_if_present(original / "job.json") || is_one_directory(job, original))
    return;
  throw WorldError(fmt::format(
      "{0} is a copy of the job in {1}, and the two would overwrite each other's checkpoints. Run "
      "that one, or remove it if the copy is to take its place. "
      "For a second job, start afresh with another --job, perhaps from `tessel export {1}`",
      job.path(), original.string()));
}

}  // namespace tessel::node
