#include "simulator/referee.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tessel::simulator {
namespace {

constexpr std::int64_t kMostLost = 50;

template <class... Arguments>
void require(bool holds, fmt::format_string<Arguments...> complaint, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(complaint, std::forward<Arguments>(arguments)...));
}

}  // namespace

std::vector<std::uint64_t> Program::start() const {
  std::vector<std::uint64_t> values(tiles);
  std::iota(values.begin(), values.end(), 1);
  return values;
}

std::uint64_t Program::step(std::vector<std::uint64_t>& values) {
  std::uint64_t total = 0;
  for (std::uint64_t value : values) total = total * 1000003 + value;
  for (std::uint64_t& value : values) value = value * 6364136223846793005 + (total >> 7);
  return total;
}

Referee::Referee(Program program, int processes, int least_processes)
    : program_(program), processes_(processes), least_processes_(least_processes) {
  std::vector<std::uint64_t> values = program.start();
  for (std::int64_t iteration = 1; iteration <= program.iterations; ++iteration) {
    std::uint64_t total = Program::step(values);
    if (Program::prints(iteration)) lines_.push_back(std::to_string(total));
  }
  answer_ = std::to_string(Program::step(values));
}

void Referee::epoch_proposed(const protocol::Adopt& adopt, std::span<const Participant> seats) {
  if (epochs_.contains(adopt.roster.epoch)) return;
  int workers = 0;
  for (const auto& [number, seat] : adopt.roster.seats)
    workers += adopt.roster.ranks_of(number).size();
  require(least_processes_ <= workers && workers <= processes_,
          "an epoch has {} of the {} processes", workers, processes_);
  const int holders = adopt.roster.holders, machines = adopt.job.machines;
  require(
      workers == processes_ || (holders < machines && workers >= holders * (processes_ / machines)),
      "an epoch has shrunk to {} processes on {} machines", workers, holders);

  EpochFacts& epoch = epochs_[adopt.roster.epoch];
  for (const Participant& holder : seats.first(adopt.roster.holders))
    epoch.holders.insert(holder.store);
  epoch.configurations = {adopt.record.configurations.back()};
  epoch.from = adopt.record.checkpoint;
  epoch.origin = adopt.record.checkpoint.point();
  epoch.owes_at_most = excuse_of(seats);
  epoch.is_forsaken = forsaken_.contains(seats.front().store);
  for (const Participant& seat : seats) seated_.insert(seat.store);
}

void Referee::forsake_all() {
  forsaken_ = seated_;
  for (auto& [epoch, facts] : epochs_) facts.is_forsaken = true;
}

/// Consent, or disks that were rolled back: see "What is assumed" in docs/guarantees.md.
std::optional<std::int64_t> Referee::excuse_of(std::span<const Participant> seats) const {
  if (may_go_back_) return 0;
  if (std::ranges::none_of(seats, &Participant::has_old_disk)) return std::nullopt;
  return std::max(std::ranges::max(seats, {}, &Participant::recorded).recorded, noted_);
}

/// How much of what `earlier` has saved `later` must keep.
job::Point Referee::owed(Epoch earlier, Epoch later) const {
  if (epochs_.at(earlier).is_forsaken != epochs_.at(later).is_forsaken) return 0;
  job::Point point = epochs_.at(earlier).saved;
  for (auto at = epochs_.upper_bound(earlier); at != epochs_.upper_bound(later); ++at)
    point = std::min(point, at->second.owes_at_most.value_or(point));
  return point;
}

void Referee::reconfigured(const checkpoint::Record& record) {
  EpochFacts& epoch = epochs_.at(record.epoch);
  if (std::exchange(epoch.revision, std::max(epoch.revision, record.revision)) < record.revision)
    epoch.configurations = record.configurations;
}

void Referee::loaded(Epoch epoch, TileRun tiles) {
  epochs_.at(epoch).loaded_tiles += tiles.end - tiles.begin;
}

void Referee::overwritten(const CheckpointId& checkpoint, Epoch epoch) const {
  if (checkpoint.is_start() || checkpoint.epoch == epoch) return;
  require(checkpoint.epoch < epoch, "epoch {} wrote into a file that a later one had adopted",
          epoch.number);
  const EpochFacts& facts = epochs_.at(epoch);
  require(checkpoint != facts.from || facts.saved >= facts.origin,
          "epoch {} overwrote the copy that it had adopted before it had saved", epoch.number);
  require(facts.loaded_tiles == program_.tiles,
          "epoch {} overwrote an older checkpoint before all its tiles were loaded", epoch.number);
}

void Referee::copy_synced(int host, const CheckpointId& checkpoint, TileRun tiles) {
  auto& holders = holders_[checkpoint];
  holders.resize(program_.tiles);
  for (int tile = tiles.begin; tile < tiles.end; ++tile) holders[tile].insert(host);
}

void Referee::require_two_copies(const CheckpointId& checkpoint, const char* deed) const {
  auto holders = holders_.find(checkpoint);
  require(holders != holders_.end() &&
              std::ranges::all_of(holders->second, [](auto& hosts) { return hosts.size() >= 2; }),
          "iteration {} was {} before it was on two machines", checkpoint.iteration, deed);
}

void Referee::record_begun(const CheckpointId& checkpoint) const {
  require_two_copies(checkpoint, "recorded");
}

void Referee::record_synced(checkpoint::StoreId store, const CheckpointId& checkpoint) {
  if (!checkpoint.is_start()) recorders_[checkpoint].insert(store);
}

bool Referee::is_recorded(const CheckpointId& checkpoint) const {
  std::set<checkpoint::StoreId> recorders;
  for (auto at = recorders_.lower_bound(checkpoint);
       at != recorders_.end() && at->first.epoch == checkpoint.epoch; ++at)
    recorders.insert(at->second.begin(), at->second.end());
  const auto has_it = [&](checkpoint::StoreId store) { return recorders.contains(store); };
  const EpochFacts& epoch = epochs_.at(checkpoint.epoch);
  return std::ranges::all_of(epoch.holders, has_it) &&
         std::ranges::all_of(epoch.configurations, [&](const checkpoint::Configuration& voters) {
           return 2 * std::size_t(std::ranges::count_if(voters.voters(), has_it)) > voters.size();
         });
}

void Referee::called_saved(const CheckpointId& checkpoint) {
  EpochFacts& epoch = epochs_.at(checkpoint.epoch);
  if (checkpoint.point() == epoch.saved) return;
  require_two_copies(checkpoint, "called saved");
  require(is_recorded(checkpoint),
          "iteration {} was called saved before every holder and a majority had its record",
          checkpoint.iteration);
  epoch.saved = checkpoint.point();
  for (auto later = epochs_.upper_bound(checkpoint.epoch); later != epochs_.end(); ++later) {
    require(later->second.saved < 0 || later->second.origin >= owed(checkpoint.epoch, later->first),
            "epoch {} saved iteration {} after a later epoch had resumed from {}",
            checkpoint.epoch.number, checkpoint.iteration, later->second.origin.iteration);
  }
  latest_saved_ = std::max(latest_saved_, checkpoint.iteration);
  saving_epoch_ = std::max(saving_epoch_, checkpoint.epoch);
}

void Referee::workers_started(Epoch epoch, const CheckpointId& from) {
  require(!told_finished_ || epoch <= begun_epoch_,
          "epoch {} began after the user had been told that the job had finished", epoch.number);
  begun_epoch_ = std::max(begun_epoch_, epoch);
  for (auto earlier = epochs_.begin(); earlier->first < epoch; ++earlier) {
    require(from.point() >= owed(earlier->first, epoch),
            "epoch {} resumed from iteration {} although {} was saved", epoch.number,
            from.iteration, earlier->second.saved.iteration);
  }
}

void Referee::computed(Epoch epoch, std::int64_t iteration) const {
  const EpochFacts& facts = epochs_.at(epoch);
  require(facts.origin == 0 || facts.saved >= facts.origin,
          "epoch {} computed before its tiles were on two machines again", epoch.number);
  std::int64_t saved = std::max<std::int64_t>(facts.saved.iteration, 0);
  require(iteration <= saved + kMostLost, "iteration {} ran with only {} saved", iteration, saved);
}

void Referee::sent_away(std::optional<Epoch> last, const protocol::Outcome& note) const {
  require(last && *last <= note.epoch, "the end of epoch {} sent a node of a later run away",
          note.epoch.number);
}

void Referee::logged(std::uint64_t read, std::uint64_t listed) const {
  require(read == listed, "a line was logged that rests on an input which is not listed");
}

void Referee::told_end(const protocol::Outcome& outcome) const {
  require(!outcome.stopped || outcome.saved.generation == 0 || may_go_back_ ||
              outcome.saved.iteration >= told_saved_,
          "a client saw {} saved, and then a stop at {}", told_saved_, outcome.saved.iteration);
}

void Referee::voted(const protocol::Vote& vote, const protocol::Memory& synced) const {
  require(vote.promised <= synced.vote.promised && vote.accepted <= synced.vote.accepted,
          "a client voted for epoch {} before it had synced that", vote.promised.number);
}

void Referee::dismissed(const protocol::Outcome& outcome,
                        const std::optional<protocol::Outcome>& recorded) const {
  require(!outcome.heard || (recorded && recorded->status == outcome.status),
          "the nodes were free to clear their disks before the end was recorded");
}

void Referee::told(const protocol::Event& event, const protocol::Memory& synced) {
  using Kind = protocol::Event::Kind;
  if (event.kind == Kind::saved) {
    require(event.iteration <= latest_saved_ ||
                std::ranges::any_of(recorders_,
                                    [&](auto& entry) {
                                      return entry.first.iteration == event.iteration &&
                                             is_recorded(entry.first);
                                    }),
            "a client was told that iteration {} was saved, and it was not", event.iteration);
    require(event.iteration <= synced.witnessed.iteration || may_go_back_,
            "iteration {} was announced before the client had synced it", event.iteration);
    told_saved_ = std::max(told_saved_, event.iteration);
  } else if (event.kind == Kind::resumed) {
    if (std::exchange(may_go_back_, false)) told_saved_ = std::min(told_saved_, event.iteration);
    require(event.iteration >= told_saved_, "a client saw {} saved and then {} resumed",
            told_saved_, event.iteration);
    require(least_processes_ <= event.processes && event.processes <= processes_,
            "the job resumed with {} processes", event.processes);
  } else if (event.kind == Kind::straggler) {
    const bool is_for_stalls =
        event.resource == protocol::Resource::disk && stalled_.contains(event.machine);
    require(slowed_.contains(event.machine) || is_for_stalls, "{} was named, and it was never slow",
            event.machine);
  } else if (event.kind == Kind::failed) {
    require(event.iteration <= told_saved_ + kMostLost,
            "a client saw a failure at iteration {} with only {} saved", event.iteration,
            told_saved_);
  }
}

void Referee::finished(const std::string& answer, const std::vector<std::string>& log) const {
  require(answer == answer_, "the answer is wrong");
  require(log == lines_, "the log has {} lines, and not just the {} that were printed", log.size(),
          lines_.size());
}

}  // namespace tessel::simulator
