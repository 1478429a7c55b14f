#include "simulator/fake_crew.h"

#include <algorithm>

namespace tessel::simulator {

using namespace std::chrono_literals;
using Kind = protocol::Fault::Kind;

FakeCrew::FakeCrew(Workshop& workshop, Process& process, FakeDisk& disk)
    : workshop_(workshop), process_(process), disk_(disk) {
  workshop.crews[process.peer()] = this;
}

bool FakeCrew::serves(Epoch epoch) const {
  return process_.alive() && epoch_ && epoch_->roster.epoch == epoch;
}

void FakeCrew::soon(Time delay, Action action) {
  process_.after(delay, [this, epoch = epoch_->roster.epoch, action = std::move(action)] {
    if (serves(epoch)) action();
  });
}

void FakeCrew::kill_a_worker() {
  if (epoch_ && epoch_->started)
    soon(1ms, [this] { member_->failed(Kind::killed, "a worker died"); });
}

void FakeCrew::crash_a_worker() {
  if (!epoch_ || !epoch_->started) return;
  soon(1ms, [this] {
    epoch_->running = false;
    member_->crashed("a worker crashed", -1);
  });
}

void FakeCrew::open(const protocol::Roster& roster, int seat, const protocol::JobTerms& job) {
  epoch_ = EpochState{roster, seat, roster.tiles_of(seat)};
  epoch_->changes = job.changes;
  epoch_->opened_s = now_s();
  epoch_->guards = !roster.is_spare(seat);
  if (epoch_->guards) epoch_->partner = roster.seats.at(roster.partner_of(seat)).peer;
  last_epoch_ = roster.epoch;
  workshop_.seats[{roster.epoch, seat}] = this;
}

void FakeCrew::begin_copies(const CheckpointId& from, const protocol::Begin&) {
  const protocol::Roster& roster = epoch_->roster;
  for (const TileRun tiles : {epoch_->tiles, roster.guarded_by(epoch_->seat)})
    disk_.adopt(from, {roster.epoch, tiles});
}

void FakeCrew::start(const CheckpointId& from, const protocol::Begin& begin) {
  workshop_.referee.workers_started(epoch_->roster.epoch, from);
  epoch_->started = true;
  epoch_->gate = begin.gate;
  epoch_->image.checkpoint = CheckpointId::at(epoch_->roster.epoch, from.point());
  meet_neighbours();
  worker_.begin(epoch_->roster.epoch, [this, from, sources = begin.sources] {
    soon(workshop_.clock.about(30ms), [this] { member_->workers_listening({}); });
    soon(workshop_.clock.about(50ms), [this, from, sources] { load(from, sources); });
  });
}

void FakeCrew::close() {
  worker_.end();
  epoch_.reset();
}

void FakeCrew::load(const CheckpointId& from, const std::vector<protocol::CopySource>& sources) {
  if (workshop_.unable.contains(process_.host())) return member_->failed(Kind::trouble, "no input");
  Image& own = epoch_->image;
  if (epoch_->tiles.begin == 0) own.input = workshop_.input;
  for (int tile = epoch_->tiles.begin; tile < epoch_->tiles.end; ++tile) {
    own.values.push_back(workshop_.program.start()[tile]);
    bool found = from.is_start(), out_of_reach = false;
    const auto take = [&](const Image& image, TileRun tiles) {
      found = true;
      own.values.back() = image.values[tile - tiles.begin];
      if (tile == 0) own.lines = image.lines, own.input = image.input, own.tuned = image.tuned;
    };
    for (const protocol::CopySource& source : sources) {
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
      if (!found && tiles.contains(tile) && image.intact) take(image, tiles);
    }
    if (!found) return member_->failed(out_of_reach ? Kind::trouble : Kind::unreadable, "no tile");
  }
  if (own.input) member_->printed({.inputs = {{.path = "input", .hash = own.input}}});
  for (const auto& [number, line] : own.lines) member_->printed({number, {line}});
  epoch_->loaded = true;
  workshop_.referee.loaded(epoch_->roster.epoch, epoch_->tiles);
  if (!from.is_start()) save_again_once_all_have_loaded();
  run_if_ready();
}

/// That overwrites the checkpoint before, which is the last resort if this one proves damaged.
void FakeCrew::save_again_once_all_have_loaded() {
  const Epoch epoch = epoch_->roster.epoch;
  auto& [tiles, crews] = workshop_.loaded[epoch];
  tiles += epoch_->tiles.end - epoch_->tiles.begin;
  crews.push_back(this);
  if (tiles < workshop_.program.tiles) return;
  for (FakeCrew* crew : std::exchange(crews, {})) {
    if (crew->serves(epoch)) crew->soon(0ms, [crew] { crew->stage(); });
  }
}

/// It talks to every seat of a small job, and to those nearby in a large one.
void FakeCrew::meet_neighbours() {
  constexpr int kReach = 8;
  for (int seat = std::max(0, epoch_->seat - kReach); seat <= epoch_->seat + kReach; ++seat) {
    collectives::Run ranks = epoch_->roster.ranks_of(seat);
    if (ranks.size() == 0) continue;
    epoch_->strangers.insert(seat);
    soon(1ms, [=, this] { member_->locate(ranks.begin); });
  }
}

void FakeCrew::introduce(const protocol::Listing& listing) {
  if (epoch_->strangers.erase(listing.number) > 0) run_if_ready();
}

void FakeCrew::run_if_ready() {
  if (!epoch_->loaded || !epoch_->strangers.empty()) return;
  soon(workshop_.clock.about(20ms), [this] {
    epoch_->running = true;
    member_->workers_running();
    if (epoch_->tiles.begin == 0) drive();
    if (workshop_.sick.contains(process_.host())) crash_a_worker();
  });
}

void FakeCrew::release(const protocol::Gate& gate) {
  epoch_->meter.note_saved(gate.saved, now_s());
  epoch_->gate = gate;
  if (epoch_->started && !is_saving() && gate.next_save == iteration()) stage();
}

std::int64_t FakeCrew::hold() {
  epoch_->gate.closed = true;
  return epoch_->started ? iteration() + 1 : 0;
}

void FakeCrew::forget_lines(std::int64_t logged) {
  std::erase_if(epoch_->image.lines, [&](const auto& line) { return line.first < logged; });
}

bool FakeCrew::was_idle() {
  return std::exchange(epoch_->at_last_heartbeat, iteration()) == iteration() && !disk_.busy() &&
         !epoch_->blocked_since;
}

int FakeCrew::blocked_s() {
  return epoch_->blocked_since ? (workshop_.clock.now() - *epoch_->blocked_since) / 1s : 0;
}

std::vector<protocol::Stall> FakeCrew::stalls() {
  const int rank = epoch_->roster.ranks_of(epoch_->seat).begin, seconds = blocked_s();
  if (seconds < 3) return {};
  return {
      {rank, rank + 1, "the print", seconds, false, workshop_.hangs_use_files ? 0 : seconds - 3}};
}

std::optional<int> FakeCrew::rank_cut_off() const {
  if (workshop_.data_cuts.empty() || !epoch_->started) return std::nullopt;
  for (int seat = 0; seat < epoch_->roster.holders; ++seat) {
    const collectives::Run ranks = epoch_->roster.ranks_of(seat);
    const int host = workshop_.seats.at({epoch_->roster.epoch, seat})->process_.host();
    if (ranks.size() > 0 && workshop_.data_cuts.contains(std::minmax({host, process_.host()})))
      return ranks.begin;
  }
  return std::nullopt;
}

std::vector<int> FakeCrew::awaited_ranks() {
  if (workshop_.data_cuts.empty() || !epoch_->started) return {};
  return {rank_cut_off().value_or(0)};  // The others wait for the root of the reduction.
}

/// The disk is timed as on a real node. The rest is known, and only blurred.
std::optional<protocol::Health> FakeCrew::health() {
  constexpr int kSamples = 10;
  auto& samples = epoch_->samples;
  samples.push_back(
      {now_s(), disk_.time_busy(), epoch_->started && epoch_->gate.holds(iteration())});
  if (samples.size() <= kSamples) return std::nullopt;
  const auto first = samples.front();
  samples.pop_front();
  const int host = process_.host();
  if (workshop_.crowded.contains(host) || workshop_.lossy.contains(host) ||
      work() > workshop_.iteration_time)
    workshop_.referee.slowed(host);
  const auto blur = [&] { return workshop_.clock.below(1000) / 1000.0f; };
  protocol::Health health{
      .processors = std::uint64_t(host),
      .starved = 0.1f * blur() + (epoch_->started && workshop_.crowded.contains(host) ? 0.5f : 0),
      .round_trip_s = 1e-3f * (1 + blur()) + 1e-6f * workshop_.network.delay_of(host).count()};
  if (workshop_.lossy.contains(host)) health.lost_per_s = 5, health.lost_share = 0.01f;
  if (workshop_.stuttering.contains(host)) health.still = 0.7f + 0.1f * blur();
  health.age_s = float(now_s() - epoch_->opened_s);
  if (workshop_.narrow.contains(host) && int(health.age_s) % 3 != 0) health.round_trip_s = 1e-3f;
  if (epoch_->started) health.working = 0.48f * float(work() / workshop_.iteration_time);
  const std::chrono::duration<double> busy = disk_.time_busy() - first.disk_busy;
  health.disk_busy = float(busy.count() / std::max(now_s() - first.time_s, 1e-3));
  for (const auto& sample : samples) health.held += float(sample.is_held) / kSamples;
  if (!workshop_.has_uneven_disks) return health;
  health.held = 0.5;
  if (host % 3 == 1 && epoch_->guards && epoch_->started) {
    workshop_.referee.slowed(host);
    health.disk_busy = 1;
  }
  return health;
}

Time FakeCrew::work() const {
  const int host = process_.host();
  const bool is_heavy = epoch_->started && workshop_.heavy.contains(epoch_->tiles.begin);
  const bool is_slow = workshop_.crowded.contains(host) || workshop_.sluggish.contains(host);
  return workshop_.iteration_time * (is_heavy || is_slow ? 2 : 1);
}

bool FakeCrew::perhaps_save_interim(const std::vector<FakeCrew*>& crews) {
  if (!workshop_.makes_interim_saves || iteration() == workshop_.program.iterations) return false;
  // They come in runs, and a worker waits for one before it makes the next.
  const bool is_in_run = epoch_->image.checkpoint.interim > 0;
  if (workshop_.clock.below(20) >= (is_in_run ? 14 : 1)) return false;
  if (std::ranges::any_of(crews, &FakeCrew::is_saving)) return true;
  for (FakeCrew* crew : crews) {
    ++crew->epoch_->image.checkpoint.interim;
    crew->stage();
  }
  return true;
}

void FakeCrew::stage() {
  epoch_->staged = epoch_->image.checkpoint.point();
  epoch_->pace = epoch_->meter.end_staging({.iteration = iteration(), .began_s = now_s()}, now_s());
  store(epoch_->tiles, epoch_->image);
  ship(epoch_->image);
}

void FakeCrew::ship(const Image& image) {
  soon(workshop_.clock.about(5ms), [this, image] {
    const protocol::Roster& roster = epoch_->roster;
    FakeCrew& partner = *workshop_.crews.at(epoch_->partner);
    if (!workshop_.network.connects(process_.host(), partner.process_.host()) ||
        !workshop_.network.carries_much(process_.host(), partner.process_.host())) {
      return soon(300ms, [=, this] { ship(image); });
    }
    if (workshop_.walled.contains(partner.process_.host()))
      return soon(5s, [this] { member_->failed(Kind::unreachable, "a call timed out"); });
    if (!partner.serves(roster.epoch) || !partner.epoch_->guards)
      return member_->failed(Kind::trouble, "a copy was refused");
    partner.soon(0ms, [&partner, image, tiles = epoch_->tiles] { partner.store(tiles, image); });
  });
}

void FakeCrew::clean_scratch() {
  if (!epoch_) return;
  for (auto& [name, images] : std::exchange(disk_.copies(), {})) {
    if (name.epoch == epoch_->roster.epoch) epoch_->removed.emplace(name, std::move(images));
  }
  soon(workshop_.clock.up_to(1s), [this] { keep_mending(); });
}

bool FakeCrew::mend() {
  if (epoch_->removed.empty()) return true;
  if (disk_.is_full()) return false;
  for (auto& [name, images] : std::exchange(epoch_->removed, {})) {
    // A write that was under way has gone to the same file.
    const auto [copy, is_new] = disk_.copies().emplace(name, images);
    for (int slot : {0, 1}) {
      if (copy->second[slot].checkpoint.is_start()) copy->second[slot] = images[slot];
    }
  }
  return true;
}

void FakeCrew::keep_mending() {
  if (!mend()) soon(1s, [this] { keep_mending(); });
}

void FakeCrew::store(TileRun tiles, const Image& image) {
  mend();
  disk_.write_image(tiles, image, [this, tiles, checkpoint = image.checkpoint](bool synced) {
    if (!serves(checkpoint.epoch)) return;
    if (!synced || !mend()) return member_->failed(Kind::disk, "the disk is full");
    const double iteration_s = 1e-6 * workshop_.iteration_time.count();
    protocol::Pace pace = epoch_->pace;
    if (workshop_.has_wild_pace) {
      pace.save_s = iteration_s * workshop_.clock.below(60);
      pace.staging_s = iteration_s * workshop_.clock.below(99);
      pace.held_s = std::min(pace.save_s, 2 * pace.staging_s);
    }
    member_->copy_synced(tiles, checkpoint.point(), pace);
  });
}

std::vector<FakeCrew*> FakeCrew::ready_crews() const {
  std::vector<FakeCrew*> crews;
  std::set<int> hosts;
  for (int seat = 0; epoch_->roster.ranks_of(seat).begin < epoch_->roster.processes; ++seat) {
    if (epoch_->roster.ranks_of(seat).size() == 0) continue;
    FakeCrew* crew = workshop_.seats.at({epoch_->roster.epoch, seat});
    if (!crew->serves(epoch_->roster.epoch) || !crew->process_.awake()) return {};
    const EpochState& epoch = *crew->epoch_;
    bool awaits_first_save = epoch.gate.next_save == epoch.gate.saved;
    if (!epoch.running || awaits_first_save || epoch.gate.holds(crew->iteration())) return {};
    if (crew->rank_cut_off()) return {};
    crews.push_back(crew);
    hosts.insert(crew->process_.host());
  }
  if (!workshop_.network.connects_all(hosts)) return {};
  return crews;
}

void FakeCrew::make_due_changes() {
  const job::Place now{iteration(), Program::line_number(iteration()) + 1};
  std::vector<std::int64_t>& tuned = epoch_->image.tuned;
  for (std::size_t& next = epoch_->changes_made; next < epoch_->changes.size(); ++next) {
    job::Change& change = epoch_->changes[next];
    if (!change.place.is_reached_at(now)) return;
    if (next == tuned.size()) tuned.push_back(iteration());
    change.applied = tuned[next];
    member_->printed({.changes = epoch_->changes});
  }
}

void FakeCrew::drive() {
  std::vector<FakeCrew*> crews = ready_crews();
  if (crews.empty()) return soon(40ms, [this] { drive(); });
  if (epoch_->image.checkpoint.interim == 0) make_due_changes();
  if (perhaps_save_interim(crews)) return soon(40ms, [this] { drive(); });
  std::vector<std::uint64_t> values;
  for (FakeCrew* crew : crews) {
    std::ranges::copy(crew->epoch_->image.values, std::back_inserter(values));
  }
  std::string total = std::to_string(Program::step(values));
  if (iteration() == workshop_.program.iterations) {
    workshop_.tuned = epoch_->image.tuned;
    return soon(workshop_.clock.about(100ms),
                [this, total] { member_->finished({.outputs = {total}}); });
  }
  std::int64_t done = iteration() + 1;
  if (Program::prints(done) && workshop_.hangs.contains(process_.host()) &&
      !epoch_->blocked_since) {
    epoch_->blocked_since = workshop_.clock.now();
    return soon(workshop_.hangs.at(process_.host()), [this] { drive(); });
  }
  epoch_->blocked_since.reset();
  workshop_.referee.computed(epoch_->roster.epoch, done);
  if (Program::prints(done)) {
    if (epoch_->image.input) total += "@" + std::to_string(epoch_->image.input);
    print(Program::line_number(done), total);
  }

  for (FakeCrew* crew : crews) {
    EpochState& epoch = *crew->epoch_;
    epoch.image.values.assign(values.begin() + epoch.tiles.begin, values.begin() + epoch.tiles.end);
    epoch.image.checkpoint = {epoch.roster.epoch, done};
    epoch.meter.begin_iteration(0);
    epoch.meter.end_iteration(1e-6 * workshop_.iteration_time.count());
    if (epoch.gate.next_save == done && !crew->is_saving()) crew->stage();
  }
  Time slowest{};
  for (FakeCrew* crew : crews)
    slowest = std::max(slowest, crew->work() + workshop_.network.delay_of(crew->process_.host()));
  soon(slowest, [this] { drive(); });
}

void FakeCrew::print(std::int64_t number, const std::string& line) {
  epoch_->image.lines[number] = line;
  member_->printed({number, {line}});
}

}  // namespace tessel::simulator
