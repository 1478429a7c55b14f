#include "cluster/node/client.h"

#include "base/encoding.h"
#include "base/files/originals.h"
#include "cluster/checkpoint/archive.h"
#include "cluster/node/drafts.h"
#include "cluster/node/mesh.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/watcher.h"

namespace tessel::node {
namespace {

protocol::JobTerms terms_of(const Submission& submission, const JobDirectory& directory) {
  const job::Job& job = submission.job;
  protocol::JobTerms terms{.processes = job.processes,
                           .tiles = job.tiles,
                           .threads = job.threads,
                           .machines = submission.machines,
                           .spares = submission.spares,
                           .saves = submission.checkpoints,
                           .pause_limit_s = submission.pause_limit.count(),
                           .save_period_s = submission.save_period.count(),
                           .archive_period_s = submission.archive_period.count(),
                           .iterations = submission.expected_iterations,
                           .payload = encoding::encode(job)};
  if (submission.archive.empty() || !terms.saves) return terms;
  terms.archive = std::filesystem::absolute(submission.archive) / ("job-" + directory.job_name());
  terms.archived = checkpoint::Archive(terms.archive, job.tiles).latest();
  return terms;
}

net::PortRange ports_of(const ClientOptions& options) {
  const std::vector<std::uint16_t>& lasting = options.lasting_ports;
  return lasting.empty() ? options.ports : net::PortRange{lasting.front(), lasting.front()};
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(net::Loop& loop, const ClientOptions& options, const Submission& submission,
                 Handlers handlers)
      : directory_(options.job_directory),
        job_(submission.job),
        handlers_(std::move(handlers)),
        mesh_(loop, directory_, net::own_host(options.interface), ports_of(options),
              {.on_message = [this](auto& from, auto message) { hear(from, std::move(message)); },
               .on_lost = [this](auto& peer) { watcher.lost(peer); }},
              options.lasting_ports.empty() ? unique_suffix() : directory_.job_name()),
        ticks_(loop.every(protocol::kTickLength, [this] { tick(); })),
        watcher(mesh_, terms_of(submission, directory_),
                {submission.checkpoints ? directory_.witnessed() : protocol::Witness{},
                 options.logged_lines, submission.consent},
                {.on_event = [this](const protocol::Event& event) { pass_on(event); },
                 .on_lines = handlers_.on_lines,
                 .on_progress =
                     [this](std::int64_t iteration, std::int64_t saved) {
                       if (handlers_.on_progress) handlers_.on_progress(iteration, saved);
                     },
                 .on_end = [this](const protocol::Outcome& outcome) { end(outcome); },
                 .on_lost_lines = handlers_.on_lost_lines}) {
    for (std::size_t i = 1; i < options.lasting_ports.size(); ++i) {
      const net::Address later{net::own_host(options.interface), options.lasting_ports[i]};
      directory_.publish("later." + std::to_string(i), Mesh::peer(later, directory_.job_name()));
    }
    directory_.publish(JobDirectory::kClientName, mesh_.self());
    watcher.tick();
  }

  ~Implementation() { directory_.withdraw(JobDirectory::kClientName, mesh_.self()); }

 private:
  /// Nodes that have only a copy of the directory cannot leave their addresses in it, so some are
  /// left for them. The next client finds the job by those.
  void hear(const protocol::Peer& from, protocol::Message message) {
    constexpr std::size_t kMostNoted = 8;
    const bool wanted =
        std::holds_alternative<protocol::Call>(message) ||
        (std::holds_alternative<protocol::Seek>(message) && noted_.size() < kMostNoted);
    if (wanted && noted_.insert(from).second) {
      directory_.publish("heard." + std::to_string(noted_.size()), from);
    }
    watcher.receive(from, std::move(message));
  }

  void tick() {
    watcher.tick();
    if (++ticks_counted_ % protocol::ticks::second != 0) return;
    if (std::string mark = directory_.end_mark(); !mark.empty() && mark != end_mark_)
      watcher.saw_end_mark();
  }

  void pass_on(const protocol::Event& event) {
    using Kind = protocol::Event::Kind;
    if (event.kind == Kind::saved || event.kind == Kind::resumed) {
      directory_.witness(watcher.witnessed());
    }
    handlers_.on_event(event);
  }

  void end(const protocol::Outcome& outcome) {
    directory_.mark_end();
    files::remove_prefixed(files::Originals(job_.name).fence_prefix_in(job_.output_directory));
    remove_drafts(job_, directory_.job_name());
    handlers_.on_end(outcome,
                     encoding::decode<job::Summary>(outcome.summary).value_or(job::Summary{}));
  }

  JobDirectory directory_;
  job::Job job_;
  std::string end_mark_ = directory_.end_mark();
  std::int64_t ticks_counted_ = 0;
  Handlers handlers_;
  std::set<protocol::Peer> noted_;
  Mesh mesh_;
  net::Wait ticks_;

 public:
  protocol::Watcher watcher;
};

Client::Client(net::Loop& loop, const ClientOptions& options, const Submission& submission,
               Handlers handlers)
    : implementation_(
          std::make_unique<Implementation>(loop, options, submission, std::move(handlers))) {}

Client::~Client() = default;

void Client::logged(std::int64_t count) { implementation_->watcher.logged(count); }

void Client::accept_older() { implementation_->watcher.accept_older(); }

void Client::stop() { implementation_->watcher.stop(); }

}  // namespace tessel::node
