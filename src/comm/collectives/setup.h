// Collectives for set-up and reporting. They take O(log P) steps, and are not counted as rounds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/all_to_all.h"
#include "comm/collectives/team.h"

namespace tessel::collectives {

void barrier(Team& team);

/// Returns the `bytes` of `root` everywhere.
Bytes broadcast(Team& team, Rank root, std::span<const std::byte> bytes);
/// Overwrites `bytes`, which are equally long everywhere, with those of `root`.
void broadcast_in_place(Team& team, Rank root, std::span<std::byte> bytes);

/// On rank 0, every worker's bytes, one worker's after another's. Nothing elsewhere.
Bytes gather_joined(Team& team, std::span<const std::byte> bytes);

template <class Value>
std::vector<Value> values_in(const Bytes& bytes) {
  static_assert(std::is_trivially_copyable_v<Value>);
  const auto* first = reinterpret_cast<const Value*>(bytes.data());
  return {first, first + bytes.size() / sizeof(Value)};
}

/// The same for values.
template <class Value>
std::vector<Value> gather(Team& team, const std::vector<Value>& values) {
  return values_in<Value>(gather_joined(team, std::as_bytes(std::span(values))));
}

/// The same on all workers. Only for lists that do not grow with the job.
template <class Value>
std::vector<Value> concatenate(Team& team, const std::vector<Value>& values) {
  return values_in<Value>(
      broadcast(team, Rank(0), gather_joined(team, std::as_bytes(std::span(values)))));
}

/// Writes at `field.result + i * field.stride` the state of all the tiles before this worker's
/// i-th, grouped by the fixed tree alone. Nothing is written for tile 0. Results must not
/// overlap the states.
void exclusive_scan(Team& team, const Field& field);

/// The same with one state for each worker, not for each tile.
void exclusive_scan_by_rank(Team& team, const Field& field);

/// A worker's `values`, each of which combines by itself.
template <class Value, class Combine>
Field field_of(std::span<const Value> values, std::span<Value> results, Combine combine) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {values.size(),
          sizeof(Value),
          std::as_bytes(values).data(),
          0,
          std::as_writable_bytes(results).data(),
          [combine](std::byte* left, const std::byte* right, std::size_t count) {
            auto* lefts = reinterpret_cast<Value*>(left);
            const auto* rights = reinterpret_cast<const Value*>(right);
            for (std::size_t i = 0; i < count; ++i) lefts[i] = combine(lefts[i], rights[i]);
          }};
}

/// Element by element, the sums of the `counts` of all lower ranks.
std::vector<std::int64_t> exclusive_sums(Team& team, std::span<const std::int64_t> counts);

/// `combine` of the values of all lower ranks, in order. Rank 0 gets Value{}.
template <class Value, class Combine>
Value combine_earlier(Team& team, const Value& value, Combine combine) {
  Value earlier{};
  exclusive_scan_by_rank(team, field_of<Value>({&value, 1}, {&earlier, 1}, combine));
  return earlier;
}

/// Replaces each of `values` by `combine` of all workers' values there, in rank order.
/// The grouping depends on the number of workers, so `combine` should be exactly associative.
template <class Value, class Combine>
void combine_each(Team& team, std::span<Value> values, Combine combine) {
  const Field field = field_of<Value>(values, values, combine);
  team.all_reduce_by_rank({&field, 1});
}

template <class Value, class Combine>
Value combine_all(Team& team, Value value, Combine combine) {
  combine_each(team, std::span(&value, 1), combine);
  return value;
}

std::int64_t sum_of_all(Team& team, std::int64_t value);
std::int64_t max_of_all(Team& team, std::int64_t value);

}  // namespace tessel::collectives
