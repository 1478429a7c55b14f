#include "cluster/launch/client.h"

#include "base/encoding.h"
#include "base/thresholds.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/publishing.h"
#include "cluster/life/changes.h"
#include "cluster/node/input_list.h"
#include "cluster/protocol/timing.h"

namespace tessel::launch {
namespace {

job::Job job_of(const Request& request, const job::Submitter& submitter,
                const node::JobDirectory& directory) {
  job::Job job = request.job;
  job.submitter = submitter;
  job.name = directory.job_name();
  job.secret = directory.job_secret();
  job.terms = fixed_terms_hash(request);
  job.is_tunable = request.saves() && !request.tunables.empty();
  job.may_go_on = job.is_tunable && !request.is_unnamed;
  job.inputs = node::InputList(request.job_folder).read();
  job.doubts = hash_of_doubts(*request.job_folder);
  return job;
}

protocol::JobTerms terms_of(const Request& request, const job::Job& job,
                            const std::string& keeper) {
  protocol::JobTerms terms{.processes = job.processes,
                           .tiles = job.tiles,
                           .threads = job.threads,
                           .machines = request.machines.count,
                           .spares = request.machines.spares,
                           .saves = request.saves(),
                           .pause_limit_s = request.pause_limit.count(),
                           .save_period_s = request.save_period.count(),
                           .archive_period_s = request.archive_period.count(),
                           .fan_out = threshold(protocol::JobTerms().fan_out, 2),
                           .iterations = request.expected_iterations,
                           .payload = encoding::encode(job),
                           .hash = terms_hash(request),
                           .reception = {job.submitter.addresses, keeper},
                           .is_tunable = job.is_tunable,
                           .may_shrink = request.allow_resize};
  if (job.is_tunable) terms.changes = life::changes_in(Ledger(request.job_folder).book());
  if (request.archive.empty() || !terms.saves) return terms;
  terms.archive = std::filesystem::absolute(request.archive) / ("job-" + job.name);
  return terms;
}

}  // namespace

Client::Client(net::Loop& loop, const Request& request, const job::Submitter& submitter,
               const std::string& keeper, protocol::Watcher::Told told,
               protocol::Watcher::Handlers handlers, std::function<void(int)> on_restart)
    : directory_(request.job_folder),
      job_(job_of(request, submitter, directory_)),
      host_(net::own_host(request.machines.interface)),
      beacons_(loop, directory_,
               request.machines.interface.empty() ? net::links_faster_than(host_)
                                                  : std::vector<net::Link>(),
               net::PortRange::parse(request.machines.ports)),
      lasting_ports_(request.machines.launcher == Launcher::simulated
                         ? std::vector<std::uint16_t>()
                         : lasting_ports(request, "client")),
      client_disk_(loop, directory_, request.run, terms_of(request, job_, keeper)),
      mesh_(loop, directory_, host_,
            lasting_ports_.empty() ? net::PortRange::parse(request.machines.ports)
                                   : net::PortRange{lasting_ports_[0], lasting_ports_[0]},
            {.on_message = [this](auto& from, auto message) { hear(from, std::move(message)); },
             .on_lost = [this](auto& peer) { watcher_.lost(peer); },
             .on_restart = std::move(on_restart)},
            lasting_ports_.empty() ? unique_suffix() : directory_.keys_name()),
      watcher_(mesh_, client_disk_, terms_of(request, job_, keeper), client_disk_.memory(), told,
               request.consent, std::move(handlers)),
      syncer_(loop),
      timer_(loop.every(protocol::kTickLength, [this] { tick(); })) {
  for (std::size_t i = 1; i < lasting_ports_.size(); ++i) {
    directory_.publish("later." + std::to_string(i),
                       node::Mesh::peer({host_, lasting_ports_[i]}, directory_.keys_name()));
  }
  directory_.expect_nodes(request.machines.count + request.machines.spares);
  directory_.publish(node::JobDirectory::kClientName, mesh_.self());
  watcher_.tick();
}

// Machines that each have a copy of the archive take it for shared.
Outcome Client::with_advice(Outcome outcome) const {
  if (outcome.stopped && !outcome.message.ends_with(protocol::kKeepMachines) &&
      client_disk_.archive_may_lack(outcome.saved.iteration))
    outcome.message += protocol::kKeepMachines;
  return outcome;
}

/// Nodes that have only a copy of the directory cannot leave their addresses in it, so some are
/// left for them. The next client finds the job by those, also after a power cut.
void Client::hear(const protocol::Peer& from, protocol::Message message) {
  constexpr std::size_t kMostNoted = 8;
  const bool wanted =
      std::holds_alternative<protocol::Invitation>(message) ||
      (std::holds_alternative<protocol::FindCoordinator>(message) && noted_.size() < kMostNoted);
  if (wanted && noted_.insert(from).second) {
    const std::string name = "heard." + std::to_string(noted_.size());
    directory_.publish(name, from);
    syncer_.run([=, this]() -> net::Callback {
      if (!directory_.is_lost()) directory_.publish(name, from, Durability::synced);
      return nullptr;
    });
  }
  watcher_.receive(from, std::move(message));
}

void Client::tick() {
  watcher_.tick();
  if (++ticks_ % protocol::ticks::second != 0) return;
  if (auto word = watcher_.wants_last_word() ? directory_.new_last_word() : std::nullopt)
    watcher_.saw_last_word(std::move(*word));
  if (directory_.has_ended()) watcher_.saw_end_mark();
}

}  // namespace tessel::launch
