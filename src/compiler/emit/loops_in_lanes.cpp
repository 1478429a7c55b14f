#include "compiler/emit/loops_in_lanes.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/ir/columns.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/open_loops.h"
#include "compiler/loops/straight_code.h"

namespace tessel::emit {
namespace {

using namespace fmt::literals;

class LaneWriter {
 public:
  LaneWriter(Writer& writer, const tree::Function& function)
      : writer_(writer), function_(function), shape_(*single_open_loop(function)) {
    for (const VariableId variable : shape_.variables)
      carried_.emplace_back(Writer::name(variable), writer.type_of(variable));
    if (shape_.loop.counter)
      for (const std::string& name :
           {Writer::name(shape_.loop.counter->variable), std::string("stop")})
        carried_.emplace_back(name, Type::integer());
    carried_.emplace_back("result", function.result);
    carried_.emplace_back("has_returned", Type::integer());
  }

  /// The spare lanes of a short group are idle copies of its first.
  std::string write(const Expr& call, const std::string& arguments, const std::string& results) {
    std::string arrays, bound;
    for (const auto& [name, type] : carried_)
      arrays +=
          fmt::format("alignas(64) {} all_{}[kWidth];\n", writer_.type(column_type(type)), name);
    for (std::size_t i = 0; i < call.operands.size(); ++i)
      bound += fmt::format("auto {} = {};\n", Writer::name(function_.parameters[i]),
                           writer_.expression(call.operands[i]));
    return fmt::format(
        "for (constexpr int kWidth = {width}; start < length; start += kWidth) {{\n"
        "const int64_t count = tk::min<int64_t>(kWidth, length - start);\ntk::Speculative "
        "k{{context}};\n"
        "alignas(64) int64_t all_active[kWidth];\n{arrays}"
        "{used}const int64_t x = start + l;\n{arguments}{bound}{before}{put}"
        "all_active[l] = -1;\n}}\n"
        "#pragma GCC unroll 1\nfor (int64_t l = count; l < kWidth; ++l) {{\n{repeat}all_active[l] "
        "= 0;\n}}\n"
        "for (int64_t any = !k.must_stop(); any;) {{\nany = 0;\n{mark}{each}{get}int64_t active = "
        "all_active[l];\n"
        "{trip}any |= all_active[l] = active;\n}}\n}}\n"
        "{used}{get}"
        "{results}[start + l] = has_returned ? result : [&]() -> {type} {{\n{after}return "
        "{{}};\n}}();\n"
        "}}\n}}\n",
        "width"_a = width(), "repeat"_a = each_carried("all_{0}[l] = all_{0}[0];\n"),
        "used"_a = "#pragma GCC ivdep\nfor (int64_t l = 0; l < count; ++l) {\n",
        "mark"_a = KernelSource::kLoopMark, "arrays"_a = arrays, "arguments"_a = arguments,
        "bound"_a = bound, "before"_a = before(),
        "each"_a =
            "#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int64_t l = 0; l < kWidth; ++l) {\n",
        "put"_a = each_carried("all_{0}[l] = {0};\n"),
        "get"_a = each_carried("{1} {0} = all_{0}[l];\n"), "trip"_a = trip(), "results"_a = results,
        "type"_a = writer_.type(function_.result), "after"_a = writer_.block(shape_.after, "{}"));
  }

 private:
  /// Each trip waits for the one before, so lanes should be many. But all wait for the slowest.
  int width() const {
    constexpr int kIfCounted = 64, kIfOpen = 16;
    return shape_.loop.condition || std::ranges::any_of(shape_.loop.body, as_exit) ? kIfOpen
                                                                                   : kIfCounted;
  }

  std::string in_lanes(const tree::Stmt& stmt) {
    const auto* declare = std::get_if<tree::Declare>(&stmt.node);
    if (!declare) return straight_block(writer_, {stmt});
    if (!declare->value) return writer_.statement(stmt);
    const Expr target = variable(writer_.program, declare->variable);
    return writer_.statement({tree::Declare{declare->variable}}) +
           straight_block(writer_, {{tree::Assign{target, *declare->value}}});
  }

  std::string each_carried(const char* pattern) {
    std::string code;
    for (const auto& [name, type] : carried_)
      code += fmt::format(fmt::runtime(pattern), name, writer_.type(type));
    return code;
  }

  std::string before() {
    std::string code = writer_.block(shape_.before, "") +
                       fmt::format("{} result = {{}};\nint64_t has_returned = 0;\n",
                                   writer_.type(function_.result));
    if (const auto& counter = shape_.loop.counter)
      code += fmt::format("const int64_t {} = {}, stop = {};\n", Writer::name(counter->variable),
                          writer_.expression(counter->range.operands[0]),
                          writer_.expression(counter->range.operands[1]));
    return code;
  }

  /// Every lane runs every statement, since GCC vectorises no call that is under a condition.
  std::string trip() {
    const tree::Loop& loop = shape_.loop;
    const std::string keep =
        each_carried("all_{0}[l] = tk::blend<decltype(+all_{0}[l])>(active, {0}, all_{0}[l]);\n");
    const std::string counter = loop.counter ? Writer::name(loop.counter->variable) : "";
    std::string code;
    if (loop.counter) code += fmt::format("active &= -int64_t({} < stop);\n", counter);
    for (const tree::Stmt& stmt : loop.prelude) code += in_lanes(stmt);
    if (!loop.prelude.empty()) code += keep;
    if (loop.condition)
      code += fmt::format("active &= -int64_t({});\n", writer_.expression(*loop.condition));
    for (const tree::Stmt& stmt : loop.body) {
      const tree::If* exit = as_exit(stmt);
      if (!exit) {
        code += in_lanes(stmt);
        continue;
      }
      std::string last_words = writer_.block({exit->then.begin(), exit->then.end() - 1}, "");
      if (const auto* leave = std::get_if<tree::Return>(&exit->then.back().node))
        last_words +=
            fmt::format("result = {};\nhas_returned = 1;\n", writer_.expression(*leave->value));
      code += fmt::format(
          "{{\nconst bool leaves = {};\nif (leaves) {{\n{}}}\n{}active &= -int64_t(!leaves);\n}}\n",
          writer_.expression(exit->condition), last_words, keep);
    }
    return code + (loop.counter ? "++" + counter + ";\n" : "") + keep;
  }

  Writer& writer_;
  const tree::Function& function_;
  const OpenLoop shape_;
  std::vector<std::pair<std::string, Type>> carried_;  // The C++ variables that last between trips.
};

}  // namespace

std::string straight_block(Writer& writer, const tree::Block& code) {
  const Program& program = writer.program;
  const std::set<VariableId> changed = writer.effects.of(code).variables.written;
  const auto is_flag = [&](VariableId id) { return writer.type_of(id) == Type::boolean(); };
  // Its locals have a scope of their own, in which nothing else with such a number is named.
  std::uint32_t next_local = program.source.variables.size();
  loops::StraightCode straight(program, next_local);
  const auto results =
      loops::Knots(program).are_in(code, 0) || std::ranges::any_of(changed, is_flag)
          ? straight.add(code, changed)
          : std::nullopt;
  if (!results) return writer.block(code, "");
  std::string text, stores;
  for (const auto& [local, value] : straight.take_definitions())
    text +=
        fmt::format("const auto {} = {};\n", writer.expression(local), writer.expression(value));
  for (const auto& [target, value] : *results) {
    const std::string name = writer.expression(target);
    text += fmt::format("const auto new_{} = {};\n", name, writer.expression(value));
    stores += writer.copy(name, "new_" + name, value.type);
  }
  return "{\n" + text + stores + "}\n";
}

std::string call_in_lanes(Writer& writer, const Expr& call, const std::string& arguments,
                          const std::string& results) {
  return LaneWriter(writer, writer.program.source.functions[tree::FunctionId(call.id)])
      .write(call, arguments, results);
}

}  // namespace tessel::emit
