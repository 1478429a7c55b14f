// The array elements that a sweep names, as the plan and a kernel see them.
#pragma once

#include <span>

#include "compiler/emit/writer.h"

namespace tessel::emit {

plan::Access access_of(const Writer& writer, const Expr& element, int sweep_rank);

/// Sorts the elements that a stage names into operands, which it adds to the plan's sweep. Those
/// that differ only by a small constant along the last dimension share one, which spares the kernel
/// a pointer each.
class Operands {
 public:
  Operands(Writer& writer, const Region& region, std::span<const Task> tasks, plan::Sweep& sweep);

  /// Those of the stages of a plan::Joint. An element is stored through the operand that writes it.
  explicit Operands(std::span<const Operands> stages);

  struct Reference {
    std::uint32_t operand = 0;
    std::int64_t distance = 0;  // From the operand's own element, along the last dimension.
  };
  Reference find(const Expr& element) const;

  const std::vector<plan::Operand>& list() const { return operands_; }

  /// If not, its step in that dimension of the sweep is 0.
  bool moves_along(std::uint32_t operand, int d) const;
  /// The step along the sweep's last dimension, if it is known before the program runs.
  std::optional<std::int64_t> known_step(std::uint32_t operand) const;
  /// Whether the stage before this one runs on ghosts, and has just used the same array.
  bool follows_lead(std::uint32_t operand) const;

 private:
  struct Use {
    Expr element;
    bool reads = false, writes = false, guarded = false;
    Reference reference;
  };

  plan::Access access(const Expr& element) const {
    return access_of(writer_, element, region_.rank());
  }
  void note(const Expr& element, bool writes, bool guarded);
  void note_reads(const Expr& value);
  void assign(Use& use);
  /// Fills in `plan::Operand::picked_by`, if this is such a look-up.
  void note_picks(const Expr& look_up);

  Writer& writer_;
  const Region& region_;
  std::set<ArrayId> in_registers_;  // Stored, but not kept, by the tasks seen so far.
  std::vector<Use> uses_;
  std::vector<plan::Operand>& operands_;
  std::uint32_t stage_;
  std::optional<std::uint32_t> lead_;  // The stage before, if that runs on ghosts.
};

}  // namespace tessel::emit
