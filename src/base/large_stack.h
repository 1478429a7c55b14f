#pragma once

#include <functional>

namespace tessel {

/// Calls `work` on this thread, with a gigabyte of stack or more, of which only the pages used cost
/// memory. Kernels keep small arrays on the stack, and those may be many megabytes. Exceptions pass
/// through.
void on_large_stack(const std::function<void()>& work);

}  // namespace tessel
