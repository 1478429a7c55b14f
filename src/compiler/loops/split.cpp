// Loop fission. One operation that has no vector form makes its whole loop scalar, and so does a
// check or a shortcut in a loop that overwrites its own input, since that cannot be run again to
// find what failed. Such a nest is cut into several, which hand values on in columns. A call of a
// function with an open loop gets a nest of its own, where several run side by side. And long
// calls are kept apart from a reduction's lanes, whose loop ends each row one index at a time.
#include <algorithm>
#include <bit>
#include <utility>

#include "compiler/ir/columns.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/evaluation_order.h"
#include "compiler/ir/open_loops.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Op;

/// Less work than this costs no more in a scalar loop than a column does.
constexpr std::size_t kLeastVectorWork = 12;
/// Each part repeats all that was hoisted, so the code would grow as the square of a long formula.
constexpr std::size_t kMostParts = 16;

/// Whether it divides 64-bit integers by other than a power of two. Only AVX-512 vectorises that.
bool divides_ints(const Expr& expr) {
  return (expr.op == Op::divide || expr.builtin == ir::Builtin::remainder) &&
         expr.type == Type::integer() &&
         !std::has_single_bit(std::uint64_t(ir::constant_of(expr.operands[1]).value_or(0)));
}

class Splitter {
 public:
  Splitter(const ir::Program& program, int rank, Pipeline& pipeline, const Nest& nest)
      : program_(program),
        has_rows_(rank > 1),
        pipeline_(pipeline),
        nest_(nest),
        effects_(program) {}

  std::vector<Nest> run() {
    for (Instruction instruction : nest_.per_index) {
      for (Expr* value : values_of(instruction)) isolate_scalar_parts(*value, instruction.mask);
      code_.push_back(std::move(instruction));
    }
    std::size_t vector_work = 0;
    for (Instruction& instruction : code_)
      for (const Expr* value : values_of(instruction))
        vector_work += is_scalar(*value) ? 0 : work_of(*value);
    sink_stores();
    cut(vector_work >= kLeastVectorWork);
    if (parts_.size() > kMostParts) cut(/*around_scalars=*/false);
    if (parts_.size() < 2) return {nest_};
    placed_.resize(parts_.size());
    for (std::size_t part = 0; part < parts_.size(); ++part)
      for (std::size_t i : parts_[part])
        if (!place(i, part)) return {nest_};
    std::vector<Nest> nests;
    for (const auto& placed : placed_) {
      Code& code = nests.emplace_back(Nest{nest_.per_call, nest_.per_row}).per_index;
      for (const auto& [at, instruction] : placed) code.push_back(instruction);
      const auto is_elsewhere = [&](const Expr& leaf) {
        return pipeline_.is_local(leaf) && definitions_.contains(leaf.id) &&
               !held_[leaf.id].contains(nests.size() - 1);
      };
      for (Instruction& instruction : code)
        if (instruction.idle_unless && ir::contains(*instruction.idle_unless, is_elsewhere))
          instruction.idle_unless.reset();
    }
    for (const Type& type : columns_) pipeline_.columns.add(type);
    return nests;
  }

 private:
  /// Whether the operation itself, whatever its operands, runs one index at a time.
  bool is_scalar_operation(const Expr& expr) {
    if (divides_ints(expr)) return true;
    if (expr.op != Op::call) return expr.op == Op::extern_call;
    const ir::Effects& callee = effects_.of(tree::FunctionId(expr.id));
    return !ir::is_small(expr.type) || callee.has_open_loop || callee.calls_extern ||
           ir::can_loop_in_lanes(program_, expr) ||
           ir::contains(program_.source.functions[tree::FunctionId(expr.id)].body, divides_ints);
  }
  bool is_scalar(const Expr& expr) {
    return ir::contains(expr, [&](const Expr& part) { return is_scalar_operation(part); });
  }
  /// Whether it has such an operation, or a function that it calls does.
  bool reaches(const Expr& expr, bool (*is_wanted)(const Expr&)) const {
    return ir::contains(expr, [&](const Expr& part) {
      return part.op == Op::call
                 ? ir::contains(program_.source.functions[tree::FunctionId(part.id)].body,
                                is_wanted)
                 : is_wanted(part);
    });
  }
  bool has_long_call(const Expr& expr) const {
    return reaches(expr, [](const Expr& part) {
      return ir::calls_library(part) || part.builtin == ir::Builtin::exp;
    });
  }
  static std::size_t work_of(const Expr& expr) {
    std::size_t work = 0;
    ir::walk(expr, [&](const Expr& part) {
      const bool is_long = part.op == Op::call || (part.op == Op::builtin && part.type.is_float());
      work += ir::calls_library(part) ? kLeastVectorWork
              : is_long               ? kLeastVectorWork / 2
                                      : !part.operands.empty();
    });
    return work;
  }

  /// Gives each scalar operation that is sure to be evaluated, and each of its operands, a local.
  void isolate_scalar_parts(Expr& expr, const std::optional<Expr>& mask) {
    const auto name = [&](Expr& part) {
      if (part.operands.empty() || !ir::is_small(part.type)) return;
      const Expr local = pipeline_.new_local(part.type);
      code_.push_back({Let{std::exchange(part, local)}, local, mask});
    };
    const std::vector<std::size_t> first = ir::protecting_operands(effects_, expr);
    for (Expr& operand : ir::sure_operands(expr)) {
      isolate_scalar_parts(operand, mask);
      if (std::ranges::count(first, &operand - expr.operands.data()) > 0) name(operand);
    }
    if (!is_scalar_operation(expr)) return;
    std::ranges::for_each(expr.operands, name);
    if (mask || !ir::can_loop_in_lanes(program_, expr)) return name(expr);
    const ColumnId results = new_column(expr.type);
    code_.push_back({CallInLanes{results, std::exchange(expr, pipeline_.new_local(expr.type))}});
    code_.push_back({ReadColumn{results}, expr});
  }

  ColumnId new_column(const Type& type) {
    columns_.push_back(type);
    return ColumnId(pipeline_.columns.size() + columns_.size() - 1);
  }

  /// Stores that overwrite an input go last where they can, so that one cut parts them from all the
  /// checks.
  void sink_stores() {
    std::set<ir::ArrayId> loaded, stored, pinned;
    for (const Instruction& instruction : code_) {
      const auto* load = instruction.as<Load>();
      if (load) loaded.insert(ir::array_of(load->element));
      if (load && stored.contains(ir::array_of(load->element)))
        pinned.insert(ir::array_of(load->element));
      if (const auto* store = instruction.as<Store>())
        (instruction.mask || !ir::is_small(store->value.type) ? pinned : stored)
            .insert(ir::array_of(store->element));
    }
    std::ranges::stable_partition(code_, [&](const Instruction& instruction) {
      const auto* store = instruction.as<Store>();
      return !store || pinned.contains(ir::array_of(store->element)) ||
             !loaded.contains(ir::array_of(store->element));
    });
  }

  /// Deals the instructions into parts. Loads are left out: each part makes those that it needs.
  void cut(bool around_scalars) {
    struct {
      std::optional<bool> is_scalar;
      bool checks = false, overwrites = false, is_call = false, is_long = false, has_lanes = false;
    } part;
    std::set<ir::ArrayId> loaded;
    bool has_shortcut = false;
    parts_.clear();
    for (std::size_t i = 0; i < code_.size(); ++i) {
      const Instruction& instruction = code_[i];
      if (instruction.result) definitions_[instruction.result->id] = i;
      if (const auto* load = instruction.as<Load>()) loaded.insert(ir::array_of(load->element));
      if (instruction.as<Load>() || instruction.as<ReadColumn>()) continue;
      const auto* store = instruction.as<Store>();
      // A second run could not undo a masked store that a shortcut had made wrongly.
      const bool overwrites = store && (loaded.contains(ir::array_of(store->element)) ||
                                        (instruction.mask && has_shortcut));
      bool checks = false, scalar = false, computes = false, is_long = false;
      for (const Expr* value : values_of(instruction)) {
        const bool is_hasty = reaches(*value, ir::is_scalar_without_shortcut);
        has_shortcut |= is_hasty;
        checks |= is_hasty || effects_.of(*value).can_fail;
        scalar |= is_scalar(*value);
        is_long |= has_long_call(*value);
        computes |= !value->operands.empty();
      }
      const bool changes_kind = around_scalars && computes && part.is_scalar == !scalar;
      const bool spoils = part.is_scalar != true && !scalar &&
                          (checks ? part.overwrites : overwrites && part.checks);
      const bool is_call = instruction.as<CallInLanes>();
      // A mask in a column would no longer bound the rows.
      const bool has_lanes = has_rows_ && instruction.as<Accumulate>() && !instruction.mask;
      const bool mixes = has_lanes ? part.is_long : is_long && part.has_lanes;
      if (parts_.empty() || changes_kind || spoils || mixes || is_call || part.is_call) {
        parts_.emplace_back();
        part = {.is_call = is_call};
      }
      parts_.back().push_back(i);
      if (computes) part.is_scalar = scalar || part.is_scalar == true;
      part.checks |= checks;
      part.is_long |= is_long;
      part.has_lanes |= has_lanes;
      part.overwrites |= overwrites;
    }
  }

  /// Puts an instruction in a part, with what brings its locals there. Returns false if one of them
  /// cannot be brought.
  bool place(std::size_t i, std::size_t part) {
    std::vector<const Expr*> values = values_of(std::as_const(code_[i]));
    if (code_[i].mask) values.push_back(&*code_[i].mask);
    for (const Expr* value : values)
      if (ir::contains(*value, [&](const Expr& leaf) {
            return pipeline_.is_local(leaf) && definitions_.contains(leaf.id) && !bring(leaf, part);
          }))
        return false;
    placed_[part].emplace(i, code_[i]);
    if (code_[i].result) held_[code_[i].result->id].insert(part);
    return true;
  }

  /// Makes a local available in a part: by repeating its load, if that still gives the same value,
  /// or else by passing it through a column.
  bool bring(const Expr& local, std::size_t part) {
    std::set<std::size_t>& holders = held_[local.id];
    if (holders.contains(part)) return true;
    const std::size_t at = definitions_.at(local.id);
    const Instruction& definition = code_[at];
    const std::optional<std::size_t> overwriter = part_that_overwrites(at);
    if (!definition.as<Let>() && overwriter.value_or(part) >= part) return place(at, part);
    if (!ir::is_small(local.type) || local.type.kind == Type::Kind::table) return false;
    const Expr wide = ir::as_column(local);
    if (!spilled_.contains(local.id)) {
      if (holders.empty()) place(at, *overwriter);
      spilled_[local.id] = new_column(wide.type);
      placed_[*holders.begin()].insert(
          {at, {WriteColumn{spilled_[local.id], wide}, {}, definition.mask}});
    }
    const Expr read = pipeline_.new_local(wide.type);
    const Expr narrow = wide.type == local.type ? read : ir::apply(Op::convert, local.type, {read});
    placed_[part].insert({at, {ReadColumn{spilled_[local.id]}, read}});
    placed_[part].insert({at, {Let{narrow}, local}});
    holders.insert(part);
    return true;
  }

  /// If the instruction is a load, the first part that stores to its array after it.
  std::optional<std::size_t> part_that_overwrites(std::size_t at) const {
    const auto* load = code_[at].as<Load>();
    for (std::size_t part = 0; load && part < parts_.size(); ++part)
      for (std::size_t i : parts_[part])
        if (const auto* store = code_[i].as<Store>();
            i > at && store && store->element.id == load->element.id)
          return part;
    return std::nullopt;
  }

  const ir::Program& program_;
  const bool has_rows_;
  Pipeline& pipeline_;
  const Nest& nest_;
  ir::EffectAnalysis effects_;
  Code code_;
  std::vector<std::vector<std::size_t>> parts_;                  // Places in `code_`.
  std::vector<std::multimap<std::size_t, Instruction>> placed_;  // For each part, by such places.
  // By local:
  std::map<std::uint32_t, std::size_t> definitions_;
  std::map<std::uint32_t, std::set<std::size_t>> held_;  // The parts that have it.
  std::map<std::uint32_t, ColumnId> spilled_;
  std::vector<Type> columns_;
};

}  // namespace

std::vector<Nest> split_loop(const ir::Program& program, int rank, Pipeline& pipeline,
                             const Nest& nest) {
  return Splitter(program, rank, pipeline, nest).run();
}

}  // namespace tessel::loops
