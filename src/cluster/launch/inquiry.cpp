#include "cluster/launch/inquiry.h"

#include <algorithm>
#include <limits>
#include <set>
#include <thread>

#include "base/overloaded.h"
#include "cluster/launch/child.h"
#include "cluster/launch/client_disk.h"
#include "cluster/node/mesh.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;
using protocol::JobState;
using protocol::Peer;

class Inquiry {
 public:
  explicit Inquiry(const node::JobFolder& folder)
      : directory_(folder),
        mesh_(loop_, directory_, "", {},
              {.on_message = [this](auto& from, auto message) { hear(from, std::move(message)); },
               .on_lost = [this](auto& peer) { settle(peer); }}) {}

  /// Asks the client and the last coordinator, and then a few addresses at a time, until one is the
  /// coordinator of a running job or all have answered. Once some coordinator has answered, the
  /// rest get only a moment more.
  std::optional<protocol::Status> ask() {
    asked_.clear();
    awaited_.clear();
    status_.reset();
    coordinator_.clear();
    named_.clear();
    node_answered_ = has_job_ = false;
    unasked_ = directory_.addresses(std::numeric_limits<std::size_t>::max());
    if (unasked_.empty()) return std::nullopt;
    const std::vector<Peer> leading = directory_.leading_addresses();
    unasked_.insert(unasked_.begin(), leading.begin(), leading.end());
    deadline_ =
        loop_.after(3s, [this, machines = std::ssize(unasked_)] { wait_if_busy(machines); });
    net::Wait more = loop_.every(200ms, [this] {
      if (!is_answered()) ask_more(awaited_.size() + kBatch);
    });
    ask_more(leading.empty() ? kBatch : leading.size());
    loop_.run();
    if (!status_ && node_answered_)
      return protocol::Status{.state = has_job_ ? JobState::recovering : JobState::waiting};
    return status_;
  }

  StopAnswer stop() {
    constexpr int kMostInVain = 15;  // That outlasts an election.
    recall();
    const std::vector<Peer> of_this_run =
        directory_.addresses(std::numeric_limits<std::size_t>::max());
    for (int in_vain = 0; in_vain < kMostInVain && ask();) {
      // Once this run is over, whoever else answers may belong to the next.
      if (is_over() && !std::ranges::count(of_this_run, coordinator_)) break;
      if (coordinator_.empty()) {
        if (answer_ != StopAnswer::none && !has_job_) break;
        ++in_vain;
        std::this_thread::sleep_for(answer_ == StopAnswer::none ? 1000ms : 300ms);
        continue;
      }
      in_vain = 0;
      stopping_ = true;
      deadline_ = loop_.after(3s, [this] { loop_.stop(); });
      mesh_.send(coordinator_, protocol::Stop{});
      loop_.run();
      stopping_ = false;
    }
    if (const auto outcome = directory_.new_dismissal()) note(*outcome);
    return answer_;
  }

 private:
  static constexpr std::size_t kBatch = 8;

  /// A large job's coordinator may be slow to answer, above all if its nodes share a few cores.
  void wait_if_busy(std::int64_t machines) {
    const std::chrono::seconds more = std::min<std::int64_t>(machines / 16, 30) * 1s;
    deadline_ = loop_.after(awaited_.contains(named_) ? more : 0s, [this] { loop_.stop(); });
  }

  void recall() try { memory_ = recall_memory(directory_); } catch (const WorldError&) {
    memory_.reset();  // The machines must still be told.
  }

  /// A coordinator that the job has left behind speaks only for itself.
  StopAnswer judge(const protocol::Outcome& outcome) const {
    if (!outcome.is_final()) return StopAnswer::none;
    if (outcome.message.starts_with(protocol::kForgetfulStop)) return StopAnswer::forgetful;
    const bool is_sure = !outcome.message.starts_with(protocol::kUnconfirmedStop) && memory_ &&
                         (memory_->ceiling || !memory_->is_past(outcome));
    return is_sure ? StopAnswer::confirmed : StopAnswer::unconfirmed;
  }

  void note(const protocol::Outcome& outcome) {
    const StopAnswer answer = judge(outcome);
    if (outcome.stopped && answer == StopAnswer::confirmed && answer_ != answer)
      note_save(outcome.saved);
    answer_ = std::max(answer_, answer);
  }

  /// The machines are leaving, and this command may be the only one that has heard of their save.
  void note_save(const protocol::Witness& saved) const try {
    if (memory_->witnessed.generation > 0 && saved.iteration > memory_->witnessed.iteration)
      write_in_time(directory_.folder()->path(), [&] { directory_.book().note_save({saved}); });
  } catch (const WorldError&) {
    // The job has stopped all the same, and no iteration is named.
  }

  bool is_over() {
    if (const auto outcome = directory_.new_dismissal()) note(*outcome);
    return answer_ == StopAnswer::confirmed || directory_.has_ended();
  }

  void ask_more(std::size_t at_once) {
    while (awaited_.size() < at_once && !unasked_.empty()) {
      Peer peer = std::move(unasked_.front());
      unasked_.erase(unasked_.begin());
      if (!asked_.insert(peer).second) continue;
      awaited_.insert(peer);
      mesh_.send(peer, protocol::StatusRequest{});
    }
  }

  void hear(const Peer& from, protocol::Message message) {
    if (std::holds_alternative<protocol::Underway>(message)) return;
    match(
        message,
        [&](protocol::Status& status) {
          if (stopping_ || (status_ && status_->machines.size() >= status.machines.size())) return;
          coordinator_ = from;
          status_ = std::move(status);
          deadline_ = loop_.after(status_->state == JobState::running ? 0ms : 200ms,
                                  [this] { loop_.stop(); });
        },
        [&](protocol::Redirect& hint) {
          node_answered_ |= !hint.from_client;
          has_job_ |= !hint.from_client && hint.has_job;
          if (hint.coordinator.empty()) return;
          named_ = hint.coordinator;
          unasked_.insert(unasked_.begin(), named_);
        },
        [&](protocol::End& end) {
          note(end.outcome);
          if (stopping_) loop_.stop();
        },
        [](auto&) {});
    if (!stopping_) settle(from);
  }

  /// No other coordinator can have more to tell.
  bool is_answered() const {
    return status_ && (status_->state == JobState::running ||
                       2 * status_->machines.size() > asked_.size() + unasked_.size());
  }

  void settle(const Peer& peer) {
    if (stopping_) {
      if (peer == coordinator_) loop_.stop();
      return;
    }
    awaited_.erase(peer);
    if (!is_answered() && !awaited_.contains(named_)) ask_more(kBatch);
    if (awaited_.empty()) loop_.stop();
  }

  node::JobDirectory directory_;
  net::Loop loop_;
  node::Mesh mesh_;
  std::vector<Peer> unasked_;
  std::set<Peer> asked_, awaited_;
  net::Wait deadline_;
  std::optional<protocol::Status> status_;
  Peer coordinator_;
  Peer named_;  // The last that some other has called the coordinator.
  bool node_answered_ = false, has_job_ = false, stopping_ = false;
  std::optional<protocol::Memory> memory_;  // When the stop was given.
  StopAnswer answer_ = StopAnswer::none;
};

}  // namespace

std::optional<protocol::Status> ask_status(const node::JobFolder& folder) {
  return Inquiry(folder).ask();
}

StopAnswer stop_job(const node::JobFolder& folder) { return Inquiry(folder).stop(); }

}  // namespace tessel::launch
