#include "front/check/externs.h"

#include <filesystem>

#include <algorithm>

#include "front/check/calls.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/inout.h"
#include "front/check/per_element.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/check/stores.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

[[noreturn]] void refuse(Span span, std::string_view why) {
  throw Mistake("bad-signature", span, "an `extern fn` {}", why)
      .note("it takes values and arrays, and gives a `bool`, an integer, a float or a row")
      .help("for any other result, have it fill an `inout` value");
}

std::optional<Type> result_of(Context& context, const syntax::Function& function,
                              const CallBinding& binding) {
  if (!function.result) return std::nullopt;
  if (gives_row(function)) return Type::integer();
  Temporarily names(context.names, binding.names);
  const Type type =
      function.result->kind == Kind::name ? check_type(context, *function.result) : Type{};
  if (!type.is_scalar() || type.is_complex()) refuse(function.result->span, "cannot give this");
  return type;
}

Type entry_of(Context& context, const syntax::Function& function, const CallBinding& binding) {
  Temporarily names(context.names, binding.names);
  const Type type = check_type(context, function.result->parts[0]);
  if (!type.is_number() || function.result->border)
    refuse(function.result->span, "can give only a row of numbers, without a border");
  return type;
}

const FunctionName* row_function_called(const Context& context, const Syntax& call) {
  const FunctionName* function = function_called(context, call);
  return function && gives_row(*function->syntax) ? function : nullptr;
}

/// Gives the array, after making sure that the target is all of its row at the domain's index.
ArrayId check_row_target(Context& context, const syntax::Assign& assign, const Region& row,
                         const std::string& name) {
  const Syntax& target = assign.target;
  if (context.domains.empty() || target.kind != Syntax::Kind::subscript)
    misplace_row(name, target.span);
  const std::vector<VariableId> indices = context.domains.back().indices;
  const ArrayView array = check_array_place(context, target.operands[0]);
  const std::vector<Expr> subscripts = check_subscripts(context, target.operands[1]);
  require_subscript_count(context, array, subscripts.size(), target);
  if (array.shape || subscripts.size() != indices.size() + row.rank())
    misplace_row(name, target.span);
  for (std::size_t d = 0; d < subscripts.size(); ++d) {
    const Expr& one = subscripts[d];
    if (d < indices.size() ? one.op != Op::variable || one.id != indices[d].value
                           : one.type.is_integer() || find_free_index(context, one))
      misplace_row(name, target.span);
  }
  require_same_region(context, product({subscripts.begin() + indices.size(), subscripts.end()}),
                      row.box, fmt::format("the row that `{}` is assigned to", name), target.span);
  return array.id;
}

/// A relative path means the submitter's file, whatever directory a node runs in. A bare name is
/// left to the loader's search.
std::string whole_path(const std::string& library) {
  if (library.find('/') == std::string::npos) return library;
  std::filesystem::path whole;
  for (const auto& part : std::filesystem::absolute(library))
    if (part != ".") whole /= part;
  return whole;
}

}  // namespace

void misplace_row(const std::string& function, Span span) {
  throw Mistake("misplaced", span, "`{}` gives a row for each index, which must be assigned whole",
                function)
      .help(fmt::format("as in `[r in Rays] A[r, Grid] = {}(...)`", function));
}

bool assigns_rows(const Context& context, const syntax::Assign& assign) {
  return row_function_called(context, assign.value) != nullptr;
}

/// The rows are assembled in an array of their own, and the rest is an ordinary store of that.
void check_rows(Context& context, const syntax::Assign& assign, Span span) {
  const FunctionName function = *row_function_called(context, assign.value);
  const syntax::Function& written = *function.syntax;
  const CallBinding binding = bind_call(context, function, assign.value);
  Expr call = call_extern(context, written, binding, assign.value.span);
  Region row;
  {
    Temporarily names(context.names, binding.names);
    row = settle(context, check_extent(context, *written.result->extent), span);
  }
  call.operands.push_back(volume(box_of(row, written.result->span)));
  const ArrayId target = check_row_target(context, assign, row, written.name.text);

  const Domain& domain = context.domains.back();
  const Region whole =
      multiply_regions({Region::whole(domain.region->box), Region::whole(row.box)}, span);
  const ArrayId rows = declare_array(context, {"", span}, *context.program.externs[call.id].entry,
                                     whole, {}, Storage::sparse);
  context.program.arrays[rows].factors = {domain.region->rank(), row.rank()};
  emit(context, tree::Assemble{to_tree(domain), rows, std::move(call)}, span);

  Domain all;
  close_domain(context, all, whole, span);
  std::ranges::copy(domain.indices, all.indices.begin());
  all.mask = domain.mask;
  const std::vector<Expr> at = read_variables(context, all.indices);
  store_to(context, all, element_at(context, target, at, assign.target.span),
           element_at(context, rows, at, assign.value.span), {assign.op, "each entry", span});
}

void require_c_signature(const syntax::Function& function) {
  if (!function.generics.empty()) refuse(function.name.span, "cannot be generic");
  for (const syntax::Parameter& parameter : function.parameters) {
    const syntax::TypeExpr& type = parameter.type;
    if (type.kind == Kind::region || type.kind == Kind::function || type.is_string())
      refuse(type.span, "cannot take this");
    if (type.kind == Kind::array && parameter.inout)
      refuse(parameter.name.span, "cannot change a distributed array");
    if (gives_row(function) && parameter.inout)
      refuse(parameter.name.span, "that gives a row cannot change a value");
  }
}

Expr call_extern(Context& context, const syntax::Function& function, const CallBinding& binding,
                 Span span) {
  require_c_signature(function);
  tree::Extern declared{whole_path(function.library->text),
                        function.name.text,
                        {},
                        result_of(context, function, binding),
                        function.name.span};
  if (gives_row(function)) declared.entry = entry_of(context, function, binding);
  std::vector<Expr> operands, inouts;
  for (std::size_t i = 0; i < function.parameters.size(); ++i) {
    const syntax::Parameter& parameter = function.parameters[i];
    const auto* array = std::get_if<ArrayView>(&binding.arguments[i]);
    const auto* value = std::get_if<Expr>(&binding.arguments[i]);
    operands.push_back(array ? table_of(context, array->id, span) : *value);
    declared.parameters.push_back({operands.back().type, parameter.inout});
    if (parameter.inout) inouts.push_back(*value);
  }
  const std::optional<Type> outcome = outcome_type(inouts, {declared.result});
  if (!outcome) refuse(function.name.span, "must have a result or an `inout` value");

  // A small array's length may come from an argument, so one declaration can have several types.
  auto& externs = context.program.externs;
  const auto known = std::ranges::find_if(externs, [&](const tree::Extern& other) {
    return other.span == declared.span && other.parameters == declared.parameters;
  });
  const std::size_t id = known - externs.begin();
  if (known == externs.end()) externs.push_back(std::move(declared));
  return with_span(make(Op::extern_call, *outcome, std::move(operands), id), span);
}

}  // namespace tessel::check
