// Times rounds and exchanges by themselves, without a program around them:
//
//     cmake --build build --target collectives_bench
//     build/bin/collectives_bench WORKERS [MACHINES [MILLISECONDS]]
//
// Prints the least and the median of 15 batches, each about MILLISECONDS long.
#include <sched.h>

#include <cstring>

#include "comm/collectives/exchange.h"
#include "comm/collectives/setup.h"
#include "support/workers.h"

namespace {

using namespace tessel::collectives;
using Clock = std::chrono::steady_clock;

double batch_seconds = 0.01;

void time(Team& team, const std::string& name, const std::function<void()>& work) {
  const auto seconds_each = [&](std::int64_t repeats) {
    barrier(team);
    const Clock::time_point start = Clock::now();
    for (std::int64_t i = 0; i < repeats; ++i) work();
    const double seconds = std::chrono::duration<double>(Clock::now() - start).count() / repeats;
    return combine_all(team, seconds, [](double a, double b) { return std::max(a, b); });
  };
  const auto repeats =
      static_cast<std::int64_t>(3 + batch_seconds / std::min(seconds_each(5), seconds_each(5)));
  std::vector<double> batches(15);
  for (double& seconds : batches) seconds = seconds_each(repeats);
  std::ranges::sort(batches);
  if (team.rank() == 0)
    std::printf("%-24s %10.2f %10.2f us\n", name.c_str(), 1e6 * batches[0], 1e6 * batches[7]);
}

[[gnu::optimize("O3")]] void add(std::byte* left, const std::byte* right, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i)
    reinterpret_cast<double*>(left)[i] += reinterpret_cast<const double*>(right)[i];
}

void time_round(Team& team, std::size_t bytes) {
  Bytes state(bytes), result(bytes);
  time(team, "round " + std::to_string(bytes), [&] {
    team.await(team.enqueue({bytes / 8, 8, state.data(), 0, result.data(), add}));
  });
}

/// With the two neighbours on either side, in a ring.
void time_exchange(Team& team, std::size_t bytes) {
  std::vector<Exchange::Peer> peers;
  for (int rank = 0; rank < team.size(); ++rank) {
    const int gap = std::abs(rank - team.rank());
    if (gap > 0 && std::min(gap, team.size() - gap) <= 2) peers.push_back({rank, bytes});
  }
  Exchange exchange(team, peers, peers);
  Bytes own(bytes);
  time(team, "exchange " + std::to_string(bytes), [&] {
    exchange.start();
    for (std::size_t i = 0; i < peers.size(); ++i) {
      std::memcpy(exchange.outgoing(i).data(), own.data(), bytes);
      exchange.send(i);
    }
    for (std::size_t i = 0; i < peers.size(); ++i)
      std::memcpy(own.data(), exchange.incoming(i).data(), bytes);
  });
}

void pin(int rank) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(rank % std::thread::hardware_concurrency(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace

int main(int argc, char** argv) {
  const auto argument = [&](int i, int otherwise) {
    return i < argc ? std::atoi(argv[i]) : otherwise;
  };
  batch_seconds = 1e-3 * argument(3, 10);
  tessel::testing::run_workers(
      {.workers = argument(1, 2), .machines = argument(2, 1)}, [](Team& team) {
        const char* pinning = std::getenv("TESSEL_PIN");
        if (!pinning || std::strcmp(pinning, "0") != 0) pin(team.rank());
        for (const std::size_t bytes : {8, 512, 2048, 5600, 16'000, 90'000})
          time_round(team, bytes);
        for (const std::size_t bytes : {128, 4096, 65'536}) time_exchange(team, bytes);
        if (team.size() <= 64) time_round(team, 1 << 20), time_exchange(team, 1 << 20);
        time(team, "all_to_all", [&] { all_to_all(team, {}); });
      });
}
