#include "cluster/protocol/leader.h"

#include "base/show_bytes.h"
#include "cluster/protocol/orders.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Leader::Leader(Messenger& messenger, Clients& clients, const JobTerms& job, Archiving& archiving,
               Pacer& pacer, Choice choice, std::int64_t now)
    : messenger_(messenger),
      clients_(clients),
      job_(job),
      archiving_(archiving),
      pacer_(pacer),
      now_(now),
      choice_(std::move(choice)),
      replicator_(messenger, job, choice_),
      proposed_(choice_.record.version()) {
  for (const auto& [number, seat] : roster().seats) seat_of_[seat.peer] = number;
  reports_ = ReportMerger(roster().children_of(kRootSeat).size());
}

void Leader::order(decltype(Order::what) what) {
  pass_down(messenger_, roster(), kRootSeat, {roster().epoch, std::move(what)});
}

void Leader::hear(const Peer& child, Report report) {
  if (report.epoch != roster().epoch || !has_seat(child)) return;
  if (roster().is_spare(seat_of(child))) return hear_spare(child, std::move(report));
  std::optional<Report> all = reports_.add(seat_of_[child], std::move(report));
  if (!all) return;
  switch (all->stage) {
    case Milestone::accepted:
      replicator_.hear_holders(all->version);
      if (all->version.revision == 0) acceptance_ = std::move(all);
      return go_on_if_chosen();
    case Milestone::listening:
      return introduce(std::move(all->workers));
    case Milestone::running:
      running_ = true;
      if (origin().is_start() || saved_) announce_computing();
      return;
    case Milestone::stored:
      return hear_stored(kRootSeat, std::move(*all));
    case Milestone::recorded:
      acceptance_ = std::move(all);
      return go_on_if_chosen();
    case Milestone::held:
      return retime(*all);
    case Milestone::archived:
      if (!archival_ || archival_->point != all->point) return;  // A stop has overtaken it.
      archival_->error = std::move(all->archive_error);
      note_archived();
      return go_on_if_chosen();
    case Milestone::guarding:
      return;
  }
}

void Leader::hear_spare(const Peer& spare, Report report) {
  if (report.stage == Milestone::stored) return hear_stored(seat_of(spare), std::move(report));
  if (report.stage == Milestone::guarding) {
    is_relief_ready_ |= coming_relief_ && coming_relief_->contact.peer == spare;
    return;
  }
  replicator_.hear_spare(spare, report.version);
  go_on_if_chosen();
}

void Leader::hear_stored(int seat, Report report) {
  const std::optional<Report> all = copies_.add(seat, std::move(report));
  if (!all) return;
  pace_ = all->pace;
  if (all->point > origin().point()) needs_ = all->needs;
  if (!saved_ && origin().is_start()) announce(all->needs);
  if (!last_commit_) commit(all->point);
}

void Leader::relieve(int seat, const Peer& spare) {
  const int ward = roster().seats.at(seat).ward;
  coming_relief_ = {seat, ward, seat_of(spare), roster().seats.at(seat_of(spare))};
  is_relief_ready_ = false;
  messenger_.send(spare,
                  Order{roster().epoch, Guard{roster().seats.at(ward), roster().tiles_of(ward)}});
}

int Leader::partner_of(int seat) const {
  return stand_ins_.contains(seat) ? stand_ins_.at(seat) : roster().partner_of(seat);
}

bool Leader::is_stand_in(int seat) const {
  return std::ranges::any_of(stand_ins_, [&](const auto& one) { return one.second == seat; });
}

void Leader::go_on_if_chosen() {
  if (!acceptance_ || !replicator_.is_chosen(proposed_)) return;
  if (is_archiving_last_save() && !archival_->error) return;
  const Report report = *std::exchange(acceptance_, std::nullopt);
  if (report.stage != Milestone::accepted) return release(report);
  // Once begun, the epoch needs only its own machines.
  awaits_client_ = choice_.record.awaits_client;
  if (!awaits_client_) return begin();
  ask_client();
}

void Leader::ask_client() {
  clients_.broadcast(
      RequestVote{roster().epoch, true, record().generation, origin().iteration, job_.changes});
}

void Leader::hear_client_accept() {
  if (std::exchange(awaits_client_, false)) begin();
}

bool Leader::lose(const Peer& peer) {
  if (is_holder(peer)) return false;
  if (coming_relief_ && coming_relief_->contact.peer == peer) coming_relief_.reset();
  seat_of_.erase(peer);
  return replicator_.lose_spare(peer);
}

void Leader::begin() {
  replicator_.settle();
  clients_.tell_changes(job_.changes);
  // A resumed epoch first saves what it has loaded, which puts every tile on two machines again.
  std::int64_t from = origin().iteration;
  gate_ = origin().is_start() ? pacer_.first_gate() : Gate{from, from, from};
  gate_.saved_interim = origin().interim;
  order(Begin{gate_, std::move(choice_.sources), choice_.accept_older, record().generation});
}

void Leader::introduce(std::vector<WorkerContact> workers) {
  Introduce introduce;
  for (int number = 0; number < roster().holders; ++number) {
    introduce.listings.push_back({number, roster().seats.at(number)});
    introduce.listings.back().addresses.resize(roster().ranks_of(number).size());
  }
  pids_.resize(roster().processes);
  for (WorkerContact& worker : workers) {
    if (worker.rank < 0 || worker.rank >= roster().processes) continue;
    int seat = roster().seat_with(worker.rank), index = worker.rank - roster().ranks_of(seat).begin;
    introduce.listings[seat].addresses[index] = std::move(worker.address);
    pids_[worker.rank] = worker.pid;
  }
  order(std::move(introduce));
}

void Leader::commit(job::Point point) {
  // After an interim save, the iteration at which the workers would rest may be hours away.
  const bool may_be_passed = point < gate_.limit && point != saved_ && point.interim == 0;
  last_commit_ = stopping_for_ && !(wants_rest_ && may_be_passed);
  // If failures come faster than the archive is written, each epoch must still get further.
  const bool is_due =
      archiving_.age >= job_.archive_period_s * ticks::second && point > origin().point();
  Commit commit{.point = point, .kept = archiving_.proven};
  if (!job_.archive.empty() && (last_commit_ || (is_due && !archival_))) {
    commit.archive = last_commit_ ? Commit::Archive::at_once : Commit::Archive::beside_the_workers;
    archival_ = {point};
  }
  committing_ = point;
  order(commit);
  replicator_.commit(point);
  proposed_ = replicator_.record().version();
}

void Leader::release(const Report& recorded) {
  committing_.reset();
  replicator_.note_saved();
  saved_ = recorded.point;
  // Members may need many saves a second, so those within one iteration are told once a period.
  const bool is_due = since_announcement_ >= job_.save_period_s * ticks::second;
  clients_.tell_saved({saved_->iteration, roster().epoch.number, record().generation,
                       is_due || last_commit_ || saved_->is_shortcut() ? saved_->interim : 0});
  if (is_due && saved_->iteration == gate_.saved && *saved_ > gate_.saved_point())
    clients_.tell({.kind = Event::Kind::saved, .iteration = saved_->iteration, .is_interim = true});
  clients_.note_released(*saved_);
  if (is_due || saved_->iteration > gate_.saved) since_announcement_ = 0;
  note_archived();
  stopped_ = last_commit_;
  at_rest_ = wants_rest_ && !stopping_for_ && *saved_ >= gate_.limit;
  if (stopped_ || at_rest_) return;
  const std::int64_t last_limit = gate_.limit;
  gate_ = pacer_.next_gate(gate_, saved_->iteration, pace_, double(now_) / ticks::second);
  // The job may yet go back to a shortcut's base, so the workers gain no iterations by it.
  if (saved_->is_shortcut())
    gate_.next_save = gate_.limit = std::max(last_limit, saved_->iteration + 1);
  gate_.saved_interim = saved_->interim;
  if (wants_rest_) gate_.limit = gate_.next_save;
  since_save_ = 0;
  hastened_ = false;
  since_retime_.reset();
  const Release release{gate_, is_relief_ready_ ? std::exchange(coming_relief_, {}) : std::nullopt};
  if (release.relief) {
    stand_ins_[release.relief->ward] = release.relief->stand_in;
    copies_ = ReportMerger(1 + int(stand_ins_.size()));
    pacer_.note_swap();
    messenger_.send(release.relief->contact.peer, Order{roster().epoch, release});
  }
  order(release);
  if (running_) announce_computing();
  // The trip's end is saved too, so that the files that it writes do not bar the next one's.
  if (saved_->is_shortcut()) hasten();
}

/// Once the checkpoint is saved, and every holder has answered.
void Leader::note_archived() {
  if (!archival_ || !archival_->error || saved_ < archival_->point) return;
  const auto [point, error] = *std::exchange(archival_, std::nullopt);
  if (error->empty()) {
    archiving_ = {.proven = CheckpointId::at(roster().epoch, point)};
    return;
  }
  archiving_.age =
      std::max<std::int64_t>(job_.archive_period_s * ticks::second - ticks::archive_retry, 0);
  clients_.tell({Event::Kind::notice, point.iteration,
                 "the checkpoint was not copied to the archive: " + *error});
}

void Leader::hasten() {
  is_leisurely_ = false;
  if (!job_.saves || !computing_ || committing_ || std::exchange(hastened_, true)) return;
  order(Hold{gate_.saved_point()});
}

void Leader::hasten_at_leisure() {
  if (hastened_) return;
  hasten();
  is_leisurely_ = true;
}

void Leader::retime(const Report& held) {
  // The planned save may have overtaken the hold. Then its own release opens the gates.
  if (committing_ || held.point != gate_.saved_point() || !hastened_) return;
  gate_.next_save = std::min(gate_.next_save, held.furthest);
  if (wants_rest_) gate_.limit = std::min(gate_.limit, held.furthest);
  order(Retime{gate_.next_save, gate_.limit});
  since_retime_ = 0;
}

/// Less is live at the end of an iteration, so the workers get some time to come to one.
void Leader::urge_if_overdue() {
  if (!since_retime_ || is_leisurely_ || committing_ || stopped_ || at_rest_ || gate_.is_overdue)
    return;
  if (saved_ && saved_->is_shortcut() && !stopping_for_ &&
      since_save_ < job_.save_period_s * ticks::second)
    return;
  const std::int64_t patience = stopping_for_ ? 0 : job_.save_period_s * ticks::second / 8;
  if (++*since_retime_ < std::max<std::int64_t>(patience, ticks::second)) return;
  gate_.is_overdue = true;
  order(Retime{gate_.next_save, gate_.limit, true});
}

void Leader::bring_to_rest() {
  wants_rest_ = true;
  if (!at_rest_) hasten();
}

void Leader::announce(const Needs& needs) {
  constexpr std::uint64_t kWorthSaying = 100'000'000;
  if (needs.scratch_bytes < kWorthSaying) return;
  clients_.tell(
      {Event::Kind::notice, 0,
       fmt::format(
           "so far a machine needs up to {} of scratch and {} of memory; a spare "
           "needs the same, and a recovery no more. Inputs are kept besides, while there is room",
           show_bytes(needs.scratch_bytes), show_bytes(needs.memory_bytes))});
}

void Leader::announce_computing() {
  if (std::exchange(computing_, true)) return;
  int machines = std::min(roster().holders, job_.machines);
  clients_.tell({Event::Kind::started, origin().iteration, {}, roster().processes, machines});
  if (!choice_.resumes) return;
  clients_.tell({Event::Kind::resumed, origin().iteration, {}, roster().processes, machines});
}

void Leader::stop() {
  if (!stopping_for_) stopping_for_ = 0;
  wants_rest_ |= job_.is_tunable;  // So that a change can fall on the very iteration that is saved.
  if (!job_.saves || (!computing_ && job_.archive.empty())) stopped_ = true;
}

void Leader::time_iterations(std::int64_t reached) {
  since_iteration_ += computing_;
  const std::int64_t ended = reached - std::max(reached_, origin().iteration);
  if (ended <= 0) return;
  reached_ = reached;
  iteration_took_ = std::exchange(since_iteration_, 0) / ended;
}

/// A worker may never end its iteration. But once all have, only disks and links are left to wait
/// for, as long as bytes reach some disk. With an archive the machines may be taken away soon, so
/// time must be left to copy an earlier save.
bool Leader::awaits_last_save() const {
  if (reached_ >= gate_.next_save && computing_) {
    return (job_.archive.empty() ? last_save_stuck_for_ : *stopping_for_) <
           ticks::longest_last_save;
  }
  return *stopping_for_ <
         std::min<std::int64_t>(ticks::last_save + 2 * iteration_took_, stop_patience_);
}

void Leader::tick(std::int64_t reached, bool disks_work) {
  ++now_;
  ++since_announcement_;
  // The first iteration ends the set-up, which is worth saving at once if it took long.
  if (reached_ == 0 && reached > 0 && !saved_ && since_save_ >= ticks::costly_set_up) hasten();
  time_iterations(reached);
  replicator_.tick();
  go_on_if_chosen();                 // A smaller configuration may need fewer spares.
  if (awaits_client_) ask_client();  // It may be a new one.
  if (++since_save_ >= job_.save_period_s * ticks::second || stopping_for_) hasten();
  // News of iterations comes only with heartbeats, so ticks tell sooner how much work is unsaved.
  if (saved_ && reached_ > saved_->iteration &&
      pacer_.is_cheap_to_save(double(since_save_) / ticks::second))
    hasten_at_leisure();
  urge_if_overdue();
  if (!stopping_for_) return;
  ++*stopping_for_;
  last_save_stuck_for_ = reached_ < gate_.next_save || disks_work ? 0 : last_save_stuck_for_ + 1;
  // A commit that archives nothing and takes so long waits for a hung disk.
  const bool archives = archival_ && committing_ == archival_->point;
  const bool is_stuck =
      !job_.archive.empty() && !archives && *stopping_for_ >= ticks::longest_last_save;
  if ((committing_ && !is_stuck) || awaits_last_save()) return;
  stopped_ = true;
}

std::vector<Status::Worker> Leader::workers_of(const Peer& peer) const {
  std::vector<Status::Worker> workers;
  if (!has_seat(peer) || pids_.empty()) return workers;
  collectives::Run ranks = roster().ranks_of(seat_of_.at(peer));
  for (int rank = ranks.begin; rank < ranks.end; ++rank) workers.push_back({rank, pids_[rank]});
  return workers;
}

}  // namespace tessel::protocol
