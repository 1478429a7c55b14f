#pragma once

#include "tools/resident/interface.h"

namespace tessel::resident {

struct Driver {
  Interface interface;
  tree::Program program;
};

/// A sound program, followed by a loop that serves calls to it.
Driver make_driver(const tree::Program& served, const check::Settings& settings);

}  // namespace tessel::resident
