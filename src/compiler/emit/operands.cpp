#include "compiler/emit/operands.h"

#include <algorithm>

#include "base/errors.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {

Operands::Operands(Writer& writer, const Region& region, std::span<const Task> tasks,
                   plan::Sweep& sweep)
    : writer_(writer), region_(region), operands_(sweep.operands), stage_(sweep.stages.size()) {
  for (std::uint32_t i = 0; i < stage_ && !tasks.front().when; ++i)
    if (!sweep.stages[i].when)
      lead_ = sweep.stages[i].skew.on_ghosts ? std::optional(i) : std::nullopt;
  for (const Task& task : tasks) {
    for (const Expr* value : values_of(task)) note_reads(*value);
    if (const auto* store = std::get_if<Store>(&task.work)) {
      if (store->kept)
        note(store->target, true, task.mask.has_value());
      else
        in_registers_.insert(array_of(store->target));
    }
  }
  // An operand is centred on its first use, so let that be the unshifted one.
  std::ranges::stable_partition(uses_, [&](const Use& use) {
    return use.writes || access(use.element).subscripts.back().offset.constant == 0;
  });
  for (Use& use : uses_) assign(use);
  for (const ArrayId array : sweep.replayed) {
    const bool is_masked = std::ranges::any_of(tasks, [&](const Task& task) {
      return task.mask && target_of(task) && array_of(*target_of(task)) == array;
    });
    for (const Use& use : uses_)
      if (use.writes && array_of(use.element) == array)
        operands_[use.reference.operand].renews = !is_masked && is_small(use.element.type);
  }
  for (const Task& task : tasks)
    for (const Expr* value : values_of(task))
      walk(*value, [&](const Expr& part) { note_picks(part); });
}

Operands::Operands(std::span<const Operands> stages) : Operands(stages.front()) {
  for (const Operands& stage : stages.subspan(1))
    std::ranges::copy(stage.uses_, std::back_inserter(uses_));
  std::ranges::stable_partition(uses_, &Use::writes);
}

void Operands::note_picks(const Expr& look_up) {
  if (look_up.builtin != Builtin::look_up ||
      std::ranges::count(extents_of(look_up.operands[0]), TableExtent::picked) == 0)
    return;
  const std::uint32_t table = find(look_up.operands[0]).operand;
  const std::uint32_t picker = find(look_up.operands.back().operands[0]).operand;
  for (std::uint32_t i = 0; i < operands_.size(); ++i)
    if (std::ranges::count(operands_[i].picked_by, picker) > 0) {
      TESSEL_CHECK(i == table, "two tables have the same picks");
      return;
    }
  operands_[table].picked_by.push_back(picker);
}

bool Operands::follows_lead(std::uint32_t operand) const {
  return std::ranges::any_of(operands_, [&](const plan::Operand& other) {
    return other.stage == lead_ && other.access.array == operands_[operand].access.array;
  });
}

void Operands::note_reads(const Expr& value) {
  for_each_read(value, [&](const Expr& element, bool is_checked) {
    const ArrayId array = array_of(element);
    if (!writer_.program.arrays[array].product && !in_registers_.contains(array))
      note(element, false, is_checked || is_table(element));
  });
}

void Operands::note(const Expr& element, bool writes, bool guarded) {
  const Program& program = writer_.program;
  guarded = guarded && !(writes ? is_aligned(program, element, region_)
                                : runs_over_axes(program, element, program.indices, region_));
  auto use =
      std::ranges::find_if(uses_, [&](const Use& other) { return same(other.element, element); });
  if (use == uses_.end()) use = uses_.insert(use, {.element = element, .guarded = guarded});
  (writes ? use->writes : use->reads) = true;
  use->guarded &= guarded;
}

void Operands::assign(Use& use) {
  const plan::Access wanted = access(use.element);
  std::vector<int> anywhere;
  const std::vector<TableExtent> extents = extents_of(use.element);
  for (int d = 0; d < std::ssize(extents); ++d)
    if (extents[d] != TableExtent::followed && extents[d] != TableExtent::picks)
      anywhere.push_back(d);
  const bool dense_rows = writer_.program.arrays[wanted.array].region.axes.back().unit_stride;
  for (std::uint32_t i = 0; dense_rows && i < operands_.size(); ++i) {
    plan::Operand& operand = operands_[i];
    if (operand.stage != stage_) continue;
    plan::Access moved = wanted;
    std::int64_t& constant = moved.subscripts.back().offset.constant;
    std::int64_t distance;
    const std::int64_t centre = operand.access.subscripts.back().offset.constant;
    if (__builtin_sub_overflow(std::exchange(constant, centre), centre, &distance)) continue;
    if (moved != operand.access || use.guarded != operand.guarded || !anywhere.empty() ||
        !operand.anywhere.empty() || std::ranges::count(extents, TableExtent::picks) > 0 ||
        use.writes || !plan::is_near(distance))
      continue;
    operand.reads = true;
    operand.before = std::max(operand.before, -distance);
    operand.after = std::max(operand.after, distance);
    use.reference = {i, distance};
    return;
  }
  use.reference = {std::uint32_t(operands_.size())};
  operands_.push_back({wanted, use.reads, use.writes, 0, 0, use.guarded, use.element.span, anywhere,
                       stage_, std::ranges::count(extents, TableExtent::packed) > 0,
                       writer_.program.quoted_as_written(use.element)});
}

Operands::Reference Operands::find(const Expr& element) const {
  const auto use =
      std::ranges::find_if(uses_, [&](const Use& u) { return same(u.element, element); });
  TESSEL_CHECK(use != uses_.end(), "an element has no operand");
  return use->reference;
}

plan::Access access_of(const Writer& writer, const Expr& element, int sweep_rank) {
  auto integer = [&](const Term& term) {
    plan::Integer result{term.constant};
    if (term.rest) result.slot = writer.slot(VariableId(term.rest->id));
    return result;
  };
  plan::Access access{array_of(element)};
  for (const Affine& affine : subscripts_of(writer.program, element, sweep_rank)) {
    plan::Subscript& subscript = access.subscripts.emplace_back(integer(affine.offset));
    for (const Term& factor : affine.factors) subscript.factors.push_back(integer(factor));
  }
  return access;
}

bool Operands::moves_along(std::uint32_t operand, int d) const {
  return std::ranges::any_of(operands_[operand].access.subscripts, [&](const plan::Subscript& s) {
    return s.factors[d] != plan::Integer{};
  });
}

std::optional<std::int64_t> Operands::known_step(std::uint32_t operand) const {
  const plan::Access& access = operands_[operand].access;
  auto moves = [](const plan::Subscript& s) { return s.factors.back() != plan::Integer{}; };
  if (std::any_of(access.subscripts.begin(), access.subscripts.end() - 1, moves))
    return std::nullopt;
  const plan::Integer factor = access.subscripts.back().factors.back();
  const Axis along = writer_.program.arrays[access.array].region.axes.back();
  if (factor.slot || !plan::is_near(factor.constant)) return std::nullopt;
  if (factor.constant == 0) return 0;
  if (along.unit_stride && region_.axes.back().unit_stride) return factor.constant;
  // If any subscript falls between strides, the runtime spreads the elements out in a copy.
  const bool on_strides =
      !operands_[operand].guarded &&
      (operands_[operand].writes ||
       constant_of(writer_.program.arrays[access.array].border) == int(Border::none));
  if (on_strides && along == region_.axes.back() && factor.constant == 1) return 1;
  return std::nullopt;
}

}  // namespace tessel::emit
