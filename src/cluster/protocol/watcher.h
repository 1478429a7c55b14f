#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/job/inputs.h"
#include "cluster/protocol/diary.h"
#include "cluster/protocol/patience.h"

namespace tessel::protocol {

/// A client's side of the protocol. It hands the job to a node if nobody coordinates, follows one
/// coordinator at a time, and passes on each printed line once. Events and votes wait in its
/// `Diary` until what they rest on is synced.
class Watcher {
 public:
  struct Handlers {
    /// `saved` iterations only rise, unless the user has given one up.
    std::function<void(const Event&)> on_event;
    /// The next lines, each once and in order. Call `logged` when they are safe.
    std::function<void(const std::vector<std::string>&)> on_lines;
    /// A few times a second, for a progress bar.
    std::function<void(std::int64_t iteration, std::int64_t saved)> on_progress;
    /// Once, after the last line. The nodes then exit by themselves.
    std::function<void(const Outcome&)> on_end;
    /// So many lines come before the next, but were given to a client whose log is lost.
    std::function<void(std::int64_t count)> on_lost_lines;
    /// Syncs the log and the outcome, before the nodes may clear their disks. If it says that it
    /// could not, it is called again each second.
    std::function<bool(const Outcome&)> record_end;
    /// The job is running with other terms than this client's, which does not attach.
    std::function<void()> on_other_terms;
    /// Inputs that the job has read, ahead of the lines that rest on them. If it gives a reason to
    /// refuse the job, no more lines are passed on, and the job is stopped and ends with that.
    std::function<std::optional<std::string>(const std::vector<job::Input>&)> on_inputs;
    /// Writes that the job has made. They may be repeated, and are not saved yet.
    std::function<void(const std::vector<job::Output>&)> on_outputs;
    /// Syncs a change that has been placed or applied. If it cannot, it refuses as `on_inputs`
    /// does.
    std::function<std::optional<std::string>(std::size_t number, const job::Change&)> on_change;
    /// The checkpoint holds these changes. Makes the job's list begin with them, syncs it and
    /// returns it. If it returns nothing, it is called again.
    std::function<std::optional<job::Changes>(const job::Changes&)> on_recalled;
    std::function<void(const job::HeldWrites&)> on_held = [](const job::HeldWrites&) {};
    /// The job has repeated the last lines of the log, from number `first` on. They are fewer than
    /// the log's if it has then finished. If they differ, this refuses as `on_inputs` does.
    std::function<std::optional<std::string>(std::int64_t first, const std::vector<std::string>&)>
        on_replayed;
    /// The coordinator has sent its nodes away, after this client has recorded the end.
    std::function<void(const Outcome&)> on_dismissal = [](const Outcome&) {};
  };

  /// What earlier clients have passed on. One may have died between syncing a save and telling it.
  struct Told {
    std::int64_t logged_lines = 0, saved = 0;
    /// The lives of those that have died, if this one takes their place without the user's asking.
    /// It then owes the job any stop that they have missed.
    std::set<std::string> replaced;
    job::Place frontier;  // Beyond every line that was shown, and every write that was published.
  };

  /// `memory` and `told` are what the job's directory says.
  Watcher(Messenger& messenger, ClientDisk& client_disk, JobTerms job, const Memory& memory,
          Told told, Consent consent, Handlers handlers);

  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  /// To be called every `kTickLength`, and once at the start.
  void tick();
  /// The log now holds so many lines in all, synced, so later checkpoints may leave them out.
  void logged(std::int64_t lines) { logged_lines_ = lines; }
  /// It is repeated to each coordinator, until one confirms it or none can be found.
  void stop();
  bool has_coordinator() const { return !followed_.coordinator.empty(); }
  /// Whether it has heard of an epoch, and how many nodes followed its coordinator when last heard.
  bool has_worked() const { return has_worked_; }
  int followers() const { return followers_; }
  /// Whether the job is stopping, or has ended and that is being recorded.
  bool expects_end() const { return ending_ || (has_coordinator() && is_job_stopping_); }
  /// The user agrees to give up what the present pause names. Without one, this does nothing.
  void accept_older();
  /// The user lets the job shrink. See `JobTerms::may_shrink`.
  void allow_resize();
  /// For `record_end`: the job will need its last checkpoint again.
  void keep_checkpoint() { ending_.value().is_whole = false; }
  /// The user has asked for one more.
  void add_change(job::Change change);
  std::size_t changes() const { return job_.changes.size(); }
  /// The job's directory says that the job has ended. Any news that is on its way comes first.
  void saw_end_mark();
  /// Whether it is out of touch with any running job, so that `saw_last_word` would be heeded.
  bool wants_last_word() const;
  /// That has appeared in the job's directory since this client started.
  void saw_last_word(LastWord word);
  job::Point last_save() const { return diary_.latest().witnessed.point(); }
  /// Workers of an earlier one have been given up.
  std::uint32_t generation() const { return diary_.latest().witnessed.generation; }

 private:
  void introduce(const Peer& seeker, const FindCoordinator& seek);
  void appoint(const Peer& seeker);
  void answer(const Peer& from, const Invitation& invitation);
  bool heed_notes();
  void attach();
  void look_at_archive();
  void hear(const Heartbeat& heartbeat);
  void witness(const Witness& saved);
  void tell_saved();
  void tell(Event event);
  void warn(const std::string& text);
  void hear(Message message);
  /// A change that has no place yet must fall after all that has been passed on.
  void put_off_changes();
  void recall(const job::Changes& made);
  void vote(const RequestVote& request);
  void pass_on(Event event);
  void pass_on(PrintedLines lines);
  void pass_on(const job::Changes& changes);
  void note_repeated(const PrintedLines& lines);
  void compare_replay();
  void tell_failures();
  void lose_coordinator();
  void note_succession(const Peer& coordinator);
  void tick_alone();
  void end(Outcome outcome);
  void record_end();
  void tick_ending();
  void answer_end(bool is_recorded);
  void leave();

  Messenger& messenger_;
  JobTerms job_;
  Handlers handlers_;
  ClientDisk& client_disk_;
  Diary diary_;
  std::int64_t next_line_, logged_lines_, told_saved_;
  PrintedLines replay_;             // Repeated lines, which have not yet caught up with the log.
  std::int64_t beyond_writes_ = 0;  // The first iteration that ends after all that it has heard of.
  job::Place frontier_;             // Of what earlier clients have passed on.
  std::set<std::string> replaced_;
  Consent consent_;

  // Consent takes the best checkpoint that is left, so it waits for a fresh look at the archive.
  struct Look {
    bool is_known = false, is_wanted = false, is_under_way = false;
    int age = 0;  // Of the one under way, or since the last failed.
  } look_;

  // Whom it follows. Times are in ticks.
  Claim followed_;
  std::uint64_t attachments_ = 0;
  bool attaching_ = false;                      // Until the last `Attach` is answered.
  std::map<Peer, std::uint64_t> last_serials_;  // Of each coordinator's events.
  Patience patience_;
  int silence_ = 0, followers_ = 0;
  std::int64_t alone_for_ = 0;
  std::uint64_t inputs_heard_ = 0;  // Since it attached.
  std::set<Peer> hinted_;           // Who has been asked in this tick.
  bool has_followed_ = false, has_worked_ = false;
  bool is_appointing_ = false;  // Until it attaches. The coordinator knows of no save before.
  bool has_accepted_ = false;   // Any epoch, in this client's life.
  bool has_met_job_ = false;    // Some node has had it, so it may be running.

  // A first coordinator may reach the client but not the other nodes. They then keep asking.
  std::map<Peer, int> vain_seeks_;  // How often each has.
  int strays_ = 0;                  // How many have done so for seconds.
  Peer deposed_;                    // Who was replaced for that reason.

  // What the user has been told, since each new coordinator says it again.
  std::set<std::string> notices_;
  std::string pause_reason_, last_failure_;
  std::optional<std::int64_t> at_stake_;
  std::vector<Event> failures_;  // Not yet passed on.
  bool awaits_start_ = false;

  // Each coordinator counts failures and pauses afresh, so only a client sees that none lasts.
  struct Successions {
    Peer last;
    std::int64_t saved = 0;  // While these were counted.
    int count = 0;
    std::int64_t since_last = 0, paused_for = 0;
  } successions_;

  std::optional<int> stopping_for_;
  bool is_job_stopping_ = false;        // Whoever has asked for that.
  std::optional<std::string> refusal_;  // Of an input, a change or a line.

  struct Ending {
    enum class Stage { remembering, recording, answered, over };
    Outcome outcome;
    bool is_whole = true;  // The log has all the lines.
    Stage stage = Stage::remembering;
    std::int64_t waited = 0;
  };
  std::optional<Ending> ending_;  // From then on it helps no epoch.
};

}  // namespace tessel::protocol
