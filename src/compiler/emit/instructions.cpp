#include "compiler/emit/instructions.h"

#include <fmt/format.h>

#include <ranges>

#include "compiler/emit/in_place.h"
#include "compiler/emit/loop_nest.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"

namespace tessel::emit {
namespace {

class Speller {
 public:
  Speller(Writer& writer, const Operands& operands, NestText& text)
      : writer_(writer), operands_(operands), text_(text) {}

  /// Neighbours with one mask share a branch, and so a scope for their locals.
  std::string spell(const loops::Code& code) {
    const std::map<std::size_t, std::string> in_place = spell_updates(code);
    std::string lines;
    for (auto next = code.begin(); next != code.end();) {
      const std::string mask = mask_of(*next);
      is_masked_ = !mask.empty();
      std::string branch;
      for (; next != code.end() && mask_of(*next) == mask; ++next) {
        if (const auto own = in_place.find(next - code.begin()); own != in_place.end()) {
          branch += own->second;
          continue;
        }
        std::string work = std::visit([this](const auto& s) { return spell(s); }, next->work);
        if (next->remembered_along && next->result)
          work = fmt::format("recalls ? recalled{}[x] : {}({})", next->result->id,
                             writer_.type(next->result->type), work);
        branch +=
            next->result ? fmt::format("const auto {} = {};\n", value(*next->result), work) : work;
      }
      lines += std::exchange(before_branch_, "") +
               (mask.empty() ? branch : "if (" + mask + ") {\n" + branch + "}\n") +
               std::exchange(after_branch_, "");
    }
    return lines;
  }

  std::string spell(const loops::Limit& limit) {
    return fmt::format(".where({}, {}, {}, {})", limit.slope, value(limit.left), value(limit.right),
                       limit.slack);
  }

  /// A bounds check that has an instruction of its own leaves the loop if it fails.
  std::string spell_for_scalar_loop(const loops::Code& code) {
    std::string lines;
    for (auto next = code.begin(); next != code.end(); ++next) {
      const auto first = next;
      next = std::find_if(first, code.end(), [](const loops::Instruction& one) {
        return one.as<loops::Let>() && one.as<loops::Let>()->value.op == Op::within;
      });
      lines += spell(loops::Code(first, next));
      if (next == code.end()) break;
      const std::vector<Expr>& parts = next->as<loops::Let>()->value.operands;
      lines += fmt::format(
          "const int64_t {0} = {1};\nif (!tk::is_within({0}, {2}, {3})) [[unlikely]] break;\n",
          value(*next->result), value(parts[0]), value(parts[1]), value(parts[2]));
    }
    return lines;
  }

  KeyedText::Step spell(const loops::KeyedLoop::Step& step, const loops::Code& for_key) {
    const Reduction& use = writer_.program.reductions[step.reduction];
    const tree::Reduction& steps = writer_.program.source.reductions[use.declaration];
    note_variables_of(use);
    KeyedText::Step text{step.reduction, value(step.key), "", spell(for_key)};
    for (std::size_t i = 0; i < step.inputs.size(); ++i)
      text.inputs += writer_.type_of(steps.inputs[i]) == Type::boolean()
                         ? ", tk::as_flag(" + value(step.inputs[i]) + ")"
                         : ", " + value(step.inputs[i]);
    return text;
  }

 private:
  void note_variables_of(const Reduction& use) {
    const auto& globals = writer_.effects.of(use.declaration).variables.read;
    text_.variables.insert(globals.begin(), globals.end());
    text_.variables.insert(use.parameters.begin(), use.parameters.end());
  }

  std::string mask_of(const loops::Instruction& of) { return of.mask ? value(*of.mask) : ""; }

  std::string value(const Expr& expr) {
    text_.variables.merge(writer_.effects.of(expr).variables.read);
    const std::string code = writer_.expression(expr);
    if (!writer_.is_searching || !writer_.effects.of(expr).needs_guard()) return code;
    return fmt::format("tk::attempt(k, [&](auto& k) {{ return {}; }})", code);
  }

  std::string address(const Expr& element) {
    const auto [operand, distance] = operands_.find(element);
    text_.operands.insert(operand);
    return fmt::format("a{0}[x * step{0} + {1}]", operand, distance);
  }

  std::string old_address(const Expr& element) {
    const bool is_renewed = operands_.list()[operands_.find(element).operand].renews;
    return (is_renewed ? "old_" : "") + address(element);
  }

  std::string address(plan::ColumnId column) {
    text_.columns.insert(column.value);
    return fmt::format("c{}[x]", column.value);
  }

  /// What stands for the instructions that update a large element, which is then never copied.
  std::map<std::size_t, std::string> spell_updates(const loops::Code& code) {
    std::map<std::size_t, std::string> lines;
    if (writer_.is_searching) return lines;
    for (const ElementUpdate& update : element_updates(writer_.program, code)) {
      const Expr& element = code[update.store].as<loops::Store>()->element;
      const Expr& call = code[update.call].as<loops::Let>()->value;
      const std::string place = address(element);
      if (place != address(code[update.load].as<loops::Load>()->element)) continue;
      text_.in_place.insert(operands_.find(element).operand);
      text_.variables.merge(writer_.effects.of(call).variables.read);
      std::vector<std::string> arguments;
      for (const Expr& operand : call.operands) arguments.push_back(value(operand));
      arguments[update.argument] = place;
      lines[update.load] = lines[update.store] = "";
      lines[update.call] =
          fmt::format("{};\nconst auto& {} = {};\n",
                      writer_.call(tree::FunctionId(call.id),
                                   fmt::format("{}", fmt::join(arguments, ", ")), update.argument),
                      value(*code[update.call].result), place);
    }
    return lines;
  }

  std::string spell(const loops::Load& load) {
    if (load.element.type == Type::boolean())
      return fmt::format(
          "tk::flag_at({}, {})", old_address(load.element),
          operands_.known_step(operands_.find(load.element).operand) == 1 ? "lane" : "-1");
    if (!is_table(load.element)) return old_address(load.element);
    return fmt::format(
        writer_.is_searching
            ? fmt::runtime("tk::table(&{0}, view{1}, context->search->fetchers[{1}])")
            : fmt::runtime("tk::table(&{0}, view{1})"),
        address(load.element), operands_.find(load.element).operand);
  }
  std::string spell(const loops::Let& let) { return value(let.value); }
  std::string spell(const loops::ReadColumn& read) { return address(read.column); }
  std::string spell(const loops::Store& store) {
    return writer_.copy(address(store.element), value(store.value), store.value.type);
  }
  std::string spell(const loops::WriteColumn& write) {
    if (write.is_doubt) {
      text_.doubts[write.column.value] = write.value.type;
      return fmt::format("doubt{}.at[l] += {};\n", write.column.value, value(write.value));
    }
    return writer_.copy(address(write.column), value(write.value), write.value.type);
  }

  std::string spell(const loops::CallInLanes& call) {
    if (writer_.is_searching)
      return fmt::format("{} = {};\n", address(call.column), value(call.value));
    text_.variables.merge(writer_.effects.of(call.value).variables.read);
    text_.columns.insert(call.column.value);
    text_.call = call;
    return "";
  }

  std::string spell(const loops::Accumulate& accumulate) {
    const Reduction& use = writer_.program.reductions[accumulate.reduction];
    note_variables_of(use);

    const std::string state = fmt::format("lanes{}", accumulate.lanes);
    std::vector<std::string> inputs;
    for (const Expr& input : accumulate.inputs) inputs.push_back(value(input));
    if (use.form != Reduction::Form::whole) {
      text_.inputs.push_back(std::move(inputs));
      return "";
    }
    if (!runs_in_lanes(writer_.program, accumulate.reduction)) {
      const Sifter& sifter =
          text_.sifters.emplace_back(writer_, accumulate.reduction, state, inputs);
      text_.lanes[accumulate.lanes] = sifter.type;
      return sifter.test;
    }
    const Lanes lanes(writer_, accumulate.reduction, use.lanes);
    text_.lanes[accumulate.lanes] = lanes.type();
    // A lane that is stored only under the mask cannot stay in a register.
    const std::string held = "held_" + state;
    const auto count = use.lanes > 2 * kernel::kLanes ? lanes.count() : std::nullopt;
    const std::string lane =
        count ? "const int64_t own = l;\nconst int64_t l = own + (is_whole ? 0 : 2 * tk::kLanes);\n"
              : "";
    before_branch_ +=
        fmt::format("auto {} = [&] {{\n{}{}return state;\n}}();\n", held, lane, lanes.get(state));
    after_branch_ +=
        fmt::format("{{\n{}const auto& state = {};\n{}}}\n", lane, held, lanes.put(state));
    if (use.lanes > kernel::kLanes)
      after_branch_ += fmt::format("if constexpr ({}) {{\n{}}}\n", count ? "is_whole" : "true",
                                   lanes.take_turns(state));
    if (count && !is_masked_) {
      before_branch_ +=
          fmt::format("if constexpr (is_whole) {}{} = {}_count;\n", held, count->in_state, state);
      text_.counts[accumulate.lanes] = {
          fmt::format("auto {0}_count = {0}{1}.at[0], {0}_next = {0}{1}.at[tk::kLanes];\n", state,
                      count->in_lanes),
          fmt::format("{{\nconst auto more = tk::add({0}_count, {1});\n{0}_count = "
                      "{0}_next;\n{0}_next = more;\n}}\n",
                      state, count->step)};
    }
    inputs.insert(inputs.begin(), held);
    return call_step(writer_, accumulate.reduction, "accumulate",
                     fmt::format("{}", fmt::join(inputs, ", "))) +
           ";\n";
  }

  Writer& writer_;
  const Operands& operands_;
  NestText& text_;
  std::string before_branch_, after_branch_;
  bool is_masked_ = false;  // The instruction in hand.
};

/// The instructions that lead to a value.
loops::Code slice_for(const loops::Code& code, const Expr& wanted) {
  loops::Code slice;
  std::set<std::uint32_t> needed;
  const auto note = [&](const Expr& part) {
    if (part.op == Op::variable) needed.insert(part.id);
  };
  walk(wanted, note);
  for (loops::Instruction instruction : code | std::views::reverse) {
    if (!instruction.result || !needed.contains(instruction.result->id)) continue;
    for (const Expr* value : values_of(instruction)) walk(*value, note);
    instruction.remembered_along = 0;
    slice.insert(slice.begin(), std::move(instruction));
  }
  return slice;
}

void spell_recall(Writer& writer, const Region& region, const loops::Nest& nest, Speller& speller,
                  NestText& text) {
  const int last = region.rank() - 1;
  const loops::Code& code = nest.per_index;
  std::vector<std::string> types;
  std::string first_row;
  for (const loops::Instruction& instruction : code) {
    if (!instruction.remembered_along || !instruction.result) continue;
    const Expr& local = *instruction.result;
    if (nest.short_row && instruction.remembered_along == 1U << last) {
      text.per_call += fmt::format("alignas(64) {} recalled{}[tk::padded_length({})] = {{}};\n",
                                   writer.type(local.type), local.id, *nest.short_row);
      first_row +=
          fmt::format("{{\n{}recalled{}[x] = {};\n}}\n", speller.spell(slice_for(code, local)),
                      local.id, writer.expression(local));
      continue;
    }
    const std::string& type = types.emplace_back(writer.type(local.type));
    std::string first = "0";
    for (int d = 0; d <= last; ++d)
      if (instruction.remembered_along >> d & 1)
        first = fmt::format("({0}) * tk::axis({1}, {2}).count + {3}{2}", first,
                            Writer::name(region.variable), d, d < last ? "p" : "piece + low");
    text.per_call += fmt::format("const {}* const recalled{} = nullptr;\n", type, local.id);
    text.recall += fmt::format(
        "const {0}* const recalled{1} = context->memo->recall<{0}>({2}, {3}, piece_size, "
        "[&]({0}* out) {{\n#pragma GCC ivdep\nfor (int64_t x = piece; x < piece + piece_size; ++x) "
        "{{\n"
        "tk::Speculative k{{context}};\n{4}{5}out[x - piece] = {6};\n}}\n}}) - piece;\n",
        type, local.id, std::int64_t(writer.next_kernel().value) << 32 | local.id, first,
        index_at(writer, region, last, fmt::format("low{} + x", last)),
        speller.spell(slice_for(code, local)), writer.expression(local));
  }
  if (types.empty() && first_row.empty()) return;
  text.per_call += "constexpr bool recalls = false;\n";
  if (!types.empty())
    text.recall = fmt::format("context->memo->make_room<{}>(piece_size);\n{}",
                              fmt::join(types, ", "), text.recall);
  if (!first_row.empty())
    text.recall += fmt::format(
        "if (filled == 0) [[unlikely]]\n#pragma GCC unroll 1\nfor (int64_t x = 0; x < length; ++x) "
        "{{\n"
        "tk::Speculative k{{context}};\n{}{}}}\n",
        index_at(writer, region, last, fmt::format("low{} + x", last)), first_row);
  text.recall = "constexpr bool recalls = true;\n" + text.recall;
}

}  // namespace

NestText spell(Writer& writer, const Region& region, const Operands& operands,
               const loops::Pipeline& pipeline, const loops::Nest& nest) {
  NestText text;
  Speller speller(writer, operands, text);
  text.per_call = speller.spell(nest.per_call);
  text.per_row = "constexpr int64_t x = 0;\n" + speller.spell(nest.per_row);
  text.per_index = speller.spell(nest.per_index);
  // The states of lines carry a false value on to other indices.
  if (writer.is_searching && text.inputs.empty())
    text.per_index.insert(0, "const tk::OneIndex one_index{*context->search};\n");
  spell_recall(writer, region, nest, speller, text);
  for (const loops::Limit& limit : nest.limits) text.limits += speller.spell(limit);
  if (const auto& interior = nest.interior) {
    text.sifters.clear();  // Both bodies have the same of these.
    text.inputs.clear();
    text.interior = speller.spell(interior->per_index);
    for (const loops::Limit& limit : interior->limits) text.interior_limits += speller.spell(limit);
    text.interior_spares_gathers = interior->spares_gathers;
  }
  if (const auto& keyed = nest.keyed) {
    KeyedText loop{keyed->has_ramps ? speller.spell(keyed->per_index)
                                    : speller.spell_for_scalar_loop(keyed->per_index),
                   {},
                   keyed->has_ramps};
    for (const loops::KeyedLoop::Step& step : keyed->steps)
      loop.steps.push_back(speller.spell(step, slice_for(keyed->per_index, step.key)));
    text.keyed = std::move(loop);
  }
  text.variables.erase(text.variables.lower_bound(VariableId(pipeline.first_local)),
                       text.variables.end());
  for (const loops::Instruction& instruction : nest.per_index)
    if (instruction.result) text.variables.erase(VariableId(instruction.result->id));
  for (int d = 0; d < kernel::kMaxRank; ++d)
    if (text.variables.erase(writer.program.indices[d])) text.last_index_used = d;
  return text;
}

}  // namespace tessel::emit
