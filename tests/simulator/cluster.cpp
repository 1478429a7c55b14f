#include "simulator/cluster.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include "cluster/protocol/timing.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;

template <class Variant>
std::string kind_of(const Variant& variant) {
  const char* mangled = std::visit([](auto& held) { return typeid(held).name(); }, variant);
  std::unique_ptr<char, void (*)(void*)> name(abi::__cxa_demangle(mangled, 0, 0, 0), std::free);
  std::string whole = name.get();
  return whole.substr(whole.rfind(':') + 1);
}

std::string describe(const Message& message) {
  using namespace protocol;
  std::string kind = kind_of(message);
  if (auto* order = std::get_if<Order>(&message)) {
    return fmt::format("{} in epoch {}", kind_of(order->what), order->epoch.number);
  }
  if (auto* report = std::get_if<Report>(&message)) {
    return fmt::format("Report of stage {}, point {}.{}", int(report->stage),
                       report->point.iteration, report->point.interim);
  }
  if (auto* fault = std::get_if<Fault>(&message)) return "Fault: " + fault->text + fault->other;
  return kind;
}

protocol::JobTerms submitted_by(const Peer& client, const Cluster& cluster) {
  protocol::JobTerms job = cluster.shape.job;
  job.changes = cluster.changes;
  job.reception.life = client;
  return job;
}

}  // namespace

Node::Node(Cluster& cluster, int host, Drive& drive, const std::string& domain)
    : Process(cluster.clock, cluster.network, host),
      disk(clock_, *this, drive, cluster.workshop.archive, cluster.referee),
      crew(cluster.workshop, *this, disk),
      machine({*this, disk, crew},
              {.peer = peer(),
               .name = fmt::format("node{}", host),
               .domain = domain,
               .kernel = std::to_string(host),
               .slots = clock_.one_in(6) ? cluster.shape.job.processes : 0},
              drive.contents.read_hard_state(), drive.contents.stop, clock_.draw(),
              cluster.shape.job.pause_limit_s),
      cluster_(cluster),
      drive_(drive),
      dismissals_seen_(cluster.dismissals.size()) {
  crew.report_to(machine.member());
  after(clock_.up_to(50ms), [this] { start_ticking(); });
}

void Node::receive(const Peer& from, Message message) { machine.receive(from, std::move(message)); }

void Node::lost(const Peer& peer) { machine.lost(peer); }

void Node::tick() {
  const Time gap = clock_.now() - std::exchange(last_tick_, clock_.now());
  if (gap >= protocol::ticks::sleep * protocol::kTickLength) machine.note_sleep();
  if (cluster_.is_directory_shared) use_directory();
  if (auto stop = machine.unheard_stop(); stop && !drive_.full) drive_.contents.stop = stop;
  machine.ended() ? kill(false) : machine.tick();
}

/// As in node/node.cpp, but a tick late, so that a node may freeze first.
void Node::use_directory() {
  const protocol::Coordinator* coordinator = machine.coordinator();
  const auto news = coordinator ? coordinator->unheard() : std::nullopt;
  if (news && std::exchange(noted_, news) != news)
    after(clock_.about(cluster_.shape.disk_latency),
          [=, this] { cluster_.unheard.include(*news); });
  const bool has_last_word = coordinator && coordinator->has_last_word();
  if (!std::exchange(has_left_word_, has_last_word) && has_last_word)
    cluster_.last_words.push_back(coordinator->last_word());
  if (coordinator && coordinator->ended() && coordinator->ended()->is_final())
    cluster_.dismissals.push_back(*coordinator->ended());
  if (machine.ended() || std::ssize(cluster_.dismissals) == dismissals_seen_) return;
  machine.saw_dismissal(cluster_.dismissals.back());
  if (machine.ended()) cluster_.referee.sent_away(crew.last_epoch(), *machine.ended());
}

Client::Client(Cluster& cluster, protocol::Consent consent, std::set<std::string> replaced)
    : Process(cluster.clock, cluster.network, Cluster::kClientHost),
      watcher(
          *this, *this, submitted_by(peer(), cluster), cluster.memory,
          {std::ssize(cluster.log), cluster.told_saved, std::move(replaced)}, consent,
          {.on_event = [this](const protocol::Event& event) { hear(event); },
           .on_lines = [this](const std::vector<std::string>& lines) { log(lines); },
           .on_progress = [](std::int64_t, std::int64_t) {},
           .on_end = [this](const protocol::Outcome& outcome) { end(outcome); },
           .record_end = [this](const protocol::Outcome& outcome) { return record_end(outcome); },
           .on_inputs = [this](const std::vector<job::Input>& inputs) { return list(inputs); },
           .on_change =
               [this](std::size_t number, const job::Change& change) {
                 cluster_.changes.at(number) = change;
                 return std::nullopt;
               },
           .on_replayed =
               [this](std::int64_t first, const std::vector<std::string>& lines) {
                 // No bit flips here, so a real job would be stopped for nothing.
                 TESSEL_CHECK(first + std::ssize(lines) == std::ssize(cluster_.log),
                              "a replay was compared with another part of the log");
                 return std::nullopt;
               }}),
      cluster_(cluster),
      synced_lines_(cluster.log.size()),
      last_words_seen_(cluster.last_words.size()) {
  after(0ms, [this] { start_ticking(); });
}

void Client::tick() {
  if (clock_.one_in(10) && !cluster_.is_directory_full)
    watcher.logged(synced_lines_ = cluster_.log.size());
  watcher.tick();
  if (std::ssize(cluster_.last_words) > last_words_seen_)
    watcher.saw_last_word(cluster_.last_words.back());
}

void Client::log(const std::vector<std::string>& lines) {
  for (const std::string& line : lines) {
    const std::size_t mark = line.find('@');
    if (mark != line.npos)
      cluster_.referee.logged(std::stoull(line.substr(mark + 1)), cluster_.listed_input);
    cluster_.log.push_back(line.substr(0, mark));
  }
}

std::optional<std::string> Client::list(const std::vector<job::Input>& inputs) {
  for (const job::Input& input : inputs) {
    if (cluster_.listed_input == 0) cluster_.listed_input = input.hash;
    if (cluster_.listed_input != input.hash) return job::refusal_of(input);
  }
  return std::nullopt;
}

void Client::kill(bool power_cut) {
  if (alive() && power_cut) cluster_.log.resize(synced_lines_);
  Process::kill(power_cut);
}

void Client::hear(const protocol::Event& event) {
  static const char* const names[] = {"started", "saved",     "failed", "resumed",
                                      "paused",  "straggler", "notice"};
  cluster_.note(fmt::format("EVENT {} {} {}", names[int(event.kind)], event.iteration, event.text));
  ++cluster_.events[event.kind];
  cluster_.last[event.kind] = event;
  if (event.kind == protocol::Event::Kind::saved || event.kind == protocol::Event::Kind::resumed)
    cluster_.told_saved = event.iteration;
  cluster_.referee.told(event, cluster_.memory);
}

void Client::remember(const protocol::Memory& memory, std::function<void(std::string)> then) {
  // The write lasts a little before the client hears so, and a crash may come between.
  const Time lasts = clock_.about(3 * cluster_.shape.disk_latency);
  const bool fails = cluster_.is_directory_full;
  if (!fails) after(lasts, [this, memory] { cluster_.memory = memory; });
  after(lasts + clock_.up_to(cluster_.shape.disk_latency),
        [=] { then(fails ? "the job's directory is full" : ""); });
}

protocol::Unheard Client::notes() { return cluster_.unheard; }

void Client::list_archive(std::function<void(std::vector<CheckpointId>, std::string)> then) {
  const Archive& archive = cluster_.workshop.archive;
  if (archive.hangs) return;
  after(clock_.about(cluster_.shape.disk_latency),
        [=, this, &archive] { then(archive.whole(cluster_.shape.job.tiles), ""); });
}

bool Client::record_end(const protocol::Outcome& outcome) {
  if (cluster_.is_directory_full) return false;
  synced_lines_ = cluster_.log.size();
  cluster_.recorded = outcome;
  return true;
}

void Client::end(const protocol::Outcome& outcome) {
  cluster_.note("END " + outcome.message);
  cluster_.outcome = outcome;
  cluster_.referee.told_end(outcome);
  if (outcome.status == ExitStatus::done) {
    cluster_.referee.told_finished();
    return after(clock_.up_to(1s), [this] { kill(false); });
  }
  // The mark in the job's directory sends away the nodes that have not heard.
  after(clock_.up_to(1s), [this] {
    cluster_.kill_nodes(false);
    kill(false);
  });
}

Cluster::Cluster(Clock& clock, const Shape& shape, std::ostream* trace)
    : clock(clock),
      shape(shape),
      network(clock, shape.network_latency),
      referee(shape.program, shape.job.processes, shape.job.may_shrink ? 1 : shape.job.processes),
      workshop{clock, network, referee, shape.program, shape.iteration_time},
      trace_(trace) {
  network.tap = std::bind_front(&Cluster::observe, this);
}

int Cluster::add_host(std::string domain) {
  hosts.push_back({{.latency = shape.disk_latency}, std::move(domain)});
  return static_cast<int>(hosts.size()) - 1;
}

void Cluster::start_node(int host) {
  auto start = [&](Host& place) {
    if (place.up()) return;
    place.node = &nodes_.emplace_back(*this, host, place.drive, hosts[host].domain);
    note(fmt::format("{} starts on host {}", place.node->peer(), host));
  };
  start(hosts[host]);
  for (auto [twin, end] = twins_.equal_range(host); twin != end; ++twin) start(twin->second);
}

void Cluster::start_twin(int host) {
  twins_.emplace(host, Host{{.latency = shape.disk_latency}});
  start_node(host);
}

void Cluster::start_client(protocol::Consent consent) {
  if (client && client->alive()) return;
  referee.command_run();
  replaced_.clear();
  client = &clients_.emplace_back(*this, consent, replaced_);
  note(client->peer() + " starts as the client");
}

void Cluster::replace_client() {
  client->kill(false);
  replaced_.insert(client->peer());
  client = &clients_.emplace_back(*this, protocol::Consent{}, replaced_);
  note(client->peer() + " takes the client's place");
}

void Cluster::ask_for_change() {
  changes.push_back({{{"step", std::to_string(changes.size())}}});
  if (client->alive()) client->watcher.add_change(changes.back());
}

bool Cluster::all_are_listed() const {
  return std::ranges::any_of(hosts, [&](const Host& asked) {
    if (!asked.up() || !asked.node->machine.coordinator()) return false;
    const protocol::Status status = asked.node->machine.coordinator()->status();
    return status.state == protocol::JobState::running &&
           std::ranges::all_of(hosts, [&](const Host& host) {
             return host.up() && std::ranges::count(status.machines, host.node->peer(),
                                                    &protocol::Status::Machine::address) > 0;
           });
  });
}

void Cluster::slow_down(int host, std::optional<protocol::Resource> resource) {
  using protocol::Resource;
  note(fmt::format("host {} is slow in {}", host, resource ? name_of(*resource) : "nothing"));
  if (resource) referee.slowed(host);
  workshop.crowded.erase(host);
  if (resource == Resource::processor) workshop.crowded.insert(host);
  hosts[host].drive.slowdown = resource == Resource::disk ? 400ms / shape.disk_latency : 1;
  network.set_delay(host, resource != Resource::network ? 0ms : clock.one_in(2) ? 20ms : 500ms);
}

void Cluster::kill_nodes(bool power_cut) {
  for (Node& node : nodes_) node.kill(power_cut);
}

void Cluster::note(const std::string& what) const {
  if (trace_) *trace_ << fmt::format("{:10.4f}  {}\n", clock.now().count() / 1e6, what);
}

void Cluster::observe(const Process& from, const Peer& to, const Message& message) {
  using namespace protocol;
  if (const auto* bundle = std::get_if<Bundle>(&message)) {
    for (const Envelope& envelope : bundle->envelopes) {
      if (envelope.from != from.peer() || (!trace_ && envelope.topic != Envelope::Topic::other))
        continue;
      if (const auto inner = decode(envelope.message)) observe(from, envelope.to, *inner);
    }
    return;
  }
  bool routine = std::holds_alternative<Heartbeat>(message) ||
                 std::holds_alternative<HeartbeatReply>(message) ||
                 std::holds_alternative<Logged>(message) ||
                 std::holds_alternative<PrintedLines>(message);
  if (trace_ && !routine) note(fmt::format("    {} to {}: {}", from.peer(), to, describe(message)));

  if (std::holds_alternative<Finished>(message) && on_finished) std::exchange(on_finished, {})();
  if (const auto* vote = std::get_if<Memory>(&message)) referee.voted(vote->vote, memory);
  if (const auto* end = std::get_if<End>(&message); end && end->dismissal) {
    referee.dismissed(end->outcome, recorded);
    if (on_dismissal) std::exchange(on_dismissal, {})(from.host());
  }
  const auto* order = std::get_if<Order>(&message);
  if (!order) return;
  if (const auto* release = std::get_if<Release>(&order->what)) {
    referee.called_saved(CheckpointId::at(order->epoch, release->gate.saved_point()));
  } else if (const auto* adopt = std::get_if<Adopt>(&order->what)) {
    if (std::ssize(adopt->roster.seats) < adopt->roster.size()) return;  // The root sent all of it.
    std::vector<Referee::Participant> seats;
    holders_.clear();
    for (const auto& [number, seat] : adopt->roster.seats) {
      Node& node = *static_cast<Node*>(network.find(seat.peer));
      if (!adopt->roster.is_spare(number)) holders_.push_back(node.host());
      const checkpoint::HardState& state = node.machine.member().hard_state();
      seats.push_back({.store = state.store,
                       .recorded = state.record ? state.record->checkpoint.iteration : 0,
                       .has_old_disk = node.disk.is_old()});
    }
    referee.epoch_proposed(*adopt, seats);
  } else if (const auto* accept = std::get_if<Accept>(&order->what)) {
    referee.reconfigured(accept->record);
  }
}

}  // namespace tessel::simulator
