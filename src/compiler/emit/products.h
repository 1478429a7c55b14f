#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes each product's kernels and checks, and lists the products in the plan.
void write_products(Writer& writer);

}  // namespace tessel::emit
