// The kernels of a reduction or scan along dimensions. The states are an operand, updated in place,
// and the loops are ordered so that a state stays in registers for as long as possible:
//
//   lines across rows (column sums, filters, A B)      lines along rows (row sums, A x)
//   for the other kept dimensions                      for the kept dimensions
//     for each strip of the last dimension               for the other reduced dimensions
//       for the reduced dimensions                         for the last dimension
//         for each lane of the strip                         state += element
//           state[lane] += element
//
// A large state, such as a histogram's, stays in memory. A strip's inputs are then computed in
// vectors, and taken one by one. If a test lets few of them in, as in a top-k, what it reads of the
// states lies in lanes, and the whole strip is tested at once.
//
// Short lines along rows would not repay starting and combining lanes. They go side by side
// instead, a line to each lane, and so do a scan's, whose steps must wait for one another. Their
// inputs are computed along the rows, and reach the lanes in square tiles that are transposed.
//
// Several reductions may be members of one loop. The inputs of all are computed together, and then
// each takes its own into its own states, exactly as it would by itself.

#include "compiler/emit/line_loops.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

#include "compiler/emit/instructions.h"
#include "compiler/emit/loop_nest.h"
#include "compiler/ir/columns.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/loops/loops.h"

namespace tessel::emit {
namespace {

using namespace fmt::literals;

constexpr const char* kEachWanted =
    "for (; wanted != 0; wanted &= wanted - 1) {\nconst int64_t l = __builtin_ctzll(wanted);\n";

/// One of the reductions that share a loop.
struct Member {
  ReductionId id;
  const tree::Reduction& steps;
  std::string suffix;               // Of the C++ names of what it has for itself.
  std::vector<std::size_t> inputs;  // Places among those of the loop.
};

class LineWriter {
 public:
  /// `target` is the operand that a scan stores to.
  LineWriter(Writer& writer, const Region& region, const Operands& operands,
             std::span<const Task> tasks, NestText inputs, std::optional<std::uint32_t> target)
      : writer_(writer),
        region_(region),
        operands_(operands),
        lines_(std::get<Lines>(tasks[0].work)),
        use_(writer.program.reductions[lines_.reduction]),
        steps_(writer.program.source.reductions[use_.declaration]),
        text_(std::move(inputs)),
        target_(target),
        last_(region.rank() - 1),
        is_flat_(has_flat_state(writer.program.source, steps_)) {
    text_.variables.insert(region.variable);
    if (target) text_.operands.insert(*target);
    for (const Task& task : tasks) add_member(std::get<Lines>(task.work));
  }

  plan::KernelId write() {
    const bool is_across = std::ranges::count(lines_.kept, last_);
    std::string types;
    for (const Member& member : members_)
      types += fmt::format("using State{} = {};\n", member.suffix,
                           writer_.type(writer_.type_of(member.steps.state)));
    const std::string body = fmt::format(
        "using InputChecker = tk::{};\n{}const tk::View states = "
        "*block->states;\nint64_t failures = 0;\n"
        "const bool is_cached = block->is_cached;\nInputChecker k{{context}};\n{}{}{}"
        "if (failures | k.failures) context->trap->check = tk::kSomeInputFailed;\n",
        may_do_harm_ ? "SpeculativeAloud" : "Speculative", types,
        writer_.load(text_.variables) + bounds_and_views(operands_, region_, text_.operands),
        text_.per_call, is_across ? loops(lines_.kept, find_states() + across()) : along_rows());
    return writer_.add_kernel(
        KernelKind::block, body,
        fmt::format("extern \"C\" const tk::Reducer tessel_reducer_{};\n", lines_.reduction.value));
  }

 private:
  /// An input that an earlier member has too is buffered and transposed only once.
  void add_member(const Lines& lines) {
    const tree::ReductionId declaration = writer_.program.reductions[lines.reduction].declaration;
    const std::size_t number = members_.size();
    Member member{lines.reduction, writer_.program.source.reductions[declaration],
                  number == 0 ? "" : fmt::format("_{}", number)};
    const std::ptrdiff_t earlier = std::ssize(inputs_);
    may_do_harm_ |= writer_.effects.of(declaration).may_do_harm();
    for (std::size_t i = 0; i < lines.inputs.size(); ++i) {
      may_do_harm_ |= writer_.effects.of(lines.inputs[i]).may_do_harm();
      const std::string& name = text_.inputs[number][i];
      const auto place =
          std::find(inputs_.begin(), inputs_.begin() + earlier, name) - inputs_.begin();
      member.inputs.push_back(place < earlier ? place : inputs_.size());
      if (place < earlier) continue;
      inputs_.push_back(name);
      input_types_.push_back(writer_.type_of(member.steps.inputs[i]));
    }
    members_.push_back(std::move(member));
  }

  /// Declares a variable for each member. `{0}` in the pattern stands for its suffix.
  std::string for_all(const std::string& pattern) const {
    std::string code;
    for (const Member& member : members_) code += fmt::format(fmt::runtime(pattern), member.suffix);
    return code;
  }
  /// Some code for each member, in which `State` and the `names` are its own.
  std::string each_member(std::initializer_list<const char*> names,
                          const std::function<std::string(const Member&)>& code_for) const {
    std::string code;
    for (const Member& member : members_) {
      code += "{\n";
      if (!member.suffix.empty()) {
        code += fmt::format("using State = State{};\n", member.suffix);
        for (const char* name : names)
          code += fmt::format("auto& {0} = {0}{1};\n", name, member.suffix);
      }
      code += code_for(member) + "}\n";
    }
    return code;
  }
  Lanes lanes_of(const Member& member, int width) const { return {writer_, member.id, width}; }
  std::string declare_lanes(const Member& member, int width) const {
    return fmt::format("{} lanes{};\n", writer_.type(lanes_of(member, width).type()),
                       member.suffix);
  }

  /// Wraps `body` in a loop for each of the `dimensions`, other than the sweep's last.
  std::string loops(const std::vector<int>& dimensions, std::string body) const {
    for (auto d = dimensions.rbegin(); d != dimensions.rend(); ++d)
      if (*d != last_)
        body = fmt::format("for (int64_t p{0} = low{0}; p{0} < high{0}; ++p{0}) {{\n{1}{2}}}\n", *d,
                           index_at(writer_, region_, *d, fmt::format("p{}", *d)), body);
    return body;
  }
  std::string start_row() const {
    std::string pointers, row = "0";
    for (std::uint32_t i : text_.operands) pointers += row_of(writer_, operands_, region_, i);
    for (int d = 0; d <= last_; ++d)
      if (std::ranges::count(lines_.kept, d) + std::ranges::count(lines_.reduced, d) > 0)
        row = fmt::format("({1}) * (high{0} - low{0})", d, row) +
              (d < last_ ? fmt::format(" + p{0} - low{0}", d) : "");
    for (std::uint32_t i : text_.columns)
      pointers += fmt::format("const auto* const c{0} = ({1}*)block->columns[{0}] + {2};\n", i,
                              writer_.type(writer_.type_of(lines_.inners[i].result)), row);
    return pointers + text_.per_row;
  }
  std::string each_row(const std::string& body) const {
    return loops(lines_.reduced, "{\n" + start_row() + body + "}\n");
  }
  /// The part of the row where the mask may be true.
  std::string wanted() const {
    return fmt::format("tk::Interval{{tk::axis({0}, {1}).first + low{1}, 0, length}}{2}",
                       Writer::name(region_.variable), last_, text_.limits);
  }
  /// Declares `start`, and a `length` that leaves out lines that none of the block's rows adds to.
  std::string skip_idle_lines(int width) const {
    if (text_.limits.empty()) return "int64_t start = 0;\n{\n";
    return fmt::format(
        "int64_t start = length, end = 0;\n{}start &= -{};\n{{\nconst int64_t length = end;\n",
        each_row(
            "if (const auto row = " + wanted() +
            "; row.end > 0)\nstart = tk::min(start, row.begin), end = tk::max(end, row.end);\n"),
        width);
  }
  /// Computes the inputs at `x`, and then does `rest`.
  std::string at(const std::string& x, const std::string& rest) const {
    return at(x, text_.per_index, rest);
  }
  std::string at(const std::string& x, const std::string& inputs, const std::string& rest) const {
    return fmt::format(
        "{{\nconst int64_t x = {};\nInputChecker k{{context}};\n{}{}failures |= "
        "k.failures;\n{}}}\n",
        x, index_at(writer_, region_, last_, fmt::format("low{} + x", last_)), inputs, rest);
  }

  /// Declares `first`, the state at the start of the row. In a scan the states may also differ
  /// along the outer reduced dimensions, but a call has only one position of those.
  std::string find_states() const {
    std::string offset = "0";
    for (int d = 0; d <= last_; ++d)
      offset += fmt::format(" + {1}{0} * states.step[{0}]", d,
                            d != last_ && std::ranges::count(lines_.kept, d) ? "p" : "low");
    std::string code;
    for (std::size_t m = 0; const Member& member : members_)
      code +=
          fmt::format("State{0}* const first{0} = (State{0}*)block->states[{1}].origin + ({2});\n",
                      member.suffix, m++, offset);
    return code;
  }

  /// `inputs` are those of the whole loop.
  std::string step(const Member& member, const char* name, std::string arguments,
                   const std::vector<std::string>& inputs) const {
    for (const std::size_t i : member.inputs) arguments += ", " + inputs[i];
    return call_step(writer_, member.id, name, arguments);
  }

  /// Arrays that hold the inputs of some lanes.
  struct Buffers {
    std::string declarations, stores;
    std::vector<std::string> at_lane;
  };
  Buffers buffers(std::size_t lanes) const {
    Buffers all;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      const Type& type = input_types_[i];
      all.declarations +=
          fmt::format("alignas(64) {} in{}[{}];\n", writer_.type(column_type(type)), i, lanes);
      const std::string place = fmt::format("in{}[l]", i);
      all.stores += writer_.copy(place, inputs_[i], type);
      all.at_lane.push_back(type == Type::boolean() ? "tk::as_flag(" + place + ")" : place);
    }
    return all;
  }

  /// Takes the inputs into `state`. A scan also stores its result.
  std::string take(const Member& member, const std::string& state,
                   const std::vector<std::string>& inputs) const {
    const std::string accumulate = step(member, "accumulate", state, inputs) + ";\n";
    const std::string give =
        !target_
            ? ""
            : writer_.copy(fmt::format("a{0}[x * step{0}]", *target_),
                           call_step(writer_, lines_.reduction, "finalize", state), steps_.result);
    return fmt::format(
        "{{\n{}{}}}\n",
        writer_.plan.reductions[lines_.reduction].can_fail ? "tk::Checked k{context};\n" : "",
        use_.form == Reduction::Form::exclusive_scan ? give + accumulate : accumulate + give);
  }
  std::string take_into_totals() const {
    return each_member({"total"},
                       [&](const Member& member) { return take(member, "total", inputs_); });
  }
  std::string take_in_lane(const Member& member, const Lanes& lanes,
                           const std::string& before = "") const {
    return lanes.get("lanes") + before + take(member, "state", inputs_) + lanes.put("lanes");
  }

  /// Runs `work` with the states of so many lines in lanes. `state` is that of lane `l`. The lanes
  /// before `first_kept` are thrown away.
  std::string with_lanes(int width, const std::string& each, const std::string& state,
                         const std::string& work, const std::string& first_kept = "0") const {
    std::string code = "{\n";
    for (const Member& member : members_) code += declare_lanes(member, width);
    code += each_member({"lanes", "first"}, [&](const Member& member) {
      return fmt::format("{}{{\nconst State& state = {};\n{}}}\n", each, state,
                         lanes_of(member, width).put("lanes"));
    });
    code += work + each_member({"lanes", "first"}, [&](const Member& member) {
              return fmt::format(
                  "{}{{\n{}{}}}\n",
                  first_kept == "0"
                      ? each
                      : fmt::format("for (int64_t l = {}; l < tk::kLanes; ++l)\n", first_kept),
                  lanes_of(member, width).get("lanes"),
                  writer_.copy(state, "state", writer_.type_of(member.steps.state)));
            });
    return code + "}\n";
  }

  /// Declares the counts that all of a member's lanes have, and advances them.
  struct SharedCounts {
    std::string first, next;

    /// Returns what gives the count to one lane's `state`.
    std::string add(const Member& member, const Lanes& lanes, int lane = 0) {
      const auto count = lanes.count();
      if (!count) return "";
      first += fmt::format("auto taken{0} = lanes{0}{1}.at[{2}];\n", member.suffix, count->in_lanes,
                           lane);
      next += fmt::format("taken{0} = tk::add(taken{0}, {1});\n", member.suffix, count->step);
      return fmt::format("state{} = taken{};\n", count->in_state, member.suffix);
    }
  };

  std::string across() const {
    const bool are_adjacent =
        lines_.kept.back() == last_ && (!use_.is_scan() || lines_.reduced.size() == 1);
    const std::string step = are_adjacent ? "1" : fmt::format("states.step[{}]", last_);
    if (!is_flat_ && !target_ && has_scalar_inputs())
      return across_large_states(fmt::format("first[(start + l) * {}]", step));
    if (!is_flat_)
      return skip_idle_lines(1) +
             each_row(fmt::format(
                 "{}#pragma GCC ivdep\nfor (int64_t l = start; l < length; ++l)\n{}",
                 KernelSource::kLoopMark,
                 at("l", take(members_[0], fmt::format("first[l * {}]", step), inputs_)))) +
             "}\n";
    // The states must fit the registers. The width changes no bit, since each line has one lane.
    std::size_t scalars = 0;
    for (const Member& member : members_) scalars += Lanes(writer_, member.id).type().fields.size();
    const int wide = scalars <= 2 ? 32 : 16, narrow = scalars <= 1 ? 32 : scalars <= 3 ? 16 : 8;
    if (wide == narrow) return across_in_lanes(wide, step);
    return fmt::format("#ifdef __AVX512F__\n{}#else\n{}#endif\n", across_in_lanes(wide, step),
                       across_in_lanes(narrow, step));
  }

  /// `step` leads from one line's state to the next.
  std::string across_in_lanes(int width, const std::string& step) const {
    const auto strip = [&](int lane_count, const std::string& count,
                           const std::string& first_kept) {
      SharedCounts shared;
      const std::string taking = each_member({"lanes"}, [&](const Member& member) {
        const Lanes lanes = lanes_of(member, lane_count);
        return take_in_lane(
            member, lanes,
            use_.is_scan() ? ""
                           : shared.add(member, lanes, first_kept == "0" ? 0 : kernel::kLanes - 1));
      });
      const int vectors = std::max(1, lane_count / 4);
      return with_lanes(lane_count, each_lane(count, vectors),
                        fmt::format("first[(start + l) * {}]", step),
                        shared.first + each_row((target_ ? prefetches(std::to_string(lane_count))
                                                         : prefetch_next_rows(lane_count)) +
                                                along_strip(count, vectors, taking) + shared.next),
                        first_kept);
    };
    std::string code =
        skip_idle_lines(width) + fmt::format("for (; start + {0} <= length; start += {0})\n{1}",
                                             width, strip(width, std::to_string(width), "0"));
    // A strip of unknown width keeps its states in memory. So the rest goes a vector at a time, and
    // the last overlaps the one before, whose lines it takes in vain.
    if (target_ || writer_.effects.of(use_.declaration).needs_guard())
      return code + "if (start < length)\n" + strip(width, fmt::format("length % {}", width), "0") +
             "}\n";
    return code + fmt::format(
                      "if (length >= tk::kLanes)\nfor (int64_t next = start; next < length; next "
                      "+= tk::kLanes) {{\n"
                      "const int64_t start = tk::min(next, length - tk::kLanes);\n{}}}\n"
                      "else if (start < length)\n{}}}\n",
                      strip(kernel::kLanes, "tk::kLanes", "next - start"),
                      strip(kernel::kLanes, "length % tk::kLanes", "0"));
  }

  /// `state` is that of lane `l`.
  std::string across_large_states(const std::string& state) const {
    constexpr std::size_t kMostLanes = 64, kBytesInCache = 32 << 10;
    const auto tested = Lanes::tested(writer_, lines_.reduction, kMostLanes);
    const std::size_t fitting = kBytesInCache / (1 + size_of(writer_.type_of(steps_.state)));
    const int width = tested ? kMostLanes : std::clamp<std::size_t>(fitting & -16, 16, kMostLanes);
    const Buffers inputs = buffers(width);
    std::string before, test, taking = take(members_[0], state, inputs.at_lane);
    if (tested) {
      const std::string note =
          fmt::format("{{\nconst State& state = {};\n{}}}\n", state, tested->put("lanes"));
      before =
          fmt::format("{} lanes;\n#pragma GCC unroll 1\nfor (int64_t l = 0; l < count; ++l) {}",
                      writer_.type(tested->type()), note);
      test = fmt::format(
          "{{\ntk::Speculative k{{context}};\n{}const bool passes = {};\n"
          "wanted |= uint64_t(passes | (k.failures != 0)) << l;\n}}\n",
          tested->get("lanes"), step(members_[0], "wanted", "state", inputs_));
      taking = kEachWanted + taking + note + "}\n";
    } else {
      taking = each_kept() + taking + "}\n";
    }
    const std::string row = prefetch_next_rows(width) + inputs.declarations +
                            "uint64_t wanted = 0;\n" +
                            along_strip("count", 1, inputs.stores + test) + taking;
    return skip_idle_lines(1) +
           fmt::format(
               "for (; start < length; start += {0}) {{\n"
               "const int64_t count = tk::min<int64_t>({0}, length - start);\n{1}{2}}}\n}}\n",
               width, before, each_row(row));
  }

  /// Whether each of its elements is read once, along rows.
  bool is_streamed(std::uint32_t operand) const {
    return operands_.known_step(operand) == 1 &&
           std::ranges::all_of(std::views::iota(0, last_),
                               [&](int d) { return operands_.moves_along(operand, d); });
  }

  /// Asks for the same strip of the rows that the next call will take, in arrays that are read
  /// once.
  std::string prefetch_next_rows(int width) const {
    std::string code;
    for (std::uint32_t i : text_.operands)
      if (is_streamed(i))
        code += fmt::format(
            "if (!is_cached) tk::prefetch<{0}>(a{1} + start + (high{2} - low{2}) * "
            "view{1}.step[{2}]);\n",
            width, i, lines_.reduced.back());
    return code;
  }

  std::string prefetches(const std::string& count) const {
    std::string code;
    for (std::uint32_t i : text_.operands)
      if (operands_.known_step(i) == 1)
        code += fmt::format("tk::prefetch_ahead<{}>(a{} + start);\n", count, i);
    return code;
  }

  /// The loop stays whole until the vectoriser has seen it, if it has more than `most_vectors`
  /// lanes, and is then unrolled.
  static std::string each_lane(const std::string& count, int most_vectors = 4) {
    return fmt::format(
        "#pragma GCC ivdep\n#pragma GCC unroll {}\nfor (int64_t l = 0; l < {}; ++l)\n",
        most_vectors, count);
  }

  /// The same, for a loop that computes inputs.
  static std::string each_index(const std::string& count, int most_vectors = 4) {
    return KernelSource::kLoopMark + each_lane(count, most_vectors);
  }

  /// Computes the inputs of `count` lanes from `start` on, and does `rest` for each.
  std::string along_strip(const std::string& count, int most_vectors,
                          const std::string& rest) const {
    return recalling(count, each_in_strip(count, most_vectors, rest));
  }

  /// Runs `code` with the remembered values of `count` indices from `start` on.
  std::string recalling(const std::string& count, const std::string& code) const {
    if (text_.recall.empty()) return code;
    return fmt::format("{{\nconst int64_t piece = start, piece_size = {};\n{}{}}}\n", count,
                       text_.recall, code);
  }

  std::string each_in_strip(const std::string& count, int most_vectors,
                            const std::string& rest) const {
    const auto is_flags = [&](std::uint32_t i) {
      return writer_.program.arrays[operands_.list()[i].access.array].info.element ==
                 Type::boolean() &&
             operands_.known_step(i) == 1;
    };
    const bool has_flags = !target_ && std::ranges::any_of(text_.operands, is_flags);
    if (!has_flags && text_.interior_spares_gathers)
      return fmt::format(
          "{{\n{0}if (inner.covers(start, {1})) {{\n{2}{3}}}\nelse {{\n{2}{4}}}\n}}\n",
          find_interior(region_, text_.interior_limits), count, each_index(count, most_vectors),
          at("start + l", text_.interior, rest), at("start + l", rest));
    return has_flags ? each_by_vectors(count, most_vectors, rest)
                     : each_index(count, most_vectors) + at("start + l", rest);
  }

  /// The same, with the `lane` of each index in its vector. kernel::flag_at needs that for bools.
  std::string each_by_vectors(const std::string& count, int most_vectors,
                              const std::string& rest) const {
    return fmt::format(
        "#pragma GCC unroll {2}\nfor (int64_t group = 0; group < ({0}) / tk::kLanes; ++group)\n"
        "{3}#pragma GCC ivdep\n#pragma GCC unroll 1\n"
        "for (int64_t lane = 0; lane < tk::kLanes; ++lane) {{\n"
        "const int64_t l = group * tk::kLanes + lane;\n{1}}}\n#pragma GCC unroll 1\n"
        "for (int64_t l = ({0}) & -tk::kLanes; l < {0}; ++l)\n{1}",
        count, at("start + l", rest), most_vectors, KernelSource::kLoopMark);
  }

  /// Opens a loop over the lanes of the buffers that the mask keeps.
  std::string each_kept() const {
    const auto mask = mask_of(steps_);
    return mask ? fmt::format("wanted = tk::bits_of(in{}, count);\n{}", *mask, kEachWanted)
                : "#pragma GCC unroll 4\nfor (int64_t l = 0; l < count; ++l) {\n";
  }

  std::string along_rows() const {
    const std::string is_short =
        fmt::format("length < {}", shortest_line_for_lanes(writer_.program.source, steps_));
    std::string line = find_states() +
                       fmt::format("if ({}) {{\n{}}}\n", target_ ? "true" : is_short, one_by_one());
    if (!target_) line += fmt::format("else {{\n{}}}\n", along_long_line());
    if (!target_ && lines_.reduced.size() == 1 && !text_.limits.empty())
      line = each_row(fmt::format("if ({}.end > 0) {{\n{}}}\n", wanted(), line));
    if (!is_flat_ || lines_.kept.empty()) return loops(lines_.kept, line);

    std::vector<int> others = lines_.kept;
    const int d = std::ranges::max(others);
    std::erase(others, d);
    const int width =
        steps_.commutative || use_.is_scan()
            ? kernel::kLanes
            : std::min(2 * kernel::kLanes, lanes_for_line(writer_.program.source, steps_));
    // The last group overlaps the one before it. The lines in both start again from their old
    // states, and give what they gave before.
    return loops(
        others,
        fmt::format(
            "if (const int64_t last = high{d} - {width}; {is_short} && last >= low{d}) {{\n"
            "const int64_t twice = (low{d} - high{d}) & ({width} - 1);\n{room}"
            "for (int64_t l = 0, p{d} = last; l < twice; ++l, ++p{d}) {{\n{find}{keep}}}\n"
            "for (int64_t next = low{d}; next < high{d}; next += {width}) {{\n"
            "const int64_t line = tk::min(next, last), p{d} = line;\n{find}"
            "for (int64_t l = 0; l < next - line; ++l) {{\n{restore}}}\n"
            "{several}}}\n}}\n"
            "else for (int64_t p{d} = low{d}; p{d} < high{d}; ++p{d}) {{\n{index}{one}}}\n",
            "d"_a = d, "width"_a = width,
            "is_short"_a = target_ && deals_tiles(d) ? "true" : is_short, "find"_a = find_states(),
            "room"_a = for_all(fmt::format("State{{0}} old{{0}}[{}];\n", width)),
            "keep"_a = for_all("old{0}[l] = *first{0};\n"),
            "restore"_a =
                for_all(fmt::format("first{{0}}[l * states.step[{}]] = old{{0}}[l];\n", d)),
            "several"_a = side_by_side(d, width),
            "index"_a = index_at(writer_, region_, d, fmt::format("p{}", d)), "one"_a = line));
  }

  std::string one_by_one() const {
    return for_all(is_flat_ ? "State{0} total{0} = *first{0};\n" : "State& total = *first;\n") +
           each_row("for (int64_t l = 0; l < length; ++l)\n" + at("l", take_into_totals())) +
           (is_flat_ ? for_all("*first{0} = total{0};\n") : "");
  }

  /// The hardware sees no stream in lines that go side by side. So each trip asks for its share of
  /// a later group's elements, on the guess that one line follows another in memory.
  std::string prefetch_later_lines(int d, int width) const {
    constexpr int kGroupsAhead = 3;
    std::string code;
    for (std::uint32_t i : text_.operands)
      if (is_streamed(i))
        code += row_of(writer_, operands_, region_, i) +
                fmt::format("tk::prefetch<{0}>(a{1} + trip * {0});\n", width, i);
    if (code.empty()) return code;
    return fmt::format("if (!is_cached) {{\nconst int64_t p{} = line + {};\n{}}}\n", d,
                       kGroupsAhead * width, code);
  }

  /// Lanes are neighbours in dimension `d`. Each line gets the same bits as it does `one_by_one`.
  std::string side_by_side(int d, int width) const {
    const std::string taking = each_member({"lanes"}, [&](const Member& member) {
      return take_in_lane(member, lanes_of(member, width));
    });
    const std::string each = each_lane(std::to_string(width));
    const std::string trips = fmt::format(
        "for (int64_t trip = {}; trip < length; ++trip) {{\n{}{{\nconst int64_t p{} = line + l;\n"
        "InputChecker k{{context}};\n{}{}failures |= k.failures;\n{}}}\n}}\n",
        deals_tiles(d) ? "length & -tk::kLanes" : "0",
        prefetch_later_lines(d, width) + each_index(std::to_string(width)), d,
        index_at(writer_, region_, d, "line + l"), start_row(), at("trip", taking));
    return with_lanes(width, each, fmt::format("first[l * states.step[{}]]", d),
                      loops(lines_.reduced, (deals_tiles(d) ? in_tiles(d, width) : "") + trips));
  }

  /// Whether lanes that are neighbours in dimension `d` would load or store with a stride, and
  /// transposing would spare them that.
  bool deals_tiles(int d) const {
    const auto is_word = [](const Type& type) { return (type.is_float() || type.is_integer()); };
    const auto has_rows = [&](std::uint32_t i) {
      return operands_.known_step(i) == 1 && operands_.moves_along(i, d);
    };
    return !writer_.plan.reductions[lines_.reduction].can_fail &&
           std::ranges::all_of(input_types_, is_word, column_type) &&
           (use_.is_scan() ? target_ && has_rows(*target_) && is_word(steps_.result)
                           : std::ranges::any_of(text_.operands, has_rows));
  }

  /// Takes the rows of `width` lines as far as they have whole vectors, a strip at a time.
  std::string in_tiles(int d, int width) const {
    const Buffers inputs = buffers(kernel::kStrip);
    std::string strips, rows, tiles;
    std::vector<std::string> dealt;
    for (std::size_t i = 0; i < inputs_.size(); ++i) {
      strips += fmt::format("alignas(64) {} strips{}[{}][tk::kStrip];\n",
                            writer_.type(column_type(input_types_[i])), i, width);
      rows += fmt::format("auto* const in{0} = strips{0}[row];\n", i);
      tiles += fmt::format("const tk::Dealt tile{0}(strips{0}[group] + j, tk::kStrip);\n", i);
      dealt.push_back(fmt::format("tile{}.at(t, lane)", i));
    }
    std::string before, after, results, stores;
    if (target_) {
      const std::string type = writer_.type(steps_.result);
      (use_.form == Reduction::Form::exclusive_scan ? before : after) = fmt::format(
          "results[t][lane] = {};\n", call_step(writer_, lines_.reduction, "finalize", "state"));
      results = fmt::format("alignas(64) {} results[tk::kLanes][tk::kLanes];\n", type);
      stores = fmt::format(
          "{{\nconst int64_t p{0} = line + group;\n{1}tk::store_transposed(a{2} + start + j, "
          "view{2}.step[{0}], results);\n}}\n",
          d, row_of(writer_, operands_, region_, *target_), *target_);
    }
    const std::string steps = each_member({"lanes"}, [&](const Member& member) {
      const Lanes lanes = lanes_of(member, width);
      return lanes.get("lanes") + before + step(member, "accumulate", "state", dealt) + ";\n" +
             after + lanes.put("lanes");
    });
    return fmt::format(
        "for (int64_t start = 0; start + tk::kLanes <= length; start += tk::kStrip) {{\n"
        "const int64_t count = tk::min<int64_t>(tk::kStrip, length - start) & "
        "-tk::kLanes;\n{strips}"
        "#pragma GCC unroll 1\nfor (int64_t row = 0; row < {width}; ++row) {{\n"
        "const int64_t p{d} = line + row;\nInputChecker k{{context}};\n{index}{row}{rows}"
        "failures |= k.failures;\nif (!is_cached) {{\n{prefetches}}}\n{fill}}}\n"
        "for (int64_t j = 0; j < count; j += tk::kLanes)\n"
        "#pragma GCC unroll 2\nfor (int group = 0; group < {width}; group += tk::kLanes) "
        "{{\n{tiles}{results}"
        "#pragma GCC unroll 8\nfor (int t = 0; t < tk::kLanes; ++t)\n"
        "#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int lane = 0; lane < tk::kLanes; ++lane) "
        "{{\n"
        "const int l = group + lane;\n{steps}}}\n{stores}}}\n}}\n",
        "strips"_a = strips, "width"_a = width, "d"_a = d,
        "index"_a = index_at(writer_, region_, d, "line + row"), "row"_a = start_row(),
        "rows"_a = rows, "prefetches"_a = prefetch_next_strip(d, width),
        "fill"_a = along_strip("count", 1, inputs.stores), "tiles"_a = tiles, "results"_a = results,
        "steps"_a = steps, "stores"_a = stores);
  }

  /// The strip after next of the same row; or if that is past its end, of the next group's.
  std::string prefetch_next_strip(int d, int width) const {
    std::string code;
    for (std::uint32_t i : text_.operands)
      if (is_streamed(i))
        code += fmt::format(
            "if (length < tk::kStrip) tk::prefetch<tk::kStrip / 2>(a{0} + 2 * {1} * "
            "view{0}.step[{2}]);\n"
            "else tk::prefetch<tk::kStrip>(a{0} + start + tk::kStrip + (start + tk::kStrip < "
            "length ? 0 : {1} * view{0}.step[{2}] - length));\n",
            i, width, d);
    return code;
  }

  int width_of(const Member& member) const {
    return lanes_for_line(writer_.program.source, member.steps);
  }

  /// Takes strips of `count` elements, from where the strips of `wider` have ended. A member with
  /// more lanes than that uses only its first vector.
  std::string strips_in_lanes(int wider, int count) const {
    SharedCounts shared;
    bool is_by_vectors = false;
    const std::string taking = each_member({"lanes"}, [&](const Member& member) {
      const int width = width_of(member), used = width <= count ? width : kernel::kLanes;
      const Lanes lanes = lanes_of(member, width);
      // Once only the first vector has taken some, the counts differ.
      if (used == count)
        return take_in_lane(
            member, lanes,
            wider == 0 && lines_.reduced.size() == 1 ? shared.add(member, lanes) : "");
      is_by_vectors = true;
      return fmt::format(
          "const int64_t own = ((l - lane) & {}) + lane;\n{{\nconst int64_t l = own;\n{}}}\n",
          used - 1, take_in_lane(member, lanes));
    });
    const std::string size = std::to_string(count);
    const int vectors = std::max(4, count / 4);
    return fmt::format(
        "{{\n{4}for (int64_t start = tk::max(length & -{0}, wanted.begin & -{1}), end = "
        "tk::min(length & -{1}, wanted.end); "
        "start < end; start += {1}) {{\nif (!is_cached) {{\n{2}}}\n{3}{5}}}\n}}\n",
        wider, count, prefetches(size),
        is_by_vectors ? recalling(size, each_by_vectors(size, vectors, taking))
                      : along_strip(size, vectors, taking),
        shared.first, shared.next);
  }

  /// A row goes into all of a member's lanes while it can, then into its first vector, and then one
  /// by one.
  std::string along_in_lanes() const {
    std::set<int, std::greater<>> counts{kernel::kLanes};
    std::string code = for_all("State{0} total{0} = *first{0};\n");
    for (const Member& member : members_) {
      counts.insert(width_of(member));
      code += declare_lanes(member, width_of(member));
    }
    std::string row = fmt::format("const auto wanted = {};\n", wanted());
    for (int wider = 0; const int count : counts)
      row += strips_in_lanes(std::exchange(wider, count), count);
    row += "for (int64_t start = length & -tk::kLanes; start < length; ++start)\n" +
           at("start", take_into_totals());
    const auto with_all_lanes = [&](std::string (Lanes::*work)() const) {
      return each_member({"lanes", "total"}, [&](const Member& member) {
        return "tk::Checked k{context};\n" + (lanes_of(member, width_of(member)).*work)();
      });
    };
    return code + with_all_lanes(&Lanes::open) + each_row(row) +
           with_all_lanes(&Lanes::close_by_halves) + for_all("*first{0} = total{0};\n");
  }

  std::string along_long_line() const {
    if (is_flat_ && steps_.commutative) return along_in_lanes();
    const bool picks =
        !is_flat_ && !sifting_test(steps_) && !updates_densely(writer_.program.source, steps_);
    return picks && has_scalar_inputs() ? along_in_strips() : along_in_columns();
  }

  bool has_scalar_inputs() const {
    return std::ranges::all_of(
        steps_.inputs, [&](VariableId input) { return writer_.type_of(input).is_scalar(); });
  }

  /// Opens a loop over the `start`s of the row's pieces of that size in which the mask may be true.
  std::string each_wanted_piece(std::size_t size) const {
    return fmt::format(
        "const auto part = {0};\n"
        "for (int64_t start = part.begin / {1} * {1}; start < part.end; start += {1}) {{\n",
        wanted(), size);
  }

  /// As with a kernel::Taker, a strip's steps overlap the next one's vector work.
  std::string along_in_strips() const {
    const Buffers inputs = buffers(kernel::kStrip);
    return each_row(each_wanted_piece(kernel::kStrip) +
                    "uint64_t wanted = 0;\n"
                    "const int64_t count = tk::min<int64_t>(tk::kStrip, length - start);\n" +
                    prefetches("tk::kStrip") + inputs.declarations +
                    along_strip("count", 1, inputs.stores) + each_kept() +
                    take(members_[0], "*first", inputs.at_lane) + "}\n}\n");
  }

  /// The reducer knows how best to take a column of elements in order.
  std::string along_in_columns() const {
    constexpr std::size_t kColumnBytes = 16 << 10;
    std::size_t bytes = 1;
    for (VariableId input : steps_.inputs) bytes += size_of(column_type(writer_.type_of(input)));
    const std::size_t most = std::clamp<std::size_t>(kColumnBytes / bytes / 64 * 64, 1, 2048);
    const Buffers inputs = buffers(most);
    std::string addresses;
    for (std::size_t i = 0; i < steps_.inputs.size(); ++i)
      addresses += fmt::format("(const char*)in{}, ", i);
    return fmt::format("{}const char* const inputs[] = {{{}nullptr}};\n", inputs.declarations,
                       addresses) +
           each_row(
               each_wanted_piece(most) +
               fmt::format(
                   "const int64_t count = tk::min<int64_t>({0}, length - start);\n{1}"
                   "tessel_reducer_{2}.accumulate(context, (char*)first, inputs, count);\n}}\n",
                   most, recalling("count", each_index("count") + at("start + l", inputs.stores)),
                   lines_.reduction.value));
  }

  Writer& writer_;
  const Region& region_;
  const Operands& operands_;
  const Lines& lines_;
  const Reduction& use_;
  const tree::Reduction& steps_;
  NestText text_;
  std::optional<std::uint32_t> target_;
  int last_;
  bool is_flat_, may_do_harm_ = false;
  // Only those whose states are flat, and that are no scans, have company. What all must agree on
  // is asked of the first.
  std::vector<Member> members_;
  std::vector<std::string> inputs_;
  std::vector<Type> input_types_;
};

}  // namespace

void write_lines(Writer& writer, const Sweep& sweep, plan::Sweep& out) {
  const Program& program = writer.program;
  const Lines& lines = std::get<Lines>(sweep.tasks[0].work);
  const Reduction& use = program.reductions[lines.reduction];
  std::vector<Task> tasks = sweep.tasks;
  std::vector<Expr> indices;
  for (int d = 0; d < sweep.region.rank(); ++d)
    indices.push_back(variable(program, program.indices[d]));
  const Expr stored = use.is_scan() ? element(program, use.target, indices, use.span) : Expr();
  if (use.is_scan()) tasks.push_back({Store{stored, zero(stored.type)}});
  const Operands operands(writer, sweep.region, tasks, out);

  std::vector<plan::Action>& actions = out.stages.emplace_back().actions;
  const auto add_loop = [&](const std::vector<Task>& members) {
    const loops::Pipeline pipeline =
        loops::pipeline_for(program, {.region = sweep.region, .tasks = members});
    const loops::Nest& nest = pipeline.stages[0].nests[0];
    const auto kernel = [&](std::optional<std::uint32_t> target) {
      return LineWriter(writer, sweep.region, operands, members,
                        spell(writer, sweep.region, operands, pipeline, nest), target)
          .write();
    };
    const auto& first = std::get<Lines>(members[0].work);
    plan::Lines action{first.reduction, use.target,          first.kept,
                       first.reduced,   first.element_bytes, kernel(std::nullopt)};
    action.joint_bytes = use.joint_bytes;
    if (use.is_scan()) action.scan = kernel(operands.find(stored).operand);
    writer.note_loop(nest);
    const auto has_failing_input = [&](const Task& member) {
      return std::ranges::any_of(std::get<Lines>(member.work).inputs, [&](const Expr& input) {
        return writer.effects.of(input).can_fail;
      });
    };
    if (std::ranges::any_of(members, has_failing_input))
      action.check = write_loop_nest(writer, sweep.region, operands, pipeline, nest);
    for (const Task& member : members) {
      action.reduction = std::get<Lines>(member.work).reduction;
      action.target = program.reductions[action.reduction].target;
      out.can_fail |= action.check || writer.plan.reductions[action.reduction].can_fail;
      actions.emplace_back(action);
    }
  };
  std::vector<Task> members = sweep.tasks;
  for (Lines::Inner& inner : std::get<Lines>(members[0].work).inners) inner.inputs.clear();
  add_loop(members);

  std::vector<int> all(sweep.region.rank());
  std::iota(all.begin(), all.end(), 0);
  const auto outer = all.end() - lines.kept.size() - lines.reduced.size();
  for (const Lines::Inner& inner : lines.inners)
    add_loop({{Lines{inner.reduction, inner.inputs, {outer, all.end()}, {all.begin(), outer}},
               {},
               sweep.tasks[0].span}});
}

}  // namespace tessel::emit
