// In a private loop's kernel `pD` is the position in dimension D of the region. `aN` is where array
// N would have the element whose subscripts are all 0, and `aN_D` its step along dimension D.

#include "compiler/emit/private_loops.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/expressions.h"

namespace tessel::emit {
namespace {

constexpr int kRowsInBand = 8;

class PrivateLoopWriter {
 public:
  PrivateLoopWriter(Writer& writer, const PrivateLoop& loop)
      : writer_(writer), program_(writer.program), loop_(loop), last_(loop.region.rank() - 1) {}

  plan::PrivateLoop write() {
    Effects effects = writer_.effects.of(Statement{loop_});
    plan::PrivateLoop step{.region = writer_.slot(loop_.region.variable),
                           .rank = loop_.region.rank(),
                           .trips = writer_.slot(loop_.trips),
                           .outer_trips = writer_.slot(loop_.outer_trips),
                           .done = writer_.slot(loop_.done),
                           .can_fail = effects.can_fail};
    std::string before = "tk::Checked k{context};\n", after;
    counts_trips_ = effects.can_fail && !loop_.diverges && !loop_.is_serial() &&
                    tree::has_statement<tree::Loop>(loop_.code);
    keeps_earliest_ = counts_trips_ || (effects.can_fail && loop_.recurrence);
    if (keeps_earliest_) {
      before += fmt::format("tk::EarliestTrap earliest{{{}}};\n", step.rank);
      after += "*context->trap = earliest.kept;\n";
    }
    if (counts_trips_ && loop_.strip == 1) find_starts_of_trips();
    effects.forget(loop_.done);
    for (const VariableId result : effects.variables.written) {
      const Type& type = writer_.type_of(result);
      const std::string place = fmt::format("tk::at<{}>(context->frame, {})", writer_.type(type),
                                            writer_.slot(result).value);
      before +=
          fmt::format("auto{} {} = {};\n", is_small(type) ? "" : "&", Writer::name(result), place);
      if (is_small(type)) after += fmt::format("{} = {};\n", place, Writer::name(result));
      effects.variables.read.erase(result);
      step.results.emplace_back(writer_.slot(result), size_of(type));
    }
    before += writer_.load(effects.variables.read);
    if (loop_.recurrence)  // As a copy, which no store can change.
      before += fmt::format("const auto piece = {};\n", Writer::name(loop_.recurrence->piece));
    for (const PrivateLoop::Rows& rows : loop_.operands) {
      before += find_array(rows.array, step.operands.size());
      step.operands.push_back(with_slots(rows));
    }
    for (const auto& [first, end, downward] : loop_.legs)
      step.legs.push_back({writer_.slot(first), writer_.slot(end), downward});
    if (const auto& nest = loop_.recurrence) step.recurrence = with_slots(*nest);
    step.holds_recurrence = loop_.holds_recurrence;
    step.kernel = writer_.add_kernel(KernelKind::block, before + each_index() + after);
    return step;
  }

 private:
  plan::Rows with_slots(const PrivateLoop::Rows& rows) const {
    plan::Rows out{.array = rows.array, .writes = rows.writes, .lasts = rows.lasts};
    for (const auto& [follows, least_shift, most_shift, bounds, picked_by, is_walked] :
         rows.dimensions) {
      out.dimensions.push_back({follows, least_shift, most_shift, {}, picked_by, is_walked});
      for (const auto& [first, last] : bounds)
        out.dimensions.back().bounds.emplace_back(writer_.slot(first), writer_.slot(last));
    }
    return out;
  }

  plan::RecurrenceOf<plan::Slot> with_slots(const plan::RecurrenceOf<VariableId>& nest) const {
    plan::RecurrenceOf<plan::Slot> out{.ends_in_parallel = nest.ends_in_parallel,
                                       .forms = writer_.slot(nest.forms),
                                       .piece = writer_.slot(nest.piece)};
    for (const auto& [firsts, ends, downward] : nest.loops)
      out.loops.push_back({firsts, ends, downward});
    for (const auto& [operand, writes, affine] : nest.accesses)
      out.accesses.push_back({operand, writes, affine});
    return out;
  }

  /// `code` gives up by returning, and a later turn may yet have an earlier trap.
  static std::string with_trap_set_aside(const std::string& code) {
    return fmt::format(
        "[&]() __attribute__((always_inline)) {{\n{}}}();\nearliest.set_aside(*context->trap);\n",
        code);
  }

  /// Goes through a recurrence's box in bands of a few rows, and through each band by its
  /// diagonals. An element waits for the one before it in its row, but not for the others of its
  /// diagonal, so those fill the processor's pipeline. `qD` is the place in the box.
  std::string through_box(const tree::Loop& box) {
    const int depth = int(box.prelude.size());
    const std::string piece = "piece.at";
    const auto form = [&](int number) {
      std::string sum = fmt::format("{}[{}]", piece, (depth + 1) * (number + 1));
      for (int d = 0; d < depth; ++d)
        sum += fmt::format(" + {}[{}] * q{}", piece, (depth + 1) * (number + 1) + 1 + d, d);
      return sum;
    };
    std::string code = writer_.block(box.body, "");
    if (writer_.effects.of(box.body).can_fail)
      code = fmt::format("k.move_to(1, {});\n", form(depth)) + with_trap_set_aside(code);
    for (int l = 0; l < depth; ++l)
      code.insert(0,
                  fmt::format("const int64_t {} = {};\n",
                              Writer::name(std::get<tree::Declare>(box.prelude[l].node).variable),
                              form(l)));
    code = fmt::format(
        "for (int64_t top = 0, height = {0}[{1}], width = {0}[{2}]; top < height; top += {3})\n"
        "for (int64_t diagonal = 0, rows = tk::min<int64_t>({3}, height - top); diagonal < width + "
        "rows - 1; ++diagonal) {{\n"
        "const int64_t end = tk::min(rows, diagonal + 1);\n#pragma GCC unroll 1\n"
        "for (int64_t row = tk::max<int64_t>(0, diagonal + 1 - width); row < end; ++row) {{\n"
        "const int64_t q{4} = top + row, q{1} = diagonal - row;\n{5}}}\n}}\n",
        piece, depth - 1, depth, threshold(kRowsInBand, 3), depth - 2, code);
    for (int d = depth - 3; d >= 0; --d)
      code.insert(
          0, fmt::format("for (int64_t q{0} = 0; q{0} < {1}[{2}]; ++q{0})\n", d, piece, d + 1));
    return code;
  }

  bool is_built(ArrayId id) const {
    return program_.arrays[id].info.storage == Storage::sparse &&
           std::ranges::find(loop_.operands, id, &PrivateLoop::Rows::array)->writes;
  }

  std::string find_array(ArrayId id, std::size_t operand) const {
    const Array& array = program_.arrays[id];
    std::string code, offset = "0";
    for (int d = 0; d < array.region.rank(); ++d) {
      const std::string step = fmt::format("block->operands[{}].array_step[{}]", operand, d);
      code += fmt::format("const int64_t a{}_{} = {};\n", id.value, d,
                          d + 1 == array.region.rank() ? "1" : step);
      offset += fmt::format(" + tk::axis({0}, {1}).first * a{2}_{1}",
                            Writer::name(array.region.variable), d, id.value);
    }
    if (is_built(id))
      return code + fmt::format(
                        "auto* const a{0} = (tk::Fetcher*)block->operands[{1}].origin;\nconst "
                        "int64_t a{0}_first = {2};\n",
                        id.value, operand, offset);
    return code + fmt::format("auto* const a{} = ({}*)block->operands[{}].origin - ({});\n",
                              id.value, writer_.type(array.info.element), operand, offset);
  }

  std::string element(ArrayId array, const std::vector<Expr>& subscripts) const {
    std::vector<std::string> terms;
    for (const Expr& subscript : subscripts)
      terms.push_back(
          fmt::format("{} * a{}_{}", writer_.expression(subscript), array.value, terms.size()));
    if (is_built(array))
      return fmt::format("(*({0}*)a{1}->find(a{1}, {2} - a{1}_first))",
                         writer_.type(program_.arrays[array].info.element), array.value,
                         fmt::join(terms, " + "));
    return fmt::format("a{}[{}]", array.value, fmt::join(terms, " + "));
  }

  std::string index(int d, const std::string& position, bool can_fail) const {
    return (can_fail ? fmt::format("k.move_to({}, {});\n", d, position) : "") +
           fmt::format("const int64_t {} = tk::axis({}, {}).first + {};\n",
                       Writer::name(program_.indices[d]), Writer::name(loop_.region.variable), d,
                       position);
  }

  void find_starts_of_trips() {
    for_each_statement(loop_.code, [&](const tree::Stmt& stmt) {
      if (const auto* inner = std::get_if<tree::Loop>(&stmt.node))
        starts_of_trips_.insert(inner->body.data());
    });
  }

  /// What fails between the loops across a strip does so for all its indices.
  std::string back_to_first() const {
    return counts_trips_ ? fmt::format("k.move_to({0}, p{0});\n", last_) + count_trip() : "";
  }

  std::string count_trip() const {
    return counts_trips_ ? fmt::format("++k.position[{}];\n", last_ + 1) : "";
  }

  /// Stores, and the loops across a strip.
  std::optional<std::string> own_statement(const tree::Stmt& stmt) {
    if (starts_of_trips_.erase(&stmt)) return count_trip() + writer_.statement(stmt);
    if (const auto* store = std::get_if<tree::Parallel>(&stmt.node))
      return writer_.copy(element(ArrayId(store->array.value), store->subscripts),
                          writer_.expression(store->value), store->value.type);
    const auto* across = std::get_if<tree::Loop>(&stmt.node);
    if (!across || !across->counter || across->counter->variable != program_.indices[last_])
      return std::nullopt;
    if (loop_.recurrence) return through_box(*across);
    return count_trip() +
           fmt::format("{}#pragma GCC unroll 1\nfor (int64_t l = 0; l < width; ++l) {{\n{}{}}}\n",
                       loop_.has_evident_overlaps ? "#pragma GCC ivdep\n" : "",
                       index(last_, fmt::format("p{} + l", last_),
                             writer_.effects.of(across->body).can_fail),
                       writer_.block(across->body, "")) +
           back_to_first();
  }

  /// A strip of just one vector gets a version with no loop around that.
  std::string one_strip(const std::string& code) const {
    const std::string left = fmt::format("block->high[{0}] - p{0}", last_);
    const std::string any =
        fmt::format("const int64_t width = tk::min<int64_t>({}, {});\n{}", loop_.strip, left, code);
    if (loop_.strip > kernel::kLanes) return any;
    return fmt::format("if ({0} >= {1}) {{\nconstexpr int64_t width = {1};\n{2}}} else {{\n{3}}}\n",
                       left, loop_.strip, code, any);
  }

  std::string each_index() {
    std::string code = writer_.block_with_arrays(
        loop_, [&](const Expr& read) { return element(array_of(read), read.operands); },
        [&](const tree::Stmt& stmt) { return own_statement(stmt); });
    if (counts_trips_)
      code = fmt::format("k.move_to({0}, p{0});\nk.move_to({1}, 0);\n", last_, last_ + 1) +
             with_trap_set_aside(code);
    for (int d = last_; d >= 0; --d) {
      const int width = d == last_ ? loop_.strip : 1;
      code = fmt::format(
          "for (int64_t p{0} = block->low[{0}]; p{0} < block->high[{0}]; p{0} += {1}) {{\n{2}}}\n",
          d, width, width == 1 ? index(d, fmt::format("p{}", d), true) + code : one_strip(code));
    }
    return code;
  }

  Writer& writer_;
  const Program& program_;
  const PrivateLoop& loop_;
  const int last_;
  bool keeps_earliest_ = false, counts_trips_ = false;  // For kernel::EarliestTrap.
  std::set<const tree::Stmt*> starts_of_trips_;
};

}  // namespace

plan::PrivateLoop write_private_loop(Writer& writer, const PrivateLoop& loop) {
  return PrivateLoopWriter(writer, loop).write();
}

}  // namespace tessel::emit
