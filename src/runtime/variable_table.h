// What a checkpoint's bytes are to the program: a table in JSON, which needs no plan to be read.
// docs/stored-jobs.md has its fields.
#pragma once

#include <functional>
#include <string>

#include "runtime/worker.h"

namespace tessel::runtime {

/// `first_key_of` gives the key at which an array's pieces start.
std::string variable_table(Worker& worker, const plan::Iteration& iteration,
                           const std::function<std::uint64_t(const Instance&)>& first_key_of);

}  // namespace tessel::runtime
