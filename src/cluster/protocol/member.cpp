#include "cluster/protocol/member.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/orders.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Witness Member::saved() const {
  Witness saved = saved_;
  if (const auto& record = hard_state_.record; record && !record->awaits_client)
    saved.include({.generation = record->generation});
  return saved;
}

void Member::prepare(const Peer& coordinator, const Prepare& request) {
  if (request.epoch <= hard_state_.promised) return;
  leave();
  coordinator_ = coordinator;
  hard_state_.promised = request.epoch;
  if (hard_state_.store == 0) hard_state_.store = request.store;
  phase_ = Phase::promised;
  world_.disk.write_hard_state(
      hard_state_, once_written([this, request](Disk::Written written) {
        // Seating takes the first of a checkpoint's holdings for the tiles that this machine ran.
        if (roster_.seats.contains(seat_) && seat_ < roster_.holders)
          std::ranges::stable_partition(written.holdings, [&](const Holding& holding) {
            return holding.tiles == roster_.tiles_of(seat_);
          });
        const auto changes = job_ ? std::optional(job_->changes) : std::nullopt;
        world_.messenger.send(
            coordinator_, Promise{request.epoch, hard_state_.record, std::move(written.holdings),
                                  current_, holder_, hard_state_.store, halted_, changes});
      }));
}

void Member::halt(const Halt& halt) {
  leave();
  world_.crew.dismiss();
  if (halt.epoch != hard_state_.promised || coordinator_.empty()) return;
  halted_ = halt.epoch;
  world_.messenger.send(coordinator_, Halted{});
}

void Member::salvage(const Peer& coordinator, const ArchiveRequest& request) {
  salvager_ = coordinator;
  if (archive_silence_ >= archive_patience_) return answer_salvager({});
  ++archive_calls_;
  const auto then = [this, request, visit = visit_](const Disk::Written& written) {
    if (--archive_calls_ == 0) archive_silence_ = 0;
    ArchiveReply reply{.is_archived = !request.tiles.empty() && written.error.empty()};
    for (const Holding& holding : written.holdings)
      if (holding.checkpoint == request.checkpoint) reply.held.push_back(holding.tiles);
    if (visit == visit_) answer_salvager(std::move(reply));
  };
  if (request.tiles.empty()) return world_.disk.write_hard_state(hard_state_, then);
  JobTerms job;
  job.archive = request.archive;
  job.tiles = request.all_tiles;
  world_.disk.archive(job, request.checkpoint, request.tiles, request.kept,
                      {[this] { archive_silence_ = 0; }}, then);
}

void Member::answer_salvager(ArchiveReply reply) {
  if (!salvager_.empty()) world_.messenger.send(std::exchange(salvager_, {}), std::move(reply));
}

void Member::leave() {
  if (phase_ == Phase::seated) world_.crew.close();
  phase_ = Phase::outside;
  ++visit_;
  doubt_.reset();
  archiving_.reset();
  salvager_ = {};
  pings_.clear();
}

HeartbeatReply Member::answer(const Heartbeat& heartbeat) {
  world_.crew.note_reception(heartbeat.reception);
  if (phase_ != Phase::seated)
    return {.idle = salvager_.empty(), .room = holder_ ? std::nullopt : world_.crew.room()};
  if (heartbeat.has_crash) doubt_.reset();
  world_.crew.forget_lines(heartbeat.logged_lines);
  world_.crew.note_lines_out(heartbeat.printed_lines);
  if (heartbeat.probe) probe();
  return {roster_.epoch,
          world_.crew.iteration(),
          world_.crew.was_idle() && !(archiving_ && archiving_->holds_up_the_job),
          world_.crew.awaited_ranks(),
          world_.crew.health(),
          world_.crew.blocked_s(),
          world_.crew.lacks_copies(),
          roster_.is_spare(seat_) ? world_.crew.room() : std::nullopt,
          world_.crew.stalls(),
          world_.crew.spot(),
          world_.crew.members()};
}

void Member::tell_health() {
  if (phase_ == Phase::seated)
    world_.messenger.send(coordinator_,
                          HeartbeatReply{.health = world_.crew.health(), .is_unasked = true});
}

void Member::obey(const Order& order) {
  if (order.epoch != hard_state_.promised) return;  // This fences off earlier epochs.
  const auto* adopt = std::get_if<Adopt>(&order.what);
  if (phase_ != (adopt ? Phase::promised : Phase::seated)) return;
  if (adopt) {
    std::optional<int> seat = adopt->roster.seat_of(self_);
    if (!seat || !adopt->roster.serves(*seat)) return leave();
    roster_ = adopt->roster;
    seat_ = *seat;
  }
  if (!std::holds_alternative<Introduce>(order.what))
    pass_down(world_.messenger, roster_, seat_, order);
  std::visit([this](const auto& what) { take(what); }, order.what);
}

void Member::take(const Adopt& adopt) {
  phase_ = Phase::seated;
  job_ = adopt.job;
  listings_.clear();
  askers_.clear();
  reports_ = ReportMerger(1 + roster_.children_of(seat_).size());
  partner_ = roster_.partner_of(seat_);
  guarded_ = {.tiles = roster_.guarded_by(seat_)};
  awaited_copies_.clear();
  early_copies_.clear();
  pruned_from_.reset();
  last_probed_ = seat_;
  world_.crew.open(roster_, seat_, *job_);
  has_begun_ |= roster_.is_spare(seat_);  // A spare is never sent `Begin`.
  if (!job_->saves) return report(Milestone::accepted);
  write_record(adopt.record);
}

void Member::take(const Accept& accept) {
  if (!job_->saves) return;
  write_record(accept.record);
  prune(accept.has_saved ? Epoch{} : accept.record.first_attempt);
}

void Member::write_record(const Record& record) {
  hard_state_.record = record;
  holder_ = false;
  const auto then = [this, version = record.version()](Disk::Written) {
    current_ = true;
    holder_ = !roster_.is_spare(seat_);
    report(Milestone::accepted, {.version = version});
  };
  world_.disk.write_hard_state(hard_state_, once_written(then));
}

void Member::prune(Epoch first) {
  if (std::exchange(pruned_from_, first) != first) world_.disk.prune(first, roster_.epoch);
}

void Member::take(const Begin& begin) {
  has_begun_ = true;
  CheckpointId from;
  if (job_->saves) {
    // A majority has the record, so no earlier one can be chosen again.
    from = hard_state_.record->checkpoint;
    hard_state_.record->settle();
    // A resumed epoch commits at once, and that says as much (`Record::advance`).
    if (from.is_start())
      world_.disk.write_hard_state(hard_state_, once_written([](Disk::Written) {}));
    prune(hard_state_.record->first_attempt);
    gate_ = begin.gate;
    expect_copies();
    world_.crew.begin_copies(from, begin);
  }
  if (roster_.ranks_of(seat_).size() > 0) return world_.crew.start(from, begin);
  report(Milestone::listening);
  report(Milestone::running);
}

void Member::take(const Introduce& introduction) {
  for (const Listing& listing : introduction.listings) {
    if (!roster_.has(listing.number)) continue;
    if (std::ssize(listing.addresses) != roster_.ranks_of(listing.number).size()) continue;
    roster_.seats.emplace(listing.number, listing.seat);
    world_.crew.introduce(listing);
    listings_.emplace(listing.number, listing);
    const auto askers = askers_.extract(listing.number);
    if (!askers) continue;
    for (int asker : askers.mapped()) {
      if (asker != seat_) introduce(listing, asker);
    }
  }
}

void Member::hear(const Peer& child, const Locate& locate) {
  std::optional<int> asker = child_seat(child, locate.epoch);
  if (asker && roster_.has(locate.seat)) look_up(locate.seat, *asker);
}

void Member::look_up(int seat, int asker) {
  if (listings_.contains(seat)) {
    if (asker != seat_) introduce(listings_[seat], asker);
    return;
  }
  const bool is_first = !askers_.contains(seat);
  askers_[seat].insert(asker);
  if (is_first && roster_.parent_of(seat_) != kRootSeat) {
    world_.messenger.send(roster_.seats.at(roster_.parent_of(seat_)).peer,
                          Locate{roster_.epoch, seat});
  }
}

void Member::introduce(const Listing& listing, int child) {
  world_.messenger.send(roster_.seats.at(child).peer, Order{roster_.epoch, Introduce{{listing}}});
}

void Member::take(const Commit& commit) {
  if (!job_->saves) return;
  hard_state_.record->advance(CheckpointId::at(roster_.epoch, commit.point));
  world_.disk.write_commit(hard_state_.record->checkpoint,
                           once_written([this, commit](Disk::Written) {
                             if (commit.archive != Commit::Archive::no) return archive(commit);
                             report(Milestone::recorded, {.point = commit.point});
                           }));
}

/// The job waits until the copy may be overwritten, and goes on if the archive fails.
void Member::archive(const Commit& commit) {
  const CheckpointId checkpoint = hard_state_.record->checkpoint;
  archiving_ = {checkpoint};
  if (roster_.tiles_of(seat_).empty()) return end_archiving({});
  if (archive_silence_ >= archive_patience_) return give_up_on_archive();
  const auto is_current = [this, checkpoint] {
    return archiving_ && archiving_->checkpoint == checkpoint;
  };
  Disk::Watch watch{[this] { archive_silence_ = 0; }};
  if (commit.archive == Commit::Archive::beside_the_workers) {
    watch.on_set_aside = [this, is_current] {
      if (is_current()) let_the_job_go_on();
    };
    watch.workers_bytes = world_.crew.needs().memory_bytes;
  }
  ++archive_calls_;
  world_.disk.archive(*job_, checkpoint, roster_.tiles_of(seat_), commit.kept, std::move(watch),
                      [this, is_current](Disk::Written written) {
                        --archive_calls_;
                        archive_silence_ = 0;
                        if (is_current()) end_archiving(std::move(written.error));
                      });
}

void Member::let_the_job_go_on() {
  if (std::exchange(archiving_->holds_up_the_job, false))
    report(Milestone::recorded, {.point = archiving_->checkpoint.point()});
}

void Member::give_up_on_archive() {
  end_archiving(
      fmt::format("{} has not answered for {} s", job_->archive, archive_silence_ / ticks::second));
}

void Member::end_archiving(std::string error) {
  report(Milestone::archived,
         {.point = archiving_->checkpoint.point(), .archive_error = std::move(error)});
  let_the_job_go_on();
  archiving_.reset();
}

void Member::take(const Release& release) {
  gate_ = release.gate;
  if (job_->saves) saved_ = {gate_.saved, 0, hard_state_.record->generation};
  if (release.relief) take(*release.relief);
  world_.crew.release(release.gate);
  prune({});
  expect_copies();
}

void Member::take(const Guard& guard) {
  if (!job_->saves || !roster_.is_spare(seat_)) return;
  guarded_ = guard;
  world_.crew.guard(guard);
  report(Milestone::guarding);
}

/// The stand-in first fetches the save just made, since the next leaves out what has not changed.
void Member::take(const Relief& relief) {
  if (seat_ == relief.relieved) {
    guarded_ = {};
    world_.crew.stop_guarding();
  } else if (seat_ == relief.ward && roster_.has(relief.stand_in)) {
    partner_ = relief.stand_in;
    roster_.seats.emplace(partner_, relief.contact);
    world_.crew.send_copies_to(relief.contact);
  } else if (seat_ == relief.stand_in && !guarded_.tiles.empty()) {
    world_.crew.begin_copies(
        CheckpointId::at(roster_.epoch, gate_.saved_point()),
        {.sources = {{guarded_.ward.peer, guarded_.ward.server, guarded_.tiles}}});
  }
}

void Member::take(const Hold& hold) {
  report(Milestone::held, {.point = hold.saved, .furthest = world_.crew.hold()});
}

void Member::take(const Retime& retime) {
  gate_.next_save = retime.next_save;
  gate_.limit = retime.limit;
  gate_.is_overdue = retime.is_overdue;
  world_.crew.release(gate_);
}

void Member::expect_copies() {
  pace_ = {};
  awaited_copies_ = {roster_.tiles_of(seat_), guarded_.tiles};
  std::erase_if(awaited_copies_, [](TileRun tiles) { return tiles.empty(); });
  if (awaited_copies_.empty()) report(Milestone::stored);
  for (auto [tiles, early] : std::exchange(early_copies_, {})) copy_synced(tiles, early, {});
}

void Member::copy_synced(TileRun tiles, job::Point point, const Pace& pace) {
  if (std::erase(awaited_copies_, tiles) == 0) {
    // Its ward has heard an order that is still on its way here.
    early_copies_.emplace_back(tiles, point);
    return;
  }
  if (tiles == roster_.tiles_of(seat_)) pace_ = pace;
  if (!awaited_copies_.empty()) return;
  report(Milestone::stored, {.point = point, .pace = pace_, .needs = world_.crew.needs()});
  if (roster_.is_spare(seat_)) expect_copies();  // A stand-in gets no further `Release`.
}

void Member::workers_listening(std::vector<WorkerContact> workers) {
  report(Milestone::listening, {.workers = std::move(workers)});
}

void Member::workers_running() { report(Milestone::running); }

void Member::printed(PrintedLines lines) { world_.messenger.send(coordinator_, std::move(lines)); }

void Member::finished(job::Summary summary) {
  world_.messenger.send(coordinator_, Finished{roster_.epoch, std::move(summary)});
}

void Member::report(Milestone stage, Report details) {
  details.epoch = roster_.epoch;
  details.stage = stage;
  pass_up(seat_, std::move(details));
}

void Member::hear(const Peer& child, Report report) {
  if (std::optional<int> seat = child_seat(child, report.epoch)) pass_up(*seat, std::move(report));
}

std::optional<int> Member::child_seat(const Peer& peer, Epoch epoch) const {
  if (phase_ != Phase::seated || epoch != roster_.epoch) return std::nullopt;
  collectives::Run children = roster_.children_of(seat_);
  for (int seat = children.begin; seat < children.end; ++seat) {
    if (roster_.seats.at(seat).peer == peer) return seat;
  }
  return std::nullopt;
}

void Member::pass_up(int seat, Report report) {
  std::optional<Report> merged = reports_.add(seat, std::move(report));
  if (!merged) return;
  int parent = roster_.parent_of(seat_);
  merged->to_root = parent == kRootSeat;
  world_.messenger.send(merged->to_root ? coordinator_ : roster_.seats.at(parent).peer,
                        std::move(*merged));
}

Disk::OnWritten Member::once_written(std::function<void(Disk::Written)> then) {
  return [this, visit = visit_, then = std::move(then)](Disk::Written written) {
    if (visit != visit_) return;
    if (written.error.empty()) return then(std::move(written));
    send_fault(Fault::Kind::disk, std::move(written.error));
  };
}

void Member::failed(Fault::Kind kind, std::string text) {
  if (kind != Fault::Kind::trouble && kind != Fault::Kind::unreachable)
    return send_fault(kind, std::move(text));
  // These are mostly the echo of a failure elsewhere, whose own report would say more.
  if (doubt_) return;
  doubt_ = Doubt{kind, std::move(text)};
}

void Member::crashed(std::string text, std::int64_t after_line) {
  world_.messenger.send(coordinator_, Fault{.epoch = roster_.epoch,
                                            .kind = Fault::Kind::bug,
                                            .text = std::move(text),
                                            .iteration = world_.crew.iteration(),
                                            .after_line = after_line});
}

void Member::send_fault(Fault::Kind kind, std::string text, Peer other) {
  Fault fault{hard_state_.promised, kind, std::move(text), std::move(other)};
  if (phase_ == Phase::seated) {
    fault.iteration = world_.crew.iteration();
    fault.awaited = world_.crew.awaited_ranks();
  }
  world_.messenger.send(coordinator_, std::move(fault));
  // The disk may have lost the last checkpoint, and then the crew has all that is left of it.
  if (kind != Fault::Kind::disk || phase_ != Phase::seated) leave();
}

void Member::lost(const Peer& peer) {
  if (phase_ != Phase::seated) return;
  if (auto ping = pings_.find(peer); ping != pings_.end()) {
    ping->second = std::max(ping->second, ticks::probe - ticks::doubt + 1);
    return;
  }
  for (int seat : neighbours()) {
    if (roster_.seats.at(seat).peer != peer) continue;
    return failed(Fault::Kind::trouble,
                  "its connection to " + roster_.seats.at(seat).name + " broke");
  }
}

void Member::tick() {
  if (archive_calls_ > 0 && archive_silence_ < ticks::archive) ++archive_silence_;
  if (archiving_ && archive_silence_ >= archive_patience_) give_up_on_archive();
  if (archive_silence_ >= archive_patience_) answer_salvager({});
  for (auto& [peer, age] : pings_) {
    if (++age >= ticks::probe) return send_fault(Fault::Kind::unreachable, {}, peer);
  }
  if (doubt_ && ++doubt_->age == ticks::echo) probe();
  if (doubt_ && doubt_->age > ticks::doubt && pings_.empty()) {
    const bool accuses = doubt_->kind == Fault::Kind::unreachable;
    send_fault(doubt_->kind, doubt_->text, accuses ? roster_.seats.at(partner_).peer : Peer{});
  }
}

/// Tests the links that are likeliest to matter, and in turn a few of the others that it knows of,
/// which include all that its workers use. To test all at once would take too many connections.
void Member::probe() {
  constexpr int kOthers = 4;
  for (int seat : neighbours()) ping(seat);
  if (roster_.is_spare(seat_)) return;
  for (int rank : world_.crew.awaited_ranks()) {
    if (int seat = roster_.seat_with(rank); roster_.seats.contains(seat)) ping(seat);
  }
  for (int i = 0; i < kOthers; ++i) {
    auto next = roster_.seats.upper_bound(last_probed_);
    bool wraps = next == roster_.seats.end() || next->first >= roster_.holders;
    ping(last_probed_ = wraps ? 0 : next->first);
  }
}

void Member::ping(int seat) {
  const Peer& peer = roster_.seats.at(seat).peer;
  // The link to the coordinator has heartbeats.
  if (seat == seat_ || peer == coordinator_) return;
  if (pings_.emplace(peer, 0).second) world_.messenger.send(peer, Ping{});
}

std::vector<int> Member::neighbours() const {
  std::vector<int> seats;
  if (int parent = roster_.parent_of(seat_); parent != kRootSeat) seats.push_back(parent);
  collectives::Run children = roster_.children_of(seat_);
  for (int child = children.begin; child < children.end; ++child) seats.push_back(child);
  if (seat_ < roster_.holders) seats.push_back(partner_);
  return seats;
}

}  // namespace tessel::protocol
