#include "compiler/emit/writer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace tessel::emit {

Writer::Writer(const Program& program) : program(program), effects(program) {
  std::uint64_t end = 0;
  for (ProcedureId id : program.procedures.ids()) {
    const plan::Slot begin(end);
    for (VariableId variable : program.procedures[id].variables) {
      end = (end + 7) / 8 * 8;
      slots_.emplace(variable, plan::Slot(end));
      if (type_of(variable).is_composite()) plan.composites.emplace_back(end, type_of(variable));
      end += size_of(type_of(variable));
      if (end > UINT32_MAX)
        throw UserError(
            render(program.source.sources,
                   {"too-large",
                    "the program's scalars and small arrays take more than 4 GB",
                    {{program.source.variables[variable].span, "every process would hold this"}},
                    {},
                    "declare large arrays over a region, so that they are distributed"}));
    }
    frames_[id] = {begin, plan::Slot(end)};
  }
  plan.frame_bytes = end;
}

std::string Writer::name(VariableId variable) { return fmt::format("v{}", variable.value); }

std::string Writer::load(VariableId name, VariableId from) {
  constexpr std::size_t kLargestCopy = 160;  // Any region.
  if (const auto known = program.constants.find(from); known != program.constants.end())
    return fmt::format("const auto {} = {};\n", Writer::name(name), expression(known->second));
  const Type& held = type_of(from);
  // Finding an index's position divides by the stride, which no vector instruction can.
  if (const auto region = program.regions.find(from);
      region != program.regions.end() && std::ranges::all_of(region->second, &Axis::unit_stride))
    return fmt::format("const auto {} = tk::with_unit_strides(tk::at<{}>(context->frame, {}));\n",
                       Writer::name(name), type(held), slot(from).value);
  return fmt::format("const auto{} {} = tk::at<{}>(context->frame, {});\n",
                     size_of(held) > kLargestCopy ? "&" : "", Writer::name(name), type(held),
                     slot(from).value);
}

std::string Writer::load(const std::set<VariableId>& variables) {
  std::string code;
  for (VariableId variable : variables) code += load(variable, variable);
  return code;
}

std::string Writer::refer(const std::set<VariableId>& variables) {
  std::string code;
  for (VariableId variable : variables)
    code += fmt::format("auto& {} = tk::at<{}>(context->frame, {});\n", name(variable),
                        type(type_of(variable)), slot(variable).value);
  return code;
}

std::string Writer::parameters(const std::vector<VariableId>& variables) {
  std::string code;
  for (VariableId variable : variables) {
    const bool scalar = type_of(variable).fields.empty();
    code +=
        fmt::format(", const {}{} {}", type(type_of(variable)), scalar ? "" : "&", name(variable));
  }
  return code;
}

std::string Writer::arguments(const std::vector<VariableId>& variables) {
  std::string code;
  for (VariableId variable : variables) code += ", " + name(variable);
  return code;
}

std::string parameters_of(KernelKind kind) {
  const std::string context = "const tk::Context* context";
  if (kind == KernelKind::block) return context + ", const tk::Block* block";
  if (kind == KernelKind::traversal) return context + ", tk::Entries* block";
  if (kind == KernelKind::product) return context + ", const tk::ProductCall* block";
  return context;
}

plan::KernelId Writer::add_kernel(KernelKind kind, const std::string& body,
                                  const std::string& helpers) {
  // A call that is left in a block's loop keeps all of it from vectorising.
  const char* inlining = kind != KernelKind::scalar ? "[[gnu::flatten]] " : "";
  const std::string symbol = fmt::format("tessel_kernel_{}", plan.kernel_count);
  add_piece(symbol, fmt::format("{}extern \"C\" {}void {}({}) {{\n{}}}\n", helpers, inlining,
                                symbol, parameters_of(kind), body));
  return plan::KernelId(plan.kernel_count++);
}

int Writer::add_check(plan::Check check) {
  auto known = std::ranges::find_if(plan.checks, [&](const plan::Check& other) {
    return other.span == check.span && other.message == check.message;
  });
  if (known == plan.checks.end()) known = plan.checks.insert(known, std::move(check));
  return 1 + (known - plan.checks.begin());
}

Generated Writer::finish() && {
  const std::string prelude =
      "#include \"base/kernel/generated.h\"\n#include \"base/kernel/spmv.h\"\n#include "
      "\"base/kernel/tables.h\"\nnamespace tk = "
      "tessel::kernel;\n"
      "constexpr int64_t numbered(int64_t check) { return check; }\n";
  std::vector<KernelSource::Named> types;
  for (const auto& [name, code] : types_.definitions()) types.push_back({name, code});
  definitions_.insert(definitions_.begin(), types.begin(), types.end());
  KernelSource source{prelude,         std::move(definitions_), std::move(pieces_),
                      plan.subnormals, calls_library_,          std::move(loops_)};
  return {std::move(plan), std::move(source)};
}

}  // namespace tessel::emit
