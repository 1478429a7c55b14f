#include "simulator/schedule.h"

#include <fmt/format.h>

#include <numeric>

#include "simulator/fault_injector.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;
using EventKind = protocol::Event::Kind;

enum class Kind {
  lasting,
  stormy,
  reckless,
  divided,
  muted,
  disabled,
  slow,
  shaken,
  late,
  moved,
  racks,
  dusk,
  torn,
  orphaned,
  crammed,
  unheard,
  haunted,
  edited,
  forsaken,
  rewound,
  deserted,
  succeeded,
  cleaned,
  drained,
  preempted,
  sick,
  stuttering,
  harried
};

bool loses_domains(Kind kind) { return kind == Kind::shaken || kind == Kind::racks; }

Shape draw_shape(Clock& clock, Kind kind) {
  protocol::JobTerms job{.processes = 1 + clock.below(9),
                         .machines = 2 + clock.below(3),
                         .spares = kind == Kind::lasting ? 1 + clock.below(2) : clock.below(3),
                         .fan_out = 1 + clock.below(4)};
  if (kind == Kind::divided) {
    job.machines = 2;
    job.spares = 3 + clock.below(3);
  }
  if (kind == Kind::torn) {
    job.machines = 2;
    job.spares = 2 + 2 * clock.below(2);
  }
  if (loses_domains(kind)) {
    job.machines = 2 + clock.below(8);
    job.spares = (job.machines + 1) / 2 + clock.below(6);
    job.processes += job.machines;
  }
  if (kind == Kind::moved || kind == Kind::preempted ||
      clock.one_in(kind == Kind::orphaned ? 2 : 4)) {
    job.archive = "archive";
    job.archive_period_s = clock.below(4);
  }
  if (kind == Kind::muted || kind == Kind::disabled || kind == Kind::slow ||
      kind == Kind::haunted || kind == Kind::rewound || kind == Kind::drained ||
      kind == Kind::sick || kind == Kind::stuttering)
    job.spares = 1 + clock.below(2);
  job.tiles = job.processes + clock.below(4);
  if (job.tiles % 4 == 0) job.save_period_s = job.processes % 2;  // Most saves are then hastened.
  return {.job = job,
          .program = {job.tiles, 120 + clock.below(200)},
          .network_latency = clock.one_in(4) ? 20ms : 1ms,
          .disk_latency = clock.one_in(4) ? 10ms : 1ms,
          .iteration_time = clock.one_in(3) ? 2ms : 20ms};
}

class Schedule {
 public:
  Schedule(std::uint64_t seed, Kind kind, std::ostream* trace, Saves saves)
      : clock_(seed),
        kind_(kind),
        shape_(draw_shape(clock_, kind_)),
        cluster_(clock_, shape_, trace),
        faults_(cluster_) {
    cluster_.workshop.makes_interim_saves =
        saves == Saves::also_between || (saves == Saves::uneven && seed % 4 == 0);
    // Where most machines are slow, none is swapped.
    cluster_.workshop.has_uneven_disks = saves == Saves::uneven && kind != Kind::stuttering;
    if (seed >= kFirstSeedWithUshers) cluster_.network.hosts_an_usher = 2 + int(seed % 3);
    cluster_.workshop.has_slow_leavers = true;
  }

  std::optional<std::string> run(Totals& totals) {
    try {
      play();
    } catch (const Violation& violation) {
      return violation.what();
    }
    totals.failures += cluster_.events[EventKind::failed];
    totals.resumptions += cluster_.events[EventKind::resumed];
    totals.pauses += cluster_.events[EventKind::paused];
    totals.stragglers += cluster_.events[EventKind::straggler];
    totals.simulated_s += clock_.now().count() / 1e6;
    return std::nullopt;
  }

 private:
  bool finished() const { return cluster_.outcome && cluster_.outcome->status == ExitStatus::done; }

  bool is_refused() const {
    return cluster_.outcome && cluster_.outcome->message.find("has changed") != std::string::npos;
  }

  void run_for(Time duration) {
    bool over = false;
    clock_.after(duration, [&over] { over = true; });
    while (!over && !finished()) clock_.step();
  }

  /// At a speed that leaves some of the job for the faults to come.
  void run_slowly_for(Time duration) {
    cluster_.workshop.iteration_time = 1ms + duration / (10 + clock_.below(70));
    run_for(duration);
  }

  void play() {
    const protocol::JobTerms& job = shape_.job;
    cluster_.note(fmt::format("{} processes on {} machines with {} spares", job.processes,
                              job.machines, job.spares));
    cluster_.is_directory_shared = kind_ == Kind::unheard || kind_ == Kind::haunted ||
                                   kind_ == Kind::rewound ||
                                   (kind_ == Kind::edited && clock_.one_in(2));
    cluster_.workshop.has_wild_pace = true;
    cluster_.workshop.input = kind_ == Kind::unheard || kind_ == Kind::edited;
    add_hosts(job.machines + job.spares);
    run_the_command();
    if (kind_ == Kind::lasting || kind_ == Kind::muted || kind_ == Kind::disabled)
      play_lasting_fault();
    if (kind_ == Kind::stormy || kind_ == Kind::reckless) play_storm();
    if (kind_ == Kind::divided) play_division();
    if (kind_ == Kind::torn) play_even_split();
    if (kind_ == Kind::slow) play_straggler();
    if (kind_ == Kind::shaken) play_loss_of_a_domain();
    if (kind_ == Kind::racks) play_domains_in_turn();
    if (kind_ == Kind::dusk) play_faults_at_the_end();
    if (kind_ == Kind::late) play_late_restart();
    if (kind_ == Kind::moved) play_move();
    if (kind_ == Kind::orphaned) play_replacement();
    if (kind_ == Kind::crammed) play_full_directory();
    if (kind_ == Kind::unheard) play_unheard_end();
    if (kind_ == Kind::haunted) play_late_notes();
    if (kind_ == Kind::succeeded) play_unheard_stop();
    if (kind_ == Kind::cleaned) play_cleaning();
    if (kind_ == Kind::drained) play_drain();
    if (kind_ == Kind::sick) play_sickness();
    if (kind_ == Kind::stuttering) play_stutter();
    if (kind_ == Kind::harried) play_frequent_failures();
    if (kind_ == Kind::preempted) play_preemption();
    if (kind_ == Kind::edited) play_changed_input();
    if (kind_ == Kind::edited && is_refused()) return;
    if (kind_ == Kind::forsaken && !play_new_machines()) return;
    if (kind_ == Kind::deserted) return play_desertion();
    if (kind_ == Kind::rewound) play_unheard_saves();
    if ((kind_ == Kind::reckless || kind_ == Kind::orphaned || kind_ == Kind::rewound) &&
        !finished())
      play_giving_up();
    if (!finished()) throw Violation("the job did not finish");
    cluster_.referee.finished(cluster_.outcome->summary.outputs.at(0), cluster_.log);
    // The nodes may not share the job's directory, so nothing sends away those that missed the end.
    faults_.relent();
    for (const Time end = clock_.now() + 8s; clock_.now() < end && !clock_.idle();) clock_.step();
  }

  /// Racks, if there are any, are uneven, have up to a third of the hosts, and ignore their names.
  void add_hosts(int count) {
    const bool labelled = loses_domains(kind_) ? clock_.one_in(2) : clock_.one_in(4);
    std::map<int, int> sizes;
    for (int host = 0; host < count; ++host) {
      int rack = clock_.below(3);
      while (sizes[rack] >= std::max(1, count / 3)) ++rack;
      ++sizes[rack];
      cluster_.add_host(labelled ? fmt::format("rack{}", rack) : "");
    }
  }

  void await_a_save() {
    while (cluster_.events[EventKind::saved] == 0) run_for(10ms);
  }

  void play_straggler() {
    await_a_save();
    cluster_.workshop.iteration_time = 200ms;
    faults_.slow_down();
    run_for(150s);
    if (cluster_.events[EventKind::failed] > 0) throw Violation("a slow machine caused a failure");
  }

  void play_loss_of_a_domain() {
    await_a_save();
    run_for(clock_.up_to(60 * shape_.iteration_time));
    if (!finished()) faults_.destroy_a_domain();
    run_for(60s);
    if (cluster_.events[EventKind::paused] > 0) throw Violation("the job paused with spares");
  }

  /// Each is lost as soon as `status` lists all the machines again.
  void play_domains_in_turn() {
    await_a_save();
    for (int round = 0; round < 4 && !finished(); ++round) {
      cluster_.workshop.iteration_time = 1s;
      faults_.take_a_domain_away();
      run_for(7s);
      cluster_.workshop.iteration_time = 100ms;
      const int saves = cluster_.events[EventKind::saved];
      await([&] { return cluster_.events[EventKind::saved] > saves; }, "a save");
      cluster_.workshop.iteration_time = 1s;
      faults_.relent();
      run_the_command();
      run_for(100ms);
      await([&] { return cluster_.all_are_listed(); }, "the machines that came back");
      if (cluster_.events[EventKind::paused] > 0) throw Violation("the job paused with spares");
    }
    play_calm();
  }

  void play_faults_at_the_end() {
    cluster_.on_finished = [this] {
      clock_.after(clock_.up_to(6 * shape_.network_latency), [this] {
        for (int faults = 1 + clock_.below(2); faults > 0; --faults)
          clock_.one_in(4) ? faults_.divide() : faults_.lasting_fault();
      });
    };
    while (cluster_.on_finished) run_for(100ms);
    run_for(14s);
    play_calm();
  }

  void await(const std::function<bool()>& condition, std::string_view what) {
    for (const Time end = clock_.now() + 120s; !condition() && !finished(); run_for(20ms)) {
      if (clock_.now() > end) throw Violation(fmt::format("the job waits in vain for {}", what));
    }
  }

  void play_late_restart() {
    await_a_save();
    cluster_.kill_nodes(clock_.one_in(2));
    cluster_.client->kill(false);
    cluster_.start_client({.given = true});
    for (int host = 0; host < std::ssize(cluster_.hosts); ++host)
      clock_.after(clock_.up_to(clock_.one_in(2) ? 100ms : 60s),
                   [=, this] { cluster_.start_node(host); });
    run_for(100s);
  }

  void play_move() {
    await_a_save();
    cluster_.client->watcher.stop();
    while (cluster_.client->alive() && !finished()) run_for(100ms);
    if (finished()) return;
    // Unless the user was told that the archive may be behind, or heard nothing.
    if (cluster_.outcome->message.ends_with("the same command resumes it")) {
      for (Cluster::Host& host : cluster_.hosts) host.drive.contents = {};
    }
    play_calm();
  }

  void play_cleaning() {
    await_a_save();
    run_for(clock_.up_to(60 * shape_.iteration_time));
    for (Cluster::Host& host : cluster_.hosts) {
      host.node->crew.clean_scratch();
      host.drive.full = clock_.one_in(2);
    }
    run_for(clock_.up_to(60s));
    faults_.relent();
    run_for(60s);
  }

  void play_sickness() {
    await_a_save();
    const int host = cluster_.holders()[0];
    cluster_.workshop.sick.insert(host);
    cluster_.hosts[host].node->crew.crash_a_worker();
    run_for(40s);
  }

  void play_stutter() {
    cluster_.workshop.iteration_time = 100ms;
    await_a_save();
    const int host = cluster_.holders()[0];
    Node& node = *cluster_.hosts[host].node;
    cluster_.workshop.stuttering.insert(host);
    cluster_.referee.slowed(host);
    cluster_.workshop.iteration_time = 2s;
    for (int spells = 0; std::ranges::count(cluster_.holders(), host) > 0; ++spells) {
      if (spells == 90) throw Violation("a machine that stutters was not replaced");
      node.freeze();
      run_for(700ms);
      node.thaw();
      run_for(300ms);
    }
    if (cluster_.events[EventKind::failed] > 0) throw Violation("a slow machine caused a failure");
    play_calm();
  }

  void play_frequent_failures() {
    cluster_.workshop.iteration_time = 300ms;
    const auto starts = [&] { return cluster_.events[EventKind::resumed] + 1; };
    await([&] { return cluster_.events[EventKind::started] > 0; }, "the start");
    for (int failures = 0; failures < 200 && !finished(); ++failures) {
      await([&] { return starts() > failures; }, "a recovery");
      run_for(3s + clock_.up_to(3s));
      cluster_.hosts[cluster_.holders()[0]].node->crew.kill_a_worker();
    }
  }

  void play_drain() {
    cluster_.workshop.iteration_time = 200ms;
    await_a_save();
    run_for(clock_.up_to(5s));
    Cluster::Host& host = cluster_.hosts[clock_.below(cluster_.hosts.size())];
    host.node->machine.give_notice();
    run_for(10s);
    if (host.up() && !finished()) throw Violation("a machine that was told to leave has stayed");
    if (cluster_.events[EventKind::failed] + cluster_.events[EventKind::paused] > 0)
      throw Violation("a machine that was told to leave caused a failure");
    run_for(90s);
  }

  /// The notices come at slightly different times, and perhaps during a recovery.
  void play_preemption() {
    cluster_.workshop.iteration_time = 200ms;
    await_a_save();
    if (clock_.one_in(3)) cluster_.hosts[cluster_.holders()[0]].node->crew.kill_a_worker();
    const Time spread = clock_.one_in(2) ? 10ms : 900ms;
    for (Cluster::Host& host : cluster_.hosts)
      clock_.after(clock_.up_to(spread), [node = host.node] { node->machine.give_notice(); });
    run_for(30s);
    cluster_.kill_nodes(true);
    for (Cluster::Host& host : cluster_.hosts) host.drive.contents = {};
    play_calm();
  }

  /// As often as not the client goes during the start, and the machines may go on without it.
  void play_replacement() {
    if (clock_.one_in(2)) await_a_save();
    while (cluster_.referee.latest_epoch() == Epoch{}) run_for(1ms);
    run_for(clock_.up_to(clock_.one_in(2) ? 10 * shape_.network_latency : 1s));
    if (clock_.one_in(4)) cluster_.client->watcher.stop();
    if (finished()) return;
    clock_.after(clock_.up_to(clock_.one_in(2) ? 1ms : 1s),
                 [this, client = cluster_.client] { client->kill(clock_.one_in(2)); });
    run_for(1s + clock_.up_to(clock_.one_in(2) ? 3s : 40s));
    if (finished()) return;
    cluster_.kill_nodes(true);
    for (Cluster::Host& host : cluster_.hosts) host.drive.contents = {};
    play_calm();
  }

  void play_full_directory() {
    for (int spells = 1 + clock_.below(3); spells > 0 && !finished(); --spells) {
      run_for(clock_.up_to(60 * shape_.iteration_time));
      cluster_.is_directory_full = true;
      run_for(clock_.up_to(clock_.one_in(2) ? 1s : 20s));
      if (!finished() && clock_.one_in(2)) faults_.any_fault(false);
      run_for(clock_.up_to(1s));
      cluster_.is_directory_full = false;
    }
    run_for(14s);
    play_calm();
  }

  std::vector<int> all_hosts() const {
    std::vector<int> hosts(cluster_.hosts.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    return hosts;
  }

  void play_unheard_end() {
    while (cluster_.referee.begun_epoch() == Epoch{}) run_for(1ms);
    run_for(
        clock_.up_to(clock_.one_in(2) ? 50ms : shape_.program.iterations * shape_.iteration_time));
    faults_.keep_client_from(all_hosts());
    run_for(60s);
  }

  void play_late_notes() {
    await_a_save();
    if (finished()) return;
    cluster_.workshop.iteration_time = 200ms;
    cluster_.client->kill(false);
    run_for(6s);  // Until it is no longer missed.
    Node* sleeper = nullptr;
    cluster_.on_dismissal = [&](int host) { (sleeper = cluster_.hosts[host].node)->freeze(); };
    for (Cluster::Host& host : cluster_.hosts) host.node->machine.stop_job();
    // The job may reach its end during its last save, but a stop waits for that only 5 s.
    const Time limit = clock_.now() + 12s;
    await([&] { return sleeper || clock_.now() > limit; }, "the stop");
    if (!sleeper) throw Violation("the job computed on after a stop");
    run_for(1s);
    run_the_command();
    if (clock_.one_in(4)) sleeper->thaw();  // Before the new nodes have a seat.
    const int saves = cluster_.events[EventKind::saved];
    await([&] { return cluster_.events[EventKind::saved] > saves + 2; }, "the next run");
    sleeper->thaw();
    if (clock_.one_in(2)) faults_.keep_client_from(all_hosts());
    run_for(7s);
    play_calm();
  }

  /// The nodes' notes of the stop stay on their disks, also once the user has resumed the job.
  void play_unheard_stop() {
    cluster_.workshop.iteration_time = 1s;
    await([&] { return cluster_.events[EventKind::started] > 0; }, "the start");
    run_for(clock_.up_to(40s));
    faults_.keep_client_from(all_hosts());
    cluster_.hosts[clock_.below(cluster_.hosts.size())].node->machine.stop_job();
    run_for(30s);  // Until the news of it is lost.
    faults_.relent();
    const auto is_up = &Cluster::Host::up;
    if (std::ranges::all_of(cluster_.hosts, is_up)) throw Violation("a stop was ignored");
    // A node that has missed its dismissal has no note, and may be the first that a client meets.
    if (std::ranges::any_of(cluster_.hosts, is_up)) return play_calm();
    Epoch last = cluster_.referee.begun_epoch();
    const auto goes_on = [&] { return cluster_.referee.begun_epoch() > last; };
    enum { by_nobody, by_the_same_client, by_a_new_one };
    const int resumed = clock_.below(3);
    if (resumed == by_the_same_client) {
      run_the_command();
      await(goes_on, "the next run");
      cluster_.kill_nodes(false);
      last = cluster_.referee.begun_epoch();
    } else if (resumed == by_a_new_one) {
      cluster_.client->kill(false);
      cluster_.start_client();
    }
    cluster_.replace_client();
    run_the_command();
    await([&] { return goes_on() || cluster_.outcome; }, "the next client");
    if (goes_on() && resumed == by_nobody)
      throw Violation("a dead client's successor undid a stop");
    if (!goes_on() && resumed != by_nobody) throw Violation("an old stop ended a later run");
    run_for(2s);
    play_calm();
  }

  /// Only an epoch that begins before the first save reads it again.
  void play_changed_input() {
    while (cluster_.referee.begun_epoch() == Epoch{}) run_for(1ms);
    if (clock_.one_in(2)) faults_.keep_client_from(all_hosts());
    run_for(clock_.up_to(100ms + 30 * shape_.iteration_time));
    if (finished()) return;
    cluster_.workshop.input = 2;
    faults_.any_fault(false);
    run_for(clock_.up_to(14s));
    cluster_.workshop.iteration_time = 2ms;
    faults_.relent();
    for (int attempt = 0; attempt < 10 && !finished() && !is_refused(); ++attempt) {
      run_the_command();
      run_for(8s);
    }
  }

  /// False if the user stops the job instead of going on with them.
  bool play_new_machines() {
    await_a_save();
    if (finished()) return true;
    cluster_.workshop.iteration_time = 1s;
    const std::vector<int> old = all_hosts();
    faults_.keep_client_from(old);
    for (std::size_t i = 0; i < old.size(); ++i) {
      const int host = cluster_.add_host();
      for (int other : old) cluster_.network.cut(host, other, Network::Cut::rejects);
      cluster_.start_node(host);
    }
    await([&] { return cluster_.last[EventKind::paused].at_stake.has_value(); }, "a pause");
    if (finished()) return true;  // It had, and the client's slow disk held back the news.
    if (clock_.one_in(3)) {
      expect_unconfirmed_stop("new");
      return false;
    }
    cluster_.referee.forsake_all();
    cluster_.referee.excuse_going_back();
    cluster_.client->watcher.accept_older();
    cluster_.workshop.iteration_time = 200ms;
    for (int round = 0; round < 8; ++round) {  // So the old ones have the later epochs.
      for (int host : old) cluster_.hosts[host].node->crew.kill_a_worker();
      run_for(2s);
    }
    for (int host : old) cluster_.hosts[host].node->kill(false);
    run_for(120s);
    return true;
  }

  void expect_unconfirmed_stop(std::string_view machines) {
    cluster_.client->watcher.stop();
    await([&] { return cluster_.outcome.has_value(); }, "the stop");
    if (!cluster_.outcome->message.starts_with(protocol::kUnconfirmedStop))
      throw Violation(
          fmt::format("{} machines confirmed a stop while others had the job", machines));
  }

  /// Until an epoch with all the living nodes has saved.
  void force_a_recovery() {
    run_for(1s);
    const Epoch before = cluster_.referee.latest_epoch();
    await(
        [&] {
          if (cluster_.referee.latest_epoch() == before)
            for (Cluster::Host& host : cluster_.hosts) host.node->crew.kill_a_worker();
          return cluster_.referee.saving_epoch() > before;
        },
        "a recovery");
  }

  /// Old disks are exposed only by a client that has seen the job move.
  void play_desertion() {
    cluster_.workshop.iteration_time = 2s;
    await_a_save();
    faults_.back_up();
    const bool is_heard = clock_.one_in(2), rolls_back = is_heard && clock_.one_in(2);
    if (!is_heard) cluster_.client->kill(false);
    const std::vector<int> first = all_hosts();
    std::vector<int> others;
    while (others.size() <= first.size())
      cluster_.start_node(others.emplace_back(cluster_.add_host()));
    force_a_recovery();
    for (int host : first) {
      faults_.replace_disk(host, rolls_back);
      force_a_recovery();
    }
    run_for(1s);
    cluster_.client->kill(false);
    faults_.keep_client_from(others);
    for (int host : first) {
      for (int other : others) cluster_.network.cut(host, other, Network::Cut::rejects);
    }
    const int pauses = cluster_.events[EventKind::paused];
    run_the_command();
    await([&] { return cluster_.events[EventKind::paused] > pauses; }, "a pause");
    expect_unconfirmed_stop(rolls_back ? "old" : "erased");
  }

  /// The client is dead or only cut off. The last note may be a replaced coordinator's.
  void play_unheard_saves() {
    cluster_.workshop.iteration_time = 1s;
    await_a_save();
    faults_.back_up();
    const auto coordinates = [](auto& host) { return host.node->machine.coordinates(); };
    Node& first = *std::ranges::find_if(cluster_.hosts, coordinates)->node;
    const bool is_replaced = clock_.one_in(3);
    if (is_replaced) first.freeze();
    clock_.one_in(2) ? cluster_.client->kill(false) : faults_.keep_client_from(all_hosts());
    const std::int64_t heard = cluster_.referee.latest_saved();
    await([&] { return cluster_.referee.latest_saved() > heard; }, "a save");
    for (int host : all_hosts()) {  // So nothing more is saved, at once or in a moment.
      for (int other : all_hosts()) {
        if (host != other) cluster_.network.cut(host, other, Network::Cut::rejects);
      }
    }
    run_for(6s);  // A client that is cut off is missed by then.
    first.thaw();
    run_for(8s);
    cluster_.referee.expect_saves_noted();
    for (int host : all_hosts()) faults_.replace_disk(host, /*rolls_back=*/true);
    play_calm();
  }

  void play_giving_up() {
    if (cluster_.events[EventKind::paused] == 0) throw Violation("the job hangs without a word");
    cluster_.note("the user adds --accept-older");
    cluster_.referee.excuse_going_back();
    cluster_.client->watcher.accept_older();
    run_for(60s);
  }

  void play_lasting_fault() {
    while (cluster_.events[EventKind::started] == 0) run_for(10ms);
    run_for(clock_.up_to(shape_.program.iterations * shape_.iteration_time));
    if (finished()) return;
    if (kind_ == Kind::lasting) faults_.lasting_fault();
    if (kind_ == Kind::muted) faults_.cut_workers();
    if (kind_ == Kind::disabled) faults_.disable_a_machine();
    run_for(kind_ == Kind::muted ? 150s : 40s);
    if (cluster_.events[EventKind::paused] > 0) throw Violation("the job paused with a spare");
  }

  void play_storm() {
    // Faults come close together as often as not, so that many fall in a recovery.
    for (int faults = 1 + clock_.below(10); faults > 0 && !finished(); --faults) {
      const Time gaps[] = {20ms, 300ms, 2s, 7s};
      run_slowly_for(clock_.up_to(gaps[clock_.below(std::size(gaps))]));
      if (finished()) return;
      if (clock_.one_in(2)) faults_.back_up();
      if (clock_.one_in(4) && !cluster_.client->alive()) run_the_command();
      faults_.any_fault(kind_ == Kind::reckless);
    }
    run_slowly_for(clock_.up_to(14s));
    play_calm();
  }

  /// Each side has a copy of every tile and machines to spare, so only the vote holds one back.
  void play_division() {
    await_a_save();
    if (finished()) return;
    faults_.divide();
    cluster_.workshop.iteration_time = 100ms;
    run_for(8s + clock_.up_to(14s));
    play_calm();
  }

  /// The client changes sides, or restarts on the other, just as it has let a half begin an epoch.
  void play_even_split() {
    await_a_save();
    cluster_.workshop.iteration_time = 1s;
    const auto halves = faults_.halve();
    int side = 0;
    for (int changes = 1 + clock_.below(3); changes > 0; --changes) {
      faults_.keep_client_from(halves[side ^= 1]);
      const Epoch before = cluster_.referee.latest_epoch();
      for (int ms = 0; ms < 15'000 && cluster_.referee.latest_epoch() == before; ++ms) run_for(1ms);
      run_for(clock_.up_to(8 * (shape_.network_latency + shape_.disk_latency)));
      if (finished() || !clock_.one_in(3)) continue;
      cluster_.client->kill(clock_.one_in(2));
      cluster_.start_client();
    }
    faults_.keep_client_from(halves[side ^ 1]);
    cluster_.workshop.iteration_time = clock_.one_in(2) ? 20ms : 200ms;
    run_for(20s);
    for (int host : halves[side ^ 1]) cluster_.hosts[host].node->crew.kill_a_worker();
    run_for(5s);
    play_calm();
  }

  void play_calm() {
    cluster_.workshop.iteration_time = 2ms;
    faults_.relent();
    for (int attempt = 0; attempt < 10 && !finished(); ++attempt) {
      run_the_command();
      run_for(8s);
    }
  }

  /// As the user would: starts the client, and a node on every host that has none.
  void run_the_command() {
    cluster_.start_client();
    for (int host = 0; host < std::ssize(cluster_.hosts); ++host) cluster_.start_node(host);
  }

  Clock clock_;
  Kind kind_;
  Shape shape_;
  Cluster cluster_;
  FaultInjector faults_;
};

}  // namespace

std::optional<std::string> run_schedule(std::uint64_t seed, Totals& totals, std::ostream* trace,
                                        Saves saves) {
  const Kind kind = seed % 8 < 2 ? Kind::lasting : seed % 8 < 7 ? Kind::stormy : Kind::reckless;
  auto violation = Schedule(seed, kind, trace, saves).run(totals);
  const std::map<std::uint64_t, Kind> seconds{
      {3, Kind::divided},   {13, Kind::muted},     {5, Kind::slow},      {15, Kind::shaken},
      {7, Kind::late},      {17, Kind::moved},     {9, Kind::racks},     {19, Kind::dusk},
      {11, Kind::torn},     {1, Kind::orphaned},   {2, Kind::crammed},   {4, Kind::unheard},
      {6, Kind::haunted},   {8, Kind::edited},     {10, Kind::forsaken}, {12, Kind::rewound},
      {14, Kind::deserted}, {16, Kind::succeeded}, {18, Kind::disabled}};
  if (!violation && seconds.contains(seed % 20))
    violation = Schedule(seed, seconds.at(seed % 20), trace, saves).run(totals);
  const Kind thirds[] = {Kind::cleaned, Kind::drained,    Kind::preempted,
                         Kind::sick,    Kind::stuttering, Kind::harried};
  if (violation || seed % 3 != 0) return violation;
  return Schedule(seed, thirds[seed / 3 % std::size(thirds)], trace, saves).run(totals);
}

}  // namespace tessel::simulator
