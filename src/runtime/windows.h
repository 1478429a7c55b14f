#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "compiler/plan/sweep.h"
#include "data/dense/array.h"
#include "runtime/cores.h"

namespace tessel::runtime {

dense::Box bounds_of(const kernel::Block& block, int rank);

/// Shows a sweep's kernels a few planes of some arrays in a ring that stays in cache, in place of
/// the arrays themselves. It slides along one strip. Only the shells (cores.h) are stored.
class Windows {
 public:
  struct Subject {
    plan::ArrayId name;
    const dense::Format* format;
    Home home;
    std::uint32_t stage = 0;  // That stores it.
    dense::Box core;
    dense::Box stored;  // All that this trip stores while it is in this strip.
    /// What the first trip to pass stores whole, from old values that it reads in the array itself.
    /// The rest is copied into the window; all of it, if there is no such box.
    std::optional<dense::Box> made;
    std::int64_t lag = 0;         // The planes by which the stores follow the blocks.
    bool has_old_values = false;  // If not, nothing reads it before it is stored.
  };

  explicit Windows(const plan::Sweep& sweep) : sweep_(sweep) {}

  /// Kernels will touch `planes` planes at a time, within `frame`. `views` are the tile's own.
  void open(std::vector<Subject> subjects, const kernel::View* views, const Strip& strip,
            const dense::Box& frame, std::int64_t planes);
  /// Goes on from where it last stopped, up to that plane.
  void bring(std::int64_t end);
  /// Likewise, once the blocks have come so far.
  void store_shells(std::int64_t end);

  /// Says whose kernels run next: those of the oldest trip that is being replayed, or of the only
  /// trip; or of another.
  void begin_trip(bool is_first) { is_first_trip_ = is_first; }
  /// Runs a stage's kernel on a `part` of the block for which the columns are laid out.
  void run(kernel::BlockKernel kernel, const kernel::Context& context, std::uint32_t stage,
           const kernel::Block& block, const dense::Box& part);
  /// The views for a stage's box that starts at that plane. Unshifted ones serve a whole block.
  const kernel::View* views_at(std::uint32_t stage, std::int64_t plane);

 private:
  struct Ring {
    Subject subject;
    dense::Patch array;
    dense::Box frame;
    std::int64_t plane_bytes = 0;
    std::uintptr_t first_slot = 0;  // The ring's `origin` for plane 0 in its first slot.
  };
  struct Shown {
    std::uint32_t operand, ring;
    std::int64_t shift;
  };

  std::int64_t slot_of(std::int64_t plane) const;
  /// It serves until the ring wraps round.
  dense::Patch patch_at(const Ring& ring, std::int64_t plane) const;
  /// Calls `visit` with the ring's patch and its frame, for each run of those planes in it.
  void for_each_run(const Ring& ring, std::int64_t begin, std::int64_t end,
                    const auto& visit) const;
  void run_adjacent(kernel::BlockKernel kernel, const kernel::Context& context,
                    const kernel::Block& block, const dense::Box& whole, const dense::Box& part);

  const plan::Sweep& sweep_;
  std::vector<Ring> rings_;
  std::vector<Buffer> memory_;
  std::vector<std::vector<Shown>> shown_;  // By stage. The first of a joint has those of all.
  const kernel::View* own_views_ = nullptr;
  std::vector<kernel::View> views_;
  std::vector<char*> columns_;
  std::int64_t slots_ = 1, thickness_ = 1, first_plane_ = 0, brought_ = 0, stored_ = 0;
  bool is_first_trip_ = true;
};

}  // namespace tessel::runtime
