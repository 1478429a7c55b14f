// A coordinator is always in one of four phases:
//
//   Preparing --> Leading --> Halting --> Ending
//
//   Preparing  gathers promises for an epoch (Paxos's first phase), until a majority has promised
//              and the tiles are there. If that takes too long, or the user stops it, it ends.
//   Leading    runs the epoch. If a holder fails or is slow, or for newcomers, it prepares again.
//   Halting    makes sure that no machine will begin another epoch.
//   Ending     tells the client how the job ended, and dismisses the nodes once it has recorded
//   that.
//
// Starting a job is the same as recovering it. A pause is a preparation that lacks something.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <variant>

#include "cluster/protocol/clients.h"
#include "cluster/protocol/crash_loops.h"
#include "cluster/protocol/leader.h"
#include "cluster/protocol/networks.h"
#include "cluster/protocol/patience.h"
#include "cluster/protocol/relays.h"
#include "cluster/protocol/salvage.h"
#include "cluster/protocol/suspects.h"
#include "cluster/protocol/trials.h"

namespace tessel::protocol {

/// The coordinator that a node followed last.
struct Predecessor {
  std::optional<std::string> failure;  // Nothing if it resigned.
  std::string machine;
  Peer hastily_dropped;  // Itself, if it was given up after a probe.
};

/// What a node brings along when it starts to coordinate.
struct Takeover {
  JobTerms job;
  Peer self;
  std::uint32_t tag = 0, term = 0;
  checkpoint::HardState hard_state;
  std::set<Peer> contacts;
  int expected = 0;  // How many nodes should soon follow it, itself included.
  std::optional<Predecessor> predecessor;
  // As far as the node has heard.
  std::int64_t iteration = 0;
  Witness saved;
  Archiving archiving;
  Needs needs;
  std::vector<double> failures_s;
  Accounts accounts;
  bool is_crowded = false;  // As in `Patience`.
};

/// Watches the nodes that follow it, gathers their promises for an epoch, and does so again after
/// each failure. Several may exist at once: at most one gets a majority, and the others pause.
class Coordinator {
 public:
  Coordinator(Relays& messenger, Takeover takeover);

  Claim claim() const;
  Invitation invitation() const { return {claim(), start_patience_.is_crowded()}; }
  bool leads() const { return leader() != nullptr; }
  Status status() const;
  /// Nothing until its followers have been told that the job is over.
  std::optional<Outcome> ended() const;
  /// Whether the job has ended for good, and no client has recorded that in good time.
  bool has_last_word() const;
  /// Nothing if a client listens, or the job is over.
  std::optional<Unheard> unheard() const;
  LastWord last_word() const;

  /// Set when its own machine holds the job back. Its node should then have it give way.
  const std::optional<Accounts>& resignation() const { return resignation_; }

  /// Ignores messages that are not meant for a coordinator.
  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  void tick();
  /// It has stood still for so long that the job may have gone on without it.
  void note_sleep();
  /// Sends its followers and clients to one with a better claim, or to nobody if it resigns.
  void give_way(const Peer& successor);

 private:
  using Ticks = std::int64_t;

  struct Preparing {
    Ticks since = 0;  // The last `Prepare`.
    std::set<Peer> unanswered;
    std::map<Peer, Promise> promises;
    Shortage shortage;
    bool ready = false;    // As in `Claim`.
    bool resting = false;  // After trouble that keeps recurring, no epoch begins for a while.
  };
  /// A new epoch that is planned for the sake of newcomers.
  struct Reseating {
    Ticks due = 0;
    std::optional<job::Point> last_save;  // When it fell due. It waits for the next.
  };
  /// A worker has crashed, and the lines that come before that are not all out.
  struct Crash {
    std::string what;
    std::int64_t after_line = -1;
    Ticks idle_for = 0;  // Since the last line, with no worker at work.
  };
  /// A disk that the epoch needs has failed, and the epoch ends as soon as that would lose no
  /// checkpoint.
  struct Ailment {
    std::string what;
    Ticks since = 0;
    bool is_told = false;
  };
  /// A save that is made for the sake of holders that are leaving.
  struct Handover {
    Ticks since = 0;
    std::optional<job::Point> last_save;
  };
  struct Leading {
    Leading(Messenger& messenger, Clients& clients, const JobTerms& job, Archiving& archiving,
            Pacer& pacer, Choice choice, Ticks now)
        : leader(messenger, clients, job, archiving, pacer, std::move(choice), now), since(now) {}
    Leader leader;
    Muster muster;
    Ticks since, stalled_for = 0;
    std::optional<Ticks> start_took;      // Until the first iteration was complete.
    std::deque<std::int64_t> iterations;  // At each of the last few reckonings.
    double best_rate = 0;                 // Over those, in iterations a second.
    std::map<Peer, float> reckoned_s;     // The age of each machine's last reading.
    std::map<Peer, float> slow_link_s;    // And of the last in which its network was slow.
    std::optional<Crash> crash;
    std::optional<Ailment> ailment;
    std::optional<Handover> handover;
    std::optional<job::ClosingLines> closing_lines;
    job::Summary profile;
    bool stopping = false;
    double written_bytes = 0;  // By the holders. It is kept up only in a stop.
    bool has_named_a_hang = false;
    bool followers_changed = true;  // Since the newcomers were last reviewed.
    std::optional<Reseating> reseating;
  };
  struct Halting {
    Outcome outcome;
    std::set<Peer> unanswered, holders;  // The latter are those that have not halted.
    Muster answers;
    bool ends_an_epoch = false;  // Otherwise it is a stop between two.
    std::vector<std::pair<checkpoint::Configuration, std::size_t>>
        halted;                           // Of each configuration.
    std::optional<std::int64_t> ceiling;  // For the outcome, once enough have halted.
    Ticks waited = 0;
    std::optional<Salvage> salvage;  // It follows the halt.
  };
  struct Ending {
    Outcome outcome;
    Ticks lingered = 0;
    bool dismissed = false;
  };

  /// How far the job had come when the nodes began to follow this coordinator.
  enum class Occasion {
    first_start,
    restart,     // A client has started the job's nodes again.
    succession,  // Another coordinator was lost, or has resigned.
    recovery,    // It has led an epoch itself.
  };
  struct Arrivals {
    int expected = 0;
    Ticks last = 0;
    Ticks last_of_first_wave = 0;  // Before any epoch or pause. It shows how slowly machines start.
    std::map<Peer, Ticks> refusals;  // When each node last said that it follows another.
  };
  /// It lasts through attempts to go on, until the workers compute.
  struct Pause {
    Event event;
    Ticks since = 0;
  };
  /// Signs that its own machine does not get all that is sent to it, since the job last got
  /// further.
  struct Deafness {
    std::set<Peer> silenced;    // Holders that it has given up for their silence.
    int signs = 0;              // Stalls, and returns of those holders.
    bool is_ruled_out = false;  // Another coordinator has resigned already, to no avail.
  };
  struct Follower {
    NodeProfile profile;
    int silence = 0;
    bool is_unanswered = false;  // Another machine cannot reach it either.
    HeartbeatReply reply;
    Ticks last_reading = 0;  // Of its health, which it sends even if it hears nothing.
    Ticks last_heartbeat = 0;
    bool joining = false;     // It may not be counted on until a new epoch has saved.
    std::string unfit;        // Why it is left out of epochs, such as a full disk, if it is.
    bool pardonable = false;  // It may be fit after all, so try it before pausing.
    int troubles = 0;         // That it has reported since the job last got further.
    int blame = 0;            // How many broken links it has been an end of.
    int suspicion = 0;        // That it is broken, or its link to the workers' network.
    bool is_named_as_small = false;
  };

  // Each is null in the other phases.
  Preparing* preparing() { return std::get_if<Preparing>(&phase_); }
  Leading* leading() { return std::get_if<Leading>(&phase_); }
  Halting* halting() { return std::get_if<Halting>(&phase_); }
  Ending* ending() { return std::get_if<Ending>(&phase_); }
  const Leader* leader() const;
  bool is_over() const {
    return std::holds_alternative<Halting>(phase_) || std::holds_alternative<Ending>(phase_);
  }

  // coordinator.cpp: followers and clients, in any phase.
  void enrol(const Peer& peer, Join join);
  void note(Memory memory);
  bool is_overtaken(const Memory& memory) const;
  void note_archive(std::vector<CheckpointId> archived);
  void attach(const Peer& client, const Attach& attach);
  void hear(const Peer& peer, Follower& follower, Message message);
  void drop(const Peer& peer, const std::string& why);
  /// To each follower that has had none for `least_gap`, and to the clients.
  void heartbeat(Ticks least_gap = 0);
  Heartbeat make_heartbeat() const;
  void invite(const Guests& guests, const Peer& usher);
  void invite_contacts();

  // silence.cpp
  int patience_of_probes() const;
  void tend_patience();
  void watch_for_silence();
  std::set<Peer> lookouts_for(const Peer& silent) const;
  void note_unanswered(const Peer& silent);

  // preparing.cpp
  void prepare_anew();  // From another phase.
  void prepare();
  void ask_for_promise(Preparing& phase, const Peer& peer);
  void hear(Preparing& phase, const Peer& peer, Message message);
  void tick(Preparing& phase);
  Ticks patience_with_arrivals() const;
  bool has_waited_enough(const Preparing& phase) const;
  bool expects_absentees() const;
  bool may_lack_a_save() const;
  Circumstances circumstances() const;
  /// What it lacks to take a holder's place, or nothing.
  std::string shortfall_of(const Follower& follower) const;
  void watch_spares(const Leading& phase);
  int suspicion_of(const Follower& follower) const;
  std::vector<Candidate> candidates_of(const Preparing& phase) const;
  void try_to_lead(Preparing& phase, bool client_agrees = false);
  bool pardon(const Preparing& phase);
  Ticks patience_before_pause(const Preparing& phase) const;
  void tend_pause(Preparing& phase);
  void pause(const std::string& reason, std::optional<std::int64_t> at_stake = {});
  void retry(Preparing& phase);

  // leading.cpp
  void lead(Choice choice);
  void hear(Leading& phase, const Peer& peer, Message message);
  void tick(Leading& phase);
  void warn_of_earlier_copies(const Choice& choice);
  void note_iteration(Leading& phase, std::int64_t reached);
  void note_progress(Leading& phase);
  void forget_failures(const Leader& leader);
  void watch_for_stall(Leading& phase);
  void note_wait(Waits& waits, const Peer& waiter, const std::vector<int>& ranks) const;
  void suspect(const Waits& waits);
  void suspect_most(Follower& suspect);
  void handle(Leading& phase, Follower& follower, const Fault& fault);
  void fail_if_crashed(Leading& phase);
  void fail_if_copies_are_kept(Leading& phase);
  std::int64_t reached_by_all(const Leading& phase) const;
  bool have_disks_worked(Leading& phase) const;
  bool are_all_idle(const Leading& phase) const;
  std::string cut_between(Follower& accuser, Follower& accused);
  void lose(Leading& phase, const Peer& peer, const std::string& what);
  bool lose_spare(Leading& phase, const Peer& peer, const std::string& what);
  void fail(Fault::Kind kind, const std::string& what);
  void end_epoch(const std::string& what);

  // ending.cpp
  void stop();
  void halt_and_stop();
  void finish(Outcome outcome);
  void hear(Halting& phase, const Peer& peer, const Message& message);
  void tick(Halting& phase);
  /// Announces the outcome, once the archive has all that it can get.
  void conclude(Halting& phase);
  bool is_record_final();
  bool has_latest_record() const;
  bool confirms_stop(const Halting& phase) const;
  void announce(Outcome outcome);
  bool needs_these_disks(const Outcome& outcome) const;
  void tick(Ending& phase);
  void dismiss();

  // newcomers.cpp
  void admit_newcomers(Leading& phase);
  void review_newcomers(Leading& phase);
  Ticks delay_of_reseating(const Leading& phase);

  // draining.cpp
  void note_notice(Follower& follower);
  void drain();
  void hand_over(Leading& phase, const std::vector<Peer>& leavers);
  void let_go(const std::vector<Peer>& leavers);

  // tuning.cpp
  void take_changes(const job::Changes& clients);
  job::Changes place_changes(job::Changes inherited, job::Point origin) const;
  bool has_change_to_place() const;

  // swapping.cpp
  void watch_for_hangs(Leading& phase);
  void watch_for_a_sleeper(Leading& phase);
  void keep_accounts(Leading& phase);
  std::optional<Slowness> judge(const Baseline& baseline, const Follower& follower) const;
  /// Enters its latest reading in its account. Returns whether that was a charge.
  bool reckon(Leading& phase, const Follower& follower, const Baseline& baseline,
              const std::optional<Slowness>& found, double unavoidable);
  bool can_do_without(const Follower& slow, int suspicion) const;
  void name_if_lossy(const Follower& follower, const char* outlook);
  void name_straggler(const Follower& follower, const char* outlook);
  bool swap_if_it_pays(Leading& phase, const Follower& follower, double usual_s, double rate);
  void relieve_if_it_pays(Leading& phase, const Follower& follower);
  void resign_if_deaf();
  void pause_if_deaf();

  Relays& messenger_;
  JobTerms job_;  // Its `changes` are those of the last epoch that was led here.
  const Peer self_;
  std::variant<Preparing, Leading, Halting, Ending> phase_;
  Ticks now_ = 0;

  std::uint32_t term_;
  Epoch epoch_;  // Being prepared, or led.
  std::uint32_t highest_promised_;
  std::optional<Record> record_;  // The latest that it knows of.
  Epoch accepted_by_client_;
  std::optional<CheckpointId> ceiling_;  // As in the last client's `Memory`.
  Muster muster_;                        // Likewise, unless that client knows of a later epoch.

  job::Changes asked_changes_;  // As the last client had them when it attached.

  std::map<Peer, Follower> followers_;
  std::set<Peer> contacts_, stoppers_;
  Clients clients_;
  Occasion occasion_;
  Arrivals arrivals_;

  // What outlasts an epoch.
  std::int64_t iteration_ = 0;
  job::Point furthest_saved_;
  Patience start_patience_;
  std::string last_caveat_;  // Of any epoch so far.
  NetworkChoice network_;
  Archiving archiving_;
  Needs needs_;
  Pacer pacer_;
  CrashLoopDetector crash_loops_;
  Accounts accounts_;
  Trials trials_;
  std::set<std::pair<std::string, Resource>> named_stragglers_;
  Deafness deafness_;
  std::set<Peer> hastily_dropped_;  // After a probe.
  std::set<std::string> lines_slept_on_;
  std::optional<Ticks> last_loss_;        // Of a machine.
  bool had_caveat_ = false;               // The last epoch had both copies in one domain.
  std::optional<Ticks> last_start_took_;  // In the last epoch that completed an iteration.
  std::optional<Accounts> resignation_;
  int swaps_for_hangs_ = 0;
  int reseatings_in_a_row_ = 0;
  Ticks last_reseating_ = 0;
  std::set<CheckpointId> damaged_;
  Consent consent_;
  Ticks consent_since_ = 0;
  std::optional<Ticks> stopping_since_;  // From then on it leads no new epoch.
  std::optional<Ticks> last_notice_;     // While some follower may be leaving.
  std::optional<Pause> pause_;
  std::optional<Ticks> woken_;
  Ticks paused_for_ = 0;  // In all, since the job last got further.
};

}  // namespace tessel::protocol
