// `tessel report`: one HTML page that needs no other file and no network. This side gathers the
// job's facts as JSON; the scripts in page/ draw them.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

namespace tessel::report {

struct SavedArrays {
  std::string note;
  nlohmann::json samples = nlohmann::json::array();
};
/// Of what `tessel export` has written in that folder.
SavedArrays sample_export(const std::filesystem::path& folder, std::int64_t iteration);

/// For a job in any state. Throws a UserError if the directory holds no job.
std::string page_of(const std::filesystem::path& job_directory, const SavedArrays& saved);

}  // namespace tessel::report
