// A reduction's steps become the functions `identityN`, `accumulateN` and so on. How a column of
// elements reaches `accumulateN` depends on what the steps do:
//
//   a few scalars, commutative   element i goes to lane i % 8
//   one test guards the step     the test runs on whole vectors, and most are skipped
//   a few scalars, ordered       each lane takes an eighth of the column, and they combine in order
//   anything else                one by one, and if no step can fail, strip by strip as the
//                                columns are filled (kernel::Taker)

#include "compiler/emit/reducers.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/emit/keyed_loop.h"
#include "compiler/emit/loops_in_lanes.h"
#include "compiler/ir/columns.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/reduction_traits.h"

namespace tessel::emit {
namespace {

using namespace fmt::literals;

const tree::Reduction& declaration_of(const Program& program, ReductionId id) {
  return program.source.reductions[program.reductions[id].declaration];
}

std::vector<VariableId> with_globals(Writer& writer, tree::ReductionId id,
                                     std::vector<VariableId> own) {
  const auto& globals = writer.effects.of(id).variables.read;
  own.insert(own.end(), globals.begin(), globals.end());
  return own;
}

/// The start of `accumulate`, which returns the outcome of its sifting test.
tree::Block trial_of(const tree::Reduction& reduction) {
  tree::Block trial(reduction.accumulate.begin(), reduction.accumulate.end() - 1);
  trial.push_back({tree::Return{sifting_test(reduction)->condition}});
  return trial;
}

/// What selects this part of the variable in C++, if it is always the same part.
std::optional<std::string> path_from(VariableId whole, const Expr& part) {
  if (is_variable(part, whole)) return "";
  if (part.op != Op::field && part.op != Op::small_element) return std::nullopt;
  const auto outer = path_from(whole, part.operands[0]);
  if (!outer) return std::nullopt;
  if (part.op == Op::field) return fmt::format("{}.f{}", *outer, part.id);
  Expr subscript = part.operands[1];
  rewrite(subscript, fold_constants);
  const auto at = constant_of(subscript);
  return at ? std::optional(fmt::format("{}.at[{}]", *outer, *at)) : std::nullopt;
}

void write_steps(Writer& writer, tree::ReductionId id) {
  const tree::Reduction& reduction = writer.program.source.reductions[id];
  const std::string state = writer.type(writer.type_of(reduction.state));
  const std::string self = fmt::format("{}& __restrict {}", state, Writer::name(reduction.state));
  const std::string inputs = writer.parameters(reduction.inputs);
  auto define = [&](const std::string& result, const char* step, const std::string& parameters,
                    const std::string& body) {
    writer.define(
        step + std::to_string(id.value),
        fmt::format("// {}\ntemplate <class K> [[gnu::always_inline]] static inline {} {}{}(K& k, "
                    "{}{}) {{\n{}}}\n",
                    reduction.name, result, step, id.value, parameters,
                    writer.parameters(with_globals(writer, id, reduction.parameters)), body));
  };
  define("void", "identity", self,
         fmt::format("__builtin_memset(&{0}, 0, sizeof {0});\n", Writer::name(reduction.state)) +
             writer.block(reduction.identity, ""));
  define("void", "accumulate", self + inputs,
         has_flat_state(writer.program.source, reduction)
             ? straight_block(writer, reduction.accumulate)
             : writer.block(reduction.accumulate, ""));
  define("void", "combine", self + writer.parameters({reduction.right}),
         writer.block(reduction.combine, ""));
  // `finalize` may change the state, but a scan goes on using it.
  const bool changes_state =
      writer.effects.of(reduction.finalize).variables.written.contains(reduction.state);
  define(writer.type(reduction.result), "finalize",
         fmt::format(changes_state ? fmt::runtime("{} {}") : fmt::runtime("const {}& {}"), state,
                     Writer::name(reduction.state)),
         writer.block(reduction.finalize, "{}") + "return {};\n");
  const auto is_keyed = [&](const Reduction& use) {
    return use.declaration == id && use.form == Reduction::Form::keyed;
  };
  // Where elements go one by one, a branch on their values would be mispredicted. One that also
  // asks the state, as `x > best` does, nearly always goes one way.
  const auto is_erratic = [&](const Expr& condition) {
    return uses(condition, reduction.inputs) && !uses(condition, {&reduction.state, 1});
  };
  if (std::ranges::any_of(writer.program.reductions, is_keyed))
    define("void", "accumulate_alone", self + inputs,
           writer.block_with_blends(reduction.accumulate, is_erratic));
  if (std::ranges::any_of(writer.program.reductions, is_keyed) &&
      only_counts(writer.program.source, reduction))
    define("void", "count", "uint32_t* __restrict counts" + inputs,
           writer.block_with_counts(reduction.accumulate, reduction.state));
  if (!sifting_test(reduction)) return;
  // Elements are tried ahead of their turn, on a state that they might never have met.
  const tree::Block trial = trial_of(reduction);
  define("bool", "wanted", "const " + self + inputs,
         writer.effects.of(trial).may_do_harm() ? "return true;\n" : writer.block(trial, "true"));
}

class ReducerWriter {
 public:
  ReducerWriter(Writer& writer, ReductionId id)
      : writer_(writer),
        id_(id),
        use_(writer.program.reductions[id]),
        reduction_(declaration_of(writer.program, id)),
        flat_(has_flat_state(writer.program.source, reduction_)) {}

  plan::Reduction write() {
    plan::Reduction info = describe();
    add("identity", "char* states, int64_t count",
        flat_ ? "State first;\n" + step("identity", "first") +
                    each(writer_.copy("((State*)states)[i]", "first",
                                      writer_.type_of(reduction_.state)))
              : each(step("identity", "((State*)states)[i]")));
    add("combine", "char* left, const char* right, int64_t count",
        each(step("combine", "((State*)left)[i], ((const State*)right)[i]")));
    add("finalize", "const char* states, char* results, int64_t count",
        each(finalize("((const State*)states)[i]")));
    if (needs_columns())
      add("accumulate", "char* states, Inputs inputs, int64_t count", columns() + accumulate());
    if (runs_in_lanes(writer_.program, id_)) add_lanes(info);
    if (is_sifted(writer_.program, id_)) add_single_lane(info);
    if (use_.form == Reduction::Form::keyed) add_keyed();
    if (use_.form != Reduction::Form::whole)
      add("combine_at", "char* left, const uint16_t* slots, const char* right, int64_t count",
          each(step("combine", "((State*)left)[slots[i]], ((const State*)right)[i]")));
    if (!info.can_fail && !use_.at_owners) add_taker(info);

    writer_.add_piece(
        fmt::format("tessel_reducer_{}", id_.value),
        fmt::format("// {0}\nnamespace reducer{1} {{\nusing Inputs = tk::Reducer::Inputs;\nusing "
                    "State = {2};\n"
                    "{3}}}\nextern \"C\" const tk::Reducer tessel_reducer_{1} = {{\n{4}}};\n",
                    reduction_.name, id_.value, writer_.type(writer_.type_of(reduction_.state)),
                    functions_, members_));
    return info;
  }

 private:
  /// Whether some loop leaves it elements to take into one state.
  bool needs_columns() const {
    if (use_.form == Reduction::Form::keyed) return !use_.strands.empty();
    if (std::ranges::count(writer_.program.reductions, id_, &Reduction::at_owners)) return true;
    return use_.form != Reduction::Form::part && !is_sifted(writer_.program, id_) &&
           !(flat_ && reduction_.commutative);
  }

  plan::Reduction describe() const {
    plan::Reduction info{.name = reduction_.name,
                         .commutative = reduction_.commutative,
                         .state_bytes = size_of(writer_.type_of(reduction_.state)),
                         .result_bytes = size_of(reduction_.result)};
    if (use_.form == Reduction::Form::whole) info.result = writer_.slot(use_.result);
    for (VariableId input : reduction_.inputs)
      info.input_bytes.push_back(size_of(column_type(writer_.type_of(input))));
    info.exact = is_exact(writer_.program.source, reduction_);
    info.result_is_state = gives_its_state(writer_.program.source, reduction_);
    info.can_fail = writer_.effects.of(use_.declaration).can_fail;
    info.strands = use_.strands;
    if ((info.at_owners = use_.at_owners))
      info.can_fail =
          writer_.effects.of(writer_.program.reductions[*use_.at_owners].declaration).can_fail;
    info.span = use_.span;
    return info;
  }

  void add(const char* name, const char* parameters, const std::string& body) {
    const auto needed = with_globals(writer_, use_.declaration, use_.parameters);
    functions_ += fmt::format(
        "static void {}(const tk::Context* context, {}) {{\ntk::Checked k{{context}};\n{}{}}}\n",
        name, parameters, writer_.load({needed.begin(), needed.end()}), body);
    members_ += fmt::format(".{0} = reducer{1}::{0},\n", name, id_.value);
  }

  std::string step(const char* name, const std::string& arguments) const {
    return call_step(writer_, id_, name, arguments) + ";\n";
  }
  std::string finalize(const std::string& state) const {
    if (flat_ && size_of(reduction_.result) <= size_of(writer_.type_of(reduction_.state)))
      return writer_.copy(fmt::format("(({}*)results)[i]", writer_.type(reduction_.result)),
                          call_step(writer_, id_, "finalize", state), reduction_.result);
    return fmt::format("new (tk::Destination{{results + i * sizeof({0})}}) {0}({1});\n",
                       writer_.type(reduction_.result), call_step(writer_, id_, "finalize", state));
  }
  static std::string each(const std::string& body) {
    return "for (int64_t i = 0; i < count; ++i) {\n" + body + "}\n";
  }

  std::string columns() const {
    std::string code;
    for (std::size_t i = 0; i < reduction_.inputs.size(); ++i)
      code += fmt::format("const {0}* __restrict in{1} = (const {0}*)inputs[{1}];\n",
                          writer_.type(column_type(writer_.type_of(reduction_.inputs[i]))), i);
    return code;
  }
  std::string inputs(const std::string& at) const {
    std::string code;
    for (std::size_t i = 0; i < reduction_.inputs.size(); ++i)
      code += fmt::format(writer_.type_of(reduction_.inputs[i]) == Type::boolean() && !flat_
                              ? fmt::runtime(", tk::as_flag(in{}[{}])")
                              : fmt::runtime(", in{}[{}]"),
                          i, at);
    return code;
  }

  /// Declares `total` so that its largest field starts on a cache line. Otherwise every vector that
  /// is stored to it would straddle two.
  static std::string aligned_copy(const Type& state) {
    const auto largest =
        std::ranges::max_element(state.fields, {}, [](const Type& t) { return size_of(t); });
    return fmt::format(
        "struct alignas(64) {{\nchar padding[{}];\nState state;\n}} local;\n"
        "State& total = local.state = *(State*)states;\n",
        64 - offset_of(state, largest - state.fields.begin()) % 64);
  }

  std::string accumulate() const {
    const std::string rest = "for (; i < count; ++i) " + step("accumulate", "total" + inputs("i"));
    constexpr std::size_t kLargestDealt = 128, kLargestCopied = 16 << 10;
    const Type& state = writer_.type_of(reduction_.state);
    if (!flat_ && size_of(state) <= kLargestCopied &&
        updates_densely(writer_.program.source, reduction_))
      return aligned_copy(state) + "int64_t i = 0;\n" + rest + "*(State*)states = total;\n";
    const auto is_large = [&](VariableId input) {
      return size_of(writer_.type_of(input)) > kLargestDealt;
    };
    if (!flat_ || sifting_test(reduction_) || std::ranges::any_of(reduction_.inputs, is_large))
      return "State& total = *(State*)states;\nint64_t i = 0;\n" + sift() + skip_masked() +
             (updates_little() ? "#pragma GCC unroll 4\n" : "") + rest;
    const Lanes lanes(writer_, id_);
    return fmt::format(
        "State total = *(State*)states;\nint64_t i = 0;\n"
        "if (count >= 8 * tk::kLanes) {{\n{type} lanes;\n{{\n{open}}}\n{fill}{close}}}\n"
        "{rest}*(State*)states = total;\n",
        "type"_a = writer_.type(lanes.type()), "open"_a = lanes.open(), "close"_a = lanes.close(0),
        "fill"_a = deal_shares(lanes), "rest"_a = rest);
  }

  static std::string each_lane(const std::string& body) {
    return "#pragma GCC ivdep\n#pragma GCC unroll 1\nfor (int l = 0; l < tk::kLanes; ++l) " + body;
  }

  /// Elements come to the lanes in square tiles, since a transpose is far cheaper than gathers.
  std::string deal_shares(const Lanes& lanes) const {
    std::string tiles, dealt;
    for (std::size_t i = 0; i < reduction_.inputs.size(); ++i) {
      tiles += fmt::format("const tk::Dealt tile{0}(in{0} + j, share);\n", i);
      dealt += fmt::format(", tile{}.at(t, l)", i);
    }
    return fmt::format(
        "const int64_t share = count / tk::kLanes;\nint64_t j = 0;\n"
        "for (; j + tk::kLanes <= share; j += tk::kLanes) {{\n{}"
        "#pragma GCC unroll 1\nfor (int t = 0; t < tk::kLanes; ++t)\n{}}}\n"
        "for (; j < share; ++j)\n{}i = share * tk::kLanes;\n",
        tiles, each_lane(lanes.accumulate("lanes", dealt)),
        each_lane(lanes.accumulate("lanes", inputs("l * share + j"))));
  }

  std::string skip_masked() const {
    const auto mask = mask_of(reduction_);
    if (!mask) return "";
    return fmt::format(
        "for (; i + tk::kStrip <= count; i += tk::kStrip) {{\nconst int64_t first = "
        "i;\n{}{}}}\n}}\n",
        each_kept(*mask), step("accumulate", "total" + inputs("i")));
  }

  /// Opens a loop over the elements that the mask keeps, of the strip from `first` on.
  static std::string each_kept(std::size_t mask) {
    return fmt::format(
        "for (uint64_t left = tk::bits_of(in{} + first); left != 0; left &= left - 1) {{\n"
        "const int64_t i = first + __builtin_ctzll(left);\n",
        mask);
  }

  /// If no element of a chunk passes the test then none changes the state, so all can be skipped.
  std::string sift() const {
    if (!sifting_test(reduction_)) return "";
    return fmt::format(
        "for (constexpr int kChunk = 32; i + kChunk <= count; i += kChunk) {{\n"
        "int64_t any = 0;\n{{\ntk::Speculative k{{context}};\n#pragma GCC unroll 1\n"
        "for (int l = 0; l < kChunk; ++l) any |= {};\nany |= k.failures;\n}}\n"
        "if (any)\n#pragma GCC unroll 1\nfor (int l = 0; l < kChunk; ++l) {}}}\n",
        call_step(writer_, id_, "wanted", "total" + inputs("i + l")),
        step("accumulate", "total" + inputs("i + l")));
  }

  void add_lanes(plan::Reduction& info) {
    const Lanes lanes(writer_, id_, use_.lanes);
    info.lanes_bytes = size_of(lanes.type());
    const std::string named =
        fmt::format("auto& lanes = tk::at<{}>(memory);\n", writer_.type(lanes.type()));
    add("open_lanes", "char* memory", named + lanes.open());
    add("close_lanes", "const char* memory, char* states",
        fmt::format("{}State total;\n{{\nconst int l = 0;\n{}total = state;\n}}\n{}"
                    "*(State*)states = total;\n",
                    named, lanes.get("lanes"), lanes.close(1)));
  }

  /// The runtime keeps a sifted state as it would keep lanes.
  void add_single_lane(plan::Reduction& info) {
    info.lanes_bytes = info.state_bytes;
    add("open_lanes", "char* memory", step("identity", "*(State*)memory"));
    add("close_lanes", "const char* memory, char* states",
        "*(State*)states = *(const State*)memory;\n");
  }

  /// Takes the elements from `i` to `end`. While the key stays the same its state is in registers,
  /// which changes no bit. `on_new_key` comes before that is loaded.
  std::string take_segments(const std::string& on_new_key) const {
    return fmt::format(
        "while (i < end) {{\nconst uint64_t slot = slots[i];\n{}State state = "
        "((State*)states)[slot];\n"
        "do {{\n{}}} while (++i < end && uint64_t(slots[i]) == slot);\n((State*)states)[slot] = "
        "state;\n}}\n",
        on_new_key, step("accumulate_alone", "state" + inputs("i")));
  }

  /// Neighbours often have one key, as a row's elements or sorted data do. One by one, each would
  /// wait for the one before. So a long run goes into lanes, and meets the key's state once.
  std::string take_by_key() const {
    const std::string unless_ready = make_ready(writer_, id_, "slot");
    std::string one_by_one = fmt::format(
        "#pragma GCC unroll {}\nfor (; i < end; ++i) {{\nconst uint64_t slot = slots[i];\n{}{}}}\n",
        flat_ ? 4 : 1, unless_ready, take_at(writer_, id_, "slot", inputs("i")));
    if (const auto mask = mask_of(reduction_))
      one_by_one = fmt::format(
          "for (; i + tk::kStrip <= end; i += tk::kStrip) {{\nconst int64_t first = i;\n"
          "{}const uint64_t slot = slots[i];\n{}{}}}\n}}\n{}",
          each_kept(*mask), unless_ready, take_at(writer_, id_, "slot", inputs("i")), one_by_one);
    else if (flat_)
      one_by_one.insert(0, "if (end - i >= tk::kStrip && tk::has_segments(slots + i))\n" +
                               take_segments(unless_ready));
    if (!takes_runs(writer_.program, id_))
      return "int64_t i = 0;\nconst int64_t end = count;\n" + one_by_one;
    const Lanes lanes(writer_, id_);
    return fmt::format(
        "for (int64_t i = 0; i < count;) {{\n"
        "const int64_t run = tk::length_of_run<{least}>(slots + i, count - i), end = "
        "tk::min<int64_t>(i + tk::kStrip, count);\n"
        "if (run == 0) {{\n{one_by_one}continue;\n}}\nconst uint64_t slot = slots[i];\n{ready}"
        "State& total = ((State*)states)[slot];\n{type} lanes;\n{{\n{open}}}\n"
        "for (const int64_t stop = i + run; i < stop; i += tk::kLanes)\n{fill}{close}}}\n",
        "least"_a = shortest_line_for_lanes(writer_.program.source, reduction_),
        "one_by_one"_a = one_by_one, "ready"_a = unless_ready,
        "type"_a = writer_.type(lanes.type()), "open"_a = lanes.open(),
        "fill"_a = each_lane(lanes.accumulate("lanes", inputs("i + l"))),
        "close"_a = lanes.close_by_halves());
  }

  void add_taker(plan::Reduction& info) {
    const bool is_keyed = use_.form == Reduction::Form::keyed && use_.strands.empty();
    if (!is_keyed && (use_.form != Reduction::Form::whole || flat_ || sifting_test(reduction_) ||
                      updates_densely(writer_.program.source, reduction_)))
      return;
    info.only_counts = is_keyed && only_counts(writer_.program.source, reduction_);
    const std::string take = is_keyed ? take_or_count(writer_, id_, "slots[i]", inputs("i"))
                                      : step("accumulate", "*(State*)states" + inputs("i"));
    const auto mask = mask_of(reduction_);
    const std::string segments =
        is_keyed && flat_ && !mask && !info.only_counts
            ? fmt::format(
                  "if (tk::has_segments(slots + first)) {{\nint64_t i = first;\nconst int64_t end "
                  "= first + tk::kStrip;\n{}}} else\n",
                  take_segments(""))
            : "";
    const std::string each_element =
        mask ? each_kept(*mask)
             : segments + fmt::format(
                              "#pragma GCC unroll {}\nfor (int64_t j = 0; j < tk::kStrip; ++j) {{\n"
                              "const int64_t i = first + j;\n",
                              updates_little() ? 8
                              : flat_          ? 4
                                               : 1);
    add("take_strips", "tk::Taker* taker, int64_t filled",
        fmt::format(
            "char* const states = taker->states;\n"
            "uint32_t* const counts = taker->counts;\n"
            "const int64_t* const slots = taker->slots;\n"
            "const Inputs inputs = taker->inputs;\n{}"
            "int64_t first = taker->taken;\n"
            "for (; first + tk::kStrip <= filled{}; first += tk::kStrip)\n"
            "{}{}}}\ntaker->taken = first;\n",
            columns(),
            takes_runs(writer_.program, id_) && !mask ? " && !tk::may_be_run(slots + first)" : "",
            each_element, take));
  }

  bool updates_little() const {
    return reduction_.accumulate.size() <= 2 && !sifting_test(reduction_);
  }

  void add_keyed() {
    add("accumulate_at", "char* states, const int64_t* slots, Inputs inputs, int64_t count",
        columns() + each(take_at(writer_, id_, "slots[i]", inputs("i"))));
    add("accumulate_by_key",
        "char* states, const int64_t* slots, char* ready, Inputs inputs, int64_t count",
        columns() + take_by_key());
  }

  Writer& writer_;
  ReductionId id_;
  const Reduction& use_;
  const tree::Reduction& reduction_;
  bool flat_;
  std::string functions_, members_;
};

}  // namespace

std::string call_step(Writer& writer, ReductionId id, const char* step,
                      const std::string& arguments) {
  const Reduction& use = writer.program.reductions[id];
  return fmt::format("{}{}(k, {}{})", step, use.declaration.value, arguments,
                     Writer::arguments(with_globals(writer, use.declaration, use.parameters)));
}

void write_reducers(Writer& writer) {
  std::set<tree::ReductionId> written;
  for (ReductionId id : writer.program.reductions.ids()) {
    const tree::ReductionId declaration = writer.program.reductions[id].declaration;
    if (written.insert(declaration).second) write_steps(writer, declaration);
    writer.plan.reductions.add(ReducerWriter(writer, id).write());
  }
}

Lanes::Lanes(Writer& writer, ReductionId id, int width)
    : Lanes(writer, id, width,
            scalars_of(writer.type_of(declaration_of(writer.program, id).state))) {}

Lanes::Lanes(Writer& writer, ReductionId id, int width, const Scalars& scalars)
    : writer_(writer), id_(id), width_(width) {
  for (const auto& [path, type] : scalars) {
    type_.fields.push_back(Type::small(column_type(type), width));
    paths_.push_back("state" + path);
  }
}

std::optional<Lanes> Lanes::tested(Writer& writer, ReductionId id, int width) {
  constexpr std::size_t kMostBytes = 32;
  const tree::Reduction& reduction = declaration_of(writer.program, id);
  if (!sifting_test(reduction) || writer.effects.of(trial_of(reduction)).may_do_harm())
    return std::nullopt;
  Scalars scalars;
  std::size_t bytes = 0;
  const auto search = [&](const auto& self, const Expr& expr) -> void {
    const auto path = path_from(reduction.state, expr);
    for (const Expr& operand : path ? std::span<const Expr>() : expr.operands) self(self, operand);
    if (!path) return;
    if (size_of(expr.type) > kMostBytes) bytes += size_of(expr.type);
    for (const auto& [rest, type] : bytes > kMostBytes ? Scalars() : scalars_of(expr.type))
      if (!std::ranges::count(scalars, *path + rest, &Scalars::value_type::first))
        bytes += size_of(scalars.emplace_back(*path + rest, type).second);
  };
  for (const tree::Stmt& stmt : trial_of(reduction))
    for_each_expression(stmt, [&](const Expr& expr) { search(search, expr); });
  if (bytes > kMostBytes || scalars.empty()) return std::nullopt;
  return Lanes(writer, id, width, scalars);
}

std::string Lanes::get(const std::string& lanes) const {
  std::string code =
      writer_.type(writer_.type_of(declaration_of(writer_.program, id_).state)) + " state;\n";
  for (std::size_t i = 0; i < paths_.size(); ++i)
    code += fmt::format("{} = {}.f{}.at[l];\n", paths_[i], lanes, i);
  return code;
}

std::string Lanes::put(const std::string& lanes) const {
  std::string code;
  for (std::size_t i = 0; i < paths_.size(); ++i)
    code += fmt::format("{}.f{}.at[l] = {};\n", lanes, i, paths_[i]);
  return code;
}

std::string Lanes::accumulate(const std::string& lanes, const std::string& inputs) const {
  return fmt::format("{{\n{}{};\n{}}}\n", get(lanes),
                     call_step(writer_, id_, "accumulate", "state" + inputs), put(lanes));
}

std::string Lanes::open() const {
  return fmt::format("State state;\n{};\nfor (int l = 0; l < {}; ++l) {{\n{}}}\n",
                     call_step(writer_, id_, "identity", "state"), width_, put("lanes"));
}

std::string Lanes::close(int first_lane) const {
  return fmt::format("#pragma GCC unroll 1\nfor (int l = {}; l < {}; ++l) {{\n{}{};\n}}\n",
                     first_lane, width_, get("lanes"),
                     call_step(writer_, id_, "combine", "total, state"));
}

std::string Lanes::close_by_halves() const {
  std::string code;
  for (int half = width_ / 2; half > 0; half /= 2)
    code += fmt::format(
        "#pragma GCC ivdep\n#pragma GCC unroll {4}\nfor (int l = 0; l < {0}; ++l) {{\n"
        "const State right = [&](int l) {{\n{1}return state;\n}}(l + {0});\n{1}{2};\n{3}}}\n",
        half, get("lanes"), call_step(writer_, id_, "combine", "state, right"), put("lanes"),
        std::max(1, half / 4));
  return code + fmt::format("{{\nconst int l = 0;\n{}{};\n}}\n", get("lanes"),
                            call_step(writer_, id_, "combine", "total, state"));
}

std::optional<Lanes::Count> Lanes::count() const {
  const tree::Assign* const counting = counting_statement(declaration_of(writer_.program, id_));
  if (counting == nullptr) return std::nullopt;
  const std::string field = fmt::format(".f{}", counting->target.id);
  const auto path = std::ranges::find(paths_, "state" + field);
  if (path == paths_.end()) return std::nullopt;
  return Count{field, fmt::format(".f{}", path - paths_.begin()),
               writer_.expression(counting->value.operands[1])};
}

std::string Lanes::take_turns(const std::string& lanes) const {
  std::string code;
  for (std::size_t i = 0; i < paths_.size(); ++i)
    code += fmt::format(
        "{{\nauto& at = {}.f{}.at;\nconst auto own = at[l];\nat[l] = at[l + tk::kLanes];\n"
        "at[l + tk::kLanes] = own;\n}}\n",
        lanes, i);
  return code;
}

Sifter::Sifter(Writer& writer, ReductionId id, const std::string& state,
               const std::vector<std::string>& inputs) {
  const tree::Reduction& reduction = declaration_of(writer.program, id);
  type = writer.type_of(reduction.state);
  std::string arguments = state, held = state;
  before = fmt::format("alignas(64) int64_t {}_wanted[tk::kLanes] = {{}};\n", state);
  for (std::size_t i = 0; i < inputs.size(); ++i) {
    const std::string name = fmt::format("{}_held{}", state, i);
    before += fmt::format("alignas(64) {} {}[tk::kLanes];\n",
                          writer.type(column_type(writer.type_of(reduction.inputs[i]))), name);
    test += fmt::format("{}[l] = {};\n", name, inputs[i]);
    // Only this copy is indexed as the program runs, so the first can stay in a register.
    before_taking += fmt::format(
        "decltype({0}) {0}_copy;\n__builtin_memcpy({0}_copy, {0}, sizeof {0});\n", name);
    arguments += ", " + inputs[i];
    held += fmt::format(", {}_copy[l]", name);
  }
  test += fmt::format(
      "{{\ntk::Speculative k{{context}};\nconst bool wanted = {};\n{}_wanted[l] = -int64_t(wanted) "
      "| "
      "k.failures;\n}}\n",
      call_step(writer, id, "wanted", arguments), state);
  any = fmt::format("tk::any_lane({}_wanted)", state);
  take = call_step(writer, id, "accumulate", held) + ";\n";
}

}  // namespace tessel::emit
