#pragma once

#include "base/files/lender.h"
#include "base/job/host.h"
#include "base/job/job.h"
#include "comm/collectives/team.h"

namespace tessel::dense {

/// The workers that lack an input which the submitter has. Each reads its own bytes from there, but
/// only the first, their speaker, asks anything else about the file.
class Borrowers {
 public:
  Borrowers(collectives::Team& team, const job::Job& job, job::Host& host)
      : team_(team), host_(host), has_lender_(!job.submitter.addresses.empty()) {}

  /// Finds who they are for that input, and returns this worker's loan if it is one. Collective.
  std::shared_ptr<files::Loan> find(const files::Location& location);

  bool has_lender() const { return has_lender_; }
  /// Nothing if there are none.
  std::optional<Rank> speaker() const { return speaker_; }
  bool includes_this_worker() const { return speaker_ && lacks_; }
  files::Lender* lender_if_speaker() const {
    return speaker_ == team_.rank() ? host_.lender() : nullptr;
  }

 private:
  collectives::Team& team_;
  job::Host& host_;
  bool has_lender_, lacks_ = false;
  std::optional<Rank> speaker_;
};

}  // namespace tessel::dense
