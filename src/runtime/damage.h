#pragma once

#include "base/errors.h"

namespace tessel::runtime {

/// A worker has found that bits have flipped in its memory (seals.h). The message names the
/// machine, the array, and the files and lines that may be wrong. The last save is always sound.
struct Damage : WorldError {
  using WorldError::WorldError;
};

}  // namespace tessel::runtime
