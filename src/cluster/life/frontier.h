#pragma once

#include "base/file.h"
#include "base/job/tuning.h"

namespace tessel::life {

/// How far a job with tunables has shown its history to its user. It is raised before a line or a
/// file appears, so that a change falls beyond those, also after a kill or a power cut.
class Frontier {
 public:
  virtual ~Frontier() = default;

  virtual job::Place place() const = 0;
  void raise(const job::Place& shown);
  /// For when all that lay beyond has been taken back.
  void lower(const job::Place& standing);

 private:
  virtual void write(const job::Place& place, Durability durability) = 0;

  job::Place synced_;
};

}  // namespace tessel::life
