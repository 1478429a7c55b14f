// The steps that read and write files. All are collective.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// Comes before any of the others, with what the checkpoint holds if there is one. Refuses the job
/// if an input, an `extern` library or a file of its own has changed.
void start_files(Worker& worker, job::Inputs inputs);
/// Follows that if the job resumes. Only rank 0 needs the pages.
void restore_writes(Worker& worker, dense::WrittenFiles::Inputs inputs,
                    const std::vector<std::string>& pages);

void run_step(Worker& worker, const plan::Measure& measure);
void run_step(Worker& worker, const plan::Read& read);
void run_step(Worker& worker, const plan::Write& write);

/// Gives an array the values that a file holds.
void read_into(Worker& worker, Instance& instance, const files::Location& location);

/// Gives an array the values that an input held when the job began. `called` is as in job::Input.
void read_input(Worker& worker, Instance& instance, const files::Location& location,
                const std::string& called = "");

}  // namespace tessel::runtime
