// What `tessel explain` says once it has the inputs.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// `entries` are those that were read, if the array came out sparse.
std::string storage_reason(const plan::Array& array, const std::optional<sparse::Sorted>& entries);

/// For a survey. The first follows each step, and the second says how the current statement runs.
void note_storage(Worker& worker);

void note_method(Worker& worker, std::string method);

inline bool is_left_out_of_survey(const plan::Step& step) {
  return std::holds_alternative<plan::Print>(step.action) ||
         std::holds_alternative<plan::Write>(step.action);
}

/// Prints how the arrays used so far are stored, and why.
void print_survey(Worker& worker);

}  // namespace tessel::runtime
