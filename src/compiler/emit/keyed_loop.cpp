// Where keys come in any order, each element goes straight to its state, which it first sets up
// unless all are. Where they are sorted, a state is looked at only when the key changes, and stays
// in registers meanwhile. No form changes a bit, since all leave a strip that may be a run to the
// reducer, which takes it from the columns. Consecutive keys have no runs, and a form of their own.
#include "compiler/emit/keyed_loop.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/emit/reducers.h"
#include "compiler/ir/reduction_traits.h"

namespace tessel::emit {
namespace {

using namespace fmt::literals;

const tree::Reduction& steps_of(const Program& program, ReductionId id) {
  return program.source.reductions[program.reductions[id].declaration];
}

/// Code in which `State`, `states`, `ready` and `counts` are those of a step.
std::string in_scope_of(Writer& writer, std::size_t number, const KeyedText::Step& step,
                        const std::string& code) {
  return fmt::format(
      "{{\nusing State = {1};\nchar* const states = taker{0}.states;\nchar* const ready = "
      "taker{0}.ready;\n"
      "uint32_t* const counts = taker{0}.counts;\n{2}}}\n",
      number, writer.type(writer.type_of(steps_of(writer.program, step.reduction).state)), code);
}

/// Declares `keyN(x)`. `or_failure` may turn it into -1.
std::string key_function(std::size_t number, const KeyedText::Step& step, const std::string& index,
                         const char* or_failure = "") {
  return fmt::format(
      "const auto key{} = [&](int64_t x) {{\ntk::Speculative k{{context}};\n{}{}return "
      "{}{};\n}};\n",
      number, index, step.for_key, step.key, or_failure);
}

std::string take_once_ready(Writer& writer, std::size_t number, const KeyedText::Step& step) {
  return in_scope_of(writer, number, step,
                     make_ready(writer, step.reduction, step.key) +
                         take_at(writer, step.reduction, step.key, step.inputs));
}

/// A flat state stays in registers for as long as its key does.
struct Segments {
  std::string before, take, after;

  void add(Writer& writer, std::size_t number, const KeyedText::Step& step) {
    const ReductionId id = step.reduction;
    const tree::Reduction& steps = steps_of(writer.program, id);
    if (!has_flat_state(writer.program.source, steps)) {
      take += take_once_ready(writer, number, step);
      return;
    }
    const Type& state = writer.type_of(steps.state);
    const std::string held = fmt::format("held{}", number), slot = fmt::format("slot{}", number);
    const std::string put_back =
        fmt::format("if ({} >= 0) {{\n{}}}\n", slot,
                    writer.copy("((State*)states)[" + slot + "]", held, state));
    before += fmt::format("{} {} = {{}};\nint64_t {} = -1;\n", writer.type(state), held, slot);
    take += in_scope_of(
        writer, number, step,
        fmt::format("if ({slot} != {key}) [[unlikely]] {{\n{put_back}{slot} = "
                    "{key};\n{ready}{held} = ((State*)states)[{slot}];\n}}\n{take};\n",
                    "slot"_a = slot, "key"_a = step.key, "put_back"_a = put_back, "held"_a = held,
                    "ready"_a = make_ready(writer, id, slot),
                    "take"_a = call_step(writer, id, "accumulate_alone", held + step.inputs)));
    after += in_scope_of(writer, number, step, put_back);
  }
};

}  // namespace

std::string borrow_tables(const KeyedText& text) {
  std::string code;
  for (std::size_t s = 0; s < text.steps.size(); ++s)
    code += fmt::format("const tk::Taker taker{0} = block->takers[{0}];\n", s);
  return code;
}

std::string take_one_by_one(Writer& writer, const KeyedText& text, const std::string& index,
                            const std::string& prefetches) {
  std::string keys, are_crowded, unless_run, at_once, once_ready;
  Segments segments;
  for (std::size_t s = 0; s < text.steps.size(); ++s) {
    const KeyedText::Step& step = text.steps[s];
    keys += key_function(s, step, index);
    are_crowded += fmt::format("taker{}.is_crowded && ", s);
    if (takes_runs(writer.program, step.reduction))
      unless_run += fmt::format(
          "if (length - start < tk::kStrip || tk::may_be_run([&](int64_t j) {{ return key{}(start "
          "+ j); }})) break;\n",
          s);
    at_once +=
        in_scope_of(writer, s, step, take_or_count(writer, step.reduction, step.key, step.inputs));
    once_ready += take_once_ready(writer, s, step);
    segments.add(writer, s, step);
  }
  // It stops before an element that fails a check, for the ordinary loop to meet.
  const auto strips = [&](int unrolled, const std::string& take) {
    return fmt::format(
        "for (int64_t stop = 0; start == stop && start < length;) {{\n{}"
        "stop = tk::min<int64_t>(length, start + tk::kStrip);\nif (!is_cached) {{\n{}}}\n"
        "#pragma GCC unroll {}\nfor (; start < stop; ++start) {{\nconst int64_t x = start;\n"
        "tk::Speculative k{{context}};\n{}{}if (k.failed()) [[unlikely]] break;\n{}}}\n}}\n",
        unless_run, prefetches, unrolled, index, text.per_index, take);
  };
  return fmt::format(
      "if (!k.failed() && tk::can_take_from(*block, filled)) {{\n{}{}"
      "if (length >= tk::kStrip && tk::has_segments(key0)) {{\n{}{}{}}}\n"
      "else if ({}true) {{\n{}}}\nelse {{\n{}}}\n"
      "tk::note_taken(*block, filled + start);\n}}\n",
      borrow_tables(text), keys, segments.before, strips(1, segments.take), segments.after,
      are_crowded, strips(4, at_once), strips(2, once_ready));
}

/// If the keys at both ends pass their checks, so do those between. A failure is reported when the
/// block runs again, so what has become of the states is then never seen.
std::string take_ramps(Writer& writer, const KeyedText& text, const std::string& index,
                       const std::string& prefetches) {
  std::string ends, all_ends = "0", make_all_ready, take;
  for (std::size_t s = 0; s < text.steps.size(); ++s) {
    const KeyedText::Step& step = text.steps[s];
    ends += key_function(s, step, index, " | -k.failures") +
            fmt::format("const int64_t first{0} = key{0}(0), last{0} = key{0}(length - 1);\n", s);
    all_ends += fmt::format(" | first{0} | last{0}", s);
    make_all_ready += in_scope_of(
        writer, s, step,
        fmt::format(
            "if (!taker{0}.is_crowded || {2})\nfor (int64_t slot = first{0} & -tk::kKeysPerGroup; "
            "slot <= last{0}; slot += tk::kKeysPerGroup)\n{1}",
            s, make_ready(writer, step.reduction, "slot"),
            only_counts(writer.program.source, steps_of(writer.program, step.reduction))));
    take += in_scope_of(writer, s, step,
                        call_step(writer, step.reduction, "accumulate",
                                  fmt::format("((State*)states)[first{} + x]{}", s, step.inputs)) +
                            ";\n");
  }
  return fmt::format(
      "{}int64_t failures = k.failed() || ({}) < 0;\nif (!failures) {{\n{}"
      "for (int64_t start = 0; !is_cached && start < length; start += tk::kStrip) {{\n{}}}\n"
      "#pragma GCC ivdep\nfor (int64_t x = 0; x < length; ++x) {{\n"
      "tk::Speculative k{{context}};\n{}{}failures |= k.failures;\n{}}}\n}}\n"
      "k.require(failures == 0, tk::kSomeInputFailed, 0, 0, 0);\n",
      ends, all_ends, make_all_ready, prefetches, index, text.per_index, take);
}

bool takes_runs(const Program& program, ReductionId id) {
  const tree::Reduction& steps = steps_of(program, id);
  return has_flat_state(program.source, steps) && steps.commutative && !sifting_test(steps);
}

/// GCC would pack the fields of a state into one vector to store them. Each would then wait for the
/// slowest, and the next element with the same key for all.
std::string take_at(Writer& writer, ReductionId id, const std::string& slot,
                    const std::string& inputs) {
  const tree::Reduction& steps = steps_of(writer.program, id);
  const std::string place = fmt::format("((State*)states)[{}]", slot);
  const Type& state = writer.type_of(steps.state);
  if (state.fields.size() < 3 || !std::ranges::all_of(state.fields, &Type::is_scalar) ||
      !has_flat_state(writer.program.source, steps) || sifting_test(steps))
    return call_step(writer, id, "accumulate_alone", place + inputs) + ";\n";
  std::string code = fmt::format("State& place = {};\nState state = place;\n{};\n", place,
                                 call_step(writer, id, "accumulate_alone", "state" + inputs));
  for (const auto& [path, type] : scalars_of(state))
    code += fmt::format("(volatile {0}&)place{1} = state{1};\n", writer.type(type), path);
  return code;
}

std::string take_or_count(Writer& writer, ReductionId id, const std::string& slot,
                          const std::string& inputs) {
  if (!only_counts(writer.program.source, steps_of(writer.program, id)))
    return take_at(writer, id, slot, inputs);
  return call_step(writer, id, "count", "counts + " + slot + " * (sizeof(State) / 8)" + inputs) +
         ";\n";
}

std::string make_ready(Writer& writer, ReductionId id, const std::string& slot) {
  return fmt::format(
      "if (const uint64_t group = uint64_t({}) / tk::kKeysPerGroup; !ready[group]) [[unlikely]] "
      "{{\n"
      "ready[group] = true;\n#pragma GCC unroll 1\n"
      "for (int fresh = 0; fresh < tk::kKeysPerGroup; ++fresh) {};\n}}\n",
      slot,
      call_step(writer, id, "identity", "((State*)states)[group * tk::kKeysPerGroup + fresh]"));
}

}  // namespace tessel::emit
