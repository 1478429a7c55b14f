#pragma once

#include <deque>

#include "runtime/members/dealer.h"
#include "runtime/members/runner.h"
#include "runtime/members/save_watch.h"

namespace tessel::runtime::members {

/// This member is under way, and its team holds its state at this point of its own.
struct Reached {
  std::int64_t member = 0;
  job::Point point;
  int leader = 0;
  bool operator==(const Reached&) const = default;
  TESSEL_FIELDS(member, point, leader)
};

/// What rank 0 tells all workers, down a tree. All get the same bulletins in the same order.
struct Bulletin {
  std::vector<Report> reports;
  std::map<std::int64_t, Reached> under_way;  // By member.
  bool asks_for_save = false;
  TESSEL_FIELDS(reports, under_way, asks_for_save)
};

/// All the messages of one run of an `each`, on one worker. They move whenever that waits for
/// anything, so members are dealt during a save or a write too.
class Post final : transport::Errand {
 public:
  /// Collective. Only rank 0 has a `dealer`. The `paused` members go on here, and so many
  /// others have `finished`.
  Post(Worker& worker, Runner& runner, std::shared_ptr<const Terms> terms,
       std::optional<Dealer> dealer, const std::vector<Paused>& paused, std::int64_t finished);
  Post(const Post&) = delete;
  ~Post();

  Bulletin await_bulletin();
  /// Once for each report of each bulletin.
  Parcels await_parcels(const Report& report);
  void note_applied(std::int64_t members);
  /// The job has taken a snapshot of `paused`, and of so many finished members.
  void note_snapshot(std::int64_t finished);
  /// Its last snapshot is the one that a bulletin has asked for.
  void note_answer();
  /// Waits until its last snapshot is saved.
  void await_save();
  /// Members' questions about files wait while the job writes one.
  void set_writing(bool is_writing) { is_writing_ = is_writing; }

  /// The latest state of each of this worker's members, until its parcels have been awaited. If a
  /// team has several workers, it is the latest that a bulletin has named, so all save the same.
  const std::map<std::int64_t, Paused>& paused() const { return paused_; }

 private:
  struct Dealt {
    Batch batch;
    bool is_second = false;
    TESSEL_FIELDS(batch, is_second)
  };
  struct RowsWanted {
    std::int64_t first = 0;  // Of the batch.
    int tile = 0;
    Rows rows;  // Without the bytes.
    TESSEL_FIELDS(first, tile, rows)
  };
  struct RowsSent {
    std::int64_t first = 0;
    Rows rows;
    TESSEL_FIELDS(first, rows)
  };
  struct ParcelsSent {
    std::int64_t first = 0;
    Parcels parcels;
    TESSEL_FIELDS(first, parcels)
  };
  struct Reported {
    Report report;
    bool ends_task = true;
    double seconds = 0;
    std::int64_t bytes = 0;
    bool may_be_refused = false;
    TESSEL_FIELDS(report, ends_task, seconds, bytes, may_be_refused)
  };
  struct SaveWanted {
    TESSEL_NO_FIELDS
  };
  using Message = std::variant<Dealt, RowsWanted, RowsSent, ParcelsSent, Reported, Reached,
                               SaveWanted, Bulletin, Question, Answer>;
  struct Pending {
    Task task;
    std::size_t parts = 0;   // It starts once it has so many Rows.
    bool has_begun = false;  // Or goes on, since the runner has asked for them.
  };

  bool advance() override;
  void reach_network() override {}
  /// Returns its size.
  std::size_t send(Rank to, const Message& message);

  void on(Rank from, Dealt dealt);
  void on(Rank from, RowsWanted wanted);
  void on(Rank from, RowsSent sent);
  void on(Rank from, ParcelsSent sent);
  void on(Rank from, Reported reported);
  void on(Rank from, Reached reached);
  void on(Rank /*from*/, SaveWanted /*wanted*/) { is_save_wanted_ = true; }
  void on(Rank from, Bulletin bulletin);
  void on(Rank from, Question question);
  void on(Rank from, Answer answer);

  void on(Finished finished);
  void on(Paused paused);
  void on(Question question);
  void on(RowsNeeded needed);
  static void on(const std::exception_ptr& thrown) { std::rethrow_exception(thrown); }

  /// Returns how many parts will come.
  std::size_t ask_for_rows(std::int64_t first, std::size_t array, const dense::Box& box);
  void adopt_state(const Reached& reached);
  /// Returns the size of the largest message.
  std::size_t send_parcels(std::int64_t first, Parcels parcels);
  void start_tasks();
  void tell_of_progress();
  /// For `tessel status`. A waiting worker comes by at least ten times a second.
  void show_progress();
  bool answer_questions();
  /// Lets members go further if more is saved. Returns whether anything has changed.
  bool look_for_save();
  void limit_dealer();
  bool should_ask_for_save() const;
  void deal();

  Worker& worker_;
  transport::Endpoint& endpoint_;
  /// Null in an inner loop.
  job::Whereabouts* const shown_ = worker_.member_files ? nullptr : worker_.host.whereabouts();
  const transport::Tag tag_;
  Runner& runner_;
  std::shared_ptr<const Terms> terms_;
  const Teams teams_;
  const Rank leader_;  // Of this worker's team, or -1.
  std::int64_t group_, applied_ = -1;
  bool has_changed_ = true;  // Otherwise than by a message.

  std::deque<Pending> pending_;
  std::map<std::int64_t, Paused> paused_;
  /// States that no bulletin has named yet, by member.
  std::map<std::int64_t, std::map<job::Point, Paused>> unannounced_;
  SaveWatch saves_;
  std::set<std::int64_t>
      handed_over_;  // Batches whose reports have yet to come back, by first member.
  Reached told_{-1};
  std::deque<Bulletin> bulletins_;
  std::map<std::pair<std::int64_t, Rank>, Parcels> parcels_;  // By first member and sender.

  // Rank 0's.
  std::optional<Dealer> dealer_;
  Bulletin next_bulletin_;
  std::int64_t announced_before_ = 0;  // All these members are in bulletins.
  std::set<std::int64_t> refusable_;   // Later ones that may fail when they are applied.
  std::int64_t announced_ = 0;         // How many are in bulletins.
  std::vector<std::pair<Rank, Question>> questions_;
  bool is_writing_ = false;
  // It asks for one save at a time, which serves all the members that have wanted one by then.
  bool is_save_wanted_ = false, has_asked_ = false;
  std::optional<job::Point> answer_;
  std::int64_t finished_when_asked_ = 0;
};

}  // namespace tessel::runtime::members
