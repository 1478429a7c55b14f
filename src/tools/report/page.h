// `tessel report`: one HTML page that needs no other file and no network. This side gathers the
// job's facts as JSON; the scripts in page/ draw them.
#pragma once

#include <filesystem>
#include <string>

namespace tessel::report {

/// For a job in any state. Throws a UserError if the directory holds no job.
std::string page_of(const std::filesystem::path& job_directory);

}  // namespace tessel::report
