// The file job.variables, by which any later build reads a job's checkpoints. A plan's own encoding
// changes from build to build, but this is part of the stored format (cluster/STORED.md).
#pragma once

#include "compiler/plan/epilogues.h"

namespace tessel::plan {

std::string write_variable_table(const Plan& plan, const Epilogues& epilogues);

/// Enough of a program to restore a checkpoint and name what is in it. It has nothing to run.
struct Outline {
  Plan plan;
  Epilogues epilogues;
};
/// Nothing if the table is damaged.
std::optional<Outline> read_variable_table(const std::string& text);

}  // namespace tessel::plan
