#pragma once

#include <vector>

namespace tessel::protocol {

/// Which of a machine's worker processes are in its present epoch. They outlast epochs:
///
///   standing by --call--> working --end--> leaving --it says so--> standing by
///
/// A worker is called only after it has said that it has left the last epoch. That comes on the
/// same channel as all else that it says, so nothing of one epoch is heard in the next.
class Attendance {
 public:
  explicit Attendance(int workers) : workers_(workers) {}

  void begin() { is_open_ = true; }
  void end();
  /// Whether it is to be called to the epoch now. It then counts as working.
  [[nodiscard]] bool calls(int index);

  void note_standing_by(int index);
  /// What it said before may still be on its way.
  void note_death(int index) { workers_[index].is_dead = true; }
  /// A new process has its place, and a new channel.
  void note_replacement(int index) { workers_[index] = {}; }

  /// Whether what it says now belongs to the present epoch.
  bool is_heard(int index) const { return workers_[index].phase == Phase::working; }
  bool is_dead(int index) const { return workers_[index].is_dead; }
  bool is_leaving(int index) const { return workers_[index].phase == Phase::leaving; }
  /// Whether the epoch needs a new process in its place.
  bool is_missed(int index) const { return is_open_ && is_dead(index) && !is_heard(index); }

 private:
  enum class Phase { standing_by, working, leaving };
  struct Worker {
    Phase phase = Phase::standing_by;
    bool is_dead = false;
  };

  std::vector<Worker> workers_;
  bool is_open_ = false;
};

}  // namespace tessel::protocol
