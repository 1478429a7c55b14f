#pragma once

#include <string>

namespace tessel {

/// Such as "0.1.0 (build 3fa9c1d2e4b5)". It differs between any two different builds.
const std::string& version();

}  // namespace tessel
