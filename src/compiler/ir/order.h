// How a reduction groups its elements, as far as the program decides that. The layouts decide the
// rest. Lowering fixes it, so that fusion changes no bit, and no pass may alter it.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "compiler/ir/program.h"

namespace tessel::ir {

struct Order {
  // Which tile takes which elements.
  Axes region, anchor;
  std::vector<std::vector<int>> followed;  // The dimensions in each of the anchor's subscripts.
  Sharing sharing = Sharing::by_layout;
  std::vector<int> ordered;

  // How a tile takes them.
  tree::ReductionId steps;
  int lanes = 0;
  std::vector<int> kept, reduced;  // Along dimensions.

  auto operator<=>(const Order&) const = default;
};

/// A reduction has several if its statement has several versions.
using Orders = std::map<ReductionId, std::set<Order>>;

Orders orders_of(const Program& program);

/// Stops the process, naming the pass, if a reduction has an order that it did not have `before`.
void verify_orders(const Orders& before, const Program& program, std::string_view after_pass);

}  // namespace tessel::ir
