// What keeps a loop from running in vectors.
#pragma once

#include <optional>
#include <string>

#include "compiler/loops/nest.h"

namespace tessel::loops {

struct Obstacle {
  Span span;  // In the user's own files.
  std::string why;
};

/// The first that the nest evidently has, on any processor. The C++ compiler may find others.
std::optional<Obstacle> find_obstacle(const ir::Program& program, const Nest& nest);

}  // namespace tessel::loops
