#pragma once

#include "runtime/members/post.h"

namespace tessel::runtime::members {

/// One run of an `each` on one worker. It applies the members' contributions in their order.
///
/// Every worker takes a bulletin only when it cannot go on without one. So at the end of an
/// iteration all have applied the same members, and have the same others waiting.
class Loop {
 public:
  /// Plain bytes.
  struct Position {
    std::int64_t applied = 0;
    std::int64_t groups = 0;   // The iterations that finished members have ended.
    std::int64_t counted = 0;  // Of the iterations of the longest member so far in this wave.
    /// Once a member has written a file: how many writes came before that. Only rank 0 counts them.
    std::int64_t earlier_writes = -1;
  };
  /// What a checkpoint holds.
  struct State {
    Position position;
    std::map<std::int64_t, Contribution> waiting;  // By first member.
    std::vector<Paused> paused;                    // What this worker's tiles hold of them.
    SliceTotals slice_totals;
  };

  /// Collective.
  Loop(Worker& worker, const plan::Members& step, Runner& runner, Lengths& lengths, Terms terms,
       State state);

  enum class Stop { iteration, interim, end };
  /// Goes on to the end of an iteration or of the loop, or until the job is to be saved.
  Stop run_on();
  /// The job has taken a snapshot of the loop as it now is.
  void note_snapshot();

  /// How many more iterations a replay might have ended before it applied the same member.
  std::int64_t leeway() const { return groups_in(terms_->range.count) - position_.groups; }

  const Terms& terms() const { return *terms_; }
  const SliceTotals& slice_totals() const { return slice_totals_; }
  const Position& position() const { return position_; }
  const std::map<std::int64_t, Contribution>& waiting() const { return waiting_; }
  const std::map<std::int64_t, Paused>& paused() const { return post_->paused(); }

 private:
  std::optional<Dealer> make_dealer(const std::vector<Dealer::Deal>& under_way) const;
  /// The last may be short.
  std::int64_t groups_in(std::int64_t members) const;
  Stop end_group();
  bool wants_interim_save();
  void take_bulletin();
  void apply(Contribution contribution);
  void apply_to_values(const Report& report);
  void refuse_other_members_file(const Opened& opened, std::int64_t writes_before);
  void refuse_link_to_written(const files::Location& input);
  void check_search(const Searched& searched, std::int64_t writes_before);
  std::int64_t writes() const;
  void write(Wrote wrote);
  std::byte* place_of(const Slice& slice);
  void gather_slices();
  void finish();

  Worker& worker_;
  const plan::Members& step_;
  const plan::Plan& body_;
  std::shared_ptr<const Terms> terms_;
  std::int64_t group_, wave_;  // In members; see README.md.
  Position position_;
  std::map<std::int64_t, std::int64_t>
      reached_;  // By member: the iterations that it is known to have made.
  std::map<std::int64_t, Contribution> waiting_;
  SliceTotals slice_totals_;
  std::int64_t finished_ = 0;   // The members that are applied or waiting, but for failed batches.
  bool is_save_asked_ = false;  // By a bulletin.
  bool is_answering_ = false;   // It has stopped for that save.
  bool has_saved_all_ = false;
  std::optional<Post> post_;
};

}  // namespace tessel::runtime::members
