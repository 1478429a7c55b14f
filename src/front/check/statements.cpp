#include "front/check/statements.h"

#include <algorithm>

#include "base/overloaded.h"
#include "front/check/calls.h"
#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/early_reads.h"
#include "front/check/effects.h"
#include "front/check/element_prints.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/functions.h"
#include "front/check/inout.h"
#include "front/check/names.h"
#include "front/check/reduction_uses.h"

namespace tessel::check {
namespace {

void check_if(Context& context, const syntax::If& branch, Span span) {
  Expr condition = boolean(true);
  attempt(context, span, [&] { condition = check_condition(context, branch.condition); });
  if (find_free_index(context, condition) && !context.domains.empty())
    return check_masked_if(context, branch, std::move(condition));
  require_uniform(context, condition, "a condition");
  emit(context,
       tree::If{std::move(condition), check_block(context, branch.then),
                check_block(context, branch.otherwise)},
       span);
}

tree::Text text_of(Context& context, const syntax::Print& print, ArraysInText arrays) {
  tree::Text text;
  const std::size_t emitted = context.out->size();
  for (const Syntax& value : print.values) {
    if (&value != &print.values[0]) text.push_back({" "});
    for (tree::TextPiece& piece : check_text(context, value, arrays))
      text.push_back(std::move(piece));
  }
  postpone_early_reads(context, emitted);
  return text;
}

/// Prints once if the mask holds anywhere. False if the text differs from index to index.
bool try_to_print_once(Context& context, const syntax::Print& print, Span span) {
  const Savepoint before(context);
  tree::Block block;
  try {
    const Temporarily domains(context.domains, {});
    block = collect(context, [&] {
      emit(context, tree::Print{text_of(context, print, ArraysInText::refused)}, span);
    });
  } catch (const Mistake&) {
    before.roll_back(context);
    return false;
  }
  Expr anywhere = fold_with_library(context, "any", context.domains.back(), {boolean(true)}, span);
  emit(context, tree::If{std::move(anywhere), std::move(block)}, span);
  return true;
}

void check_print(Context& context, const syntax::Print& print, Span span) {
  if (context.routine.masks == 0)
    return emit(context, tree::Print{text_of(context, print, ArraysInText::shown)}, span);
  // What a mask leaves of an array has no shape to be shown in.
  if (context.routine.masks > context.routine.prefix_masks ||
      !try_to_print_once(context, print, span))
    print_at_each_index(context, text_of(context, print, ArraysInText::by_element), span);
}

/// Under a prefix, the condition must hold at every index.
void check_assert(Context& context, const syntax::Assert& assertion, Span span) {
  const Syntax& written = assertion.condition;
  Expr failed = negation(check_condition(context, written));
  if (!context.domains.empty())
    failed =
        fold_with_library(context, "any", context.domains.back(), list(std::move(failed)), span);
  require_uniform(context, with_span(failed, written.span), "this condition");
  tree::Block failure = collect(context, [&] {
    Temporarily domains(context.domains, {});
    const std::string source = context.program.sources[span.file].text.substr(
        written.span.begin, written.span.end - written.span.begin);
    emit(context,
         tree::Fail{assertion.message ? check_text(context, *assertion.message)
                                      : tree::Text{{"assertion failed: " + source}}},
         span);
  });
  const bool always =
      written.kind == Syntax::Kind::boolean && !written.integer && context.domains.empty();
  if (!always) return emit(context, tree::If{std::move(failed), std::move(failure)}, span);
  append(context, std::move(failure));
}

/// How a statement obeys a prefix.
enum class Obeys {
  at_each_index,  // So it also obeys a mask.
  if_anywhere,    // It happens once, unless the prefix's mask holds nowhere.
  once,           // It happens for all indices or for none, so it cannot stand under a mask.
};

/// There is no default here, so a new kind of statement has to say.
Obeys how_it_obeys(const Context& context, const syntax::Stmt& statement) {
  using namespace syntax;
  using enum Obeys;
  return match(
      statement.node, [](const Declare&) { return at_each_index; },
      [](const Assign&) { return at_each_index; }, [](const If&) { return at_each_index; },
      [](const Loop&) { return at_each_index; }, [](const Assert&) { return at_each_index; },
      // These two are refused later if their loop is outside the prefix that masks them.
      [](const Break&) { return at_each_index; }, [](const Continue&) { return at_each_index; },
      [&](const Evaluate& node) {
        return changes_values(context, node.call) ? at_each_index : if_anywhere;
      },
      [](const Prefixed&) { return once; }, [](const Return&) { return once; },
      [](const Print&) { return at_each_index; }, [](const Output&) { return once; },
      [](const Transfer&) { return once; }, [](const Function&) { return at_each_index; },
      // These are refused anywhere but at the top level.
      [](const Reduction&) { return once; }, [](const Record&) { return once; },
      [](const Import&) { return once; }, [](const FlushSubnormals&) { return once; });
}

[[noreturn]] void refuse_under_mask(Span span) {
  throw Mistake("not-uniform", span, "this cannot happen for some elements and not for others")
      .note("it is under a mask, or inside an `if` or a loop that differs from element to element")
      .help(
          "test `any[Grid](...)` outside the prefix, or put work that branches for each element "
          "in a `fn` of scalars");
}

/// Calls and files take arrays whole. So under a prefix, that must be exactly what it covers.
void require_whole_arrays(Context& context, const tree::Block& block, Span span) {
  const ValueNumbers prefix = value_numbers(context, context.domains.back().region->box);
  const auto is_covered = [&](ArrayId array) { return context.arrays[array].numbers == prefix; };
  for (const tree::Stmt& made : block) {
    const auto* read = std::get_if<tree::Read>(&made.node);
    const auto* write = std::get_if<tree::Write>(&made.node);
    if ((read && !is_covered(read->array)) || (write && !is_covered(write->array)))
      throw Mistake("misplaced", span, "a file holds a whole array, so it takes no prefix")
          .help("move this out of the prefix; for a part, go through an array over that part");
    if (!std::holds_alternative<tree::Call>(made.node)) continue;
    for (ArrayId array : changes_of(context, {&made, 1}).arrays) {
      if (context.routine.masks > 0) refuse_under_mask(span);
      if (!is_covered(array))
        throw Mistake("misplaced", span, "this call would change all of `{}`, whatever the prefix",
                      context.program.arrays[array].name)
            .help("move it out of the prefix, or pass the region to the function");
    }
  }
}

void dispatch(Context& context, const syntax::Stmt& statement) {
  const Span span = statement.span;
  match(
      statement.node, [&](const syntax::Declare& node) { check_declare(context, node, span); },
      [&](const syntax::Assign& node) { check_assign(context, node, span); },
      [&](const syntax::Evaluate& node) { check_call_statement(context, node.call); },
      [&](const syntax::Prefixed& node) { check_prefixed(context, node); },
      [&](const syntax::If& node) { check_if(context, node, span); },
      [&](const syntax::Loop& node) { check_loop(context, node, span); },
      [&](const syntax::Break&) { check_jump(context, Jump::out_of_loop, span); },
      [&](const syntax::Continue&) { check_jump(context, Jump::to_next_trip, span); },
      [&](const syntax::Return& node) { check_return(context, node, span); },
      [&](const syntax::Print& node) { check_print(context, node, span); },
      [&](const syntax::Assert& node) { check_assert(context, node, span); },
      [&](const syntax::Output& node) { check_output(context, node, span); },
      [&](const syntax::Transfer& node) { check_transfer(context, node, span); },
      [&](const syntax::FlushSubnormals&) {
        if (!at_top_level(context))
          throw Mistake("misplaced", span,
                        "subnormals are flushed in a whole program, or not at all")
              .help("move this out of the braces");
      },
      [&]<class Definition>(const Definition& definition) {  // At the top level, these were seen
                                                             // before any statement.
        if (at_top_level(context)) return;
        if constexpr (std::is_same_v<Definition, syntax::Function>)
          if (!definition.library)
            return declare(context, definition.name, enclose(context, definition));
        declare_broken(context, as_expression(definition.name));
        throw Mistake("misplaced", definition.name.span,
                      "this can only be declared at the top level of a file")
            .help("move it out of the braces");
      });
}

void obey_prefix(Context& context, const syntax::Stmt& statement) {
  const Span span = statement.span;
  const Obeys obeys = how_it_obeys(context, statement);
  // What a declaration reads, like what a mask does, meets the arrays of the statements after it.
  std::vector<BareRead>& in_position = context.domains.back().in_position;
  std::optional<Temporarily<std::vector<BareRead>>> own_reads;
  if (!std::holds_alternative<syntax::Declare>(statement.node))
    own_reads.emplace(in_position, in_position);
  context.domains.back().used_for.clear();
  const int allowed_masks = obeys == Obeys::if_anywhere ? context.routine.prefix_masks : 0;
  if (obeys != Obeys::at_each_index && context.routine.masks > allowed_masks)
    refuse_under_mask(span);
  tree::Block block = collect(context, [&] { dispatch(context, statement); });
  if (std::holds_alternative<syntax::Evaluate>(statement.node) ||
      std::holds_alternative<syntax::Transfer>(statement.node) ||
      std::holds_alternative<syntax::Output>(statement.node))
    require_whole_arrays(context, block, span);
  if (obeys == Obeys::at_each_index || context.routine.masks == 0)
    return append(context, std::move(block));
  Expr anywhere = fold_with_library(context, "any", context.domains.back(), {boolean(true)}, span);
  emit(context, tree::If{std::move(anywhere), std::move(block)}, span);
}

}  // namespace

Expr check_condition(Context& context, const Syntax& written) {
  return coerce(context, check_value(context, written), Type::boolean(), "a condition");
}

void check_statement(Context& context, const syntax::Stmt& statement) {
  if (is_exhausted(context)) {
    ++context.failures;
    return;
  }
  try {
    const auto depth = deeper(context, statement.span);
    (context.domains.empty() ? dispatch : obey_prefix)(context, statement);
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), statement.span);
    if (const auto* declare = std::get_if<syntax::Declare>(&statement.node))
      for (const Syntax* pattern : declare->patterns()) declare_broken(context, *pattern);
  }
}

tree::Block check_block(Context& context, const syntax::Block& block) {
  Pushed scope(context.names.scopes);
  return collect(context, [&] {
    for (const syntax::Stmt& statement : block) check_statement(context, statement);
    for (const syntax::Stmt& statement : block)
      if (const auto* nested = std::get_if<syntax::Function>(&statement.node))
        if (const auto symbol = scope->find(nested->name.id()); symbol != scope->end())
          if (const auto* function = std::get_if<FunctionName>(&symbol->second.entity))
            attempt(context, statement.span, [&] { check_unused(context, *function); });
  });
}

}  // namespace tessel::check
