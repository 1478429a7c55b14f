#pragma once

#include <set>
#include <string>

#include "front/tree/program.h"

namespace tessel::cli {

/// The tunables that say when some loop ends, but not the loop of the program's last iteration. A
/// change after that iteration would come too late for them.
std::set<std::string> spent_tunables(const tree::Program& program);

}  // namespace tessel::cli
