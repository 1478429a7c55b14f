// Taking elements into a table of states, as C++.
#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// A loops::KeyedLoop's parts, for position `x` of a row.
struct KeyedText {
  struct Step {
    ReductionId reduction;
    std::string key;
    std::string inputs;   // Each after a comma.
    std::string for_key;  // The part of `per_index` that the key needs.
  };
  std::string per_index;
  std::vector<Step> steps;
  bool has_ramps = false;
};

// In these two, `index` declares the index at `x`, and `prefetches` are for the strip at `start`.

/// Takes as much of a row as it can, if every step has been lent a table, and leaves `start` at the
/// rest.
std::string take_one_by_one(Writer& writer, const KeyedText& text, const std::string& index,
                            const std::string& prefetches);
/// Takes a whole row whose keys are consecutive. It must follow `borrow_tables`.
std::string take_ramps(Writer& writer, const KeyedText& text, const std::string& index,
                       const std::string& prefetches);
std::string borrow_tables(const KeyedText& text);

/// Whether many neighbours with one key go into lanes, and meet the key's state once.
bool takes_runs(const Program& program, ReductionId id);

// In these three, `states` and `ready` are those of a kernel::Taker, and `State` is their type.

/// Takes an element into the state of `slot`.
std::string take_at(Writer& writer, ReductionId id, const std::string& slot,
                    const std::string& inputs);
/// The same, but into the taker's `counts` if the reduction only counts.
std::string take_or_count(Writer& writer, ReductionId id, const std::string& slot,
                          const std::string& inputs);
/// Sets up the states of the slot's group, unless that has been done.
std::string make_ready(Writer& writer, ReductionId id, const std::string& slot);

}  // namespace tessel::emit
