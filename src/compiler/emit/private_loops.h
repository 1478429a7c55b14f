#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes the loop's kernel, and gives the step that runs it.
plan::PrivateLoop write_private_loop(Writer& writer, const PrivateLoop& loop);

}  // namespace tessel::emit
