#include "cluster/launch/keeper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "cluster/launch/client.h"
#include "cluster/launch/fleet.h"
#include "cluster/launch/inquiry.h"
#include "cluster/launch/ledger_writer.h"
#include "cluster/launch/reception.h"
#include "cluster/launch/status.h"
#include "cluster/net/background.h"
#include "cluster/net/frames.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;

class Keeper {
 public:
  Keeper(const Request& request, LedgerWriter& writer)
      : request_(request),
        ledger_(request.job_folder),
        writer_(writer),
        synced_lines_(writer.log_length().lines),
        fleet_(loop_, ledger_.node_logs(), std::bind_front(&Keeper::on_exit, this)) {}

  void run() {
    try {
      start();
    } catch (const UserError& error) {
      abandon({ExitStatus::mistake, error.what()});
    } catch (const WorldError& error) {
      abandon({ExitStatus::try_later, error.what()});
    }
    loop_.run();
  }

 private:
  void start() {
    const Machines& machines = request_.machines;
    const auto live = live_status(ledger_);
    attached_ = live.has_value();
    reception_.emplace(request_);
    client_.emplace(loop_, request_, *reception_, synced_lines_, handlers());
    if (attached_) {
      if (!live->machines.empty()) notice("attached to the running job");
      ask_revival();
    } else if (machines.launcher == Launcher::user) {
      notice(fmt::format("waiting for {} machines; on each, run: {}",
                         machines.count + machines.spares, join_command(request_)));
    } else {
      fleet_.start(node_commands(request_));
    }
    if (request_.saves()) ledger_.sync();  // While the nodes start. They get no job before it ends.
    timers_ = {loop_.every(100ms, [this] { obey(); }), loop_.every(1s, [this] { sync_log(); }),
               loop_.every(500ms, [this] { leave_if_useless(); })};
  }

  /// Running the command again resumes a job whose pause has lasted too long, so it should do as
  /// much for one that is still paused. A node that turns out to be there keeps its scratch.
  void ask_revival() {
    wants_revival_ = true;
    revive();
  }

  void revive() {
    if (request_.machines.launcher == Launcher::slurm || !wants_revival_) return;
    background_.run([this]() -> net::Callback {
      return [this, status = ask_status(ledger_.folder())] {
        if (status && status->state == JobState::running) wants_revival_ = false;
        if (ended_ || !wants_revival_ || !status || status->state != JobState::paused) return;
        std::vector<NodeCommand> commands = node_commands(request_);
        std::erase_if(commands, [&](const NodeCommand& each) {
          return fleet_.has(each.name) ||
                 std::ranges::count(status->machines, each.name, &protocol::Status::Machine::name);
        });
        wants_revival_ = false;
        fleet_.start(std::move(commands));
      };
    });
  }

  protocol::Watcher::Handlers handlers() {
    return {.on_event =
                [this](const protocol::Event& event) {
                  if (event.kind == protocol::Event::Kind::started) progress(0, 0);
                  if (event.kind == protocol::Event::Kind::saved) wants_revival_ = false;
                  if (event.kind == protocol::Event::Kind::paused) revive();
                  writer_.note_stake(event);
                  writer_.event(to_event(event, request_.job.tiles));
                },
            .on_lines = [this](const std::vector<std::string>& lines) { writer_.lines(lines); },
            .on_progress = std::bind_front(&Keeper::progress, this),
            .on_end = std::bind_front(&Keeper::end, this),
            .on_lost_lines = [this](std::int64_t count) { writer_.lost_lines(count); }};
  }

  void progress(std::int64_t iteration, std::int64_t saved) {
    last_heard_ = net::Clock::now();
    writer_.progress(iteration, saved);
  }

  void notice(const std::string& text) { writer_.event(notice_event(text)); }

  void obey() {
    const auto order = ledger_.take_order();
    if (order == KeeperOrder::revive || order == KeeperOrder::accept_older) {
      if (order == KeeperOrder::accept_older) client_->watcher().accept_older();
      ask_revival();
    } else if (order == KeeperOrder::leave) {
      abandon({ExitStatus::try_later, "the job's machines are gone; another command resumes it"});
    } else if (order && is_silent()) {
      abandon({ExitStatus::try_later, "stopped; the same command resumes the job", true});
    } else if (order) {
      client_->watcher().stop();
    }
  }

  bool is_silent() const { return !last_heard_ || net::Clock::now() - *last_heard_ > 5s; }

  void sync_log() {
    const LedgerWriter::Length length = writer_.log_length();
    if (length.lines == synced_lines_ || std::exchange(syncing_, true)) return;
    background_.run([this, length]() -> net::Callback {
      return [this, length, synced = writer_.sync_log(length)] {
        syncing_ = false;
        if (synced) client_->watcher().logged(synced_lines_ = length.lines);
      };
    });
  }

  /// With no node left and nobody watching, there is nothing to keep.
  void leave_if_useless() {
    if (!last_heard_ || net::Clock::now() - *last_heard_ < 1s || !fleet_.empty() ||
        ledger_.has_viewers() || std::exchange(asking_, true)) {
      return;
    }
    background_.run([this]() -> net::Callback {
      return [this, alive = ask_status(ledger_.folder()).has_value()] {
        asking_ = false;
        if (!alive)
          end({ExitStatus::try_later, "every machine was lost; the same command resumes"});
      };
    });
  }

  void on_exit(const std::string& name, ProcessEnd how, const std::string& last_words) {
    if (ended_ && fleet_.empty()) loop_.stop();
    if (ended_ || attached_ || last_heard_ || how.succeeded())
      return;  // The job itself tells of later losses.
    const std::string what = fmt::format("{} did not start: it {}{}{}", name, how.describe(),
                                         last_words.empty() ? "" : ", saying\n", last_words);
    if (how.status == static_cast<int>(ExitStatus::mistake)) {
      abandon({ExitStatus::mistake, what});
    } else if (fleet_.empty()) {
      abandon({ExitStatus::try_later, what});
    } else {
      notice(what);
    }
  }

  void abandon(const Outcome& outcome) {
    fleet_.signal(SIGTERM);
    end(outcome);
  }

  /// The nodes leave by themselves, unless they are frozen or cut off.
  void end(const Outcome& outcome) {
    if (std::exchange(ended_, true)) return;
    reception_.reset();
    writer_.end(outcome);
    const auto give_up = [this] {
      fleet_.signal(request_.machines.launcher == Launcher::simulated ? SIGKILL : SIGTERM);
      timers_ = {loop_.after(1s, [this] { loop_.stop(); })};
    };
    timers_ = {loop_.after(3s, give_up)};
    if (fleet_.empty()) loop_.stop();
  }

  const Request& request_;
  Ledger ledger_;
  LedgerWriter& writer_;
  std::int64_t synced_lines_;
  std::optional<net::Clock::time_point> last_heard_;
  bool wants_revival_ = false;  // Until the job is seen to run, or its machines are started.
  bool attached_ = false, ended_ = false, syncing_ = false, asking_ = false;

  net::Loop loop_;
  Fleet fleet_;
  std::optional<Reception> reception_;
  std::optional<Client> client_;
  std::vector<net::Wait> timers_;
  net::BackgroundThread background_{loop_};
};

/// Whoever reads the command's output waits for every copy of it to be closed.
void leave_terminal(const Ledger& ledger, std::initializer_list<int> kept) {
  ::setsid();
  ::prctl(PR_SET_NAME, "tessel-keeper");
  for (const int number : {SIGINT, SIGHUP, SIGPIPE, SIGUSR1}) std::signal(number, SIG_IGN);
  const int log = ledger.node_logs().open("keeper.log", O_RDWR | O_CREAT | O_APPEND).release();
  for (int fd = 0; fd <= STDERR_FILENO; ++fd) ::dup2(log, fd);
  for (int fd = STDERR_FILENO + 1; fd < std::max(kept); ++fd) {
    if (std::ranges::count(kept, fd) == 0) ::close(fd);
  }
  ::closefrom(std::max(kept) + 1);
}

[[noreturn]] void keep(const Request& request, int lock, int starter) {
  try {
    leave_terminal(Ledger(request.job_folder),
                   {lock, starter, request.job_folder->descriptor().get()});
    allow_many_descriptors();
    LedgerWriter writer(request);
    net::write_frame(starter, "");
    Keeper keeper(request, writer);
    keeper.run();
    ::_exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    net::write_frame(starter, error.what());
  }
  ::_exit(static_cast<int>(ExitStatus::try_later));
}

}  // namespace

FileDescriptor start_keeper(const Request& request, FileDescriptor lock) {
  auto [ours, its] = net::socket_pair();
  std::fflush(nullptr);
  const pid_t pid = ::fork();
  if (pid < 0) throw_errno("cannot start a process");
  if (pid == 0) keep(request, lock.get(), its.get());
  its.close();
  const std::string trouble = net::read_frame(ours.get()).value_or("it was killed");
  if (!trouble.empty()) throw WorldError("cannot keep the job's records: " + trouble);
  return std::move(ours);
}

}  // namespace tessel::launch
