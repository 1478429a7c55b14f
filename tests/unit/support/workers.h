// Runs a test's body in many real worker processes.
#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <functional>
#include <ostream>
#include <string>
#include <thread>
#include <vector>

#include "comm/collectives/team.h"

namespace tessel::testing {

struct Crew {
  int workers = 1;
  int tiles = 0;        // 0 means one for each worker.
  int machines = 1;     // Simulated, with only sockets between them.
  bool uneven = false;  // The first machine has all the workers that the others can spare.
  int seconds = 120;    // After which the workers are killed and the test fails.

  transport::Placement placement() const {
    if (!uneven) return transport::Placement::even(workers, machines);
    std::vector<int> workers_on(machines, 1);
    workers_on[0] += workers - machines;
    return transport::Placement(workers_on);
  }

  friend std::ostream& operator<<(std::ostream& out, const Crew& crew) {
    return out << crew.workers << " workers, " << std::max(crew.tiles, crew.workers) << " tiles, "
               << crew.machines << (crew.uneven ? " uneven" : "") << " machines";
  }
};

/// Zeroed values that forked workers share with the test.
template <class Value>
class Shared {
 public:
  explicit Shared(std::size_t count = 1)
      : count_(count),
        values_(static_cast<Value*>(mmap(nullptr, count * sizeof(Value), PROT_READ | PROT_WRITE,
                                         MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {}
  Shared(const Shared&) = delete;
  ~Shared() { munmap(values_, count_ * sizeof(Value)); }

  Value& operator[](std::size_t i) const { return values_[i]; }
  Value* begin() const { return values_; }
  Value* end() const { return values_ + count_; }

 private:
  std::size_t count_;
  Value* values_;
};

/// The host's side of a job: it forks the workers, passes their addresses round and reaps them.
class Launch {
 public:
  using Body = std::function<void(transport::Endpoint&)>;

  explicit Launch(const Crew& crew)
      : crew_(crew), placement_(crew.placement()), notes_(crew.workers) {
    for (int machine = 0; machine < placement_.machines(); ++machine)
      memories_.push_back(
          transport::SharedMemory::create(placement_.workers_on(machine), crew.workers));
  }

  /// Returns whether all workers passed. One that fails ends the others.
  bool run(const Body& body) {
    std::fflush(nullptr);
    std::vector<pid_t> workers;
    for (int rank = 0; rank < crew_.workers; ++rank) {
      const pid_t worker = fork();
      if (worker == 0) _exit(work(rank, body));
      if (worker > 0) workers.push_back(worker);
    }
    const bool passed = std::ssize(workers) == crew_.workers && watch();
    for (const pid_t worker : workers) kill(worker, SIGKILL);
    for (const pid_t worker : workers) waitpid(worker, nullptr, 0);
    return passed;
  }

  /// For a worker whose body is to die on purpose: counts it as passed, and kills it.
  void pass_and_die(int rank) {
    notes_[rank].passed = true;
    raise(SIGKILL);
  }

 private:
  struct Note {
    std::atomic<pid_t> process;
    std::atomic<std::size_t> address_bytes;
    char address[512];
    std::atomic<bool> passed;
  };

  static void pause() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

  int work(int rank, const Body& body) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    notes_[rank].process = getpid();
    try {
      transport::Endpoint endpoint(memories_[placement_.machine_of(Rank(rank))], placement_,
                                   Rank(rank));
      notes_[rank].address_bytes =
          endpoint.address().copy(notes_[rank].address, sizeof Note::address);
      endpoint.connect([&](int peer) {
        while (notes_[peer].address_bytes == 0) pause();
        return std::string(notes_[peer].address, notes_[peer].address_bytes);
      });
      const int earlier_failures = failures();
      body(endpoint);
      if (failures() == earlier_failures) {
        std::fflush(nullptr);
        notes_[rank].passed = true;
        linger(endpoint);
      }
    } catch (const std::exception& error) {
      ADD_FAILURE() << "worker " << rank << " threw: " << error.what();
    }
    std::fflush(nullptr);
    return 1;
  }

  static int failures() {
    const auto* test = ::testing::UnitTest::GetInstance()->current_test_info();
    return test ? test->result()->total_part_count() : 0;
  }

  /// Keeps this worker's last messages moving, until it is killed.
  [[noreturn]] static void linger(transport::Endpoint& endpoint) {
    try {
      endpoint.wait_until([] { return false; });
    } catch (const std::exception&) {  // Its peers are being killed.
    }
    for (;;) ::pause();
  }

  bool watch() const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(crew_.seconds);
    for (int naps = 0; std::chrono::steady_clock::now() < deadline; pause(), ++naps) {
      if (std::ranges::all_of(notes_, [](const Note& note) { return note.passed.load(); }))
        return true;
      if (naps % 32 == 0 && std::ranges::any_of(notes_, has_failed)) return false;
    }
    ADD_FAILURE() << "the workers ran out of time";
    return false;
  }

  static bool has_failed(const Note& note) {
    siginfo_t end{};
    if (note.process != 0) waitid(P_PID, note.process, &end, WEXITED | WNOHANG | WNOWAIT);
    return end.si_pid != 0 && !note.passed;
  }

  Crew crew_;
  transport::Placement placement_;
  std::vector<transport::SharedMemory> memories_;
  Shared<Note> notes_;
};

/// Runs `body` in each worker. The test fails if one of them fails an EXPECT, throws or crashes.
inline void run_workers(const Crew& crew, const std::function<void(collectives::Team&)>& body) {
  const bool passed = Launch(crew).run([&](transport::Endpoint& endpoint) {
    collectives::Team team(endpoint, crew.tiles > 0 ? crew.tiles : crew.workers);
    body(team);
  });
  EXPECT_TRUE(passed) << "a worker failed, with " << crew;
}

}  // namespace tessel::testing
