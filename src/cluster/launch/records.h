#pragma once

#include "cluster/launch/attic.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/publishing.h"
#include "cluster/life/history.h"

namespace tessel::launch {

/// A job's real directory, outputs and checkpoints, for life/history.h. It decides nothing. The
/// request has been settled with the job's terms.
class Records final : public life::Records {
 public:
  /// A command that `takes_over` from a dead keeper has checked the inputs already.
  explicit Records(Request& request, bool takes_over = false)
      : request_(request), takes_over_(takes_over), ledger_(request.job_folder) {}

  life::Frontier& frontier() override { return frontier_; }
  life::Attic& attic() override { return attic_; }
  files::Destinations& destinations() override { return files_; }
  files::PublishingLog& published() override { return published_; }
  life::Values first_values() override { return request_.job.parameters; }
  void set_first_values(const life::Values& values) override;
  void shorten_log(const life::Lasting& length) override;
  bool has_all_inputs() override;
  bool has_restart_point() override;
  void say(const std::string& text) override;

  bool publish_the_rest() override;
  life::Results results(bool are_fresh) override;
  bool has_whole_log() override { return ledger_.has_whole_log(); }
  bool may_have_checkpoint() override;
  void require_inputs(life::Course course) override;
  void reopen(life::Course course, const std::vector<job::Output>& standing) override;
  std::string word_of_loss() override;

  /// Of a finished job: removes the hidden files among its outputs, and the publisher's log.
  void forget_outputs() const;

 private:
  /// Only a failure takes back what has come of the inputs that were read after the point.
  void require_use_of_point();
  bool has_same_output() const;
  bool has_same_pieces() const { return finished_.value("pieces", false) == request_.job.pieces; }

  Request& request_;
  bool takes_over_;
  Ledger ledger_;
  Frontier frontier_{ledger_.folder()};
  Attic attic_{ledger_.folder()};
  files::UserFiles files_{std::bind_front(&Records::say, this)};
  PublishedLog published_{ledger_.folder()};
  // If the job has finished.
  Json finished_ = ledger_.finished_as().value_or(Json::object());
  job::Summary summary_ = ledger_.summary().value_or(job::Summary{});
  bool has_just_ended_ = false;
};

/// Whatever is left of a finished job will do, if it can compute all the rest again. No pause waits
/// for a machine that has probably cleared its scratch.
void consent_to_recompute(Request& request);

/// Of an unfinished run on one machine. The next may not write the same files.
void name_leftovers(const Request& request);

}  // namespace tessel::launch
