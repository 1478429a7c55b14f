#pragma once

#include "base/errors.h"

namespace tessel::life {

/// The job cannot be run as asked, though nothing is wrong with it. The exit status is `try_later`.
struct Refusal : WorldError {
  using WorldError::WorldError;
};

}  // namespace tessel::life
