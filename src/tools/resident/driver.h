#pragma once

#include "tools/resident/interface.h"

namespace tessel::resident {

struct Driver {
  Interface interface;
  tree::Program program;
};

/// The program at `path`, which must be sound, followed by a loop that serves calls to it.
Driver make_driver(const std::string& path, const check::Settings& settings, Subnormals subnormals);

}  // namespace tessel::resident
