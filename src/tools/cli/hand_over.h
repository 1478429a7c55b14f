#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tessel::cli {

/// Whether the job in that directory saves, whichever build began it. Nothing if there is none yet.
std::optional<bool> has_checkpoints(const std::string& directory);

/// The command of the other build to which these words would be handed, if there is one.
std::optional<std::string> jobs_build(const std::string& command,
                                      const std::vector<std::string>& words);

/// If the command is for a job that another build began, and that build is kept
/// (base/kept_build.h), this process becomes it. It comes before the words are parsed, since that
/// build may have other options and other formats.
void hand_over_to_jobs_build(int count, char** words);

}  // namespace tessel::cli
