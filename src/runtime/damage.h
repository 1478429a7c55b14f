#pragma once

#include <string>

#include "base/errors.h"

namespace tessel::runtime {

/// A worker has found that bits have flipped in its memory (seals.h). The message names the
/// machine, the array, and the files and lines that may be wrong.
struct Damage : WorldError {
  /// How far wrong values may have got.
  enum class Reach {
    memory,  // So going back to the last save mends all.
    log,     // The last save is sound, but lines have been printed since.
    save,    // The job must never go on.
  };
  Damage(const std::string& message, Reach reach) : WorldError(message), reach(reach) {}
  Reach reach;
};

}  // namespace tessel::runtime
