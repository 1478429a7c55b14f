#pragma once

#include <string>

#include "base/errors.h"

namespace tessel::runtime {

/// A worker has found that bits have flipped in its memory (seals.h). The message names the
/// machine, the array, and the files and lines that may be wrong. The last save is always sound.
struct Damage : WorldError {
  /// How far wrong values may have got.
  enum class Reach {
    memory,  // So going back to the last save mends all.
    log,     // Lines have been printed since.
  };
  Damage(const std::string& message, Reach reach) : WorldError(message), reach(reach) {}
  Reach reach;
};

}  // namespace tessel::runtime
