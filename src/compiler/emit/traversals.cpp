// In a traversal's kernel `e` is the entry, `pD` the position in the free dimension D and `nD` its
// extent, and `tN` is table N, whose slots have `wN` elements each. The result's table is the last.

#include "compiler/emit/traversals.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "compiler/emit/operands.h"
#include "compiler/emit/reducers.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {
namespace {

using plan::Dimensions;
using Lookup = plan::Traversal::Lookup;
using Table = plan::Traversal::Table;

bool has(Dimensions dimensions, int d) { return dimensions >> d & 1; }

class TraversalWriter {
 public:
  TraversalWriter(Writer& writer, const Traversal& traversal)
      : writer_(writer), program_(writer.program), source_(traversal) {
    out_ = {.region = writer.slot(traversal.region.variable),
            .rank = traversal.region.rank(),
            .bound = traversal.bound,
            .reduction = traversal.reduction,
            .repeats = traversal.repeats};
    if (traversal.target) out_.result = table_of(*traversal.target);
    free_ = ((1u << out_.rank) - 1) & ~out_.bound_dimensions();
    for (const Traversal::Inner& inner : source_.inners) free_ &= ~inner.dimensions;
    for (const Expr* value : values_of(source_)) add_tables(*value);
  }

  plan::Traversal write() && {
    const std::string body = set_up() + (source_.reduction ? reduce() : store());
    out_.kernel = writer_.add_kernel(KernelKind::traversal, body);
    return std::move(out_);
  }

 private:
  Dimensions dimensions_of(const Expr& expr) const {
    Dimensions found = 0;
    for (int d = 0; d < out_.rank; ++d) found |= uses(expr, {&program_.indices[d], 1}) << d;
    return found;
  }
  Table table_of(const Expr& element) const {
    return {dimensions_of(element), access_of(writer_, element, out_.rank)};
  }

  std::size_t find(const Expr& held) const {
    return std::ranges::find_if(held_, [&](const Expr& e) { return same(e, held); }) -
           held_.begin();
  }

  void add_tables(const Expr& expr) {
    const bool is_index =
        expr.op == Op::variable && (dimensions_of(expr) & out_.bound_dimensions());
    if (expr.op != Op::element && !is_index) {
      std::ranges::for_each(expr.operands, [&](const Expr& x) { add_tables(x); });
      return;
    }
    if (find(expr) < held_.size()) return;
    held_.push_back(expr);
    out_.tables.push_back(is_index ? Table{dimensions_of(expr)} : table_of(expr));
  }

  const Table& table(std::size_t t) const {
    return t < out_.tables.size() ? out_.tables[t] : out_.result;
  }
  std::size_t result() const { return out_.tables.size(); }

  std::string result_type() const {
    if (!source_.reduction) return writer_.type(source_.target->type);
    return state_type(*source_.reduction);
  }
  const tree::Reduction& declaration(ReductionId id) const {
    return program_.source.reductions[program_.reductions[id].declaration];
  }
  std::string state_type(ReductionId id) const {
    return writer_.type(writer_.type_of(declaration(id).state));
  }

  std::string set_up() const {
    std::string code = "tk::Checked k{context};\nconst int64_t count = block->count;\n" +
                       writer_.load(writer_.effects.of(Statement{source_}).variables.read);
    for (int d = out_.bound; d < out_.rank; ++d)
      code += fmt::format("const int64_t n{0} = tk::axis({1}, {0}).count;\n", d,
                          Writer::name(source_.region.variable));
    for (std::size_t t = 0; t <= result(); ++t) {
      const std::string type =
          t == result() ? result_type() : "const " + writer_.type(held_[t].type);
      std::string width = "1";
      for (int d = out_.bound; d < out_.rank; ++d)
        if (has(table(t).dimensions, d)) width += fmt::format(" * n{}", d);
      code += fmt::format(
          "{1}* const {3} t{0} = ({1}*)block->tables[{0}];\nconst int64_t w{0} = {2};\n"
          "const uint32_t* const slots{0} = block->slots[{0}];\n",
          t, type, width, source_.reduction ? "__restrict" : "");  // A store may be in place.
    }
    return code;
  }

  /// Finds the entry's slot in each table, and whatever needs no more than that.
  std::string start_entry() const {
    std::string code;
    for (std::size_t t = 0; t <= result(); ++t) {
      const std::string slots[] = {"0", "e", "line", fmt::format("slots{}[e]", t)};
      code += fmt::format("auto* const at{0} = t{0} + {1} * w{0};\n", t,
                          slots[int(out_.lookup_for(table(t)))]);
      if (t == result() || (table(t).dimensions & ~out_.bound_dimensions())) continue;
      code += fmt::format("const auto e{0} = *at{0};\n", t);
      if (!table(t).access)
        code += fmt::format("const int64_t {} = e{};\n", Writer::name(VariableId(held_[t].id)), t);
    }
    return code + inners(false);
  }

  std::string element(std::size_t t) const {
    std::string offset = "0";
    for (int d = out_.bound; d < out_.rank; ++d)
      if (has(table(t).dimensions, d)) offset = fmt::format("({0}) * n{1} + p{1}", offset, d);
    return offset == "0" && t < result() ? fmt::format("e{}", t)
                                         : fmt::format("at{}[{}]", t, offset);
  }

  std::string value(const Expr& expr) const {
    return writer_.expression(expr, [&](const Expr& held) { return element(find(held)); });
  }

  std::string index(int d) const {
    return fmt::format("const int64_t {0} = tk::range_index(tk::axis({1}, {2}), p{2});\n",
                       Writer::name(program_.indices[d]), Writer::name(source_.region.variable), d);
  }

  /// Each position of a kept dimension has a state of its own, which is what `ivdep` says.
  std::string loops(Dimensions dimensions, std::string body) const {
    for (int d = out_.rank - 1; d >= out_.bound; --d) {
      if (!has(dimensions, d)) continue;
      body = fmt::format("{0}for (int64_t p{1} = 0; p{1} < n{1}; ++p{1}) {{\n{2}{3}}}\n",
                         has(out_.result.dimensions, d) ? "#pragma GCC ivdep\n" : "", d, index(d),
                         body);
    }
    return body;
  }

  std::string accumulate(ReductionId id, std::string arguments, const std::vector<Expr>& inputs,
                         const std::optional<Expr>& mask) const {
    for (const Expr& input : inputs) arguments += ", " + value(input);
    return (mask ? fmt::format("if ({}) ", value(*mask)) : "") +
           call_step(writer_, id, "accumulate", arguments) + ";\n";
  }

  /// The code of the inner reductions that use a free dimension, or else of those that use none.
  std::string inners(bool of_free) const {
    std::string code;
    for (const Traversal::Inner& inner : source_.inners) {
      Dimensions followed = inner.mask ? dimensions_of(*inner.mask) : 0;
      for (const Expr& input : inner.inputs) followed |= dimensions_of(input);
      if (bool(followed & free_) != of_free) continue;
      const std::string state = Writer::name(inner.result) + "_state";
      code += fmt::format(
          "{} {};\n{};\n{}const auto {} = {};\n", state_type(inner.reduction), state,
          call_step(writer_, inner.reduction, "identity", state),
          loops(inner.dimensions, accumulate(inner.reduction, state, inner.inputs, inner.mask)),
          Writer::name(inner.result), call_step(writer_, inner.reduction, "finalize", state));
    }
    return code;
  }

  std::string reduce() const {
    const ReductionId id = *source_.reduction;
    const bool in_registers = out_.lines() && has_flat_state(program_.source, declaration(id));
    const Dimensions kept = out_.result.dimensions & free_;
    const auto entry = [&](const std::string& state) {
      return start_entry() +
             loops(free_, inners(true) + accumulate(id, state, source_.inputs, source_.mask));
    };
    if (!out_.lines())
      return "for (int64_t e = 0; e < count; ++e) {\n" + entry(element(result())) + "}\n";

    std::string line;
    if (in_registers && kept == 0)
      line = fmt::format("auto state = t{0}[line];\n{1}t{0}[line] = state;\n", result(),
                         each_of_line(entry("state")));
    else if (in_registers && kept == free_ && std::has_single_bit(kept))
      line = line_in_lanes(std::countr_zero(kept));
    else
      line = each_of_line(entry(element(result())));
    return "for (int64_t line = 0, begin = 0, end; begin < count; ++line, begin = end) {\n"
           "end = block->line_ends[line];\n" +
           line + "}\n";
  }

  static std::string each_of_line(const std::string& entry) {
    return "for (int64_t e = begin; e < end; ++e) {\n" + entry + "}\n";
  }

  /// Several vectors at once: the states of a few stay in registers for the whole line.
  std::string line_in_lanes(int d) const {
    const std::string each_lane = "#pragma GCC unroll 1\nfor (int l = 0; l < kWidth; ++l) ";
    const std::string entry =
        fmt::format("{0}#pragma GCC ivdep\n{1}{{\nconst int64_t p{2} = first + l;\n{3}{4}{5}}}\n",
                    start_entry(), each_lane, d, index(d), inners(true),
                    accumulate(*source_.reduction, "lanes[l]", source_.inputs, source_.mask));
    return fmt::format(
        "tk::in_groups(n{0}, [&]<int kWidth>(int64_t first) {{\nauto* const states = t{1} + line * "
        "n{0} + first;\n"
        "{2} lanes[kWidth];\n__builtin_memcpy(lanes, states, sizeof lanes);\n{3}"
        "__builtin_memcpy(states, lanes, sizeof lanes);\n}});\n",
        d, result(), result_type(), each_of_line(entry));
  }

  std::string store() const {
    return fmt::format(
        "int64_t zeros = 0;\n#pragma GCC ivdep\nfor (int64_t e = 0; e < count; ++e) {{\n{0}"
        "const {1} value = {2};\n{3} = value;\nzeros += value == decltype(value){{}};\n}}\n"
        "block->zeros = zeros;\n",
        start_entry(), result_type(), value(source_.inputs[0]), element(result()));
  }

  Writer& writer_;
  const Program& program_;
  const Traversal& source_;
  plan::Traversal out_;
  Dimensions free_ = 0;     // Without those of the inner reductions.
  std::vector<Expr> held_;  // By table: an element, or an index.
};

}  // namespace

plan::Traversal write_traversal(Writer& writer, const Traversal& traversal) {
  return TraversalWriter(writer, traversal).write();
}

}  // namespace tessel::emit
