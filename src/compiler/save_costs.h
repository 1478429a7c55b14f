// For `tessel explain`: what checkpoints would cost if one loop or another were the `iterate`.
#pragma once

#include <string>
#include <vector>

#include "compiler/sizes.h"

namespace tessel::compiler {

struct SaveCost {
  Span span;
  std::string text;
};

/// One for each loop that can be saved in, except the library's plain ones.
std::vector<SaveCost> describe_save_costs(const ir::Program& program, const Settings& settings);

}  // namespace tessel::compiler
