#pragma once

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
  explicit Records(const Request& request, bool takes_over = false)
      : request_(request), takes_over_(takes_over), ledger_(request.job_folder) {}

  life::Frontier& frontier() override { return frontier_; }
  life::Values first_values() override { return request_.job.parameters; }
  void shorten_log(const life::Lasting& length) override;
  bool has_all_inputs() override;
  void say(const std::string& text) override;

  bool publish_the_rest() override;
  life::Results results(bool are_fresh) override;
  bool has_whole_log() override { return ledger_.summary() && ledger_.has_whole_log(); }
  std::optional<life::LastSave> last_save() override;
  void require_inputs(life::Course course) override;
  void reopen(const std::vector<job::Output>& standing) override;

  /// Of a finished job: removes the hidden files among its outputs, and the publisher's log.
  void forget_outputs() const;

 private:
  void require_inputs_to_resume();
  void require_inputs_here() const;

  const Request& request_;
  bool takes_over_;
  Ledger ledger_;
  Frontier frontier_{ledger_.folder()};
  // If the job has finished.
  Json finished_ = ledger_.finished_as().value_or(Json::object());
  job::Summary summary_ = ledger_.summary().value_or(job::Summary{});
  bool has_just_ended_ = false;
};

}  // namespace tessel::launch
