// A hand-written kernel::Reducer whose results show what was counted, in what order and grouping.
#pragma once

#include <cstring>
#include <ostream>

#include "data/reductions/operation.h"
#include "support/checksums.h"

namespace tessel::testing {

struct Digest {
  /// A polynomial hash: associative, but changed by any element that is lost, doubled or moved.
  std::uint64_t hash = 0, power = 1;
  /// Changed by the grouping too.
  std::uint64_t shape = 0;

  void add(std::uint64_t value) { append({value, 0x100000001b3, value}); }
  void append(const Digest& right) {
    *this = {hash * right.power + right.hash, power * right.power, graft(shape, right.shape)};
  }
  bool has_elements_of(const Digest& other) const {
    return hash == other.hash && power == other.power;
  }
};

inline reductions::Operation digest_operation() {
  using kernel::Context;
  using Inputs = kernel::Reducer::Inputs;
  using std::int64_t;
  static constexpr auto at = [](const char* states, int64_t i) -> Digest& {
    return reinterpret_cast<Digest*>(const_cast<char*>(states))[i];
  };
  static constexpr auto value = [](Inputs inputs, int64_t i) {
    return reinterpret_cast<const std::uint64_t*>(inputs[0])[i];
  };
  static const kernel::Reducer reducer{
      .identity =
          [](const Context*, char* states, int64_t count) {
            for (int64_t i = 0; i < count; ++i) at(states, i) = {};
          },
      .combine =
          [](const Context*, char* left, const char* right, int64_t count) {
            for (int64_t i = 0; i < count; ++i) at(left, i).append(at(right, i));
          },
      .finalize = [](const Context*, const char* states, char* results,
                     int64_t count) { std::memcpy(results, states, count * sizeof(Digest)); },
      .accumulate =
          [](const Context*, char* state, Inputs inputs, int64_t count) {
            for (int64_t i = 0; i < count; ++i) at(state, 0).add(value(inputs, i));
          },
      .accumulate_at =
          [](const Context*, char* states, const int64_t* slots, Inputs inputs, int64_t count) {
            for (int64_t i = 0; i < count; ++i) at(states, slots[i]).add(value(inputs, i));
          },
      .accumulate_by_key =
          [](const Context*, char* states, const int64_t* slots, char* ready, Inputs inputs,
             int64_t count) {
            constexpr int kGroup = kernel::kKeysPerGroup;
            for (int64_t i = 0; i < count; ++i) {
              if (!std::exchange(ready[slots[i] / kGroup], true))
                std::fill_n(&at(states, slots[i] / kGroup * kGroup), kGroup, Digest());
              at(states, slots[i]).add(value(inputs, i));
            }
          },
      .combine_at =
          [](const Context*, char* left, const std::uint16_t* slots, const char* right,
             int64_t count) {
            for (int64_t i = 0; i < count; ++i) at(left, slots[i]).append(at(right, i));
          }};
  static const plan::Reduction plan{.name = "digest",
                                    .state_bytes = sizeof(Digest),
                                    .result_bytes = sizeof(Digest),
                                    .input_bytes = {8}};
  static Digest frame;
  static const Context context{reinterpret_cast<char*>(&frame)};
  return {&plan, &reducer, &context};
}

}  // namespace tessel::testing
