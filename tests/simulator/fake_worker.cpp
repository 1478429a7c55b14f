#include "simulator/fake_worker.h"

#include <fmt/format.h>

#include "cluster/protocol/timing.h"

namespace tessel::simulator {

using namespace std::chrono_literals;

void FakeWorker::begin(Epoch epoch, Action work) {
  epoch_ = epoch;
  work_ = std::move(work);
  attendance_.begin();
  if (attendance_.is_missed(0)) return replace();
  call_if_due();
}

void FakeWorker::end() {
  const bool was_working = attendance_.is_heard(0);
  attendance_.end();
  if (!was_working) return;
  if (!may_be_slow_) return attendance_.note_standing_by(0);
  // Chance of its own, so that the rest of a schedule keeps its draws.
  Clock chance(clock_.now().count() + node_.host());
  const Time leaving = chance.one_in(8) ? chance.up_to(2s) : chance.about(20ms);
  later(chance.up_to(leaving), [this, said_in = epoch_] {
    if (attendance_.is_heard(0))
      throw Violation(
          fmt::format("epoch {} heard a worker of epoch {}", epoch_.number, said_in.number));
  });
  later(leaving, [this, dies = chance.one_in(4)] {
    if (dies)
      attendance_.note_death(0);
    else
      attendance_.note_standing_by(0);
    if (attendance_.is_missed(0)) return replace();
    call_if_due();
  });
  later(protocol::ticks::leaving * protocol::kTickLength, [this] {
    if (attendance_.is_leaving(0)) replace();
  });
}

void FakeWorker::later(Time delay, Action action) {
  node_.after(delay, [this, replacements = replacements_, action = std::move(action)] {
    if (replacements == replacements_) action();
  });
}

void FakeWorker::replace() {
  ++replacements_;
  attendance_.note_replacement(0);
  call_if_due();
}

void FakeWorker::call_if_due() {
  if (attendance_.calls(0)) work_();
}

}  // namespace tessel::simulator
