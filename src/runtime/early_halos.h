#pragma once

#include <vector>

#include "runtime/binding.h"

namespace tessel::runtime {

/// Sends halos to other machines while the sweep that computes them is still running. That is
/// done for an array whose halo is certain to start before anything else can write to it.
class EarlyHalos {
 public:
  EarlyHalos(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {}

  /// Finds such arrays, once the binding is open, and returns whether this worker sends or receives
  /// any of them early. The sweep must be the step that is being taken. Collective.
  bool begin(const Binding& binding, std::span<Instance* const> arrays);
  /// Sends what is final when the earlier shares, and so many blocks of this one, have been run.
  void advance(const Binding& binding, const Binding::Share& share, std::int64_t blocks);
  /// Starts the halos that no step would. To be called when the sweep has ended. Collective.
  void end();

 private:
  struct Stream {
    dense::Halo* halo;
    const dense::Array* array;
    plan::Offsets lag;  // Of the stages that write the array, behind the blocks.
  };

  /// The instance whose halo the next steps start, when it has the values written to this one.
  Instance* started_next(Instance* written) const;
  /// Whether the next step is a sweep that reads the array at a shift.
  bool is_shifted_next(const Instance* written) const;

  Worker& worker_;
  const plan::Sweep& sweep_;
  std::vector<Stream> streams_;
  std::vector<Instance*> to_start_;
};

}  // namespace tessel::runtime
