#include "runtime/run.h"

#include "base/files/fingerprint.h"
#include "base/large_stack.h"
#include "data/dense/array_files.h"
#include "runtime/executor.h"
#include "runtime/file_steps.h"
#include "runtime/retained.h"
#include "runtime/snapshot.h"
#include "runtime/survey.h"

namespace tessel::runtime {

namespace {

/// The job did all this once before, so a file or a library that is missing now, or too little
/// memory, is trouble of this machine and no mistake of the program's.
template <class Step>
auto blaming_the_machine(bool resumes, Rank rank, Step step) {
  try {
    return step();
  } catch (const UserError& error) {
    if (!resumes || dynamic_cast<const Trapped*>(&error) ||
        dynamic_cast<const files::Changed*>(&error))
      throw;
    const auto* shared = dynamic_cast<const dense::SharedMistake*>(&error);
    dense::blame(!shared || shared->origin == rank, error.what());
  }
}

void run_with(const job::Job& job, transport::Endpoint& endpoint, job::Host& host,
              Retained* retained) {
  const auto start = Meter::Clock::now();
  auto images = host.restore();
  const bool resumes = images.has_value();
  Worker worker = blaming_the_machine(resumes, endpoint.rank(),
                                      [&] { return Worker(job, endpoint, host, retained); });
  try {
    Executor executor(worker);
    if (resumes)
      blaming_the_machine(resumes, endpoint.rank(), [&] { restore(worker, *images); });
    else
      start_files(worker);
    images.reset();
    if (retained) retained->note_start(worker);
    host.running(worker.progress.iterations);

    Meter meter(worker, start);
    executor.run(meter);
    if (job.survey && endpoint.rank() == 0) print_survey(worker);
    const job::Summary summary = meter.summary();
    if (endpoint.rank() == 0) host.finished(summary);
  } catch (const transport::EpochOver&) {
    if (retained) retained->take_arrays(worker);
    throw;
  } catch (const transport::LostContact&) {
    if (retained) retained->take_arrays(worker);
    throw;
  }
}

}  // namespace

void run(const job::Job& job, transport::Endpoint& endpoint, job::Host& host) {
  on_large_stack([&] { run_with(job, endpoint, host, nullptr); });
}

void run_retaining(const job::Job& job, transport::Endpoint& endpoint, job::Host& host,
                   Retained& retained) {
  on_large_stack([&] { run_with(job, endpoint, host, &retained); });
}

}  // namespace tessel::runtime
