#pragma once

#include "cluster/life/limit.h"
#include "front/tree/program.h"

namespace tessel::cli {

life::Limits limits_of_loops(const tree::Program& program);

/// The tunables that the program may read before its last iteration is over.
std::set<std::string> tunables_in_trips(const tree::Program& program);

}  // namespace tessel::cli
