#pragma once

#include <vector>

#include "runtime/binding.h"
#include "runtime/nonzeros.h"

namespace tessel::runtime {

/// Runs a sweep's stages on the blocks of a binding.
///
/// The order of blocks matters only within a slab, and to stages that take them one after another
/// into a tile's state. So without such stages, threads may take slabs in any order, and a single
/// thread starts at whichever end of the arrays is still in cache.
class Stages {
 public:
  Stages(Worker& worker, const plan::Sweep& sweep);

  void run(const Binding& binding);

 private:
  /// A stage, with what it calls looked up.
  struct Ready {
    const plan::Stage* stage;
    kernel::BlockKernel kernel = nullptr;
    reductions::Whole* whole = nullptr;
    reductions::Keyed* keyed = nullptr;
    sparse::Product* product = nullptr;  // For the current run.
  };
  /// A reduction that Compute stages accumulate.
  struct InLanes {
    reductions::Whole* whole;
    const kernel::Reducer* reducer;
    std::size_t lanes_bytes, state_offset;  // The offset is among the states of one slab.
  };

  void begin(const Binding& binding);
  void begin_products(const Binding& binding);
  void lay_out(Workspace& workspace, const Binding& binding) const;
  void run_alone(const Binding& binding);
  void run_together(const Binding& binding);
  void run_slab(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                std::int64_t slab) const;
  void run_lead(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                const kernel::Block& behind) const;
  void run_stage(Workspace& workspace, const Ready& ready, int tile, std::int64_t number,
                 const kernel::Block& block) const;
  void catch_trap(Workspace& workspace, const Binding& binding, const Ready& ready,
                  const kernel::Block& block) const;
  void end(const Binding& binding);

  Worker& worker_;
  const plan::Sweep& sweep_;
  std::vector<Ready> stages_;
  std::vector<InLanes> in_lanes_;
  std::unique_ptr<Nonzeros> nonzeros_;
  kernel::BlockKernel lead_ = nullptr;
  bool in_any_order_ = false;
  std::size_t slab_state_bytes_ = 0;
  dense::Buffer slab_states_;
  std::size_t workspaces_used_ = 1;
};

}  // namespace tessel::runtime
