// `tessel status` and `tessel stop`. Both throw a UserError if the directory is not a job's.
#pragma once

#include "launch/events.h"

namespace tessel::launch {

/// What the job's coordinator says, or if nothing is running, how the last run ended.
Json status_of(const std::filesystem::path& job_directory);

/// The same for a person.
std::string status_text(const Json& status);

/// Stops the job so that it can resume, waits until it has, and says what happened.
std::string stop(const std::filesystem::path& job_directory);

}  // namespace tessel::launch
