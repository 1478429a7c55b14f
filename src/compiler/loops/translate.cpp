#include <algorithm>

#include "compiler/ir/columns.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/feeds.h"
#include "compiler/loops/loops.h"
#include "compiler/loops/wanted_rows.h"

namespace tessel::loops {
namespace {

class StageTranslator {
 public:
  StageTranslator(const ir::Program& program, const ir::Region& region,
                  std::span<const ir::Task> tasks, Pipeline& pipeline)
      : program_(program), region_(region), tasks_(tasks), pipeline_(pipeline) {}

  void add(const ir::Task& task) {
    // Loads outside branches vectorise best.
    for (const Expr* read : elements_read(task)) load(*read);
    if (task.mask) mask_ = mask(*task.mask);
    std::visit([this](const auto& work) { add(work); }, task.work);
    mask_.reset();
  }

  Stage finish() && {
    for (plan::Action& action : stage_.before) {
      auto& emit = std::get<plan::Emit>(action);
      const std::optional<Expr> wanted = wanted_rows(program_, tasks_, emit.product);
      if (!wanted) continue;
      StageTranslator own(program_, region_, tasks_, pipeline_);
      ir::for_each_read(*wanted, [&](const Expr& element, bool) { own.load(element); });
      emit.wanted = own.column(*wanted);
      stage_.row_masks.push_back({.per_index = std::move(own.code_)});
    }
    stage_.nests = {{.per_index = std::move(code_)}};
    return std::move(stage_);
  }

 private:
  template <class Value>
  using ByExpr = std::vector<std::pair<Expr, Value>>;
  template <class Value>
  static auto find(ByExpr<Value>& known, const Expr& expr) {
    return std::ranges::find_if(known, [&](const auto& entry) { return same(entry.first, expr); });
  }
  static bool same(const Expr& left, const Expr& right) { return ir::same(left, right); }

  template <class Work>
  void append(Work work) {
    code_.push_back({std::move(work), std::nullopt, mask_});
  }
  template <class Work>
  Expr append(Work work, const Type& type) {
    append(std::move(work));
    return code_.back().result.emplace(pipeline_.new_local(type));
  }

  Expr in_locals(Expr value) {
    ir::rewrite(value, [&](Expr& part) {
      if (part.op == ir::Op::element) part = find(elements_, part)->second;
    });
    return value;
  }

  Expr let(const Expr& source) {
    const Expr value = in_locals(source);
    return pipeline_.is_local(value) ? value : append(Let{value}, value.type);
  }

  /// Tasks with one condition get one mask, which can then narrow the loop.
  Expr mask(const Expr& source) {
    const Expr condition = in_locals(source);
    const auto known = find(masks_, condition);
    return known != masks_.end() ? known->second
                                 : masks_.emplace_back(condition, let(source)).second;
  }

  /// What passes::unmask_stores has made of a masked store must not keep the rows from narrowing.
  Expr let_unless_idle(Expr source) {
    if (source.op != ir::Op::select || ir::needs_guard(program_, in_locals(source.operands[2])))
      return let(source);
    source.operands[0] = mask(source.operands[0]);
    const Expr local = let(source);
    code_.back().idle_unless = source.operands[0];
    return local;
  }

  void load(const Expr& element) {
    if (find(elements_, element) != elements_.end()) return;
    if (const auto product = program_.arrays[ir::array_of(element)].product) {
      const ColumnId emitted = pipeline_.columns.add(element.type);
      stage_.before.push_back(plan::Emit{*product, emitted});
      elements_.emplace_back(element, append(ReadColumn{emitted}, element.type));
    } else {
      elements_.emplace_back(element, append(Load{element}, element.type));
    }
  }

  /// Reductions of one value share its column.
  ColumnId column(const Expr& value) {
    if (const auto known = find(columns_, value); known != columns_.end()) return known->second;
    const ColumnId id = pipeline_.columns.add(value.type);
    append(WriteColumn{id, let(value)});
    columns_.emplace_back(value, id);
    return id;
  }

  std::vector<ColumnId> columns(const std::vector<Expr>& inputs) {
    std::vector<ColumnId> ids;
    for (const Expr& input : inputs) ids.push_back(column(ir::as_column(input)));
    return ids;
  }

  void add(const ir::Store& store) {
    const Expr stored = store.kept ? let(store.value) : let_unless_idle(store.value);
    if (store.kept) append(Store{store.target, stored});
    if (const auto old = find(elements_, store.target); old != elements_.end())
      elements_.erase(old);
    if (!mask_) elements_.emplace_back(store.target, stored);
    std::erase_if(columns_, [&](const auto& held) {
      return ir::contains(held.first, [&](const Expr& part) { return same(part, store.target); });
    });
  }

  void add(const ir::Fold& fold) {
    if (!runs_in_lanes(program_, fold.reduction) && !is_sifted(program_, fold.reduction))
      return stage_.after.push_back(plan::Accumulate{fold.reduction, columns(fold.inputs)});
    Accumulate accumulate{fold.reduction, std::uint32_t(stage_.in_lanes.size())};
    for (const Stage& earlier : pipeline_.stages) accumulate.lanes += earlier.in_lanes.size();
    for (const Expr& input : fold.inputs) accumulate.inputs.push_back(let(input));
    append(std::move(accumulate));
    stage_.in_lanes.push_back(fold.reduction);
  }

  void add(const ir::Group& group) {
    if (group.key && group.key->op == ir::Op::make_tuple) {  // See lower/merged_scatters.cpp.
      for (std::size_t i = 0; const Expr& key : group.key->operands)
        add(ir::Group{group.reduction, {group.inputs[0].operands[i++]}, key});
      return;
    }
    plan::Group action{group.reduction, columns(group.inputs),
                       program_.reductions[group.reduction].target};
    if (group.key) action.key = column(*group.key);
    stage_.after.push_back(std::move(action));
  }

  void add(const ir::Lines& lines) {
    for (const ir::Lines::Inner& inner : lines.inners) {
      const Expr result = ir::variable(program_, inner.result);
      code_.push_back({ReadColumn{pipeline_.columns.add(result.type)}, result});
    }
    Accumulate accumulate{lines.reduction};
    for (const Expr& input : lines.inputs) accumulate.inputs.push_back(let(input));
    if (lines.mask && !ir::needs_guard(program_, lines.inputs[*lines.mask]))
      accumulate.mask = accumulate.inputs[*lines.mask];
    else if (lines.mask)
      accumulate.checked_mask = in_locals(lines.inputs[*lines.mask]);
    append(std::move(accumulate));
  }

  void add(const ir::Append& stored) {
    plan::Append action{stored.array, column(stored.value), {}, stored.adds, stored.replaces};
    if (stored.position) action.positions = column(*stored.position);
    stage_.after.push_back(action);
  }

  void add(const ir::Feed& feed) {
    plan::Feed action{feed.product, is_fed_in_place(program_, region_, tasks_, feed)
                                        ? pipeline_.columns.add(feed.value.type)
                                        : column(feed.value)};
    const std::vector<Expr> parts = parts_of(feed);
    const Type& type = parts[0].type;
    if (program_.products[feed.product].info.inspected && type.is_float() &&
        is_fed_in_place(program_, region_, tasks_, feed)) {
      action.doubt = pipeline_.columns.add(Type::boolean());
      const Expr all = parts.size() == 1 ? parts[0] : ir::apply(ir::Op::add, type, parts);
      append(WriteColumn{*action.doubt, let(all), true});
    }
    stage_.after.push_back(std::move(action));
  }

  const ir::Program& program_;
  const ir::Region& region_;
  std::span<const ir::Task> tasks_;
  Pipeline& pipeline_;
  Stage stage_;
  Code code_;
  ByExpr<Expr> elements_;  // The local that holds each one now.
  ByExpr<Expr> masks_;
  ByExpr<ColumnId> columns_;
  std::optional<Expr> mask_;  // Of the task in hand.
};

}  // namespace

Pipeline translate(const ir::Program& program, const ir::Sweep& sweep,
                   const IdVector<ColumnId, Type>& taken) {
  Pipeline pipeline{.columns = taken};
  pipeline.first_local = pipeline.next_local = program.source.variables.size();
  for (const std::span<const ir::Task> tasks : stages_of(sweep)) {
    StageTranslator stage(program, sweep.region, tasks, pipeline);
    for (const ir::Task& task : tasks) stage.add(task);
    pipeline.stages.push_back(std::move(stage).finish());
  }
  return pipeline;
}

}  // namespace tessel::loops
