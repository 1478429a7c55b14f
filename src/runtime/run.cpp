#include "runtime/run.h"

#include "base/large_stack.h"
#include "runtime/executor.h"
#include "runtime/file_steps.h"
#include "runtime/snapshot.h"
#include "runtime/survey.h"

namespace tessel::runtime {

void run(const job::Job& job, transport::Endpoint& endpoint, job::Host& host) {
  on_large_stack([&] {
    const auto start = Meter::Clock::now();
    Worker worker(job, endpoint, host);
    Executor executor(worker);
    if (const auto images = host.restore())
      restore(worker, *images);
    else
      start_files(worker, {}, {});
    host.running(worker.progress.iterations);

    Meter meter(worker, start);
    executor.run(meter);
    if (job.survey && endpoint.rank() == 0) print_survey(worker);
    const job::Summary summary = meter.summary();
    if (endpoint.rank() == 0) host.finished(summary);
  });
}

}  // namespace tessel::runtime
