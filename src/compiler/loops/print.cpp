#include "compiler/ir/print.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

std::string print(const ir::Program& program, const Instruction& instruction) {
  const auto show = [&](const auto& part) { return ir::print(program, part); };
  const std::string work = match(
      instruction.work, [&](const Load& s) { return "load " + show(s.element); },
      [&](const Store& s) { return "store " + show(s.element) + " = " + show(s.value); },
      [&](const Let& s) { return show(s.value); },
      [&](const ReadColumn& s) { return fmt::format("column {}", s.column.value); },
      [&](const CallInLanes& s) {
        return fmt::format("column {} = {}, in lanes", s.column.value, show(s.value));
      },
      [&](const WriteColumn& s) {
        return fmt::format("column {} {} {}", s.column.value, s.is_doubt ? "doubts" : "=",
                           show(s.value));
      },
      [&](const Accumulate& s) {
        return fmt::format("accumulate {} ({}) in lanes {}", show(s.reduction), show(s.inputs),
                           s.lanes);
      });
  return (instruction.mask ? "if " + show(*instruction.mask) + ": " : "") +
         (instruction.result ? show(*instruction.result) + " = " : "") + work +
         (instruction.remembered_along ? ", remembered" : "");
}

}  // namespace

std::string print(const ir::Program& program, const Pipeline& pipeline) {
  std::string text;
  const auto add = [&](const char* heading, const Code& code) {
    if (!code.empty()) text += fmt::format("    {}\n", heading);
    for (const Instruction& instruction : code)
      text += "      " + print(program, instruction) + "\n";
  };
  const auto add_limits = [&](const char* heading, const std::vector<Limit>& limits) {
    for (const auto& [slope, left, right, slack] : limits)
      text += fmt::format("      {} {} * index + {} < {} + {}\n", heading, slope,
                          ir::print(program, left), ir::print(program, right), slack);
  };
  for (int number = 0; const Stage& stage : pipeline.stages) {
    for (const Nest& nest : stage.row_masks) {
      text += fmt::format("  rows wanted by stage {}\n", number);
      add("once", nest.per_call);
      add("for each row", nest.per_row);
      add("for each index", nest.per_index);
    }
    for (const Nest& nest : stage.nests) {
      text += fmt::format("  nest of stage {}\n", number);
      add("once", nest.per_call);
      add("for each row", nest.per_row);
      add_limits("only where", nest.limits);
      if (nest.short_row) text += fmt::format("    rows have {} indices\n", *nest.short_row);
      add("for each index", nest.per_index);
      if (nest.keyed) {
        add(nest.keyed->has_ramps ? "or, with consecutive keys" : "or, one by one",
            nest.keyed->per_index);
        for (const auto& [reduction, key, inputs] : nest.keyed->steps)
          text += fmt::format("      accumulate {} ({}) at {}\n", ir::print(program, reduction),
                              ir::print(program, inputs), ir::print(program, key));
      }
      if (!nest.interior) continue;
      add("or, in the interior", nest.interior->per_index);
      add_limits("which is where", nest.interior->limits);
    }
    ++number;
  }
  return text;
}

}  // namespace tessel::loops
