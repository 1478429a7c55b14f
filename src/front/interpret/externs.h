// Calls `extern fn`s, through libffi.
#pragma once

#include <memory>
#include <span>

#include "base/kernel/rows.h"
#include "front/tree/program.h"

namespace tessel::interpret {

using ExternAddress = void (*)();

/// Loads the function's library for good. Throws a UserError if it or the function is missing.
ExternAddress find_extern(const Sources& sources, const tree::Extern& function);

/// The argument for a table is the address of its elements.
Bytes call_extern(const tree::Extern& function, ExternAddress address, std::span<Bytes> arguments,
                  const Type& outcome);

/// As kernel::collect_row.
std::unique_ptr<kernel::Row, void (*)(void*)> call_for_row(tree::Extern function,
                                                           ExternAddress address,
                                                           std::vector<Bytes> arguments,
                                                           std::int64_t& room, std::int64_t& count);

}  // namespace tessel::interpret
