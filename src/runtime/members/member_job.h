#pragma once

#include <chrono>

#include "base/files/lender.h"
#include "comm/transport/tunnel.h"
#include "runtime/members/member_files.h"
#include "runtime/members/outer_array.h"
#include "runtime/members/pause_timer.h"

namespace tessel::runtime::members {

struct Task {
  std::shared_ptr<const Terms> terms;
  Batch batch;
  std::vector<Rows> rows;
  std::shared_ptr<const TileStates> state;  // If the first member resumes: from a `Paused`.
  bool is_second = false;  // So it is given back whole if part of the one before was.
};

/// The first members of a task, or the next ones.
struct Finished {
  Contribution contribution;
  bool ends_task = true;  // Any members that are left go back to the dealer.
  double seconds = 0;
  /// Its last member wrote a file, or read one that an earlier member may have written.
  bool may_be_refused = false;
};

/// The parts of outer arrays that belong in this worker's tiles of a member.
struct RowsNeeded {
  std::int64_t member = 0;
  std::vector<Rows> rows;  // Without the bytes.
};

/// One worker's part in the body of an `each`, which is a job of its own. All the workers of a team
/// run the same tasks. Members of one tile keep their copies, operators and buffers for the next.
/// With more tiles each starts afresh, since the layouts that it found would decide its bits.
class MemberJob final : job::Host {
 public:
  struct Setting {
    job::Job job;
    TileId own_tile;  // The first of the worker whose members these are.
    bool saves = false, takes_snapshots = false, lists_inputs = false;
    std::string machine;
    int workers_on_machine = 1;
    const files::Lender* lender = nullptr;  // The worker's, which it uses while its members run.
    const std::atomic<bool>* is_abandoned = nullptr;
    std::shared_ptr<LentSeals> lent_seals = std::make_shared<LentSeals>();
    std::shared_ptr<StepCosts> costs;
    /// Of the member that is running. The job's own may be gone while an abandoned one runs on.
    std::shared_ptr<job::Whereabouts> whereabouts = std::make_shared<job::Whereabouts>();
  };
  struct Handlers {
    std::function<void(Finished)> on_finished;
    std::function<void(Paused)> on_paused;
    MemberFiles::Ask ask;
    std::function<std::vector<Rows>(RowsNeeded)> fetch;
    /// The point of a member's last copy that the job has saved, and a wait until it is `least`.
    std::function<job::Point(std::int64_t member)> last_saved;
    std::function<void(std::int64_t member, job::Point least,
                       const std::function<void()>& progress)>
        await_save;
  };

  static Setting setting_for(const Worker& outer, std::uint32_t body, Teams teams);

  MemberJob(Setting setting, transport::Tunnel::Mouth mouth, Handlers handlers);
  MemberJob(const MemberJob&) = delete;
  ~MemberJob() override;

  void run(const Task& task);
  /// Between tasks.
  void check_seals();

 private:
  using Clock = std::chrono::steady_clock;
  struct Engine;

  transport::Options giving_up_after_failure(transport::Options options);
  void leave_if_abandoned() const;
  void fail(const UserError& error);
  void prepare(const Task& task);
  void replace_engine(const Terms& terms);
  void bind_arrays();
  std::vector<Rows> fetch_rows(std::int64_t member);
  void resume(const Task& task);
  void begin_member(const Task& task);
  /// Returns whether another member may join the contribution.
  bool end_member();
  void check_before_a_save();
  void hand_over(bool ends_task);
  enum class Urgency { can_wait, wants_save };
  void pause(job::Point point, const job::Snapshot& state, Urgency urgency);
  void digest_events();
  std::size_t bytes_of_state(const job::Snapshot& snapshot);
  TileStates copy_state(const job::Snapshot& snapshot) const;

  std::optional<std::vector<job::SavedImage>> restore() override { return std::nullopt; }
  void read_input(const job::Input& input) override;
  bool lists_inputs() const override { return setting_.lists_inputs; }
  void wrote(const std::vector<job::Output>& /*writes*/) override {}
  std::string machine() const override { return setting_.machine; }
  files::Lender* lender() override { return lender_.get(); }
  job::Whereabouts* whereabouts() override { return setting_.whereabouts.get(); }
  bool saves() const override { return setting_.saves; }
  bool takes_snapshots() const override { return setting_.takes_snapshots; }
  void save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                    const std::function<void()>& progress) override;
  bool is_save_overdue() const override;
  std::optional<job::Point> last_saved() const override;
  std::int64_t most_members_at_risk() const override { return terms_->allowance.for_inner_loops; }
  void running(std::int64_t /*iteration*/) override {}
  void end_iteration(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot,
                     const std::function<void()>& progress) override;
  void print(std::int64_t number, const std::string& line) override;
  void finished(const job::Summary& /*summary*/) override {}

  Setting setting_;
  std::unique_ptr<files::Lender> lender_ = setting_.lender ? setting_.lender->another() : nullptr;
  Handlers handlers_;
  std::optional<std::string> failure_;  // If so, the engine was left in mid-step.
  transport::SharedMemory memory_;
  transport::Endpoint endpoint_;
  collectives::Team team_;  // It outlasts the engines, which have their own.
  std::shared_ptr<const Terms> terms_;
  std::unique_ptr<Engine> engine_;
  bool has_given_back_ = false;  // Some of the last task.
  std::vector<OuterArray> arrays_;

  Contribution contribution_;  // The member that is running is the one after its batch.
  bool may_be_refused_ = false;
  Clock::time_point began_;  // The contribution's first member.
  std::vector<Event> events_;
  /// Of the first of those, so that no copy has to go through them all again.
  struct Digest {
    std::size_t events = 0, written_bytes = 0;
    job::Inputs inputs;
    std::vector<job::Input> since_last_copy;
  };
  Digest digest_;
  PauseTimer pauses_{team_, std::chrono::seconds(setting_.job.first_period_s),
                     setting_.workers_on_machine, setting_.saves};
  std::shared_ptr<const TileStates> last_copy_;  // Of the member that is running.
  std::int64_t limit_ = 0;  // The member may pass this iteration only if more has been saved.
};

}  // namespace tessel::runtime::members
