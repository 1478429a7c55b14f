#include "compiler/lower/strands.h"

#include <algorithm>
#include <set>

#include "base/thresholds.h"
#include "compiler/ir/expressions.h"

namespace tessel::lower {
namespace {

using namespace ir;

/// Smaller states are combined whole, and smaller results are given to everyone.
const std::size_t kSplitFromBytes = threshold<std::size_t>(1024, 16),
                  kSpreadFromBytes = threshold<std::size_t>(64 << 10, 32);

using Code = std::optional<tree::Block>;  // None, if it could not be derived.

template <class Node>
const Node* as(const tree::Stmt& stmt) {
  return std::get_if<Node>(&stmt.node);
}

/// Whether running the block can matter to later code other than through `state`.
bool leaks(const tree::Block& block, VariableId state) {
  std::set<VariableId> own{state};
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& stmt) {
    if (const auto* declare = as<tree::Declare>(stmt)) own.insert(declare->variable);
    if (const auto* assign = as<tree::Assign>(stmt))
      found |= !own.contains(root_of(assign->target));
    found |= as<tree::Return>(stmt) || as<tree::Break>(stmt);
  });
  return found;
}

bool has_continue(const tree::Block& block) {
  bool found = false;
  for_each_statement(block,
                     [&](const tree::Stmt& stmt) { found |= as<tree::Continue>(stmt) != nullptr; });
  return found;
}

/// Its definition, if it names a constant.
Expr spelt_out(const tree::Program& program, const Expr& expr) {
  if (expr.op != Op::variable) return expr;
  const VariableId id(expr.id);
  std::optional<Expr> value;
  bool varies = std::ranges::count(program.parameters, id, &tree::Parameter::variable) > 0;
  tree::for_each_node<tree::Declare>(program, [&](const tree::Declare& declare, Span) {
    if (declare.variable == id) value = declare.value;
  });
  tree::for_each_node<tree::Assign>(
      program, [&](const tree::Assign& assign, Span) { varies |= root_of(assign.target) == id; });
  return value && !varies ? spelt_out(program, *value) : expr;
}

bool counts_to(const tree::Program& program, const tree::Loop* loop, std::int64_t length) {
  if (!loop || !loop->counter || loop->condition) return false;
  const Expr range = spelt_out(program, loop->counter->range);
  return range.op == Op::range && constant_of(range.operands[0]) == 0 &&
         constant_of(range.operands[1]) == length;
}

/// If `expr` is x[counter], then x.
const Expr* subscripted_by(const Expr& expr, VariableId counter) {
  if (expr.op != Op::small_element) return nullptr;
  const Expr& subscript = expr.operands[1];
  return is_variable(subscript.op == Op::within ? subscript.operands[0] : subscript, counter)
             ? &expr.operands[0]
             : nullptr;
}

/// Derives from a reduction another, whose state has one field: a piece of the first one's.
class Narrowing {
 public:
  Narrowing(tree::Program& program, const tree::Reduction& wide, const Type& piece)
      : program_(program),
        wide_{wide.state, wide.right},
        narrow_{.name = wide.name, .span = wide.span, .parameters = wide.parameters} {
    narrow_.commutative = wide.commutative;
    narrow_.state = program.variables.add({"state", Type::tuple({piece})});
    narrow_.right = program.variables.add({"right", Type::tuple({piece})});
    narrow_.result = piece;
    narrow_.finalize = {{tree::Return{piece_of(narrow_.state)}}};
  }

  tree::Reduction with(tree::Block identity, tree::Block combine) {
    narrow_.identity = std::move(identity);
    narrow_.combine = std::move(combine);
    return narrow_;
  }

  /// What the block does to one field.
  Code for_field(const tree::Block& block, std::uint32_t number) const {
    Code code = statements_on(block, number);
    if (!code) return code;
    rewrite(*code, [&](Expr& expr) {
      if (is_wide_field(expr)) expr = counterpart(expr);
    });
    return uses(*code, wide_) ? Code() : code;
  }

  /// What the block does to each element of the state's only field.
  Code for_element(const tree::Block& block, std::int64_t length) const {
    tree::Block code;
    for (const tree::Stmt& stmt : block) {
      const auto* assign = as<tree::Assign>(stmt);
      if (counts_to(program_, as<tree::Loop>(stmt), length)) {
        if (!add_trip(*as<tree::Loop>(stmt), code)) return {};
      } else if (assign && is_wide_field(assign->target)) {
        const std::optional<Expr> value = element_of(assign->value);
        if (!value) return {};
        code.push_back({tree::Assign{counterpart(assign->target), *value}, stmt.span});
      } else if (as<tree::Declare>(stmt)) {
        code.push_back(stmt);
      } else {
        return {};
      }
    }
    return uses(code, wide_) ? Code() : code;
  }

 private:
  Expr piece_of(VariableId record) const {
    return field({.op = Op::variable, .type = program_.variables[record].type, .id = record.value},
                 0);
  }
  bool is_wide_field(const Expr& expr) const {
    return expr.op == Op::field && expr.operands[0].op == Op::variable &&
           uses(expr.operands[0], wide_);
  }
  Expr counterpart(const Expr& wide_field) const {
    return piece_of(is_variable(wide_field.operands[0], wide_[0]) ? narrow_.state : narrow_.right);
  }

  /// Fails if anything could carry a value from one field to another.
  Code statements_on(const tree::Block& block, std::uint32_t number) const {
    tree::Block kept;
    for (const tree::Stmt& stmt : block) {
      std::set<std::uint32_t> fields;
      int whole_uses = 0;  // Of `state` or `right`, which concern every field.
      walk(tree::Block{stmt}, [&](const Expr& expr) {
        if (is_wide_field(expr)) fields.insert(expr.id);
        whole_uses += (expr.op == Op::variable && uses(expr, wide_)) - is_wide_field(expr);
      });
      if (whole_uses > 0 || leaks({stmt}, wide_[0]) || (as<tree::Declare>(stmt) && !fields.empty()))
        return {};
      if (fields.size() <= 1) {
        if (fields.empty() || fields.contains(number)) kept.push_back(stmt);
        continue;
      }
      const auto* loop = as<tree::Loop>(stmt);
      if (!loop || !loop->counter || loop->condition || uses(loop->counter->range, wide_) ||
          has_continue(loop->body))
        return {};
      const Code body = statements_on(loop->body, number);
      if (!body) return {};
      if (fields.contains(number))
        kept.push_back({tree::Loop{.counter = loop->counter, .body = *body}, stmt.span});
    }
    return kept;
  }

  /// The counter may appear only as a subscript of the field.
  bool add_trip(tree::Loop loop, tree::Block& code) const {
    if (leaks(loop.body, wide_[0])) return false;
    const VariableId counter = loop.counter->variable;
    rewrite(loop.body, [&](Expr& expr) {
      if (const Expr* array = subscripted_by(expr, counter); array && is_wide_field(*array))
        expr = counterpart(*array);
    });
    if (uses(loop.body, {&counter, 1})) return false;
    if (has_continue(loop.body)) {
      loop.counter->range = apply(Op::range, Type::region(1), {integer(0), integer(1)});
      code.push_back({std::move(loop)});
    } else {
      code.insert(code.end(), loop.body.begin(), loop.body.end());
    }
    return true;
  }

  /// Any one element of a small array whose elements are all computed alike.
  std::optional<Expr> element_of(const Expr& array) const {
    if (is_wide_field(array)) return counterpart(array);
    if (array.op == Op::fill_small) return array.operands[0];
    return array.op == Op::call ? element_of_call(array) : std::nullopt;
  }

  /// Arithmetic on long small arrays calls a function that declares its result, fills it in one
  /// loop, and returns it.
  std::optional<Expr> element_of_call(const Expr& call) const {
    const tree::Function& function = program_.functions[tree::FunctionId(call.id)];
    const tree::Block& body = function.body;
    if (body.size() != 3) return {};
    const auto* declare = as<tree::Declare>(body[0]);
    const auto* loop = as<tree::Loop>(body[1]);
    const auto* result = as<tree::Return>(body[2]);
    if (!declare || !result || !is_variable(*result->value, declare->variable) ||
        !counts_to(program_, loop, call.type.length) || loop->body.size() != 1)
      return {};
    const VariableId counter = loop->counter->variable;
    const auto* assign = as<tree::Assign>(loop->body[0]);
    const Expr* target = assign ? subscripted_by(assign->target, counter) : nullptr;
    if (!target || !is_variable(*target, declare->variable)) return {};

    Expr value = assign->value;
    rewrite(value, [&](Expr& expr) {
      const Expr* array = subscripted_by(expr, counter);
      for (std::size_t i = 0; i < call.operands.size(); ++i) {
        const Expr& argument = call.operands[i];
        if (array && is_variable(*array, function.parameters[i])) {
          expr = element_of(argument).value_or(expr);
          return;
        }
        if (argument.type.kind != Type::Kind::small && is_variable(expr, function.parameters[i])) {
          expr = argument;
          return;
        }
      }
    });
    std::vector<VariableId> own = function.parameters;
    own.insert(own.end(), {counter, declare->variable});
    return uses(value, own) ? std::nullopt : std::optional(value);
  }

  tree::Program& program_;
  std::array<VariableId, 2> wide_;  // The state, and `right`.
  tree::Reduction narrow_;
};

std::optional<Strand> strand_of(tree::Program& program, const tree::Reduction& whole,
                                std::uint32_t number) {
  Type type = program.variables[whole.state].type.fields[number];
  Narrowing to_field(program, whole, type);
  Code identity = to_field.for_field(whole.identity, number);
  const Code combine = to_field.for_field(whole.combine, number);
  if (!combine) return std::nullopt;

  Strand strand{.field = number};
  tree::Reduction part = to_field.with(identity.value_or(tree::Block()), *combine);
  for (; type.kind == Type::Kind::small; type = Type(type.fields[0])) {
    Narrowing to_element(program, part, type.fields[0]);
    const Code each = to_element.for_element(part.combine, type.length);
    if (!each) break;
    if (identity) identity = to_element.for_element(*identity, type.length);
    part = to_element.with(identity.value_or(tree::Block()), *each);
    strand.shape.push_back(type.length);
  }
  strand.starts_alike = identity.has_value();
  strand.part = program.reductions.add(std::move(part));
  return strand;
}

}  // namespace

std::vector<Strand> strands_of(tree::Program& program, tree::ReductionId reduction) {
  const tree::Reduction whole = program.reductions[reduction];
  const Type state = program.variables[whole.state].type;
  if (size_of(state) < kSplitFromBytes) return {};
  std::vector<Strand> strands;
  for (std::uint32_t number = 0; number < state.fields.size(); ++number) {
    std::optional<Strand> strand = strand_of(program, whole, number);
    if (!strand) return {};
    strands.push_back(std::move(*strand));
  }
  const auto is_one_part = [](const Strand& strand) { return strand.shape.empty(); };
  return std::ranges::all_of(strands, is_one_part) ? std::vector<Strand>() : strands;
}

std::optional<Strand> spreadable_result(tree::Program& program, tree::ReductionId reduction) {
  const tree::Reduction whole = program.reductions[reduction];
  const auto* result = whole.finalize.size() == 1 ? as<tree::Return>(whole.finalize[0]) : nullptr;
  if (!result || size_of(whole.result) < kSpreadFromBytes || result->value->op != Op::field ||
      !is_variable(result->value->operands[0], whole.state))
    return std::nullopt;
  const std::vector<Strand> strands = strands_of(program, reduction);
  if (strands.empty()) return std::nullopt;
  const Strand& strand = strands[result->value->id];
  // The other fields are not combined, so their assertions would not be made.
  bool others_assert = false;
  for (const Strand& other : strands)
    for_each_statement(program.reductions[other.part].combine, [&](const tree::Stmt& stmt) {
      others_assert |= &other != &strand && as<tree::Fail>(stmt) != nullptr;
    });
  const bool suits = !others_assert && strand.starts_alike && !strand.shape.empty() &&
                     std::ssize(strand.shape) <= kernel::kMaxRank;
  return suits ? std::optional(strand) : std::nullopt;
}

Subscripted::Subscripted(const Expr& expr) {
  for (base = &expr; base->op == Op::small_element; base = &base->operands[0]) {
    const Expr& subscript = base->operands[1];
    subscripts.insert(subscripts.begin(),
                      subscript.op == Op::within ? subscript.operands[0] : subscript);
  }
}

}  // namespace tessel::lower
