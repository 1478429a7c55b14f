#pragma once

#include "compiler/emit/keyed_loop.h"
#include "compiler/emit/operands.h"
#include "compiler/emit/reducers.h"
#include "compiler/loops/nest.h"

namespace tessel::emit {

/// A nest's instructions as C++ for position `x` of a row, in lane `l`, and all that this names.
struct NestText {
  std::string per_call, per_row, per_index;
  std::string limits;                    // Calls that narrow a kernel::Interval.
  std::set<VariableId> variables;        // Of the frame.
  std::set<std::uint32_t> operands;      // The row starts at aN, and goes on by stepN.
  std::set<std::uint32_t> in_place;      // Those of which a function changes only a part, perhaps.
  std::set<std::uint32_t> columns;       // The row starts at cN.
  std::map<std::uint32_t, Type> lanes;   // Named lanesN.
  std::map<std::uint32_t, Type> doubts;  // By column. They are kept in lanes too, named doubtN.
  /// For lanes that share their counts: what follows their declaration, and each whole vector. The
  /// instructions then ask the constant `is_whole`.
  std::map<std::uint32_t, std::pair<std::string, std::string>> counts;
  std::vector<Sifter> sifters;  // Their states are among the lanes.
  /// Of each ir::Lines, whose loops take them into its states.
  std::vector<std::vector<std::string>> inputs;
  std::optional<loops::CallInLanes> call;  // `per_index` computes only its operands.
  std::string interior, interior_limits;   // As in loops::Interior, if there is one.
  std::optional<KeyedText> keyed;
  /// Where this is in scope, the remembered values of `piece_size` positions from `piece` on
  /// are looked up.
  std::string recall;
  bool interior_spares_gathers = false;
  int last_index_used = -1;  // Other than in a subscript.
};

NestText spell(Writer& writer, const Region& region, const Operands& operands,
               const loops::Pipeline& pipeline, const loops::Nest& nest);

}  // namespace tessel::emit
