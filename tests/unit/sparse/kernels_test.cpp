#include <gtest/gtest.h>

#include <random>

#include "data/sparse/filing/panels.h"

namespace tessel::sparse {
namespace {

constexpr std::uint32_t kLines = 300;

/// Lines of every format: short and long, dense, and banded.
template <class Real>
Panels assorted_lines(std::uint32_t minors, bool ones) {
  std::mt19937 random(minors);
  Nonzeros nonzeros{sizeof(Real)};
  Draft draft;
  for (std::uint32_t major = 0; major < kLines; ++major) {
    const bool banded = major < 40, dense = major % 7 == 0;
    const std::uint32_t length = banded ? 5 : random() % 60;
    std::uint32_t minor = banded ? major : random() % 100;
    if (length > 0) draft.lines.push_back({major, length, nonzeros.minors.size()});
    for (std::uint32_t i = 0; i < length; ++i) {
      nonzeros.minors.push_back(minor);
      const Real value = float(random() % (major % 2 ? 1000 : major % 19 + 1)) / 333 - 1;
      if (!ones)
        std::ranges::copy(std::as_bytes(std::span(&value, 1)), std::back_inserter(nonzeros.values));
      minor += banded ? 3 : dense ? 1 : 1 + random() % (minors / 70);
    }
  }
  draft.end_panel();
  return {nonzeros, draft, LineOrder::by_length};
}

template <class Real>
std::vector<Real> run_all(const Panel& panel, std::uint32_t minors, Instructions instructions) {
  std::mt19937 random(1);
  std::vector<Real> all(2 * minors + 4 * kLines);
  for (Real& value : all) value = Real(random() % 1000) / 777;
  const auto at = [&](std::size_t i) { return reinterpret_cast<char*>(&all[i]); };
  char *x = at(4 * kLines), *y = at(4 * kLines + minors);
  const Kernels& kernels = kernels_for(sizeof(Real), instructions);
  kernels.dot(panel, x, at(0), false);
  kernels.dot(panel, y, at(kLines), true);
  kernels.update(panel, at(0), y);
  kernels.round_trip(panel, x, at(2 * kLines), at(3 * kLines), y);
  std::vector<std::uint32_t> places(kLines);
  for (std::uint32_t& place : places) place = random() % 40;
  kernels.expand({places.data(), at(0), kLines}, y, x);
  kernels.contract({places.data(), at(0), kLines}, at(2 * kLines), x);
  return all;
}

template <class Real>
void expect_agreement(std::uint32_t minors, bool ones) {
  const Panels panels = assorted_lines<Real>(minors, ones);
  const FormatCounts& counts = panels.counts();
  ASSERT_TRUE(counts.banded > 0 && counts.grouped > 0 && counts.single > 0 && counts.dense > 0 &&
              counts.points > 0 && counts.without_values > 0);
  ASSERT_EQ(panels.begin()->wide, minors > 65536);

  const std::vector<Real> expected = run_all<Real>(*panels.begin(), minors, Instructions::baseline);
  for (const Instructions instructions : {Instructions::avx2, Instructions::avx512})
    if (instructions <= available_instructions()) {
      EXPECT_TRUE(run_all<Real>(*panels.begin(), minors, instructions) == expected);
    }
}

TEST(Kernels, GiveTheSameBitsOnEveryKindOfProcessor) {
  for (const std::uint32_t minors : {1000, 300000})
    for (const bool ones : {false, true}) {
      expect_agreement<double>(minors, ones);
      expect_agreement<float>(minors, ones);
    }
}

}  // namespace
}  // namespace tessel::sparse
