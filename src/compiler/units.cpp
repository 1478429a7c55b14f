#include "compiler/units.h"

#include <algorithm>

namespace tessel::compiler {

/// The longest pieces are dealt out first, each to the unit that has least.
std::vector<Unit> make_units(const std::string& prelude, std::vector<const Piece*> pieces,
                             std::size_t cores) {
  constexpr std::size_t kLeastLines = 190, kMostLines = 2500, kMostForCores = 8;
  std::size_t total = 0;
  for (const Piece* piece : pieces) total += piece->lines;
  std::vector<std::size_t> loads(
      std::max(std::clamp<std::size_t>(total / kLeastLines, 1, std::min(cores, kMostForCores)),
               total / kMostLines));
  std::vector<Unit> units(loads.size());
  std::ranges::stable_sort(pieces, std::greater(), &Piece::lines);
  for (const Piece* piece : pieces) {
    const auto least = std::ranges::min_element(loads);
    *least += piece->lines;
    units[least - loads.begin()].pieces.push_back(piece);
  }
  for (Unit& unit : units) {
    std::set<std::string> shared;
    for (const Piece* piece : unit.pieces)
      shared.insert(piece->shared.begin(), piece->shared.end());
    unit.code = prelude;
    for (const std::string& definition : shared) unit.code += definition;
    for (const Piece* piece : unit.pieces) unit.code += piece->code;
  }
  std::erase_if(units, [](const Unit& unit) { return unit.pieces.empty(); });
  std::ranges::stable_sort(units, std::greater(),
                           [](const Unit& unit) { return unit.code.size(); });
  return units;
}

}  // namespace tessel::compiler
