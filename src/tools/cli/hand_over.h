#pragma once

namespace tessel::cli {

/// If the command is for a job that another build began, and that build is kept
/// (base/kept_build.h), this process becomes it. It comes before the words are parsed, since that
/// build may have other options and other formats.
void hand_over_to_jobs_build(int count, char** words);

}  // namespace tessel::cli
