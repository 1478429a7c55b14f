#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// A sample sort. Splitters are drawn from a sample, each element goes to the worker that has its
/// range of keys, and that worker sorts them by radix. The ranges are aimed at the parts of the
/// result that the workers own, so a second exchange moves only what the sample has misjudged. A
/// short array is sorted whole by every worker instead, which takes one collective and not four.
///
/// A stable order is unique, so no bit depends on the layout or on the number of workers.
void run_sort(Worker& worker, const plan::Sort& step);

}  // namespace tessel::runtime
