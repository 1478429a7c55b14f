#include "comm/transport/kept_links.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "comm/transport/endpoint.h"

namespace tessel::transport {
namespace {

constexpr Tag kTag = 1;

/// One of two workers on two machines, from epoch to epoch.
struct Process {
  void begin(int rank, int epoch) {
    endpoint.reset();
    is_over = false;
    memory = SharedMemory::create(1);
    endpoint.emplace(
        memory, Placement({1, 1}), Rank(rank),
        Options{.secret = std::to_string(epoch), .is_over = &is_over, .kept_links = &links});
  }

  KeptLinks links;
  std::atomic<bool> is_over;
  SharedMemory memory = SharedMemory::create(1);
  std::optional<Endpoint> endpoint;
};

struct KeptLinksTest : testing::Test {
  void begin(int rank) { processes.at(rank)->begin(rank, epoch); }
  Endpoint& endpoint(int rank) { return processes.at(rank)->endpoint.value(); }
  void introduce() {
    for (const int rank : {0, 1})
      endpoint(rank).connect([this](Rank other) { return endpoint(other).address(); });
  }
  void send(int from, std::size_t bytes) {
    endpoint(from).send(Rank(1 - from), kTag, std::vector(bytes, std::byte(epoch)));
  }
  /// Each gets one message, and it must be this epoch's.
  void exchange(std::size_t bytes) {
    for (const int rank : {0, 1}) send(rank, bytes);
    for (const int rank : {0, 1}) {
      Buffer message;
      while (!(message = endpoint(rank).try_receive(Rank(1 - rank), kTag)))
        for (const int either : {0, 1}) endpoint(either).progress();
      ASSERT_TRUE(std::ranges::equal(message.bytes(), std::vector(bytes, std::byte(epoch))));
    }
  }
  void end_epoch() {
    for (auto& process : processes) process->is_over = true;
    ++epoch;
  }

  std::array<std::unique_ptr<Process>, 2> processes{std::make_unique<Process>(),
                                                    std::make_unique<Process>()};
  int epoch = 0;
};

TEST_F(KeptLinksTest, NoMessageOfAnEarlierEpochIsReceivedWhereverItWasCutOff) {
  std::mt19937 random(1);
  constexpr std::array<std::size_t, 6> kSizes{0, 7, 5000, 65'500, 300'000, 9'000'000};
  while (epoch < 200) {
    const int first = int(random() % 2);
    if (random() % 8 == 0) processes.at(first) = std::make_unique<Process>();
    begin(first);
    // The other may still be in the last epoch, and must not take the new mark.
    if (epoch > 0) {
      EXPECT_THROW(endpoint(1 - first).progress(), EpochOver);
    }
    begin(1 - first);
    introduce();
    if (random() % 4 != 0) exchange(1 + random() % 100'000);
    for (std::size_t left = random() % 5; left > 0; --left) {
      send(int(random() % 2), kSizes.at(random() % kSizes.size()));
      if (random() % 2 == 0) endpoint(int(random() % 2)).progress();
    }
    end_epoch();
  }
}

TEST_F(KeptLinksTest, SurvivorsNeedNoAddressAndNoNewConnection) {
  for (const int rank : {0, 1}) begin(rank);
  introduce();
  exchange(10);
  send(0, 5000);
  end_epoch();
  for (const int rank : {0, 1}) begin(rank);
  for (const int rank : {0, 1}) {
    endpoint(rank).connect([](Rank) -> std::string { throw std::logic_error("it has asked"); });
    endpoint(rank).progress();
  }
  exchange(20);
}

TEST_F(KeptLinksTest, NorIfOneHasReadALaterEpochsMarkInItsOwn) {
  for (const int rank : {0, 1}) begin(rank);
  introduce();
  for (const bool lags_by_two : {false, true}) {
    exchange(10);
    send(0, 5000);
    end_epoch();
    begin(0);
    if (lags_by_two) {
      end_epoch();
      begin(0);
    }
    EXPECT_THROW(endpoint(1).progress(), EpochOver);
    if (lags_by_two) processes[1]->begin(1, epoch - 1);
    begin(1);
    for (const int rank : {0, 1}) {
      endpoint(rank).connect([](Rank) -> std::string { throw std::logic_error("it has asked"); });
      endpoint(rank).progress();
    }
  }
  exchange(20);
}

TEST_F(KeptLinksTest, ALinkToAProcessThatHasFallenSilentIsNotWaitedFor) {
  for (const int rank : {0, 1}) begin(rank);
  introduce();
  exchange(10);
  end_epoch();
  const std::unique_ptr<Process> silent = std::exchange(processes[1], std::make_unique<Process>());
  for (const int rank : {0, 1}) begin(rank);
  introduce();
  send(0, 20);
  while (!endpoint(1).try_receive(Rank(0), kTag))
    for (const int rank : {0, 1}) endpoint(rank).progress();
  exchange(30);
}

TEST(MarkFinder, FindsTheMarkHoweverTheStreamIsCut) {
  const std::string mark = mark_of("new", Rank(0), Rank(1));
  const std::string old =
      mark.substr(0, 31) + mark_of("old", Rank(0), Rank(1)) + mark_of("new", Rank(1), Rank(0));
  const std::string stream = old + mark + "frames";
  for (std::size_t piece = 1; piece <= stream.size(); ++piece) {
    MarkFinder finder(mark);
    std::size_t skipped = 0;
    while (!finder.is_found())
      skipped += finder.skip(std::string_view(stream).substr(skipped, piece));
    EXPECT_EQ(stream.substr(skipped), "frames");
  }
}

}  // namespace
}  // namespace tessel::transport
