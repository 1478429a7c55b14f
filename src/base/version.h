#pragma once

#include <string>

namespace tessel {

/// Such as "0.1.0 (build 3fa9c1d2e4b5)". The number is a hash of the sources (cmake/stamp.cmake),
/// so it is the same wherever they are compiled. A job belongs to one version.
const std::string& version();

/// The commit that was built, with "+" after it if the sources differed from it, or "unknown".
std::string commit();

/// A hash of this very program, for what is cached. Unlike the version it is right even if a source
/// was edited during the build.
const std::string& program_id();

}  // namespace tessel
