// The steps that read and write files. All are collective.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

void run_step(Worker& worker, const plan::Measure& measure);
void run_step(Worker& worker, const plan::Read& read);
void run_step(Worker& worker, const plan::Write& write);

/// Gives an array the values that a file holds.
void read_into(Worker& worker, Instance& instance, const files::Location& location);

}  // namespace tessel::runtime
