#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A client's side of the protocol. It hands the job to a node if nobody coordinates, follows one
/// coordinator at a time, and passes on each printed line once.
class Watcher {
 public:
  struct Handlers {
    /// `saved` iterations only rise.
    std::function<void(const Event&)> on_event;
    /// The next lines, each once and in order. Call `logged` when they are safe.
    std::function<void(const std::vector<std::string>&)> on_lines;
    /// A few times a second, for a progress bar.
    std::function<void(std::int64_t iteration, std::int64_t saved)> on_progress;
    /// Once, after the last line. The nodes then exit by themselves.
    std::function<void(const Outcome&)> on_end;
    /// So many lines come before the next, but were given to a client whose log is lost.
    std::function<void(std::int64_t count)> on_lost_lines;
    /// To be synced in the job's directory before this returns.
    std::function<void(const Vote&)> on_vote;
    /// The job is running with other terms than this client's, which does not attach.
    std::function<void()> on_other_terms;
  };

  /// `memory` is what the job's directory says.
  Watcher(Messenger& messenger, JobTerms job, Attach memory, Handlers handlers);

  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  /// To be called every `kTickLength`, and once at the start.
  void tick();
  /// The log now holds so many lines in all, synced, so later checkpoints may leave them out.
  void logged(std::int64_t lines) { logged_lines_ = lines; }
  void stop();
  bool has_coordinator() const { return !followed_.coordinator.empty(); }
  /// The user agrees to give up what the present pause names. Without one, this does nothing.
  void accept_older();
  /// The job's directory says that the job has ended. Any news that is on its way comes first.
  void saw_end_mark();
  /// Workers of an earlier one have been given up. None of a later one has started.
  std::uint32_t generation() const { return vote_.generation; }
  /// To be kept in the job's directory.
  const Witness& witnessed() const { return witnessed_; }

 private:
  void introduce(const Peer& seeker, const FindCoordinator& seek);
  void appoint(const Peer& seeker);
  void answer(const Peer& from, const Invitation& invitation);
  void attach();
  void hear(Message message);
  void vote(const RequestVote& request);
  void pass_on(Event event);
  void pass_on(PrintedLines lines);
  void tell_failures();
  void lose_coordinator();
  void tick_alone();
  void end(const Outcome& outcome);

  Messenger& messenger_;
  JobTerms job_;
  Handlers handlers_;
  Witness witnessed_;
  std::int64_t next_line_, logged_lines_;
  Consent consent_;
  Vote vote_;

  // Whom it follows. Times are in ticks.
  Claim followed_;
  std::uint64_t attachments_ = 0;
  bool attaching_ = false;  // Until the last `Attach` is answered.
  int silence_ = 0;
  std::int64_t alone_for_ = 0;
  std::set<Peer> hinted_;  // Who has been asked in this tick.
  bool has_followed_ = false, has_worked_ = false;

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

  std::optional<int> stopping_for_;
  bool ended_ = false;
};

}  // namespace tessel::protocol
