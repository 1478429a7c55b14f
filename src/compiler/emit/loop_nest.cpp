#include "compiler/emit/loop_nest.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/emit/instructions.h"
#include "compiler/emit/loops_in_lanes.h"
#include "compiler/ir/expressions.h"

namespace tessel::emit {
namespace {

using namespace fmt::literals;

class NestWriter {
 public:
  NestWriter(Writer& writer, const Region& region, const Operands& operands,
             const loops::Pipeline& pipeline, const loops::Nest& nest)
      : writer_(writer),
        region_(region),
        operands_(operands),
        pipeline_(pipeline),
        nest_(spell(writer, region, operands, pipeline, nest)),
        last_(region.rank() - 1),
        short_row_(nest.short_row),
        has_takers_(nest.has_takers) {
    if (last_ > 0 && nest_.columns.empty()) find_leaders();
    nest_.variables.insert(region.variable);
    if (short_row_) padded_ = rows_to_pad(nest);
  }

  /// Which checker the loop over a row uses: kernel::Checked, Speculative, SpeculativeStores, or
  /// none that matters.
  enum class Checks { as_they_come, by_row, speculative_stores, outside_rows };

  std::string write(Checks checks) const {
    if (!nest_.keyed || checks == Checks::as_they_come) return each_row(checks, row(checks));
    const std::string at_x = index(last_, fmt::format("low{} + x", last_));
    if (!nest_.keyed->has_ramps)
      return each_row(
          checks,
          take_one_by_one(writer_, *nest_.keyed, at_x, prefetches("tk::kStrip")) + row(checks));
    return fmt::format(
        "if (tk::can_take_from(*block, 0)) {{\n{}{}tk::note_taken(*block, filled);\n}}\nelse "
        "{{\n{}}}\n",
        borrow_tables(*nest_.keyed),
        each_row(checks, take_ramps(writer_, *nest_.keyed, at_x, prefetches("tk::kStrip"))),
        each_row(checks, row(checks)));
  }

  /// An operand can be addressed from its leader's pointer (see `find_leaders`) only if both have
  /// the same steps, which a fetched copy may not. This emits the test, and a fallback that runs
  /// the block row by row.
  std::string fall_back_to_rows() const {
    std::vector<std::string> tests;
    for (const auto& [follower, leader] : leaders_)
      tests.push_back(fmt::format("tk::drifts<{}>(*block, {}, {})", last_, follower, leader));
    if (tests.empty()) return "";
    return fmt::format("if ({}) return tk::row_by_row(tessel_kernel_{}, context, *block, {});\n",
                       fmt::join(tests, " | "), writer_.next_kernel().value, last_);
  }

  std::string store_lanes() const {
    std::string code;
    for (const auto& [i, type] : nest_.lanes)
      code += fmt::format("tk::at<decltype(lanes{0})>(block->lanes[{0}]) = lanes{0};\n", i);
    for (const auto& [i, type] : nest_.doubts)
      code += fmt::format("*block->columns[{0}] |= doubt{0}.is_raised();\n", i);
    return code;
  }

 private:
  std::string each_row(Checks checks, const std::string& work) const {
    std::string code = open_loops(last_, checks == Checks::as_they_come ? ""
                                         : short_row_ ? fmt::format("length = {};\n", *short_row_)
                                                      : join_rows());
    code += fmt::format("{{\nk.move_to({0}, low{0});\n", last_) + start_row() + nest_.per_row +
            "{\n" + recall_row() + narrow_row() + work + "}\n";
    for (std::uint32_t i : nest_.columns) code += fmt::format("c{} += length;\n", i);
    code += "filled += length;\n";
    for (int d = 0; d <= last_; ++d) code += "}\n";
    return code;
  }

  std::string open_loops(int count, const std::string& new_bounds = "") const {
    std::string code = writer_.load(nest_.variables) + set_up() + new_bounds;
    for (int d = 0; d <= last_; ++d) code += fmt::format("k.move_to({0}, low{0});\n", d);
    code += nest_.per_call;
    for (int d = 0; d < count; ++d)
      code += fmt::format("for (int64_t p{0} = low{0}; p{0} < high{0}; ++p{0}) {{\n{1}", d,
                          index(d, fmt::format("p{}", d)));
    return code;
  }

  /// Rows that lie end to end in every operand run as one, so that short ones fill vectors too.
  /// Lanes rule that out, since an element's lane follows from its place in its row. So do
  /// remembered values.
  std::string join_rows() const {
    std::string code;
    for (int d = nest_.last_index_used + 1;
         d < last_ && nest_.lanes.empty() && nest_.recall.empty(); ++d) {
      std::string adjoins = "true";
      for (std::uint32_t i : nest_.operands)
        adjoins += fmt::format(" && view{0}.step[{1}] == length * step{0}", i, d);
      code = fmt::format("if ({0}) {{\nlength *= high{1} - low{1};\nhigh{1} = low{1} + 1;\n{2}}}\n",
                         adjoins, d, code);
    }
    return code;
  }

  /// Addresses the points of a wide stencil at fixed distances from one operand's pointer, their
  /// leader's. Pointers of their own would not fit in registers, and moving them all to each row
  /// costs as much as a short row.
  void find_leaders() {
    constexpr std::size_t kLeastFollowers = 6;
    const auto moves_alike = [&](std::uint32_t i, std::uint32_t j) {
      const plan::Access &one = operands_.list()[i].access, &other = operands_.list()[j].access;
      return one.array == other.array && operands_.known_step(i) &&
             operands_.known_step(i) == operands_.known_step(j) &&
             std::ranges::equal(one.subscripts, other.subscripts, {}, &plan::Subscript::factors,
                                &plan::Subscript::factors);
    };
    for (std::uint32_t i : nest_.operands) {
      const auto first = std::ranges::find_if(nest_.operands, std::bind_front(moves_alike, i));
      if (first != nest_.operands.end() && *first != i) leaders_[i] = *first;
    }
    if (leaders_.size() < kLeastFollowers) leaders_.clear();
  }

  /// The operands whose short rows go into a kernel::PaddedRow, and whether each is stored. None,
  /// if anything in the nest might notice the indices beyond the row's end.
  std::map<std::uint32_t, bool> rows_to_pad(const loops::Nest& nest) const {
    std::map<std::uint32_t, bool> rows;
    for (const loops::Instruction& instruction : nest.per_index) {
      if (instruction.remembered_along == 1U << last_) continue;
      const auto* load = instruction.as<loops::Load>();
      const auto* store = instruction.as<loops::Store>();
      const auto needs_guard = [&](const Expr* value) {
        return writer_.effects.of(*value).needs_guard();
      };
      if (instruction.remembered_along != 0 ||
          std::ranges::any_of(values_of(instruction), needs_guard) ||
          !(load || store || instruction.as<loops::Let>()))
        return {};
      if (!load && !store) continue;
      const Expr& element = load ? load->element : store->element;
      const std::uint32_t i = operands_.find(element).operand;
      const plan::Operand& operand = operands_.list()[i];
      if (operands_.known_step(i) != 1 || operand.before + operand.after > 0 || operand.guarded ||
          !(element.type.is_float() || element.type.is_integer()))
        return {};
      rows[i] |= store != nullptr;
    }
    return rows;
  }

  std::string element_type(std::uint32_t operand) const {
    return writer_.type(
        writer_.program.arrays[operands_.list()[operand].access.array].info.element);
  }

  std::string set_up() const {
    std::string code = bounds_and_views(operands_, region_, nest_.operands) +
                       "const bool is_cached = block->is_cached;\nint64_t filled = 0;\n";
    for (std::uint32_t i : streams())
      if (operands_.follows_lead(i))
        code += fmt::format("const int64_t to_lead{} = {};\n", i, elements_to_lead(i));
    for (const auto& [follower, leader] : leaders_)
      code += fmt::format("const int64_t apart{0} = tk::bytes_apart<{1}, {2}>(*block, {0}, {3});\n",
                          follower, element_type(follower), region_.rank(), leader);
    for (std::uint32_t i : nest_.columns)
      code += fmt::format("auto* c{0} = ({1}*)block->columns[{0}];\n", i,
                          writer_.type(pipeline_.columns[plan::ColumnId(i)]));
    for (const auto& [i, type] : nest_.lanes)
      code +=
          fmt::format("auto lanes{0} = tk::at<{1}>(block->lanes[{0}]);\n", i, writer_.type(type));
    for (const auto& [i, type] : nest_.doubts)
      code += fmt::format("tk::Doubt<{}> doubt{};\n", writer_.type(type), i);
    for (const auto& [i, count] : nest_.counts) code += count.first;
    return code;
  }

  std::string index(int d, const std::string& position) const {
    return index_at(writer_, region_, d, position);
  }

  std::string start_row() const {
    std::string code;
    for (std::uint32_t i : nest_.operands) {
      if (leaders_.contains(i)) {
        code += fmt::format("auto* const a{0} = ({1}*)((char*)a{2} + apart{0});\n", i,
                            element_type(i), leaders_.at(i));
        continue;
      }
      code += row_of(writer_, operands_, region_, i);
    }
    for (std::uint32_t i : nest_.operands)
      if (operands_.list()[i].renews)
        code += fmt::format("auto* const old_a{0} = ({1}*)((char*)a{0} + view{0}.to_old);\n", i,
                            element_type(i));
    return code;
  }

  std::string recall_row() const {
    return nest_.recall.empty() ? ""
                                : "const int64_t piece = 0, piece_size = length;\n" + nest_.recall;
  }

  /// Declares `start`, which stays a multiple of kLanes so that each element keeps its lane.
  std::string narrow_row() const {
    if (nest_.limits.empty()) return "int64_t start = 0;\n";
    return fmt::format(
        "const auto wanted = tk::Interval{{tk::axis({0}, {1}).first + low{1}, 0, length}}{2};\n"
        "const int64_t length = wanted.end;\nint64_t start = wanted.begin & -tk::kLanes;\n",
        Writer::name(region_.variable), last_, nest_.limits);
  }

  /// Of the operands of one array, only the one farthest along memory meets new cache lines.
  std::vector<std::uint32_t> streams() const {
    std::map<ArrayId, std::pair<std::vector<std::int64_t>, std::uint32_t>> leading;
    for (std::uint32_t i : nest_.operands) {
      if (operands_.known_step(i) != 1 || nest_.in_place.contains(i)) continue;
      const plan::Access& access = operands_.list()[i].access;
      std::vector<std::int64_t> shift;
      for (const plan::Subscript& subscript : access.subscripts)
        shift.push_back(subscript.offset.constant);
      leading[access.array] = std::max(leading[access.array], {shift, i});
    }
    std::vector<std::uint32_t> operands;
    for (const auto& [array, operand] : leading) operands.push_back(operand.second);
    return operands;
  }

  /// The lead reads its arrays unshifted. A wrong distance would only waste the prefetch.
  std::string elements_to_lead(std::uint32_t operand) const {
    const std::vector<plan::Subscript>& subscripts = operands_.list()[operand].access.subscripts;
    std::string sum =
        fmt::format("view{}.to_old / int64_t(sizeof({}))", operand, element_type(operand));
    for (int d = 0; d <= last_ && d < std::ssize(subscripts); ++d)
      sum += fmt::format(" + (block->to_lead[{0}] - int64_t({1})) * view{2}.step[{0}]", d,
                         int(subscripts[d].offset.constant), operand);
    return sum;
  }

  /// The lead, a first stage that runs on ghosts, computes too little to hide its waits for memory,
  /// and leaves its arrays in cache for this stage. So this one fetches the lead's next block.
  std::string prefetches(const char* count) const {
    std::string code;
    for (std::uint32_t i : streams())
      code += operands_.follows_lead(i)
                  ? fmt::format("tk::prefetch<{0}>(a{1} + start + to_lead{1});\n", count, i)
                  : fmt::format("tk::prefetch_ahead<{}>({}a{} + start);\n", count,
                                operands_.list()[i].renews ? "old_" : "", i);
    return code;
  }

  /// The IR guarantees that no index depends on another, which is what `ivdep` says. `unroll 1`
  /// keeps the loop over lanes whole until the vectoriser has seen it.
  std::string row(Checks checks) const {
    const std::string start = index(last_, fmt::format("low{} + x", last_));
    if (const auto& call = nest_.call)
      return call_in_lanes(writer_, call->value, start + nest_.per_index,
                           fmt::format("c{}", call->column.value));
    // The first failure must be met first, and the ends of a row run before its interior.
    if (checks == Checks::as_they_come) return row(start + nest_.per_index, "", "k.failed()");
    const auto rows = [&](const std::string& before, const char* after, const char* has_failed) {
      return row(before + start + nest_.per_index + after,
                 nest_.interior.empty() ? "" : before + start + nest_.interior + after, has_failed);
    };
    if (checks == Checks::outside_rows && !padded_.empty()) {
      std::string copies, pointers, stores;
      for (const auto& [i, is_stored] : padded_) {
        copies +=
            fmt::format("tk::PaddedRow<{0}, {1}> row{2}(a{2});\n", element_type(i), *short_row_, i);
        pointers += fmt::format("auto* const a{0} = row{0}.elements();\n", i);
        if (operands_.list()[i].renews) {
          copies += fmt::format("tk::PaddedRow<{0}, {1}> old_row{2}(old_a{2});\n", element_type(i),
                                *short_row_, i);
          pointers += fmt::format("auto* const old_a{0} = old_row{0}.elements();\n", i);
        }
        if (is_stored) stores += fmt::format("row{}.store();\n", i);
      }
      return fmt::format("{}{{\nconstexpr int64_t length = tk::padded_length({});\n{}{}}}\n{}",
                         copies, *short_row_, pointers,
                         rows("tk::Speculative k{context};\n", "", "k.failed()"), stores);
    }
    if (checks == Checks::outside_rows)
      return rows("tk::Speculative k{context};\n", "", "k.failed()");
    // GCC vectorises the noting of failures only if it is done once for each index.
    return "int64_t failures = 0;\n" +
           rows(checks == Checks::by_row ? "tk::Speculative k{context};\n"
                                         : "tk::SpeculativeStores k{{context}};\n",
                "failures |= k.failures;\n", "(failures | k.failures)") +
           "k.failures |= failures;\n";
  }

  /// `interior` is the body for there, if it has its own. `has_failed` is C++ for whether some
  /// value so far may be wrong.
  std::string row(const std::string& body, const std::string& interior,
                  const char* has_failed) const {
    const std::string find = interior.empty() ? "" : find_interior(region_, nest_.interior_limits);
    if (!nest_.lanes.empty() || !nest_.doubts.empty())
      return find + row_in_lanes(body, interior, has_failed);
    if (interior.empty()) return row_in_strips(body, has_failed);
    return fmt::format(
        "{}const int64_t from = tk::max(start, inner.begin), to = tk::max(from, inner.end);\n"
        "#pragma GCC unroll 1\nfor (int side = 0; side < 2; ++side) {{\n"
        "const int64_t stop = side == 0 ? from : length;\n"
        "#pragma GCC ivdep\nfor (int64_t x = side == 0 ? start : to; x < stop; ++x) {{\n{}}}\n}}\n"
        "start = from;\n{{\nconst int64_t length = to;\n{}}}\n",
        find, body, row_in_strips(interior, has_failed));
  }

  std::string row_in_lanes(const std::string& body, const std::string& interior,
                           const char* has_failed) const {
    std::string before;
    for (const Sifter& sifter : nest_.sifters) before += sifter.before;
    const auto each_lane = [](const std::string& work) {
      return fmt::format(
          "{}#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int64_t l = 0; l < tk::kLanes; ++l) {{\n"
          "const int64_t x = start + l, lane = l;\nconstexpr bool is_whole = true;\n{}}}\n",
          KernelSource::kLoopMark, work);
    };
    const std::string vector =
        interior.empty()
            ? each_lane(body)
            : fmt::format("if (inner.covers(start, tk::kLanes)) {{\n{}}}\nelse {{\n{}}}\n",
                          each_lane(interior), each_lane(body));
    std::string step = prefetches("tk::kLanes") + before + vector + sift("tk::kLanes");
    for (const auto& [i, count] : nest_.counts) step += count.second;
    std::string vectors =
        fmt::format("for (; start + tk::kLanes <= {}; start += tk::kLanes) {{\n{}}}\n",
                    has_takers_ ? "stop" : "length", step);
    // A call takes the lanes out of their registers, so two strips are handed over at once.
    if (has_takers_)
      vectors = fmt::format(
          "while (start + tk::kLanes <= length) {{\n"
          "const int64_t stop = is_cached ? length : tk::min(length, start + 2 * tk::kStrip);\n"
          "{}if (!is_cached && !{}) tk::hand_over(context, *block, filled + start);\n}}\n",
          vectors, has_failed);
    return fmt::format(
        "{}{}#pragma GCC unroll 1\nfor (int64_t l = 0, x = start; x < length; ++l, ++x) "
        "{{\nconstexpr bool is_whole = false;\n{}}}\n{}",
        vectors, before, body, sift("length - start"));
  }

  /// Strips are short enough to spread the prefetches out, and long enough for any vector.
  std::string row_in_strips(const std::string& body, const char* has_failed) const {
    static_assert(kernel::kStrip == 64);
    if (streams().empty() || short_row_)
      return fmt::format(
          "{}#pragma GCC ivdep\n{}for (int64_t x = start; x < length; ++x) {{\n{}}}\n",
          KernelSource::kLoopMark, short_row_ ? "#pragma GCC unroll 1\n" : "", body);
    const std::string hand_over =
        !has_takers_
            ? ""
            : fmt::format("if (!{}) tk::hand_over(context, *block, filled + start + 64);\n",
                          has_failed);
    return fmt::format(
        "for (; !is_cached && start + 64 <= length; start += 64) {{\n{prefetches}"
        "#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int64_t j = 0; j < 64; ++j) {{\n"
        "const int64_t x = start + j;\n{body}}}\n{hand_over}}}\n"
        "if (!is_cached && length - start >= 32) {{\n{prefetches}}}\n"
        "{mark}#pragma GCC ivdep\nfor (int64_t x = start; x < length; ++x) {{\n{body}}}\n",
        "mark"_a = KernelSource::kLoopMark, "prefetches"_a = prefetches("64"), "body"_a = body,
        "hand_over"_a = hand_over);
  }

  std::string sift(const char* count) const {
    std::string code;
    for (const Sifter& sifter : nest_.sifters)
      code += fmt::format(
          "if (__builtin_expect({0}, false)) {{\n{4}#pragma GCC unroll 1\nfor (int64_t l = 0; l < "
          "{1}; "
          "++l) {{\n"
          "k.move_to({2}, low{2} + start + l);\n{3}}}\n}}\n",
          sifter.any, count, last_, sifter.take, sifter.before_taking);
    return code;
  }

  Writer& writer_;
  const Region& region_;
  const Operands& operands_;
  const loops::Pipeline& pipeline_;
  NestText nest_;
  int last_;
  std::optional<std::int64_t> short_row_;
  std::map<std::uint32_t, bool> padded_;
  bool has_takers_;
  std::map<std::uint32_t, std::uint32_t> leaders_;  // By follower.
};

/// Whether to run the nest with kernel::SpeculativeStores: it has a shortcut, and a checked second
/// run would overwrite all that the first got wrong.
bool may_speculate_stores(Writer& writer, const loops::Nest& nest) {
  bool has_shortcut = false, is_masked = false;
  for (const loops::Instruction& instruction : nest.per_index) {
    for (const Expr* value : values_of(instruction))
      has_shortcut |= writer.effects.of(*value).has_shortcut;
    is_masked |= instruction.mask && instruction.as<loops::Store>();
  }
  return has_shortcut && !is_masked;
}

/// Whether a sound program may miss a shortcut in every block, so that the second run must be
/// quick.
bool may_often_run_twice(const loops::Nest& nest) {
  return std::ranges::any_of(nest.per_index, [](const loops::Instruction& instruction) {
    return std::ranges::any_of(values_of(instruction), [](const Expr* value) {
      return contains(*value, is_scalar_without_shortcut);
    });
  });
}

bool may_do_harm(Writer& writer, const loops::Nest& nest) {
  bool found = false;
  for_each_instruction(nest, [&](const loops::Instruction& instruction) {
    for (const Expr* value : values_of(instruction))
      found |= writer.effects.of(*value).may_do_harm();
    if (const auto* accumulate = instruction.as<loops::Accumulate>())
      found |= writer.effects.of(writer.program.reductions[accumulate->reduction].declaration)
                   .may_do_harm();
  });
  return found;
}

}  // namespace

std::string bounds_and_views(const Operands& operands, const Region& region,
                             const std::set<std::uint32_t>& used) {
  const int last = region.rank() - 1;
  std::string code;
  for (int d = 0; d <= last; ++d)
    code += fmt::format("int64_t low{0} = block->low[{0}], high{0} = block->high[{0}];\n", d);
  code += fmt::format("int64_t length = high{0} - low{0};\nconst int64_t lane = -1;\n", last);
  for (std::uint32_t i : used) {
    code += fmt::format("const tk::View view{0} = block->operands[{0}];\n", i);
    const auto step = operands.known_step(i);
    code += fmt::format("const int64_t step{} = {};\n", i,
                        step ? std::to_string(*step) : fmt::format("view{}.step[{}]", i, last));
  }
  return code;
}

std::string find_interior(const Region& region, const std::string& limits) {
  return fmt::format(
      "const auto inner = tk::Interval{{tk::axis({0}, {1}).first + low{1}, 0, "
      "length}}{2}.if_exact();\n",
      Writer::name(region.variable), region.rank() - 1, limits);
}

std::string index_at(const Writer& writer, const Region& region, int d,
                     const std::string& position) {
  const std::string range = fmt::format("tk::axis({}, {})", Writer::name(region.variable), d);
  return fmt::format("const int64_t {} = {}.first + ({}) * {};\nk.move_to({}, {});\n",
                     Writer::name(writer.program.indices[d]), range, position,
                     region.axes[d].unit_stride ? "1" : range + ".stride", d, position);
}

std::string row_of(Writer& writer, const Operands& operands, const Region& region,
                   std::uint32_t operand) {
  const int last = region.rank() - 1;
  std::string offset = fmt::format("low{1} * view{0}.step[{1}]", operand, last);
  for (int d = 0; d < last; ++d)
    if (operands.moves_along(operand, d))
      offset += fmt::format(" + p{1} * view{0}.step[{1}]", operand, d);
  const Type& element = writer.program.arrays[operands.list()[operand].access.array].info.element;
  return fmt::format("auto* const a{0} = ({1}*)view{0}.origin + ({2});\n", operand,
                     writer.type(element), offset);
}

bool can_fail(Writer& writer, const loops::Nest& nest) {
  bool found = false;
  for_each_instruction(nest, [&](const loops::Instruction& instruction) {
    for (const Expr* value : values_of(instruction)) found |= writer.effects.of(*value).can_fail;
    if (const auto* accumulate = instruction.as<loops::Accumulate>())
      found |= writer.plan.reductions[accumulate->reduction].can_fail;
  });
  return found;
}

plan::KernelId write_loop_nest(Writer& writer, const Region& region, const Operands& operands,
                               const loops::Pipeline& pipeline, const loops::Nest& nest) {
  const NestWriter nest_writer(writer, region, operands, pipeline, nest);
  const std::string store = nest_writer.store_lanes();
  const std::string guard = nest_writer.fall_back_to_rows();
  const bool checks = can_fail(writer, {.per_index = nest.per_index});
  const bool may_speculate = is_repeatable(nest) && !may_do_harm(writer, nest);
  const bool is_hasty = may_speculate && may_speculate_stores(writer, nest);
  const std::string loops = nest_writer.write(NestWriter::Checks::as_they_come) + store;
  const bool speculates = checks || is_hasty;
  if (writer.is_searching || (speculates && !may_speculate))
    return writer.add_kernel(KernelKind::block, guard + "tk::Checked k{context};\n" + loops);

  // The careful version finds a failure, and serves rows that have not their usual length.
  const std::string careful = fmt::format("find_trap{}", writer.next_kernel().value);
  const std::string helper = fmt::format(
      "[[gnu::{}, gnu::noinline]] static void {}({}) {{\ntk::Checked k{{context}};\n{}}}\n",
      may_often_run_twice(nest) ? "flatten" : "cold", careful, parameters_of(KernelKind::block),
      loops);
  std::string body = guard;
  if (nest.short_row)
    body +=
        fmt::format("if (block->high[{0}] - block->low[{0}] != {1}) return {2}(context, block);\n",
                    region.rank() - 1, *nest.short_row, careful);
  // A second run must find the lanes as the first did.
  body += speculates
              ? fmt::format(
                    "tk::Speculative k{{context}};\n{}if (k.failed()) return {}(context, block);\n",
                    nest_writer.write(is_hasty ? NestWriter::Checks::speculative_stores
                                               : NestWriter::Checks::by_row),
                    careful)
              : "tk::Checked k{context};\n" + nest_writer.write(NestWriter::Checks::outside_rows);
  return writer.add_kernel(KernelKind::block, body + store,
                           speculates || nest.short_row ? helper : "");
}

}  // namespace tessel::emit
