#pragma once

#include "cluster/life/limit.h"
#include "front/tree/program.h"

namespace tessel::cli {

life::Limits limits_of_loops(const tree::Program& program);

}  // namespace tessel::cli
