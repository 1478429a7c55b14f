// What a reduction may cost any one of 1,000 workers on 20 machines. Their large states take
// 30 GB in all, so those tests use 80 workers unless TESSEL_FULL_SCALE is set.
#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>

#include <filesystem>
#include <numeric>

#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "data/reductions/keyed.h"
#include "data/reductions/whole.h"
#include "support/workers.h"

namespace tessel::reductions {
namespace {

using namespace tessel::testing;
using collectives::Team;
using kernel::Context;
using std::int64_t;
using Inputs = kernel::Reducer::Inputs;

constexpr int64_t kBuckets = 1 << 20, kMegabyte = 1'000'000, kHandshakeBytes = 20'000;
constexpr Crew kCrew{.workers = 1000, .machines = 20, .seconds = 600};

Crew large_state_crew() { return std::getenv("TESSEL_FULL_SCALE") ? kCrew : Crew{80, 80, 10}; }

int64_t* counts(const char* bytes) { return reinterpret_cast<int64_t*>(const_cast<char*>(bytes)); }

void add_counts(const Context*, char* left, const char* right, int64_t count) {
  for (int64_t i = 0; i < count; ++i) counts(left)[i] += counts(right)[i];
}

/// Counts the elements for each key.
const kernel::Reducer kCount{
    .identity = [](const Context*, char* states,
                   int64_t count) { std::fill_n(counts(states), count, 0); },
    .combine = add_counts,
    .finalize = [](const Context*, const char* states, char* results,
                   int64_t count) { std::copy_n(counts(states), count, counts(results)); },
    .accumulate_at =
        [](const Context*, char* states, const int64_t* slots, Inputs, int64_t count) {
          for (int64_t i = 0; i < count; ++i) ++counts(states)[slots[i]];
        },
    .accumulate_by_key =
        [](const Context*, char* states, const int64_t* slots, char* ready, Inputs, int64_t count) {
          constexpr int kGroup = kernel::kKeysPerGroup;
          for (int64_t i = 0; i < count; ++i) {
            if (!std::exchange(ready[slots[i] / kGroup], true))
              std::fill_n(counts(states) + slots[i] / kGroup * kGroup, kGroup, 0);
            ++counts(states)[slots[i]];
          }
        },
    .combine_at =
        [](const Context*, char* left, const std::uint16_t* slots, const char* right,
           int64_t count) {
          for (int64_t i = 0; i < count; ++i) counts(left)[slots[i]] += counts(right)[i];
        }};

/// Every worker counts the keys 0 <= key < touched. Returns the bytes that this one received.
int64_t count_keys(Team& team, int64_t touched) {
  const int64_t before = team.endpoint().counters().received_bytes;
  const plan::Reduction plan{
      .state_bytes = 8, .result_bytes = 8, .exact = touched == 1, .result_is_state = true};
  const Context context{};
  const auto layout = std::make_shared<dense::Layout>(
      dense::Layout::balanced(dense::Region::of({kBuckets}), team.tiles()));
  dense::Array target(layout, {8}, team.own_tiles());
  KeyedReduction keyed(team, {&plan, &kCount, &context});
  keyed.begin(layout, {{dense::Region::of({touched}).box()}});
  std::vector<int64_t> keys(std::min<int64_t>(touched, 2048));
  for (int64_t done = 0; done < touched; done += keys.size()) {
    std::iota(keys.begin(), keys.end(), done);
    keyed.add(context, team.own_tiles().begin, {.count = std::ssize(keys)}, keys.data());
  }
  const KeyedReduction::Delivery delivery{&keyed, &target};
  KeyedReduction::deliver(team, {&delivery, 1});
  const dense::Tile& tile = target.tiles().front();
  int wrong = 0;
  for (int64_t key = tile.box.low[0]; key < tile.box.high[0]; ++key)
    wrong += *counts(tile.patch.at({key})) != (key < touched ? team.size() : 0);
  EXPECT_EQ(wrong, 0);
  return team.endpoint().counters().received_bytes - before;
}

/// By the kernel's count.
int64_t bytes_from_sockets() {
  int64_t bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      bytes += info.tcpi_bytes_received;
  }
  return bytes;
}

/// Checks the worst worker's figures, and puts them in the test's output.
void expect_frugal(Team& team, int64_t received, int64_t most_received, int64_t most_memory) {
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  const int64_t memory = collectives::max_of_all(team, usage.ru_maxrss * 1024);
  const int64_t connections = collectives::max_of_all(team, team.endpoint().counters().connections);
  const int64_t from_sockets = collectives::max_of_all(team, bytes_from_sockets());
  received = collectives::max_of_all(team, received);
  if (team.rank() != 0) return;
  std::printf("received %ld bytes (%ld from sockets), peaked at %ld, made %ld connections\n",
              received, from_sockets, memory, connections);
  EXPECT_LE(from_sockets, received + kHandshakeBytes);
  EXPECT_LE(received, most_received);
  EXPECT_LE(memory, most_memory);
  EXPECT_LE(connections, 40);
}

class AtScale : public ::testing::Test {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  void SetUp() override { GTEST_SKIP() << "a sanitizer's own memory would be counted"; }
#endif
};

TEST_F(AtScale, AHotKeyFloodsNobody) {
  run_workers(kCrew,
              [](Team& team) { expect_frugal(team, count_keys(team, 1), 4000, 16 * kMegabyte); });
}

TEST_F(AtScale, AMillionBucketsTouchedEverywhereFloodNobody) {
  run_workers(large_state_crew(), [](Team& team) {
    expect_frugal(team, count_keys(team, kBuckets), 24 * kMegabyte, 64 * kMegabyte);
  });
}

TEST_F(AtScale, AStateOfAMillionPartsFloodsNobody) {
  run_workers(large_state_crew(), [](Team& team) {
    std::vector<int64_t> state(kBuckets);
    std::iota(state.begin(), state.end(), team.rank());
    auto* bytes = reinterpret_cast<std::byte*>(state.data());
    team.await(team.enqueue({kBuckets, 8, bytes, 0, bytes,
                             [](std::byte* left, const std::byte* right, std::size_t count) {
                               add_counts(nullptr, reinterpret_cast<char*>(left),
                                          reinterpret_cast<const char*>(right), count);
                             }}));
    int wrong = 0;
    for (int64_t i = 0; i < kBuckets; ++i)
      wrong += state[i] != team.size() * i + team.size() * (team.size() - 1) / 2;
    EXPECT_EQ(wrong, 0);
    expect_frugal(team, team.endpoint().counters().received_bytes, 24 * kMegabyte, 64 * kMegabyte);
  });
}

}  // namespace
}  // namespace tessel::reductions
