#include "cluster/checkpoint/packing.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <random>

#include "cluster/checkpoint/piece_encoder.h"

namespace tessel::checkpoint {
namespace {

using packing::Effort;

/// Streams `bytes` in runs of `run`, expects to get them back, and returns the share that is left.
double round_trip(std::span<const std::byte> bytes, std::size_t run, Effort effort) {
  struct alignas(64) Line {
    std::byte bytes[64];
  };
  std::vector<Line> memory(round_up(packing::bound(bytes.size()), 64) / 64);
  std::size_t stored = 0;
  PieceEncoder encoder(
      bytes.size(), effort, [&](std::uint64_t) { return memory[stored / 64].bytes; },
      [&](std::uint64_t part_bytes, std::uint64_t) { stored += part_bytes; });
  for (std::size_t at = 0; at < bytes.size(); at += run) {
    encoder.add(bytes.subspan(at, std::min(run, bytes.size() - at)));
  }
  encoder.finish();
  const auto packed = std::as_bytes(std::span(memory)).first(stored);
  std::vector<std::byte> back(bytes.size());
  const auto blocks = std::span(back).first(back.size() - back.size() % packing::kBlockBytes);
  const std::size_t tail = back.size() - blocks.size();
  auto rest = packed, too_few = packed.first(packed.size() - tail - !blocks.empty());
  EXPECT_EQ(packing::unpack(too_few, blocks), blocks.empty());
  EXPECT_TRUE(packing::unpack(rest, blocks));
  EXPECT_EQ(rest.size(), tail);
  std::ranges::copy(rest.last(tail), back.end() - tail);
  EXPECT_TRUE(std::ranges::equal(back, bytes));
  return double(packed.size()) / bytes.size();
}

/// The larger share that either effort leaves.
double round_trip(std::span<const std::byte> bytes, std::size_t run) {
  return std::max(round_trip(bytes, run, Effort::quick), round_trip(bytes, run, Effort::thorough));
}

template <class Value>
double bits_spared_by_effort(const std::vector<Value>& values) {
  const auto bytes = std::as_bytes(std::span(values));
  return 64 * (round_trip(bytes, 2048, Effort::quick) - round_trip(bytes, 2048, Effort::thorough));
}

/// Each is `likeness` times the one before, plus noise.
std::vector<double> wandering(std::mt19937_64& random, double likeness) {
  std::vector<double> values(6400);
  for (double last = 0; double& value : values)
    value = last = likeness * last + double(random() >> 11) * 0x1p-52 - 1;
  return values;
}

/// As from a prediction that misses by about `miss`, and fails for one double in seven.
std::vector<std::uint64_t> differences(std::mt19937_64& random, std::uint64_t miss) {
  std::vector<std::uint64_t> words(6400);
  for (std::uint64_t& word : words) {
    word = random() % miss;
    word <<= std::countr_zero(random()) / 2;
    if (random() % 7 == 0) word = std::uint64_t(std::int64_t(random()) >> 9);
  }
  return words;
}

TEST(Packing, EffortSparesBitsOfASolversVectors) {
  std::mt19937_64 random(1);
  EXPECT_GT(bits_spared_by_effort(wandering(random, 0.9)), 0.75);
  EXPECT_GT(bits_spared_by_effort(differences(random, 32)), 2);
}

TEST(Packing, PrefixCodesSurviveAnyWordAmongTheirs) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 400; ++trial) {
    std::vector<std::uint64_t> words = differences(random, 1 << trial / 2 % 24);
    if (trial % 2 == 0) {
      const double scale = std::ldexp(1, int(random() % 2100) - 1075);
      std::ranges::transform(wandering(random, trial / 400.0), words.begin(), [&](double value) {
        return std::bit_cast<std::uint64_t>(scale * value);
      });
    }
    for (int odd = 0; odd < trial; ++odd) {
      std::uint64_t& word = words[random() % words.size()];
      word = odd % 2 == 0 ? random() : 1;
      word <<= random() % 64;
      word = odd % 3 == 0 ? -word : word - odd % 3 + 1;
    }
    round_trip(std::as_bytes(std::span(words)), 2048, Effort::thorough);
  }
}

TEST(Packing, EveryBitSurvives) {
  std::mt19937_64 random(1);
  const double odd[] = {0.0, -0.0, INFINITY, -INFINITY, NAN, -NAN, 5e-324, 1.7e308};
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<std::uint64_t> words(2 + random() % 3000);
    const std::uint64_t spread = 1 + random() % (trial % 2 ? 24 : 2048), least = random() % 2048;
    const int oddness = random() % 4 * 12;
    for (std::uint64_t& word : words) {
      word = (random() & 0x800f'ffff'ffff'ffff) | (least + random() % spread) % 2048 << 52;
      if (int(random() % 64) < oddness) word = std::bit_cast<std::uint64_t>(odd[random() % 8]);
    }
    if (trial % 3 == 0)
      for (std::uint64_t& word : words) word >>= random() % 50 ? trial / 3 % 64 : random() % 64;
    if (trial % 3 == 1 && trial % 4 < 2)  // Pairs of floats.
      for (std::uint64_t& word : words)
        word = (word & 0x807f'ffff'807f'ffff) | (least + random() % spread) % 256 << 55 |
               (least + random() % spread) % 256 << 23;
    std::fill_n(words.begin(), trial % 5 ? 0 : words.size() / 2, 0);
    const auto bytes = std::as_bytes(std::span(words));
    round_trip(bytes.subspan(trial % 7 ? 0 : 3), 1 + random() % 5000);
  }
}

TEST(Packing, SmoothFieldsShrinkWhateverBreaksThem) {
  std::mt19937_64 random(1);
  std::vector<double> doubles(100'000);
  std::vector<float> floats(doubles.size());
  for (std::size_t i = 0; i < doubles.size(); ++i)
    floats[i] = doubles[i] = 3 + std::sin(i % 500 * 0.01);
  EXPECT_LT(round_trip(std::as_bytes(std::span(floats)), 2048), 0.25);
  EXPECT_LT(round_trip(std::as_bytes(std::span(doubles)), 2048), 0.6);
  for (int trial = 0; trial < 50; ++trial) {
    for (int i = 0; i < 500; ++i) {
      floats[random() % floats.size()] = std::bit_cast<float>(std::uint32_t(random()));
      doubles[random() % doubles.size()] = std::bit_cast<double>(random());
    }
    round_trip(std::as_bytes(std::span(floats)), 1 + random() % 5000);
    round_trip(std::as_bytes(std::span(doubles)), 1 + random() % 5000);
  }
}

TEST(Packing, AFewWideWordsDoNotWidenTheNarrowOnes) {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> words(20'000);
  for (std::uint64_t wide = 0; wide <= 64; ++wide) {
    for (std::uint64_t& word : words) word = random() % 64 < wide ? random() : random() % 64;
    const double bits = 64 * round_trip(std::as_bytes(std::span(words)), 2048);
    EXPECT_LT(bits, wide > 40 ? 65 : wide + (64 - wide) * 6 / 64.0 + 3) << wide;
  }
}

TEST(Packing, AFewStrayExponentsCostAByteOrThreeEach) {
  std::mt19937_64 random(1);
  std::vector<double> values(20'000);
  for (double& value : values) value = std::normal_distribution()(random);
  const auto bits = [&] { return 64 * round_trip(std::as_bytes(std::span(values)), 2048); };
  EXPECT_LT(bits(), 56.6);
  for (const double stray : {1e6, -1e-30, 1e300, 0.0, double(NAN), 5e-324}) {
    for (std::size_t i = random() % 64; i < values.size(); i += 500) values[i] = stray;
    EXPECT_LT(bits(), 57.6) << stray;
  }
}

TEST(Packing, DoublesAndZerosShrinkAndNoiseHardlyGrows) {
  std::mt19937_64 random(1);
  std::vector<double> values(300'000);
  const auto share = [&] { return round_trip(std::as_bytes(std::span(values)), 2048); };
  EXPECT_LT(share(), 0.005);
  for (double& value : values) value = std::normal_distribution()(random);
  EXPECT_LT(share(), 0.9);
  std::normal_distribution<float> normal;
  for (double& value : values)
    value = std::bit_cast<double>(std::array{normal(random), normal(random)});
  EXPECT_LT(share(), 0.89);
  for (double& value : values) value = std::bit_cast<double>(random() >> 44);
  EXPECT_LT(share(), 22.0 / 64);
  for (double& value : values) value = std::bit_cast<double>(random());
  EXPECT_LT(share(), 1.005);
}

}  // namespace
}  // namespace tessel::checkpoint
