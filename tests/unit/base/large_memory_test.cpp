#include "base/large_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/buffer.h"

namespace tessel {
namespace {

bool is_all(const Buffer& buffer, char value) {
  return std::count(buffer.data(), buffer.data() + buffer.size(), value) ==
         std::ptrdiff_t(buffer.size());
}

TEST(LargeMemory, BuffersNeverOverlapAndAreZeroedEvenWhenUsedAgain) {
  std::mt19937 random(1);
  std::vector<Buffer> buffers(12);
  for (int turn = 0; turn < 400; ++turn) {
    const std::size_t slot = random() % buffers.size();
    const char mark = char(slot + 1);
    ASSERT_TRUE(is_all(buffers[slot], mark));
    buffers[slot] = {};
    if (turn % 50 == 0) release_free_memory();
    buffers[slot] = Buffer(random() % (8'000'000 >> random() % 8), Contents::zeros);
    ASSERT_TRUE(is_all(buffers[slot], 0));
    std::fill_n(buffers[slot].data(), buffers[slot].size(), mark);
  }
}

TEST(LargeMemory, FreedNeighboursServeALargerArray) {
  constexpr std::size_t kBytes = 40 << 20;
  char* const whole = allocate_large(2 * kBytes, Contents::anything);
  std::fill_n(whole, 2 * kBytes, 7);
  free_large(whole, 2 * kBytes);
  char* const halves[] = {allocate_large(kBytes, Contents::anything),
                          allocate_large(kBytes, Contents::anything)};
  for (char* half : halves) free_large(half, kBytes);
  char* const again = allocate_large(2 * kBytes, Contents::anything);
  EXPECT_EQ(again[kBytes], 7);  // New pages would be zeros.
  free_large(again, 2 * kBytes);
}

TEST(LargeMemory, NewZerosTakeNoMemory) {
  constexpr std::size_t kBytes = 1 << 30;
  char* const zeros = allocate_large(kBytes, Contents::zeros);
  std::vector<unsigned char> resident(kBytes / kPageBytes);
  ASSERT_EQ(mincore(zeros, kBytes, resident.data()), 0);
  EXPECT_LE(std::ranges::count(resident, 1) * kPageBytes, kHugePageBytes);
  free_large(zeros, kBytes);
  release_free_memory();
}

}  // namespace
}  // namespace tessel
