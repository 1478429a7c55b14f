#include "cluster/node/original.h"

#include <fmt/format.h>
#include <algorithm>

#include "base/files/publishing/replacing.h"
#include "base/kept_build.h"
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

bool is_copy_of(const OwnFolder& job, const std::filesystem::path& original) {
  const auto certificate_in = [](const std::filesystem::path& directory) {
    const std::string path = directory / "keys" / net::kCertificateFile;
    return status_if_present(path) ? read_if_present(path) : std::nullopt;
  };
  if (original.empty() || original == job.path()) return false;
  const std::optional<std::string> certificate = certificate_in(original);
  return certificate && certificate == certificate_in(job.path()) &&
         status_if_present(original / "job.json") && !is_one_directory(job, original);
}

void require_no_original(const OwnFolder& job, const std::filesystem::path& last_place) {
  const std::string id = job.read("job.id").value_or("");
  std::vector<std::string> places =
      id.empty() ? std::vector<std::string>() : held_directories(id + ".");
  places.insert(places.begin(), last_place);
  const auto original = std::ranges::find_if(
      places, [&](const std::string& place) { return is_copy_of(job, place); });
  if (original == places.end()) return;
  throw WorldError(fmt::format(
      "{0} is a copy of the job in {1}, and the two would overwrite each other's checkpoints. Run "
      "that one, or remove it if the copy is to take its place. "
      "For a second job, start afresh with another --job, perhaps from `tessel export {1}`",
      job.path(), *original));
}

}  // namespace tessel::node
