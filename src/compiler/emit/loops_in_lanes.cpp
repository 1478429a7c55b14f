#include "compiler/emit/loops_in_lanes.h"

#include <fmt/format.h>

#include "compiler/ir/columns.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/open_loops.h"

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

  /// A last group that is short repeats its last index.
  std::string write(const Expr& call, const std::string& arguments, const std::string& results) {
    std::string arrays, bound;
    for (const auto& [name, type] : carried_)
      arrays +=
          fmt::format("alignas(64) {} all_{}[kWidth];\n", writer_.type(column_type(type)), name);
    for (std::size_t i = 0; i < call.operands.size(); ++i)
      bound += fmt::format("auto {} = {};\n", Writer::name(function_.parameters[i]),
                           writer_.expression(call.operands[i]));
    return fmt::format(
        "for (; start < length; start += tk::kLoopLanes) {{\n"
        "constexpr int kWidth = tk::kLoopLanes;\ntk::Speculative k{{context}};\n"
        "alignas(64) int64_t all_active[kWidth];\n{arrays}"
        "{each}const int64_t x = tk::min(start + l, length - 1);\n{arguments}{bound}{before}{put}"
        "all_active[l] = -1;\n}}\n"
        "for (int64_t any = !k.must_stop(); any;) {{\nany = 0;\n{each}{get}int64_t active = "
        "all_active[l];\n"
        "{trip}any |= all_active[l] = active;\n}}\n}}\n"
        "for (int64_t l = 0; l < kWidth && start + l < length; ++l) {{\n{get}"
        "{results}[start + l] = has_returned ? result : [&]() -> {type} {{\n{after}return "
        "{{}};\n}}();\n"
        "}}\n}}\n",
        "arrays"_a = arrays, "arguments"_a = arguments, "bound"_a = bound, "before"_a = before(),
        "each"_a =
            "#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int64_t l = 0; l < kWidth; ++l) {\n",
        "put"_a = each_carried("all_{0}[l] = {0};\n"),
        "get"_a = each_carried("{1} {0} = all_{0}[l];\n"), "trip"_a = trip(), "results"_a = results,
        "type"_a = writer_.type(function_.result), "after"_a = writer_.block(shape_.after, "{}"));
  }

 private:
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
    if (loop.condition)
      code += fmt::format("active &= -int64_t({});\n", writer_.expression(*loop.condition));
    for (const tree::Stmt& stmt : loop.body) {
      const tree::If* exit = as_exit(stmt);
      if (!exit) {
        code += writer_.statement(stmt);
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

std::string call_in_lanes(Writer& writer, const Expr& call, const std::string& arguments,
                          const std::string& results) {
  return LaneWriter(writer, writer.program.source.functions[tree::FunctionId(call.id)])
      .write(call, arguments, results);
}

}  // namespace tessel::emit
