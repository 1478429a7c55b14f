#include "cluster/launch/local_worker.h"

#include <chrono>

#include "base/encoding.h"
#include "cluster/net/frames.h"
#include "runtime/run.h"

namespace tessel::launch {
namespace {

/// One machine cannot save anything, so this only passes reports on.
class LocalHost final : public job::Host {
 public:
  LocalHost(int rank, int channel, job::Caller* caller)
      : rank_(rank), channel_(channel), caller_(caller) {}

  std::optional<std::vector<job::SavedImage>> restore() override { return std::nullopt; }
  bool saves() const override { return false; }
  void running(std::int64_t) override {}
  void print(std::int64_t, const std::string& line) override {
    if (caller_) return caller_->print(line);
    send(line);
  }
  job::Caller* caller() override { return caller_; }
  void finished(const job::Summary& summary) override { send(summary); }

  void end_iteration(std::int64_t iteration, const std::function<job::Snapshot()>&,
                     const std::function<void()>&) override {
    if (rank_ != 0) return;
    const auto now = std::chrono::steady_clock::now();
    if (now < next_report_) return;
    next_report_ = now + std::chrono::milliseconds(200);
    send(iteration);
  }

 private:
  void send(const LocalReport& report) { net::write_frame(channel_, encoding::encode(report)); }

  int rank_, channel_;
  job::Caller* caller_;
  std::chrono::steady_clock::time_point next_report_;
};

}  // namespace

void run_local_worker(const job::Job& job, const transport::SharedMemory& memory, int rank,
                      int channel, job::Caller* caller) {
  transport::Endpoint endpoint(memory, transport::Placement::even(job.processes), rank);
  LocalHost host(rank, channel, caller);
  runtime::run(job, endpoint, host);
}

}  // namespace tessel::launch
