#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "runtime/appender.h"
#include "runtime/binding.h"
#include "runtime/feeder.h"
#include "runtime/slider.h"

namespace tessel::runtime {

/// Runs a sweep's stages on the blocks of a binding: `run`, then `finish_seams` for each stage in
/// turn, then `end`.
///
/// The order of blocks matters only within a slab, to a pipeline, and to actions that take them one
/// after another into a tile's state. So without those, threads may take slabs in any order, and a
/// single thread starts at whichever end of the arrays is still in cache.
class Stages {
 public:
  /// Is told how many of a share's blocks have been run, if one thread takes them all. It then
  /// takes them in order.
  using AfterBlock = std::function<void(const Binding::Share&, std::int64_t blocks)>;

  Stages(Worker& worker, const plan::Sweep& sweep);

  void run(const Binding& binding, const AfterBlock& after_block = {},
           const Slide* slide = nullptr);
  /// A slide needs one thread to take each tile's blocks in order.
  bool can_slide(const Binding& binding) const;
  /// Makes only the slide's replays.
  void replay(const Binding& binding, const Slide& slide);
  /// In place of `run`, in any order and on any thread, with the columns laid out.
  void for_each_block(const Binding& binding,
                      const std::function<void(int thread, kernel::Block&)>& visit);
  void finish_seams(const Binding& binding, std::uint32_t stage);
  void end();

  // In place of `run`, for a sweep of one stage in a loop over bands (bands.h). Defined in
  // stages_in_bands.cpp.
  void begin_bands(const Binding& binding, std::span<Workspace> workspaces);
  /// A band must be a multiple of this wide, or its reductions would be grouped differently.
  std::int64_t grain_of_bands(const Binding::Share& share) const;
  void run_band(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                const dense::Box& band, bool is_cached) const;
  void end_bands(const Binding& binding) const { append_slabs(binding); }

 private:
  /// An action, with what it calls looked up.
  struct Action {
    const plan::Action* planned;
    kernel::BlockKernel kernel = nullptr;
    reductions::WholeReduction* whole = nullptr;
    reductions::KeyedReduction* keyed = nullptr;
    const kernel::Reducer* reducer = nullptr;  // Of either.
    std::size_t taker = 0;                     // Its place among those of the stage.
    BoundProduct* product = nullptr;           // For the current run.
    std::unique_ptr<Feeder> feeder;
  };
  /// A reduction that kernels accumulate.
  struct InLanes {
    reductions::WholeReduction* whole;
    const kernel::Reducer* reducer;
    std::size_t lanes_bytes, state_offset;  // The offset is among the states of one slab.
    bool runs = true;                       // This time, as its stage does.
  };
  struct Stage {
    plan::Skew skew;
    std::uint32_t number = 0;
    Margins ghosts;  // How far it runs on them.
    bool follows_blocks = true, in_any_order = true;
    std::optional<plan::Slot> when;
    bool runs = true;  // This time.
    std::size_t first_action = 0, end_action = 0, first_lanes = 0, end_lanes = 0, takers = 0;
  };
  /// A plan::Joint. It runs on the box of a stage that is not on ghosts.
  struct Joint {
    Stage stage;
    std::uint32_t count = 0, inner = 0;
    bool runs = false;  // This time.
  };
  /// Stages that go through the blocks together.
  using Pass = std::span<const Stage>;

  void add(const plan::Action& planned, Stage& stage);
  void add_joint(std::uint32_t first, const plan::Joint& planned);
  void begin(const Binding& binding);
  void begin_products(const Binding& binding);
  void lay_out(Workspace& workspace, const Binding& binding) const;
  void run_alone(const Binding& binding, Pass pass, const AfterBlock& after_block);
  void run_together(const Binding& binding, Pass pass);
  void run_supported(const Binding& binding);
  /// If the stage has columns, the box may be no larger than a block.
  void run_on(const dense::Box& box, Workspace& workspace, const Binding& binding,
              const Stage& stage, const Binding::Share& share) const;
  void run_slab(Workspace& workspace, const Binding& binding, Pass pass,
                const Binding::Share& share, std::int64_t slab,
                const AfterBlock& after_block = {}) const;
  /// Does the work of the joint's stages for one block. Returns false if they must do it apart.
  bool run_joint(Workspace& workspace, const Binding& binding, const Joint& joint,
                 const Binding::Share& share, const kernel::Block& block,
                 kernel::Block& moved) const;
  void open_lanes(Workspace& workspace, Pass pass) const;
  void close_lanes(Workspace& workspace, Pass pass, char* states) const;
  void append_states(Pass pass, TileId tile, const char* states) const;
  void append_slabs(const Binding& binding) const;
  void find_takers(Workspace& workspace, const Stage& stage, TileId tile,
                   kernel::Block& block) const;
  void run_actions(Workspace& workspace, const Binding& binding, const Stage& stage, TileId tile,
                   std::int64_t number, kernel::Block& block) const;
  void run_action(Workspace& workspace, const Action& action, TileId tile, std::int64_t number,
                  const kernel::Block& block) const;
  void catch_trap(Workspace& workspace, const Binding& binding, const Action& action,
                  const kernel::Block& block) const;
  // For a binding that searches its tables (large_tables.h). Defined in stages_in_search.cpp.
  void search_and_run(const Binding& binding, const Stage& stage);
  void search_seams(const Binding& binding, const Stage& stage);
  bool is_repeatable(const Stage& stage) const;
  /// In place of `run_actions`, during a trial.
  void try_actions(Workspace& workspace, const Binding& binding, const Stage& stage, TileId tile,
                   std::int64_t number, kernel::Block block) const;
  void divert_stores(Workspace& workspace, std::uint32_t stage, kernel::Block& block) const;

  bool in_any_order(Pass pass) const;
  std::size_t threads_for(const Binding& binding) const;
  Slider& slider_of(const Workspace& workspace) const;

  Worker& worker_;
  const plan::Sweep& sweep_;
  std::vector<Stage> stages_;
  std::vector<std::optional<Joint>> joints_;  // By their first stages.
  std::optional<plan::Offsets> lead_;  // How far ahead the stage on ghosts runs, if there is one.
  std::vector<Action> actions_;
  std::vector<InLanes> in_lanes_;
  std::unique_ptr<Appender> appender_;
  enum class Trial { none, dry, in_earnest };
  /// How far a slab has come in a search, in rising order.
  enum class Outcome : char { missed, complete, done };
  Trial trial_ = Trial::none;
  mutable std::vector<Outcome> outcomes_;  // By thread, of the slab in hand.
  /// Whether each block has missed nothing, by this worker's tiles. Empty for other boxes.
  mutable std::vector<std::vector<char>> are_complete_;
  const Slide* slide_ = nullptr;                  // During a pass.
  std::vector<std::unique_ptr<Slider>> sliders_;  // By thread.
  std::size_t slab_state_bytes_ = 0;
  Buffer slab_states_;
  std::size_t workspaces_used_ = 1;
};

}  // namespace tessel::runtime
