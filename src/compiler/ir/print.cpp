#include "compiler/ir/print.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "base/types/values.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

std::string name_of(const Program& program, VariableId id) {
  const auto& variables = program.source.variables;
  if (id.value >= variables.size()) return fmt::format("t{}", id.value - variables.size());
  if (std::ranges::count(program.indices, id)) return variables[id].name;
  return fmt::format("{}%{}", variables[id].name, id.value);
}

std::string name_of(const Program& program, ArrayId id) {
  std::string name = program.arrays[id].info.name;
  std::ranges::replace(name, ' ', '_');
  return fmt::format("{}#{}", name, id.value);
}

class Printer {
 public:
  explicit Printer(const Program& program) : program_(program), effects_(program) {}

  std::string run() && {
    for (const Procedure& procedure : program_.procedures)
      nested("procedure " + procedure.name, procedure.body);
    return std::move(text_);
  }

 private:
  void line(const std::string& text) { text_ += std::string(2 * depth_, ' ') + text + "\n"; }
  std::string show(const auto& part) const { return print(program_, part); }
  std::string name(auto id) const { return name_of(program_, id); }
  std::string names(const auto& ids) const {
    std::vector<std::string> all;
    for (auto id : ids) all.push_back(name(id));
    return fmt::format("{}", fmt::join(all, ", "));
  }

  void nested(const std::string& heading, const auto& block) {
    line(heading);
    ++depth_;
    for (const auto& statement : block) add(statement);
    --depth_;
  }

  void add(const tree::Stmt& stmt) {
    match(
        stmt.node,
        [&](const tree::Declare& s) {
          line(name(s.variable) + " := " + (s.value ? show(*s.value) : "zeros"));
        },
        [&](const tree::Assign& s) { line(show(s.target) + " = " + show(s.value)); },
        [&](const tree::Parallel& s) {
          line(name(ArrayId(s.array.value)) + "[" + show(s.subscripts) + "] = " + show(s.value));
        },
        [&](const tree::If& s) {
          nested("if " + show(s.condition), s.then);
          if (!s.otherwise.empty()) nested("else", s.otherwise);
        },
        [&](const tree::Loop& s) {
          nested("loop" +
                     (s.counter ? " " + name(s.counter->variable) + " in " + show(s.counter->range)
                                : "") +
                     (s.condition ? " while " + show(*s.condition) : ""),
                 s.body);
        },
        [&](const tree::Break&) { line("break"); },
        [&](const tree::Continue&) { line("continue"); }, [&](const auto&) { line("leave"); });
  }

  void add(const Task& task) {
    const std::string work = match(
        task.work,
        [&](const Store& s) { return show(s.target) + (s.kept ? " = " : " := ") + show(s.value); },
        [&](const Fold& s) { return show(s.reduction) + " takes " + show(s.inputs); },
        [&](const Group& s) {
          return show(s.reduction) + " takes " + show(s.inputs) +
                 (s.key ? " per " + show(*s.key) : " in parts");
        },
        [&](const Lines& s) {
          std::string inners;
          for (const Lines::Inner& inner : s.inners)
            inners += fmt::format("{} = {} of {}; ", show(variable(program_, inner.result)),
                                  show(inner.reduction), show(inner.inputs));
          return inners + fmt::format("{} takes {} along ({})", show(s.reduction), show(s.inputs),
                                      fmt::join(s.reduced, ", "));
        },
        [&](const Feed& s) {
          return fmt::format("product {} takes {}", s.product.value, show(s.value));
        },
        [&](const Append& s) {
          return name(s.array) + (s.adds ? " += " : " = ") + show(s.value) +
                 (s.position ? " at " + show(*s.position) : ", if not zero");
        });
    line(work + (task.mask ? " where " + show(*task.mask) : ""));
  }

  void add(const Sweep& sweep) {
    line("sweep " + name(sweep.region.variable) +
         std::array{"", " in order", " replicated"}[int(sweep.sharing)] +
         (sweep.anchor ? " at " + show(*sweep.anchor) : ""));
    for (const std::span<const Task> tasks : stages_of(sweep)) {
      const plan::Skew skew = skew_of(sweep, tasks.front());
      const auto point = [&](const plan::Offsets& offsets) {
        return fmt::format("({})", fmt::join(std::span(offsets).first(sweep.region.rank()), ", "));
      };
      std::string heading = skew.on_ghosts ? "stage, on ghosts too" : "stage";
      if (const auto when = tasks.front().when) heading += ", if " + name(*when);
      if (skew.ahead != plan::Offsets{}) heading += ", ahead by " + point(skew.ahead);
      if (skew.has_seam())
        heading += ", with seams of " + point(skew.seam_below) + " and " + point(skew.seam_above);
      ++depth_;
      nested(heading, tasks);
      --depth_;
    }
  }

  void add(const Statement& statement) {
    match(
        statement.node, [&](const Scalar& s) { add(s.code); }, [&](const Sweep& s) { add(s); },
        [&](const PrivateLoop& s) {
          nested(
              fmt::format("private loop over {}, {} at a time", name(s.region.variable), s.strip),
              s.code);
        },
        [&](const If& s) {
          nested("if " + name(s.condition), s.then);
          if (!s.otherwise.empty()) nested("else", s.otherwise);
        },
        [&](const Repeat& s) { nested("repeat", s.body); },
        [&](const Scope& s) { nested(fmt::format("scope {}", s.label.value), s.body); },
        [&](const Bands& s) {
          nested(fmt::format("for each band of dimensions {}, shrinking {}",
                             fmt::join(s.dimensions, ", "), names(s.shrunk)),
                 s.body);
        },
        [&](const Exit& s) { line(fmt::format("exit {}", s.label.value)); },
        [&](const Iteration& s) { line("iteration, keeping " + names(s.live)); },
        [&]<class Node>(const Node&) { line(kind_of<Node>() + operands_of(statement)); });
  }

  /// The other statements are told by their type and their effects, so a new one needs no code.
  template <class Node>
  static std::string kind_of() {
    const std::string_view signature = __PRETTY_FUNCTION__;
    const std::size_t start = signature.find("Node = ");
    const auto type = signature.substr(start, signature.find_first_of(";]", start) - start);
    return std::string(type.substr(type.rfind(':') + 1));
  }
  std::string operands_of(const Statement& statement) {
    const Effects effects = effects_.of(statement);
    std::string text;
    for (ReductionId id : effects.states.written) text += " " + show(id);
    const auto list = [&](const char* verb, const auto& ids) {
      if (!ids.empty()) text += fmt::format(" {} {}", verb, names(ids));
    };
    list("reads", effects.arrays.read);
    list("uses", effects.variables.read);
    list("writes", effects.arrays.written);
    list("sets", effects.variables.written);
    return text;
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::string text_;
  int depth_ = 0;
};

}  // namespace

std::string print(const Program& program) { return Printer(program).run(); }

std::string print(const Program& program, ReductionId id) {
  return fmt::format("{}${}", program.source.reductions[program.reductions[id].declaration].name,
                     id.value);
}

std::string print(const Program& program, const std::vector<Expr>& exprs) {
  std::vector<std::string> parts;
  for (const Expr& expr : exprs) parts.push_back(print(program, expr));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string print(const Program& program, const Expr& expr) {
  static const std::map<Op, std::string> kInfix = {
      {Op::add, "+"},           {Op::subtract, "-"},    {Op::multiply, "*"}, {Op::divide, "/"},
      {Op::equal, "=="},        {Op::not_equal, "!="},  {Op::less, "<"},     {Op::less_equal, "<="},
      {Op::logical_and, "and"}, {Op::logical_or, "or"}, {Op::range, ".."}};
  static const std::map<Op, std::string> kPrefix = {
      {Op::negate, "-"},        {Op::logical_not, "not"}, {Op::select, "select"},
      {Op::nonzero, "nonzero"}, {Op::within, "within"},   {Op::fill_small, "fill"}};
  const auto operand = [&](int i) { return print(program, expr.operands[i]); };
  const auto call = [&](const std::string& name) {
    return name + "(" + print(program, expr.operands) + ")";
  };
  if (kInfix.contains(expr.op))
    return fmt::format("({} {} {})", operand(0), kInfix.at(expr.op), operand(1));
  if (kPrefix.contains(expr.op)) return call(kPrefix.at(expr.op));
  switch (expr.op) {
    // clang-format off
    case Op::literal: return format_value(expr.type, expr.value.data());
    case Op::variable: return name_of(program, VariableId(expr.id));
    case Op::element: return name_of(program, array_of(expr)) + "[" + print(program, expr.operands) + "]";
    case Op::convert: return call(to_string(expr.type));
    case Op::call: return call(program.source.functions[tree::FunctionId(expr.id)].name);
    case Op::extern_call: return call(program.source.externs[expr.id].symbol);
    case Op::field: case Op::axis: return fmt::format("{}.{}", operand(0), expr.id);
    case Op::small_element: return operand(0) + "[" + operand(1) + "]";
    case Op::builtin: return call(tree::name_of(expr.builtin));
    default: return call("");
      // clang-format on
  }
}

}  // namespace tessel::ir
