// Expressions, statements and pure functions, as C++.

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/overloaded.h"
#include "compiler/emit/in_place.h"
#include "compiler/emit/writer.h"
#include "compiler/ir/evaluation_order.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/large_tables.h"
#include "compiler/ir/reduction_traits.h"
#include "front/tree/outside.h"

namespace tessel::emit {
namespace {

/// Whether evaluating it needlessly is cheaper than a branch.
bool is_cheap(const Expr& expr) {
  return !contains(expr,
                   [](const Expr& part) { return part.op == Op::call || part.op == Op::divide; });
}

/// Whether it calls a function that makes a few comparisons, and no more.
bool is_short_test(const Program& program, const Expr& expr) {
  constexpr int kMostNodes = 100;
  if (expr.op != Op::call || expr.type != Type::boolean()) return false;
  const tree::Block& body = program.source.functions[tree::FunctionId(expr.id)].body;
  const auto is_plain = [](const tree::Stmt& stmt) {
    return std::holds_alternative<tree::Declare>(stmt.node) ||
           std::holds_alternative<tree::Return>(stmt.node);
  };
  int nodes = 0;
  return std::ranges::all_of(body, is_plain) && !contains(body, [&](const Expr& part) {
           return ++nodes > kMostNodes || part.op == Op::call || is_long_call(part);
         });
}

/// Whether the loop stores along small arrays, for a vector's length or more. GCC would unroll
/// a short one before trying to vectorise it, and could then seldom put it together again.
bool fills_vectors(const tree::Loop& loop) {
  const Expr& range = loop.counter->range;
  const auto stores_along = [&](const tree::Stmt& stmt) {
    const auto* assign = std::get_if<tree::Assign>(&stmt.node);
    return assign && assign->target.op == Op::small_element &&
           uses(assign->target.operands[1], {&loop.counter->variable, 1});
  };
  return range.op == Op::range &&
         constant_of(range.operands[1]).value_or(0) >=
             constant_of(range.operands[0]).value_or(0) + kernel::kLanes &&
         std::ranges::any_of(loop.body, stores_along);
}

/// A short loop that carries a value from trip to trip, as Horner's rule does, is one long chain of
/// latencies. Written out, it lets the loop over elements around it vectorise instead; and so must
/// the copying of a slice be, which then vanishes. In a private loop, it lets the small arrays that
/// it indexes stay in registers.
std::string unrolling_of(const tree::Loop& loop) {
  constexpr std::int64_t kMostTrips = 64, kMostNodes = 2000;
  const Expr& range = loop.counter->range;
  const auto low = range.op == Op::range ? constant_of(range.operands[0]) : std::nullopt;
  const auto high = low ? constant_of(range.operands[1]) : std::nullopt;
  const std::int64_t trips = high ? kernel::range_make(*low, *high).count : 0;
  std::int64_t nodes = 0;
  bool reads_table = false, is_straight = true, stores = false;
  for_each_statement(loop.body, [&](const tree::Stmt& stmt) {
    const bool is_store = std::holds_alternative<tree::Parallel>(stmt.node);
    stores |= is_store;
    is_straight &= is_store || std::holds_alternative<tree::Assign>(stmt.node) ||
                   std::holds_alternative<tree::Declare>(stmt.node) ||
                   (std::holds_alternative<tree::If>(stmt.node) && trips < kernel::kLanes);
  });
  walk(loop.body, [&](const Expr& part) {
    ++nodes;
    reads_table |= part.type.kind == Type::Kind::table;
    is_straight &= stores || (part.op != Op::call && part.op != Op::extern_call);
  });
  const bool is_short =
      is_straight && trips > 1 && trips <= kMostTrips && trips * nodes <= kMostNodes;
  if (is_short && (reads_table || !fills_vectors(loop)))
    return fmt::format("#pragma GCC unroll {}\n", trips);
  return fills_vectors(loop) ? "#pragma GCC unroll 4\n" : "";
}

/// Which word of its variable a part starts at.
Expr word_of(const Expr& part) {
  constexpr std::int64_t kWord = sizeof(std::int64_t);
  if (part.op == Op::variable) return integer(0);
  const Expr& whole = part.operands[0];
  return add(word_of(whole), part.op == Op::field
                                 ? integer(offset_of(whole.type, part.id) / kWord)
                                 : multiply(part.operands[1], integer(size_of(part.type) / kWord)));
}

}  // namespace

std::string Writer::list(const std::vector<Expr>& exprs, const ElementName& element) {
  std::vector<std::string> parts;
  for (const Expr& expr : exprs) parts.push_back(expression(expr, element));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string Writer::lazy(const Expr& expr, const ElementName& element) {
  const char symbol = expr.op == Op::logical_and ? '&' : '|';
  Expr rest = expr.operands[1];
  rewrite(rest, [](Expr& part) {  // By now an element is only a name for a value that is at hand.
    if (part.op == Op::element) part = zero(part.type);
  });
  const bool is_dear = contains(rest, [&](const Expr& part) {
    return part.op == Op::divide || (part.op == Op::call && !is_short_test(program, part));
  });
  const bool is_eager = !is_dear && !effects.of(rest).needs_guard();
  return fmt::format("bool({} {} {})", expression(expr.operands[0], element),
                     std::string(is_eager ? 1 : 2, symbol), expression(expr.operands[1], element));
}

bool Writer::can_blend(const Expr& value) {
  return (value.type.is_integer() || value.type.is_float()) && is_cheap(value) &&
         !contains(value, calls_library) && !effects.of(value).needs_guard();
}

std::string Writer::selection(const Expr& select, const ElementName& element) {
  const auto& parts = select.operands;
  const bool blends =
      is_erratic_ && is_erratic_(parts[0]) && can_blend(parts[1]) && can_blend(parts[2]);
  const std::string condition = expression(parts[0], element), one = expression(parts[1], element),
                    other = expression(parts[2], element);
  return blends ? fmt::format("tk::blend<{}>(-int64_t({}), {}, {})", type(select.type), condition,
                              one, other)
                : fmt::format("({} ? {} : {})", condition, one, other);
}

std::string Writer::branch(const tree::If& branch) {
  constexpr std::size_t kMostBlends = 4;
  const auto is_plain = [&](const tree::Stmt& stmt) {
    const auto* assign = std::get_if<tree::Assign>(&stmt.node);
    return assign && can_blend(assign->target) && can_blend(assign->value);
  };
  const bool blends = is_erratic_ && is_erratic_(branch.condition) &&
                      branch.then.size() + branch.otherwise.size() <= kMostBlends &&
                      std::ranges::all_of(branch.then, is_plain) &&
                      std::ranges::all_of(branch.otherwise, is_plain);
  const auto arm = [&](const tree::Block& block, const char* mask) {
    std::string code;
    for (const tree::Stmt& stmt : block) {
      const auto* assign = std::get_if<tree::Assign>(&stmt.node);
      code +=
          blends ? fmt::format("{0} = tk::blend<{1}>({2}, {3}, {0});\n", expression(assign->target),
                               type(assign->target.type), mask, expression(assign->value))
                 : statement(stmt);
    }
    return code;
  };
  const std::string condition = expression(branch.condition), then = arm(branch.then, "mask"),
                    otherwise = arm(branch.otherwise, "~mask");
  return blends ? fmt::format("{{\nconst int64_t mask = -int64_t({});\n{}{}}}\n", condition, then,
                              otherwise)
                : fmt::format("if ({}) {{\n{}}} else {{\n{}}}\n", condition, then, otherwise);
}

std::string Writer::expression(const Expr& expr, const ElementName& element) {
  if (const auto first = protecting_operands(effects, expr); !first.empty()) {
    Expr rest = expr;
    std::string code;
    for (const std::size_t i : first) {
      const VariableId held(UINT32_MAX - i);
      code +=
          fmt::format("const auto {} = {}; ", name(held), expression(expr.operands[i], element));
      rest.operands[i] = {.op = Op::variable, .type = expr.operands[i].type, .id = held.value};
    }
    return fmt::format("[&] {{ {}return {}; }}()", code, expression(rest, element));
  }
  auto operand = [&](int i) { return expression(expr.operands[i], element); };
  auto operands = [&] { return list(expr.operands, element); };
  auto function = [&](const std::string& name) {
    return fmt::format("tk::{}({})", name, operands());
  };
  auto generic = [&](const char* name) {
    return function(fmt::format("{}<{}>", name, type(expr.type)));
  };
  auto infix = [&](const char* symbol) {
    return fmt::format("({} {} {})", operand(0), symbol, operand(1));
  };
  auto check = [&](const char* name) {
    const int number = add_check({expr.message, expr.op == Op::within, expr.span});
    return fmt::format("tk::{}(k, numbered({}), {})", name, number, operands());
  };
  // A loop of the program's own seldom vectorises, and one division at a time is faster as it is.
  const bool divides_in_lanes = expr.type.is_integer() && loop_depth_ == 0;
  auto division = [&](const char* part) {
    return fmt::format("tk::division(k, {}).{}", operands(), part);
  };
  switch (expr.op) {
    // clang-format off
    case Op::literal: return types_.literal(expr.type, expr.value);
    case Op::variable: return name(VariableId(expr.id));
    case Op::negate: return function("negate");
    case Op::add: return function("add");
    case Op::subtract: return function("subtract");
    case Op::multiply: return function("multiply");
    case Op::divide: return divides_in_lanes ? division("quotient") : function("divide");
    case Op::equal: return infix("==");
    case Op::not_equal: return infix("!=");
    case Op::less: return infix("<");
    case Op::less_equal: return infix("<=");
    case Op::logical_not: return "!" + operand(0);
    case Op::logical_and: case Op::logical_or: return lazy(expr, element);
    case Op::select: return selection(expr, element);
    case Op::convert:
      if (is_truncation(expr))
        return fmt::format("tk::float_to_integer<{}>(k, {})", type(expr.type), operand(0));
      return generic("convert");
    case Op::builtin:
      calls_library_ |= calls_library(expr);
      if (expr.builtin == Builtin::remainder && divides_in_lanes) return division("remainder");
      if (expr.builtin == Builtin::clamp && is_truncation(expr.operands[0]))
        return fmt::format("tk::clamp_truncated(k, {})", list({expr.operands[0].operands[0], expr.operands[1], expr.operands[2]}, element));
      if (is_serial_ && expr.type.is_float() && (expr.builtin == Builtin::min || expr.builtin == Builtin::max))
        return function(fmt::format("{}_by_branch", tree::name_of(expr.builtin)));
      if (expr.builtin == Builtin::if_wanted) return call_if_wanted(expr);
      if (expr.builtin == Builtin::tile_count) return "k.context->tiles";
      if (is_look_up(expr) || is_scalar_without_shortcut(expr))
        return fmt::format("tk::{}(k, {})", tree::name_of(expr.builtin), operands());
      return function(tree::name_of(expr.builtin));
    case Op::call: return call(tree::FunctionId(expr.id), operands());
    case Op::nonzero: return check("nonzero");
    case Op::within: return check("within");
    case Op::make_tuple: return fmt::format("{}{{{}}}", type(expr.type), operands());
    case Op::field: return fmt::format("({}).f{}", operand(0), expr.id);
    case Op::make_small: return fmt::format("{}{{{{{}}}}}", type(expr.type), operands());
    case Op::fill_small: return generic("fill");
    case Op::small_element: return fmt::format("({}).at[{}]", operand(0), operand(1));
    case Op::range:
      if (!may_be_too_long(program, expr)) return function("range_make");
      return fmt::format("tk::checked_range(k, numbered({}), {})", add_check({tree::kRangeIsTooLong, false, expr.span}), operands());
    case Op::product: return generic("product");
    case Op::axis: return fmt::format("tk::axis({}, {})", operand(0), expr.id);
    case Op::element: return element ? element(expr) : element_(expr);
    case Op::extern_call: return fmt::format("{}(k{}{})", extern_caller(expr), expr.operands.empty() ? "" : ", ", operands());
    // clang-format on
    case Op::region_of:
    case Op::reduce:
      break;
  }
  TESSEL_UNREACHABLE("an expression was not lowered");
}

std::string Writer::call_if_wanted(const Expr& expr) {
  const Expr& call = expr.operands[1];
  if (call.op == Op::variable) return expression(call);  // It has been hoisted.
  const std::string real = type(call.type),
                    name = fmt::format("{}_{}_if_wanted", real, tree::name_of(call.builtin));
  calls_library_ |= calls_library(call);
  if (written_.insert(name).second)
    define(name, fmt::format("TESSEL_IF_WANTED({}, {}, tk::{}({}), {});\n", name, real,
                             tree::name_of(call.builtin), call.operands.size() == 1 ? "x" : "x, y",
                             size_of(call.type) == 8 ? "2, 4, 8" : "4, 8, 16"));
  return fmt::format("{}(tk::choose<{}>({}, 1, 0), {}{})", name, real, expression(expr.operands[0]),
                     list(call.operands, {}), call.operands.size() == 1 ? ", 0" : "");
}

/// Defines a function that calls the C function as tree::Extern says, and gives its name.
std::string Writer::extern_caller(const Expr& call) {
  const std::string name = fmt::format("c_function{}", call.id);
  if (!externs_written_.insert(call.id).second) return name;
  const tree::Extern& function = program.source.externs[call.id];
  std::string head;
  std::vector<std::string> c_types, arguments, outcome;
  for (const tree::Extern::Parameter& parameter : function.parameters) {
    const std::string own = type(parameter.type), p = fmt::format("p{}", arguments.size());
    head += fmt::format(parameter.inout ? fmt::runtime(", {} {}") : fmt::runtime(", const {}& {}"),
                        own, p);
    c_types.push_back(parameter.is_pointer() ? "const void*" : own);
    arguments.push_back(parameter.type.kind == Type::Kind::table ? p + ".first"
                        : parameter.is_pointer()                 ? "&" + p
                                                                 : p);
    if (parameter.inout) outcome.push_back(p);
  }
  if (function.entry) {
    head += ", int64_t length";
    c_types.insert(c_types.end(), {"int64_t*", "void*", "int64_t"});
    arguments.insert(arguments.end(), {"positions", "values", "room"});
  }
  if (function.result) outcome.push_back("result");
  std::string body = fmt::format(
      "*k.context->running_extern = {0} + 1;\n"
      "{1}tk::keeping_mode(({2} (*)({3}))k.context->externs[{0}]{4});\n"
      "*k.context->running_extern = 0;\nreturn {5}{{{6}}};\n",
      call.id, function.result ? "const auto result = " : "",
      function.result ? type(*function.result) : "void", fmt::join(c_types, ", "),
      fmt::format("{}{}", arguments.empty() ? "" : ", ", fmt::join(arguments, ", ")),
      type(call.type), fmt::join(outcome, ", "));
  if (function.entry) {
    const int bad_count = add_check({tree::bad_count_message(function), true, function.span}),
              bad_position = add_check({tree::bad_position_message(function), true, function.span});
    body = fmt::format(
        "return tk::checked_row(k, numbered({}), numbered({}), length, {}, [&](int64_t* positions, "
        "void* values, "
        "int64_t room) {{\n{}}});\n",
        bad_count, bad_position, size_of(*function.entry), body);
  }
  define(name, fmt::format("template <class K> static inline {} {}(K& k{}) {{\n"
                           "if (!tk::may_call_out(k)) return {{}};\n{}}}\n",
                           type(call.type), name, head, body));
  return name;
}

/// Kernels are flattened, so a chain of functions that each call the next twice would double at
/// every link.
bool Writer::is_inlined(tree::FunctionId id) {
  constexpr std::size_t kMostNodes = 5000;
  return nodes_inlined_into(id) <= kMostNodes;
}

std::size_t Writer::nodes_inlined_into(tree::FunctionId id) {
  const auto [known, is_new] = nodes_inlined_.try_emplace(id, 0);
  if (!is_new) return known->second;
  std::size_t nodes = 0;
  walk(program.source.functions[id].body, [&](const Expr& part) {
    const tree::FunctionId callee(part.id);
    if (part.op != Op::call || !is_inlined(callee)) return;
    nodes += nodes_inlined_into(callee);
    walk(program.source.functions[callee].body, [&](const Expr&) { ++nodes; });
  });
  return known->second = nodes;
}

/// A function takes the variables of main that it needs as further arguments.
std::string Writer::call(tree::FunctionId id, const std::string& values,
                         std::optional<std::size_t> in_place) {
  const auto& read = effects.of(id).variables.read;
  const std::vector<VariableId> globals(read.begin(), read.end());
  const bool is_caller_serial = is_serial_;
  for_each_statement(program.source.functions[id].body, [&](const tree::Stmt& stmt) {
    is_serial_ &= !std::holds_alternative<tree::Loop>(stmt.node);
  });
  const std::string callee = fmt::format("f{}{}{}", id.value, is_serial_ ? "_serial" : "",
                                         in_place ? fmt::format("_in_place{}", *in_place) : "");
  if (written_.insert(callee).second) {
    const tree::Function& function = program.source.functions[id];
    std::string head = fmt::format("template <class K> {} {} {}(K& k",
                                   is_inlined(id) ? "static inline" : "[[gnu::noinline]] static",
                                   in_place ? "void" : type(function.result), callee);
    std::set<VariableId> assigned;
    for_each_statement(function.body, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        assigned.insert(root_of(assign->target));
    });
    for (VariableId parameter : function.parameters)
      head += in_place && parameter == function.parameters[*in_place]
                  ? fmt::format(", {}& __restrict {}", type(type_of(parameter)), name(parameter))
              : assigned.contains(parameter)
                  ? fmt::format(", {} {}", type(type_of(parameter)), name(parameter))
                  : parameters({parameter});
    head += parameters(globals) + ")";
    define(callee, head + ";\n");
    std::string body = in_place ? block(body_in_place(program.source, function, *in_place), "")
                                : block(function.body, "{}") + "return {};\n";
    if (is_recursive(program.source, id)) {
      const auto message = fmt::format("calls are nested more than {} deep", kernel::kDeepestCalls);
      const auto too_deep = add_check({message, false, function.span});
      const auto too_large = add_check({tree::too_large_calls_message(), false, function.span});
      body = fmt::format(
          "const tk::Nested nested(k, numbered({}), numbered({}));\nif (k.must_stop()) return "
          "{{}};\n{}",
          too_deep, too_large, body);
    }
    define(callee, fmt::format("// {}\n{} {{\n{}}}\n", function.name, head, body));
  }
  is_serial_ = is_caller_serial;
  return fmt::format("{}(k{}{}{})", callee, values.empty() ? "" : ", ", values, arguments(globals));
}

std::string Writer::block(const tree::Block& block, const std::string& result) {
  const std::string outer = std::exchange(give_up_, "return " + result + ";");
  std::string code;
  for (const tree::Stmt& stmt : block) code += statement(stmt);
  give_up_ = outer;
  return code;
}

std::string Writer::block_with_blends(const tree::Block& step,
                                      const std::function<bool(const Expr&)>& is_erratic) {
  is_erratic_ = is_erratic;
  const std::string code = block(step, "");
  is_erratic_ = {};
  return code;
}

std::string Writer::block_with_counts(const tree::Block& step, VariableId state) {
  counted_ = state;
  const std::string code = block(step, "");
  counted_.reset();
  return code;
}

std::string Writer::block_with_arrays(const PrivateLoop& loop, ElementName element,
                                      OwnStatement own) {
  element_ = std::move(element);
  own_statement_ = std::move(own);
  is_serial_ = loop.strip == 1;
  const std::string written = block(loop.code, "");
  is_serial_ = false;
  element_ = {};
  own_statement_ = {};
  return written;
}

std::string Writer::copy(const std::string& target, const std::string& value, const Type& of) {
  constexpr std::size_t kMostBytes = 128;
  if (size_of(of) > kMostBytes || (of.fields.empty() && !of.is_complex()))
    return fmt::format("{} = {};\n", target, value);
  std::string code = fmt::format("{{\nconst {} whole = {};\n", type(of), value);
  for (const auto& [path, scalar] : scalars_of(of))
    code += fmt::format("{1}{0} = whole{0};\n", path, target);
  return code + "}\n";
}

std::string Writer::assignment(const tree::Assign& assign) {
  const auto& [target, value] = assign;
  if (target.op == Op::variable && same(target, value)) return "";
  if (counted_ == root_of(target))
    return fmt::format("counts[{}] += {};\n", expression(word_of(target)),
                       expression(value.operands[1]));
  if (value.op == Op::fill_small)
    return fmt::format("tk::fill_into({}, {});\n", expression(target),
                       expression(value.operands[0]));
  if (const auto argument = updated_argument(program, effects, assign))
    return call(tree::FunctionId(value.id), list(value.operands, {}), argument) + ";\n";
  return fmt::format("{} = {};\n", expression(target), expression(value));
}

/// A long search, as for a small array's largest element, tests many trips at once in vectors. If
/// no test holds then none of those trips would have changed anything.
std::string Writer::skip_idle_trips(const tree::Loop& loop) {
  constexpr int kChunk = 32;
  const tree::If* test = sifting_test(loop.body);
  const Expr& range = loop.counter->range;
  if (!test || loop.counter->downward || loop.condition ||
      (range.op == Op::range && constant_of(range.operands[1]).value_or(2 * kChunk) < 2 * kChunk))
    return "";
  const tree::Block constants(loop.body.begin(), loop.body.end() - 1);
  const auto changed = effects.of(tree::Stmt{*test}).variables.written;
  const auto read = effects.of(test->condition).variables.read;
  const Effects all = effects.of(loop.body);
  if (std::ranges::none_of(changed, [&](VariableId id) { return read.contains(id); }) ||
      all.may_do_harm() || all.has_open_loop)
    return "";
  return fmt::format(
      "if ({0}_trip % {1} == 0 && {0}_trip + {1} <= {0}_range.count) {{\nint64_t any = 0;\n"
      "const tk::Context* const context = k.context;\n#pragma GCC unroll 4\n"
      "for (int64_t l = 0; l < {1}; ++l) {{\ntk::Speculative k{{context}};\n"
      "const int64_t {0} = tk::range_index({0}_range, {0}_trip + l);\n{2}"
      "const bool holds = {3};\nany |= holds | k.failures;\n}}\n"
      "if (!any) {{\n{0}_trip += {1} - 1;\ncontinue;\n}}\n}}\n",
      name(loop.counter->variable), kChunk, block(constants, ""), expression(test->condition));
}

std::string Writer::loop(const tree::Loop& loop) {
  std::string head = "for (;;) {\n", body;
  if (const auto& counter = loop.counter) {
    const std::string v = name(counter->variable);
    const std::string position =
        counter->downward ? fmt::format("{0}_range.count - 1 - {0}_trip", v) : v + "_trip";
    head = fmt::format(
        "const tk::Range {0}_range = {1};\n{3}"
        "for (int64_t {0}_trip = 0; {0}_trip < {0}_range.count; ++{0}_trip) {{\n{4}"
        "const int64_t {0} = tk::range_index({0}_range, {2});\n",
        v, expression(counter->range), position, unrolling_of(loop), skip_idle_trips(loop));
  }
  // The values that stand in after a trap might never end the loop.
  if (const Effects all = effects.of(tree::Stmt{loop});
      all.may_not_end || runs_into_a_check(program, loop)) {
    const std::string stop = "if (k.must_stop()) " + give_up_ + "\n";
    (all.can_fail ? body : head).insert(0, stop);
    if (!all.can_fail) body = "if (tk::has_run_out(k)) " + give_up_ + "\n";
  }
  ++loop_depth_;
  for (const tree::Stmt& stmt : loop.prelude) body += statement(stmt);
  if (loop.condition) body += fmt::format("if (!{}) break;\n", expression(*loop.condition));
  for (const tree::Stmt& stmt : loop.body) body += statement(stmt);
  --loop_depth_;
  return "{\n" + head + body + "}\n}\n";
}

/// A trap has room for three values. The runtime puts them in the message.
std::string Writer::failure(const tree::Fail& fail, Span span) {
  plan::Check check{.span = span};
  std::vector<std::string> values;
  for (const tree::TextPiece& piece : fail.text) {
    check.message += piece.literal;
    if (!piece.value) continue;
    if (values.size() == 3 || size_of(piece.value->type) > sizeof(std::int64_t)) {
      check.message += "...";
      continue;
    }
    check.values.push_back({check.message.size(), piece.value->type, piece.format});
    values.push_back(fmt::format("tk::word_of({})", expression(*piece.value)));
  }
  values.resize(3, "0");
  return fmt::format("k.require(false, numbered({}), {});\n{}\n", add_check(std::move(check)),
                     fmt::join(values, ", "), give_up_);
}

std::string Writer::statement(const tree::Stmt& stmt) {
  if (own_statement_)
    if (const auto code = own_statement_(stmt)) return *code;
  return match(
      stmt.node,
      [&](const tree::Declare& s) {
        return fmt::format("{} {} = {};\n", type(type_of(s.variable)), name(s.variable),
                           s.value ? expression(*s.value) : "{}");
      },
      [&](const tree::Assign& s) { return assignment(s); },
      [&](const tree::If& s) { return branch(s); }, [&](const tree::Loop& s) { return loop(s); },
      [](const tree::Break&) { return std::string("break;\n"); },
      [](const tree::Continue&) { return std::string("continue;\n"); },
      [&](const tree::Return& s) {
        return s.value ? fmt::format("return {};\n", expression(*s.value)) : give_up_ + "\n";
      },
      [&](const tree::Fail& s) { return failure(s, stmt.span); },
      [](const auto&) -> std::string { TESSEL_UNREACHABLE("a statement is not scalar code"); });
}

}  // namespace tessel::emit
