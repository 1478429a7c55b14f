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

/// The words of the stored blocks: doubles of any sign, doubles that wander, and differences.
std::vector<std::uint64_t> stored_words() {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> words;
  for (int i = 0; i < 128; ++i) {
    const std::uint64_t sign = i < 64 ? i % 2 : i / 11 % 2;
    const std::uint64_t exponent =
        i % 64 == 20 ? 700 : 1000 + i % 64 / 16 - std::countr_zero(random());
    words.push_back(sign << 63 | exponent << 52 | random() >> 12);
  }
  for (int i = 0; i < 64; ++i) {
    const int width = i % 16 == 0 ? 57 : i == 5 ? 64 : i == 6 ? 50 : i == 7 ? 20 : 3 + i % 7;
    words.push_back(i == 32 ? -(random() >> 8) : random() >> (64 - width));
  }
  return words;
}

TEST(Packing, BlocksThatRelease040StoredCanBeRead) {
  const std::string digits =
      // A window.
      "eb838f310225b92e62ee5c9357801d56c0c136992b2dec946e1214bf914fd830d1b148e4c035e8297a0c634b67d8"
      "1be6f8df45e757c0cf8b3341a566c52217ffd3d670af6a540eda3cfcfc36e415ac51b4b65b1cf9c1ddfb3bc1ccee"
      "300024e6d474f0c926a08fcf314f13db62791c1bb17e8aa55119605d6a7b6b38632cc747b68eaa0d17c2b95f2613"
      "c4a04e2c468db9af80110afbffed35734af669c14088a40727e4631c352a7eeb13111c23e853e8324f9c9a0b651b"
      "28c5ccd44c8a40bdb9581f114e7108f52ddca852916538bbbc36e613309f05d048030d1255fc7239a0e6dc3b90fa"
      "96ee225b755d4ac90812a373f9c0eb116d5a21b82688d88f8a25a2427953a70d88947e90ec8a14102bc89e0a42d4"
      "dc721a3d1c9bf48d411c8737ac5f4be3936c6f0839482294e3e7d4ef938b78ff59c242931a895de2a5138d8d992a"
      "a96bf983ba021b744a20918b575a979efcbd0fea14651c362cf3295119c5baf382a3df70982e20a125df57ed16e9"
      "b797bc7bd5f87c7d1cd766a635f84740a296644958e5d1944709e697a1bb58469e813ce526f6063a0a0bb31bcfb3"
      "c23d8c873f1e122afddd2d0aa5fc30fa66449f833b8832c13f9a140b1e5071b1ae7cab8c7575ffbc0279"
      // Steps.
      "f7ff9a7d63a5ae3a747a17d6a2cc3ce44750f2c4e3b3f93818a89bb5b35cf68504334656766868ff418ff295c8dc"
      "87b2fd8b13e50c4587e340be249dc7565a61db78a74e3f1e1c20ceda7dd9d0b73f91bb9c2f98a3bf35c3f0161e5c"
      "9f53b2d329bf1258b516ca505623279b73dce5df2248dc7a4a8ef87e393eb0eafdd30560b0a9a2cfb9c609eaa692"
      "38100555537ff10fb79e9f47ed16b2b7fc488e7ab63a7d3fb408f50c3576e8750fac40fbbf0f7f04b27f5c40992a"
      "350ed76916fdafd03e536d0bbfbc3c41788d0f05e003645a348c1ca7c505511cea883d2406cd45879e2073ec62d1"
      "794a895e81f0653f3b5823644e352b87e3c817522ea06e0aa89b4e3b6b638a993f3d170ad05ba0126c69d37f65a5"
      "adeadf5e4b7ce6ef11776eb427f986ef1a180df2e03cd959420c9c088c9aae852365ac480b3abb717c9d8204710a"
      "e82c50afa2611d0b593efabb6e420e2997173f1f3853c06a0869a24a14022820bb913e336fd56bcc4b1fd17ede3c"
      "88401803c9af9b72578da6bcf9e58a4962cdce7d27efcd946a4918854b3fd8a107cee57efba15f2c2467abb700c5"
      "e128f423e8cb8e0dc70f1ff3c9507ff2ea643923e3911fdc62a186778c7e92dc719403"
      // Graded numbers.
      "f8ff052cba153592dbb922f581264d47df8428c8592ca90835d887e6a3fb67c228f8db1477831702205670050dda"
      "a8b3e8e60fb70fee97e6d1e55006020cd212a1ca4d595b1bce1583a726b18820a195b39140ee802275832d7282d7"
      "1278c8039cfa47617dea45ee644177a484b519";
  std::vector<std::byte> stored;
  for (std::size_t at = 0; at < digits.size(); at += 2)
    stored.push_back(std::byte(std::stoi(digits.substr(at, 2), nullptr, 16)));
  std::vector<std::uint64_t> words(stored_words().size());
  std::span<const std::byte> rest = stored;
  EXPECT_TRUE(packing::unpack(rest, std::as_writable_bytes(std::span(words))));
  EXPECT_TRUE(rest.empty());
  EXPECT_EQ(words, stored_words());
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
