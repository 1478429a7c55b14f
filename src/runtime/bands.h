// Runs neighbouring sweeps as one loop (compiler/ir/bands.h). A band is a few positions of their
// common axis in one tile, so many that all which the sweeps touch there fits the L2 cache.
//
// Each sweep keeps its own kernels, states and binding. But an array that one stores and another
// names is left out of their bindings: the loop points their views at the tile's own elements, or,
// if the array is shrunk, at memory for one band.
#pragma once

#include <deque>
#include <map>

#include "runtime/band_plan.h"

namespace tessel::runtime {

class BandLoop {
 public:
  BandLoop(Worker& worker, plan::StepId first) : worker_(worker), plan_(worker, first) {}

  /// Returns the last sweep that it has run, if it could run two or more. The other steps up to
  /// there are still to be taken.
  std::optional<plan::StepId> run();

 private:
  struct Member {
    Member(Worker& worker, const BandSweep& planned, const BandPlan::Arrays& arrays);

    const BandSweep& planned;
    plan::Sweep sweep;  // Without the shared operands.
    std::optional<Sweeper> sweeper;
    std::optional<LineSweeper> line_sweeper;
    std::vector<Workspace> workspaces;  // By thread. Lanes and traps last from band to band.
    /// The uses that the loop serves, each with its place among the shrunk arrays if it has one.
    std::vector<std::pair<std::size_t, std::optional<std::size_t>>> served;
    bool is_cached = true;  // Earlier members have touched all of its large arrays.
    const Binding* binding = nullptr;
  };
  struct Shrunk {
    const Instance* array = nullptr;
    int dimension = 0;           // The one that is cut into bands.
    std::vector<Buffer> memory;  // By thread.
  };
  /// The bands of one tile.
  struct Cutting {
    TileId tile;
    std::int64_t low = 0, high = 0, width = 0;
    std::int64_t first = 0;                     // Counting the bands of earlier tiles.
    std::vector<const Binding::Share*> shares;  // By member. Null where it has no work.
    /// For each shrunk array: the tile's box, and the same with all that is named around it.
    std::vector<dense::Box> held, named;

    std::int64_t count() const { return dense::divide_up(high - low, width); }
  };

  void enlist();
  /// A binding lasts only as long as a call, so each member's call holds those of the later ones.
  void open_from(std::size_t number);
  void run_bands();
  std::int64_t width_for(const Cutting& cutting);
  Cutting cutting_for(TileId tile);
  void run_band(int thread, const Cutting& cutting, std::int64_t low);
  void mark_written() const;

  Worker& worker_;
  BandPlan plan_;
  std::deque<Member> members_;
  std::map<plan::ArrayId, std::size_t> places_;  // Among `shrunk_`.
  std::vector<Shrunk> shrunk_;
  std::optional<std::vector<Cutting>> cuttings_;  // For as long as the plan stands.
};

}  // namespace tessel::runtime
