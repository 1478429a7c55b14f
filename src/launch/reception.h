#pragma once

#include "launch/request.h"
#include "node/delivery.h"

namespace tessel::launch {

/// Makes sure that a job's outputs reach this machine, for as long as it lives.
class Reception {
 public:
  /// A job that is already running was told an address, so `attaching` listens there again.
  Reception(const Request& request, bool attaching);
  ~Reception();

  const job::Submitter& submitter() const { return submitter_; }

 private:
  job::Submitter submitter_;
  std::optional<node::Receiver> receiver_;
};

}  // namespace tessel::launch
