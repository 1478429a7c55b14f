#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "runtime/members/terms.h"

namespace tessel::runtime::members {

/// How many seconds the last members of a loop took when it last ran.
using Lengths = std::map<std::int64_t, double>;

/// Decides which team runs which members. It owns no socket or clock, and no result depends on
/// it.
///
/// This is guided self-scheduling. A team that comes free gets the lowest members that are left:
/// one if they are long, and otherwise enough to fill some milliseconds. If a loop runs again, its
/// last members are dealt longest first, so that the teams finish together.
///
/// No member ever waits for a later one, which might never end and so hide the earlier one's error.
/// For that, a team that gives back part of a deal gives back its second deal too, unbegun. And
/// team 0 always takes the lowest.
class Dealer {
 public:
  struct Limits {
    std::int64_t members = 0;
    int teams = 1;
    std::int64_t group = 1;  // No batch crosses a multiple of this.
    std::int64_t largest_batch = 1;
    /// Of contributions that wait for their turn. Beyond that, only the next in turn is dealt.
    std::int64_t window_bytes = 0;
  };
  struct Deal {
    int team = 0;
    Batch batch;
    bool is_second = false;  // The team had not yet reported the end of the one before.
  };
  struct Result {
    Batch batch;            // The start of what is left of the team's oldest deal, or empty.
    bool ends_deal = true;  // The rest of that is given back.
    bool has_failed = false;
    double seconds = 0;
    std::int64_t bytes = 0;  // The most that any worker must hold for it.
  };

  /// A job that resumes has `applied` some members, and has others `finished` or `under_way`.
  /// Those are dealt again, each to its own team, whose members must be given in order.
  explicit Dealer(Limits limits, std::int64_t applied = 0, const std::vector<Batch>& finished = {},
                  const std::vector<Deal>& under_way = {});

  /// Deals by these, and then keeps this run's in them. Not for a job that resumes.
  void use_lengths(Lengths& lengths);

  std::optional<Deal> next_deal();
  void note_result(int team, const Result& result);
  void note_applied(std::int64_t members);
  /// No more than so many may be finished, running or queued. Each save raises it.
  void set_most_dealt(std::int64_t members) { most_dealt_ = members; }

  bool awaits_save() const { return room() <= 0 && most_dealt_ < limits_.members; }

  /// How many members have finished, in any order. A batch that has failed does not count.
  std::int64_t finished() const { return finished_; }
  /// All members before this one have finished.
  std::int64_t finished_before() const { return finished_before_; }
  /// Whether the window is half full, or all that is wanted has finished.
  bool awaits_applying() const {
    return 2 * waiting_bytes_ > limits_.window_bytes || finished_before_ >= wanted_end_;
  }

 private:
  Deal give(int team, Batch batch);
  void note_free(int team);
  void take_out(Batch batch);
  void note_finished(Batch batch, std::int64_t bytes);
  /// How many more members may be dealt before the next save.
  std::int64_t room() const { return most_dealt_ - finished_ - in_hand_; }
  std::int64_t batch_size() const;
  /// From here on a batch has one member.
  std::int64_t start_of_last_members() const;
  std::optional<Batch> longest_left();

  Limits limits_;
  std::set<Batch> undealt_;
  std::vector<std::deque<Batch>> deals_;      // By team, oldest first.
  std::vector<std::deque<Batch>> to_resume_;  // By team, which has their states.
  std::set<int> idle_, with_one_deal_;        // None of these has a member to resume.
  std::set<int> free_to_resume_;
  struct Waiting {
    std::int64_t end, bytes;
  };
  std::map<std::int64_t, Waiting> waiting_;  // By first member.
  std::int64_t applied_, finished_before_, waiting_bytes_ = 0;
  std::int64_t wanted_end_;  // None is needed after one that has failed.
  std::int64_t finished_ = applied_, most_dealt_ = INT64_MAX;
  std::int64_t in_hand_ = 0;  // The members of `deals_`.
  std::int64_t largest_result_ = 0;
  double seconds_a_member_ = 0;
  Lengths* lengths_ = nullptr;
  std::set<std::pair<double, std::int64_t>> by_length_;  // The last members, as they were.
};

}  // namespace tessel::runtime::members
