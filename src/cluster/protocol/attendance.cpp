#include "cluster/protocol/attendance.h"

namespace tessel::protocol {

void Attendance::end() {
  is_open_ = false;
  for (Worker& worker : workers_)
    if (worker.phase == Phase::working) worker.phase = Phase::leaving;
}

bool Attendance::calls(int index) {
  Worker& worker = workers_[index];
  if (!is_open_ || worker.is_dead || worker.phase != Phase::standing_by) return false;
  worker.phase = Phase::working;
  return true;
}

void Attendance::note_standing_by(int index) {
  if (is_leaving(index)) workers_[index].phase = Phase::standing_by;
}

}  // namespace tessel::protocol
