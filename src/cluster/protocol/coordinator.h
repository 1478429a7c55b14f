#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/protocol/audience.h"
#include "cluster/protocol/conductor.h"
#include "cluster/protocol/setbacks.h"
#include "cluster/protocol/suspects.h"

namespace tessel::protocol {

/// What a node brings along when it starts to coordinate.
struct Mandate {
  JobTerms job;
  Peer self;
  std::uint32_t tag = 0, term = 0;
  checkpoint::Pledge pledge;
  std::set<Peer> contacts;
  int expected = 0;  // How many nodes should soon follow it, itself included.
  /// If it succeeds another: what became of that one, and how far the job had come.
  std::string succession;
  std::int64_t iteration = 0, saved = 0;
};

/// Watches the nodes that follow it, gathers them for an epoch, and does so again after each
/// failure. Several may exist at once: at most one gets a majority, and the others pause.
class Coordinator {
 public:
  Coordinator(Post& post, Mandate mandate);

  Claim claim() const;
  const JobTerms& job() const { return job_; }
  /// Set once its followers have been told that the job is over.
  const std::optional<Outcome>& ended() const { return ended_; }

  /// Ignores messages that are not meant for a coordinator.
  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  void tick();
  /// Sends its followers and clients to one with a better claim.
  void give_way(const Peer& successor);

 private:
  struct Follower {
    Profile profile;
    int silence = 0;
    Pulse pulse;
    std::optional<Promise> promise;  // Of `epoch_`.
    bool answered = false;           // By a promise or by a fault.
    std::string unfit;
    bool pardonable = false;  // The job has run since it was found unfit, so try it if need be.
    int troubles = 0;         // That it has reported since the job last got further.
    int blame = 0;            // How many broken links it has been an end of.
    int suspicion = 0;        // See `Candidate`.
  };

  // coordinator.cpp: followers and clients.
  void enrol(const Peer& peer, Join join);
  void attach(const Peer& client, const Attach& attach);
  void hear(const Peer& peer, Follower& follower, Message message);
  void drop(const Peer& peer, const std::string& why);
  void beat();
  Beat make_beat() const;
  void call_contacts();
  Status status() const;
  void stop();
  void finish(Outcome outcome);
  void dismiss();

  // recovery.cpp: from one epoch to the next.
  void gather();
  void invite(const Peer& peer);
  void try_to_begin();
  bool is_new() const { return appointed_ && !has_record_ && audience_.saved() == 0; }
  bool pardon();
  std::int64_t patience_before_pause() const;
  void tick_gathering();
  void pause(const std::string& reason);
  Event pause_event() const;
  void note_iteration(std::int64_t reached);
  void note_progress();
  void watch_for_stall();
  void note_wait(Waits& waits, const Peer& waiter, const std::vector<int>& ranks) const;
  void suspect(const Waits& waits);
  void handle(Follower& follower, const Fault& fault);
  std::string cut_between(Follower& accuser, Follower& accused);
  void fail(Fault::Kind kind, const std::string& what);
  void end_epoch(const std::string& what);

  Post& post_;
  JobTerms job_;
  Peer self_;
  std::uint32_t term_;
  Epoch epoch_;  // Being gathered for, or running.
  std::uint32_t highest_promised_;
  bool has_record_;  // It knows of an epoch that has begun.
  std::map<Peer, Follower> followers_;
  std::set<Peer> contacts_, stoppers_;
  Audience audience_;
  std::optional<Conductor> conductor_;
  std::int64_t now_ = 0;

  int expected_, unanswered_ = 0;
  bool appointed_, has_worked_ = false, warned_ = false;
  Consent consent_;
  std::int64_t consent_since_ = 0, first_wave_ = 0;
  std::int64_t last_arrival_ = 0, gathering_since_ = 0;
  std::set<CheckpointId> damaged_;
  Shortage shortage_;
  std::string hold_;  // While `hold_` has a reason, no epoch begins.
  std::string pause_reason_;
  std::int64_t pause_since_ = 0;
  std::int64_t paused_for_ = 0;

  std::int64_t iteration_ = 0, furthest_saved_ = 0;
  int stalled_for_ = 0;
  Setbacks setbacks_;

  bool stopping_ = false;
  std::optional<Outcome> ending_, ended_;
  int lingered_ = 0;
};

}  // namespace tessel::protocol
