#include "cluster/simulator/fake_crew.h"

#include <algorithm>

namespace tessel::simulator {

using namespace std::chrono_literals;
using Kind = protocol::Fault::Kind;

FakeCrew::FakeCrew(Workshop& workshop, Process& process, FakeDisk& disk)
    : workshop_(workshop), process_(process), disk_(disk) {
  workshop.crews[process.peer()] = this;
}

bool FakeCrew::serves(Epoch epoch) const {
  return process_.alive() && shift_ && shift_->roster.epoch == epoch;
}

void FakeCrew::soon(Time delay, Action action) {
  process_.after(delay, [this, epoch = shift_->roster.epoch, action = std::move(action)] {
    if (serves(epoch)) action();
  });
}

void FakeCrew::kill_a_worker() {
  if (shift_ && shift_->started)
    soon(1ms, [this] { member_->failed(Kind::killed, "a worker died"); });
}

void FakeCrew::open(const protocol::Roster& roster, int seat, const protocol::JobTerms&) {
  shift_ = Shift{roster, seat, roster.tiles_of(seat)};
  workshop_.seats[{roster.epoch, seat}] = this;
}

void FakeCrew::start(const CheckpointId& from, const protocol::Begin& begin) {
  workshop_.referee.workers_started(shift_->roster.epoch, from);
  shift_->started = true;
  shift_->gate = begin.gate;
  shift_->image.checkpoint = {shift_->roster.epoch, from.iteration};
  meet_neighbours();
  soon(workshop_.clock.about(30ms), [this] { member_->workers_listening({}); });
  soon(workshop_.clock.about(50ms), [this, from, begin] { load(from, begin.sources); });
}

void FakeCrew::load(const CheckpointId& from, const std::vector<protocol::Source>& sources) {
  Image& own = shift_->image;
  for (int tile = shift_->tiles.begin; tile < shift_->tiles.end; ++tile) {
    own.values.push_back(workshop_.program.start()[tile]);
    bool found = from.iteration == 0, out_of_reach = false;
    const auto take = [&](const Image& image, TileRun tiles) {
      found = true;
      own.values.back() = image.values[tile - tiles.begin];
      if (tile == 0) own.lines = image.lines;
    };
    for (const protocol::Source& source : sources) {
      if (found || !source.tiles.contains(tile)) continue;
      const FakeCrew& holder = *workshop_.crews.at(source.peer);
      if (!holder.process_.awake() ||
          !workshop_.network.connects(process_.host(), holder.process_.host())) {
        out_of_reach = true;
      } else if (const Image* image = holder.disk_.read_image(from, source.tiles)) {
        take(*image, source.tiles);
      }
    }
    for (const auto& [tiles, image] : workshop_.archive.shares_of(from)) {
      if (!found && tiles.contains(tile)) take(image, tiles);
    }
    if (!found) return member_->failed(out_of_reach ? Kind::trouble : Kind::unreadable, "no tile");
  }
  for (const auto& [number, line] : own.lines) member_->printed({number, {line}});
  if (from.iteration > 0) stage();
  shift_->loaded = true;
  run_if_ready();
}

/// It talks to every seat of a small job, and to those nearby in a large one.
void FakeCrew::meet_neighbours() {
  constexpr int kReach = 8;
  for (int seat = std::max(0, shift_->seat - kReach); seat <= shift_->seat + kReach; ++seat) {
    collectives::Run ranks = shift_->roster.ranks_of(seat);
    if (ranks.size() == 0) continue;
    shift_->strangers.insert(seat);
    soon(1ms, [=, this] { member_->locate(ranks.begin); });
  }
}

void FakeCrew::introduce(const protocol::Listing& listing) {
  if (shift_->strangers.erase(listing.number) > 0) run_if_ready();
}

void FakeCrew::run_if_ready() {
  if (!shift_->loaded || !shift_->strangers.empty()) return;
  soon(workshop_.clock.about(20ms), [this] {
    shift_->running = true;
    member_->workers_running();
    if (shift_->tiles.begin == 0) drive();
  });
}

void FakeCrew::release(const protocol::Gate& gate) {
  const bool is_news = std::exchange(shift_->gate, gate).next_save != gate.next_save;
  if (shift_->started && is_news && gate.next_save == iteration()) stage();
}

std::int64_t FakeCrew::hold() {
  shift_->gate.closed = true;
  return shift_->started ? iteration() + 1 : 0;
}

void FakeCrew::forget_lines(std::int64_t logged) {
  std::erase_if(shift_->image.lines, [&](const auto& line) { return line.first < logged; });
}

bool FakeCrew::was_idle() {
  return std::exchange(shift_->at_last_pulse, iteration()) == iteration() && !disk_.busy();
}

std::optional<int> FakeCrew::rank_cut_off() const {
  if (workshop_.data_cuts.empty() || !shift_->started) return std::nullopt;
  for (int seat = 0; seat < shift_->roster.holders; ++seat) {
    const collectives::Run ranks = shift_->roster.ranks_of(seat);
    const int host = workshop_.seats.at({shift_->roster.epoch, seat})->process_.host();
    if (ranks.size() > 0 && workshop_.data_cuts.contains(std::minmax({host, process_.host()})))
      return ranks.begin;
  }
  return std::nullopt;
}

std::vector<int> FakeCrew::awaited_ranks() {
  if (workshop_.data_cuts.empty() || !shift_->started) return {};
  return {rank_cut_off().value_or(0)};  // The others wait for the root of the reduction.
}

/// The disk is sampled as on a real node. The rest is known, and only blurred.
std::optional<protocol::Health> FakeCrew::health() {
  constexpr int kSamples = 10;
  auto& samples = shift_->samples;
  samples.emplace_back(disk_.busy(), shift_->started && shift_->gate.holds(iteration()));
  if (samples.size() <= kSamples) return std::nullopt;
  samples.pop_front();
  const int host = process_.host();
  const auto blur = [&] { return workshop_.clock.below(1000) / 1000.0f; };
  protocol::Health health{
      .processors = std::uint64_t(host),
      .starved = 0.1f * blur() + (shift_->started && workshop_.crowded.contains(host) ? 0.5f : 0),
      .round_trip_s = 1e-3f * (1 + blur()) + 1e-6f * workshop_.network.delay_of(host).count()};
  for (auto [busy, held] : samples) {
    health.disk_busy += float(busy) / kSamples;
    health.held += float(held) / kSamples;
  }
  return health;
}

void FakeCrew::stage() {
  store(shift_->tiles, shift_->image);
  ship(shift_->image);
}

void FakeCrew::ship(const Image& image) {
  soon(workshop_.clock.about(5ms), [this, image] {
    const protocol::Roster& roster = shift_->roster;
    FakeCrew& partner = *workshop_.crews.at(roster.seats.at(roster.partner_of(shift_->seat)).peer);
    if (!workshop_.network.connects(process_.host(), partner.process_.host())) {
      return soon(300ms, [=, this] { ship(image); });
    }
    if (!partner.serves(roster.epoch)) return member_->failed(Kind::trouble, "a copy was refused");
    partner.soon(0ms, [&partner, image, tiles = shift_->tiles] { partner.store(tiles, image); });
  });
}

void FakeCrew::store(TileRun tiles, const Image& image) {
  disk_.write_image(tiles, image, [this, tiles, checkpoint = image.checkpoint](bool synced) {
    if (!serves(checkpoint.epoch)) return;
    if (!synced) return member_->failed(Kind::disk, "the disk is full");
    const double iteration_s = 1e-6 * workshop_.iteration_time.count();
    member_->copy_synced(tiles, checkpoint.iteration,
                         {iteration_s, iteration_s * workshop_.clock.below(60),
                          iteration_s * workshop_.clock.below(99)});
  });
}

std::vector<FakeCrew*> FakeCrew::ready_crews() const {
  std::vector<FakeCrew*> crews;
  std::set<int> hosts;
  for (int seat = 0; shift_->roster.ranks_of(seat).begin < shift_->roster.processes; ++seat) {
    if (shift_->roster.ranks_of(seat).size() == 0) continue;
    FakeCrew* crew = workshop_.seats.at({shift_->roster.epoch, seat});
    if (!crew->serves(shift_->roster.epoch) || !crew->process_.awake()) return {};
    const Shift& shift = *crew->shift_;
    bool awaits_first_save = shift.gate.next_save == shift.gate.saved;
    if (!shift.running || awaits_first_save || shift.gate.holds(crew->iteration())) return {};
    if (crew->rank_cut_off()) return {};
    crews.push_back(crew);
    hosts.insert(crew->process_.host());
  }
  if (!workshop_.network.connects_all(hosts)) return {};
  return crews;
}

void FakeCrew::drive() {
  std::vector<FakeCrew*> crews = ready_crews();
  if (crews.empty()) return soon(40ms, [this] { drive(); });
  std::vector<std::uint64_t> values;
  for (FakeCrew* crew : crews) {
    std::ranges::copy(crew->shift_->image.values, std::back_inserter(values));
  }
  std::string total = std::to_string(Program::step(values));
  if (iteration() == workshop_.program.iterations) {
    return soon(workshop_.clock.about(100ms), [this, total] { member_->finished(total); });
  }
  std::int64_t done = iteration() + 1;
  workshop_.referee.computed(shift_->roster.epoch, done);
  if (Program::prints(done)) print(Program::line_number(done), total);

  for (FakeCrew* crew : crews) {
    Shift& shift = *crew->shift_;
    shift.image.values.assign(values.begin() + shift.tiles.begin, values.begin() + shift.tiles.end);
    shift.image.checkpoint.iteration = done;
    if (shift.gate.next_save == done) crew->stage();
  }
  Time slowest{};
  for (FakeCrew* crew : crews) {
    const int host = crew->process_.host();
    slowest =
        std::max(slowest, workshop_.iteration_time * (1 + int(workshop_.crowded.count(host))) +
                              workshop_.network.delay_of(host));
  }
  soon(slowest, [this] { drive(); });
}

void FakeCrew::print(std::int64_t number, const std::string& line) {
  shift_->image.lines[number] = line;
  member_->printed({number, {line}});
}

}  // namespace tessel::simulator
