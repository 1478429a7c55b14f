// What a kernel can be spared when it feeds a product.
#pragma once

#include <span>

#include "compiler/ir/program.h"

namespace tessel::loops {

/// The vector's element, or both of a pair.
std::vector<ir::Expr> parts_of(const ir::Feed& feed);

/// Whether those parts are elements that lie in their arrays when the `stage` has run on a block.
/// The product then reads them there, and the kernel fills no column.
bool is_fed_in_place(const ir::Program& program, const ir::Region& region,
                     std::span<const ir::Task> stage, const ir::Feed& feed);

/// If the product's terms are (A * w) * x, all in f64, and w is an array as it stands: that array.
std::optional<ir::ArrayId> weights_of(const ir::Program& program, ir::ProductId product);

}  // namespace tessel::loops
