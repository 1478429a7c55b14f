#pragma once

#include <memory>
#include <set>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/lookout.h"
#include "cluster/protocol/member.h"
#include "cluster/protocol/ushering.h"

namespace tessel::protocol {

/// The whole protocol of one node. It finds a coordinator to follow or becomes one, and hands each
/// message to its `Member` or its `Coordinator`. It does no I/O, so the simulator drives it too.
///
/// When a coordinator is lost, the machines of its epoch take over unelected, one after another,
/// until one calls the rest. So two may coordinate for a while, which is safe, because only
/// promises from a majority let an epoch begin.
class Machine {
 public:
  /// `tag` is drawn at random. It gives up after `patience_s` without a coordinator.
  Machine(World world, NodeProfile profile, checkpoint::HardState hard_state,
          std::optional<UnheardStop> earlier_stop, std::uint32_t tag, std::int64_t patience_s);

  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  /// To be called every `kTickLength`, and once at the start.
  void tick();
  /// To be called before anything else, if no tick has come for `ticks::sleep`.
  void note_sleep();
  /// Asks for the job to be saved and stopped.
  void stop_job();
  /// This machine is about to be taken away. It ends as soon as the job can spare it.
  void give_notice();
  /// The user must be told this of the machine, by this coordinator or the next.
  void add_caveat(const std::string& text);
  /// The job's directory says that a coordinator has dismissed its nodes. That may be an old one.
  void saw_dismissal(const Outcome& outcome);

  Member& member() { return member_; }
  /// Once this is set, the node should flush its messages and exit.
  const std::optional<Outcome>& ended() const;
  /// For a node that must leave now, whoever is still behind it.
  void stop_lingering() { lingering_ = 0; }
  /// If it has ended so, the node should keep this for its machine's next.
  std::optional<UnheardStop> unheard_stop() const;
  /// It coordinates, and an epoch is at work.
  bool leads() const { return coordinator_ && coordinator_->leads(); }
  bool coordinates() const { return coordinator_ != nullptr; }
  /// How many nodes follow the other that this one follows, or 0 if it has heard none lately.
  int company() const { return coordinator_ || !is_in_touch() ? 0 : company_; }
  /// Null unless this node coordinates.
  const Coordinator* coordinator() const { return coordinator_.get(); }

 private:
  bool is_in_touch() const {
    return !followed_.coordinator.empty() && (silence_ < ticks::recent || patience_.is_crowded());
  }
  void take(const Peer& from, Message message);
  void answer(const Peer& from, const Invitation& invitation);
  void follow(const Claim& claim);
  void obey(Message message);
  void hear(const Heartbeat& heartbeat);
  void take_hint(const Peer& from, const Redirect& hint);
  void redirect(const Peer& asker);
  /// Whether the epoch's deputies may give its coordinator up, if a lookout agrees.
  bool is_coordinator_overdue() const;
  bool is_deputy(const Peer& peer) const;
  void ask_lookouts();
  void anticipate_probes();
  void lose_coordinator(const std::string& why);
  void await_successor(Predecessor predecessor);
  void give_way(const Peer& successor);
  void resign();
  bool has_served_its_notice();
  void seek();
  void coordinate(JobTerms job, std::uint32_t term);
  const JobTerms* job() const;

  Relays relays_;
  World world_;  // Its messenger is `relays_`.
  NodeProfile profile_;
  std::uint32_t tag_;
  StoreId last_named_;  // Of the names that it gives to new stores when it coordinates.
  std::int64_t patience_s_;
  Member member_;
  Lookout lookout_{world_.messenger};
  Ushering ushering_{world_.messenger};
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Outcome> ended_;
  std::optional<UnheardStop> earlier_stop_;
  std::string client_;  // As in `UnheardStop`.

  Claim followed_;  // Its own, if it coordinates. Nobody's while it has no coordinator.
  Heartbeat last_heartbeat_;
  bool joining_ = false;  // Until the first heartbeat.
  Patience patience_;
  int silence_ = 0, company_ = 0;
  std::int64_t alone_for_ = 0;
  std::set<Peer> hinted_;   // Who has been asked in this tick.
  std::set<Peer> seekers_;  // Who asked lately in vain. One may outrun the client's `SubmitJob`.
  std::optional<JobTerms> handed_job_;  // From a client.

  std::optional<Predecessor> predecessor_;
  Peer last_followed_;
  int turn_ = 0,
      until_candidacy_ = 0;  // Its place in the line of succession, and the ticks to wait.
  bool stopping_ = false;
  int since_notice_ = 0;
  /// A relay that exits may lose the `End` that it has just passed on. So it waits for the others
  /// to go first, for at most so many more ticks.
  int lingering_ = 0;
};

}  // namespace tessel::protocol
