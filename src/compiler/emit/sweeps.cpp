#include "compiler/emit/sweeps.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/emit/loop_nest.h"
#include "compiler/emit/reducers.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/columns.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {
namespace {

/// Writes what one kernel does at one index, and adds the stages that it needs to the plan's sweep.
class BodyWriter {
 public:
  BodyWriter(Writer& writer, const Sweep& sweep, const Operands& operands, plan::Sweep& out)
      : writer_(writer), sweep_(sweep), operands_(operands), out_(out) {}

  void add(const Task& task) {
    nest_.effects.merge(writer_.effects.of(task, sweep_.region));
    for (const Expr* value : values_of(task)) nest_.checks |= writer_.effects.of(*value).can_fail;
    // Every view is valid over the whole block, and loads outside branches vectorise best.
    for (const Expr* read : elements_read(task)) load(*read);
    masked_ = task.mask.has_value();
    const std::string mask = masked_ ? local(*task.mask) : "";
    std::optional<plan::ColumnId> mask_column;
    auto elements = [&](const std::vector<Expr>& inputs) {
      plan::Elements columns;
      for (const Expr& input : inputs) columns.inputs.push_back(column(as_column(input)));
      if (masked_) columns.mask = mask_column = add_column(Type::boolean());
      return columns;
    };

    if (masked_) nest_.body += fmt::format("if ({}) {{\n", mask);
    match(
        task.work, [&](const Store& store) { add(store); },
        [&](const Fold& fold) {
          if (Lanes::is_inline(writer_.program, fold.reduction)) return add_in_lanes(fold);
          if (!masked_ && Sifter::is_inline(writer_.program, fold.reduction))
            return add_sifted(fold);
          later_.push_back(plan::Accumulate{fold.reduction, elements(fold.inputs)});
        },
        [&](const Group& group) {
          plan::Group stage{group.reduction, elements(group.inputs),
                            writer_.program.reductions[group.reduction].target};
          match(
              group.key, [&](const Expr& key) { stage.key = column(key); },
              [&](const std::vector<int>& dimensions) { stage.key = dimensions; });
          later_.push_back(std::move(stage));
        },
        [&](const KeepNonzeros& keep) {
          plan::KeepNonzeros stage{keep.array, column(keep.value)};
          if (keep.if_few) stage.if_few = writer_.slot(*keep.if_few);
          later_.push_back(stage);
        },
        [&](const Feed& feed) {
          later_.push_back(plan::Feed{feed.product, column(feed.value)});
        });
    if (masked_) nest_.body += "}\n";
    if (mask_column) nest_.body += fmt::format("c{}[x] = {};\n", mask_column->value, mask);
  }

  const LoopNest& nest() const { return nest_; }
  const std::vector<plan::Stage>& later_stages() const { return later_; }

 private:
  std::string value(const Expr& expr) {
    return writer_.expression(expr, [&](const Expr& element) { return known(element)->second; });
  }

  std::string local(const std::string& value) {
    const std::string name = fmt::format("e{}", locals_++);
    nest_.body += fmt::format("const auto {} = {};\n", name, value);
    return name;
  }
  std::string local(const Expr& expr) { return local(value(expr)); }

  std::vector<std::pair<Expr, std::string>>::iterator known(const Expr& element) {
    return std::ranges::find_if(elements_, [&](const auto& e) { return same(e.first, element); });
  }

  std::string address(const Expr& element) {
    const auto [operand, distance] = operands_.find(element);
    nest_.operands.insert(operand);
    return fmt::format("a{0}[x * step{0} + {1}]", operand, distance);
  }

  void load(const Expr& element) {
    if (known(element) != elements_.end()) return;
    if (is_table(element)) {
      const std::string table =
          fmt::format("tk::table(&{}, view{})", address(element), operands_.find(element).operand);
      elements_.emplace_back(element, local(table));
      return;
    }
    const auto product = writer_.program.arrays[array_of(element)].product;
    if (!product) {
      elements_.emplace_back(element, local(address(element)));
      return;
    }
    const plan::ColumnId emitted = add_column(element.type);
    out_.stages.push_back(plan::Emit{*product, emitted});
    elements_.emplace_back(element, local(fmt::format("c{}[x]", emitted.value)));
  }

  plan::ColumnId add_column(const Type& type) {
    nest_.columns.push_back(type);
    return out_.columns.add(size_of(type));
  }

  /// Reductions of one value share its column.
  plan::ColumnId column(const Expr& expr) {
    for (const auto& [held, id] : columns_)
      if (same(held, expr)) return id;
    const plan::ColumnId id = add_column(expr.type);
    nest_.body += fmt::format("c{}[x] = {};\n", id.value, value(expr));
    if (!masked_) columns_.emplace_back(expr, id);
    return id;
  }

  void add(const Store& store) {
    const std::string stored = local(store.value);
    if (store.kept) nest_.body += fmt::format("{} = {};\n", address(store.target), stored);
    if (const auto old = known(store.target); old != elements_.end()) elements_.erase(old);
    if (!masked_) elements_.emplace_back(store.target, stored);
    std::erase_if(columns_, [&](const auto& held) {
      return contains(held.first, [&](const Expr& part) { return same(part, store.target); });
    });
  }

  void add_in_lanes(const Fold& fold) {
    const Lanes lanes(writer_, fold.reduction);
    std::string inputs;
    for (const Expr& input : fold.inputs) inputs += ", " + local(input);
    nest_.body += lanes.accumulate(fmt::format("lanes{}", nest_.lanes.size()), inputs);
    keep_state(fold.reduction, lanes.type());
  }

  void add_sifted(const Fold& fold) {
    std::vector<std::string> inputs;
    for (const Expr& input : fold.inputs) inputs.push_back(local(input));
    const Sifter& sifter = nest_.sifters.emplace_back(
        writer_, fold.reduction, fmt::format("lanes{}", nest_.lanes.size()), inputs);
    nest_.body += sifter.test;
    keep_state(fold.reduction, sifter.type);
  }

  void keep_state(ReductionId reduction, const Type& lanes) {
    nest_.lanes.push_back(lanes);
    nest_.checks |= writer_.plan.reductions[reduction].can_fail;
    out_.in_lanes.push_back(reduction);
  }

  Writer& writer_;
  const Sweep& sweep_;
  const Operands& operands_;
  plan::Sweep& out_;
  LoopNest nest_;
  std::vector<plan::Stage> later_;
  std::vector<std::pair<Expr, std::string>> elements_;  // The local that holds each one now.
  std::vector<std::pair<Expr, plan::ColumnId>> columns_;
  int locals_ = 0;
  bool masked_ = false;
};

plan::Lead write_lead(Writer& writer, const Sweep& sweep, const Operands& operands,
                      plan::Sweep& out) {
  BodyWriter body(writer, sweep, operands, out);
  std::vector<std::int64_t> ahead(out.rank);
  for (const Task& task : sweep.lead) body.add(task);
  const auto& written = body.nest().effects.arrays.written;
  for (const Task& task : sweep.tasks)
    for (const Expr* read : elements_read(task))
      if (written.contains(array_of(*read))) {
        const auto shift = shift_of(writer.program, *read, out.rank).value();
        for (int d = 0; d < out.rank; ++d) ahead[d] = std::max(ahead[d], shift[d]);
      }
  const plan::Array& ghosts = writer.program.arrays[*written.begin()].info;
  const auto& used = body.nest().operands;
  return {write_loop_nest(writer, sweep.region, operands, body.nest()),
          {used.begin(), used.end()},
          ghosts.below,
          ghosts.above,
          ahead,
          {written.begin(), written.end()}};
}

}  // namespace

plan::Sweep write_sweep(Writer& writer, const Sweep& sweep) {
  const Operands operands(writer, sweep);
  plan::Sweep out{.region = writer.slot(sweep.region.variable),
                  .rank = sweep.region.rank(),
                  .ordered = sweep.ordered && sweep.region.rank() > 1,
                  .operands = operands.list()};
  const auto written = std::ranges::find(out.operands, true, &plan::Operand::writes);
  if (written != out.operands.end())
    out.anchor = written->access;
  else if (sweep.anchor)
    out.anchor = operands.access(*sweep.anchor);
  if (!sweep.lead.empty()) out.lead = write_lead(writer, sweep, operands, out);

  BodyWriter body(writer, sweep, operands, out);
  for (const Task& task : sweep.tasks) body.add(task);
  out.stages.push_back(plan::Compute{write_loop_nest(writer, sweep.region, operands, body.nest())});
  out.stages.insert(out.stages.end(), body.later_stages().begin(), body.later_stages().end());
  out.can_fail = body.nest().checks;
  for (ReductionId id : body.nest().effects.states.written)
    out.can_fail |= writer.plan.reductions[id].can_fail;
  if (writer.effects.of(Statement{sweep}).can_fail)
    out.listed = listed_in(writer.program, sweep.region);
  return out;
}

}  // namespace tessel::emit
