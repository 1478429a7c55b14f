#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// The value that `print` shows for a distributed array: an excerpt, as in types/values.h. Only the
/// elements that are shown are fetched, so it costs little however large the array is.
Expr excerpt_of(Context& context, ArrayId array, Span span);

}  // namespace tessel::check
