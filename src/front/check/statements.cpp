#include "front/check/statements.h"

#include <algorithm>

#include "base/overloaded.h"
#include "front/check/calls.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/functions.h"
#include "front/check/names.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

Expr check_condition(Context& context, const Syntax& written) {
  return coerce(context, check_value(context, written), Type::boolean(), "a condition");
}

/// Runs `check`, and if it finds a mistake reports that and goes on, so that a body is still
/// checked.
template <class Check>
void attempt(Context& context, Span span, Check check) {
  try {
    check();
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), span);
  }
}

void check_if(Context& context, const syntax::If& branch, Span span) {
  Expr condition = boolean(true);
  attempt(context, span, [&] { condition = check_condition(context, branch.condition); });
  if (find_free_index(context, condition) && !context.nests.empty())
    return check_masked_if(context, branch, std::move(condition));
  require_uniform(context, condition, "a condition");
  emit(context,
       tree::If{std::move(condition), check_block(context, branch.then),
                check_block(context, branch.otherwise)},
       span);
}

tree::Loop::Counter check_counter(Context& context, const syntax::Loop::Counter& written) {
  const Span span = written.range.span;
  Expr range = box_of(check_region(context, written.range), span);
  if (rank_of(range) != 1)
    throw Mistake("rank-mismatch", span, "a loop runs over one dimension, but this has {}",
                  rank_of(range))
        .help(
            "to work on every index at once, put the region before a statement: `[c in Grid] ...`");
  require_uniform(context, with_span(range, span), "a loop's range");
  const VariableId counter =
      new_variable(context, written.name, Type::integer(), Origin::counter, &range);
  declare(context, written.name, read_variable(context, counter));
  return {counter, std::move(range), written.reverse};
}

void check_loop(Context& context, const syntax::Loop& written, Span span) {
  Pushed scope(context.names.scopes);
  tree::Loop loop{.iterate = written.iterate};
  if (written.counter) {
    attempt(context, span, [&] { loop.counter = check_counter(context, *written.counter); });
    scope->try_emplace(written.counter->name.text);
  }
  if (written.condition &&
      !(written.condition->kind == Syntax::Kind::boolean && written.condition->integer)) {
    loop.prelude = collect(context, [&] {
      attempt(context, span, [&] {
        loop.condition = check_condition(context, *written.condition);
        require_uniform(context, *loop.condition, "a loop's condition");
      });
    });
  }
  Temporarily loops(context.routine.loops, context.routine.loops + 1);
  loop.body = check_block(context, written.body);
  emit(context, std::move(loop), span);
}

template <class Jump>
void check_jump(Context& context, Span span) {
  if (context.routine.loops == 0)
    throw Mistake("misplaced", span, "{} is outside any loop", quote(context, span));
  emit(context, Jump{}, span);
}

void check_print(Context& context, const syntax::Print& print, Span span) {
  // What a mask leaves of an array has no shape to be shown in.
  const bool is_masked =
      std::ranges::any_of(context.nests, [](const Nest& nest) { return !nest.mask.empty(); });
  const auto arrays = is_masked ? ArraysInText::refused : ArraysInText::shown;
  Temporarily nests(context.nests, is_masked ? std::deque<Nest>() : context.nests);
  tree::Text text;
  for (const Syntax& value : print.values) {
    if (&value != &print.values[0]) text.push_back({" "});
    for (tree::TextPiece& piece : check_text(context, value, arrays))
      text.push_back(std::move(piece));
  }
  emit(context, tree::Print{std::move(text)}, span);
}

/// Under a prefix, the condition must hold at every index.
void check_assert(Context& context, const syntax::Assert& assertion, Span span) {
  const Syntax& written = assertion.condition;
  Expr failed = negation(check_condition(context, written));
  if (!context.nests.empty())
    failed = fold_with_library(context, "any", context.nests.back(), list(std::move(failed)), span);
  require_uniform(context, with_span(failed, written.span), "this condition");
  tree::Block failure = collect(context, [&] {
    Temporarily nests(context.nests, {});
    const std::string source = context.program.sources[span.file].text.substr(
        written.span.begin, written.span.end - written.span.begin);
    emit(context,
         tree::Fail{assertion.message ? check_text(context, *assertion.message)
                                      : tree::Text{{"assertion failed: " + source}}},
         span);
  });
  const bool always =
      written.kind == Syntax::Kind::boolean && !written.integer && context.nests.empty();
  if (!always) return emit(context, tree::If{std::move(failed), std::move(failure)}, span);
  for (tree::Stmt& statement : failure) context.out->push_back(std::move(statement));
}

bool can_differ_by_element(const syntax::Stmt& statement) {
  return std::holds_alternative<syntax::Declare>(statement.node) ||
         std::holds_alternative<syntax::Assign>(statement.node) ||
         std::holds_alternative<syntax::If>(statement.node) ||
         std::holds_alternative<syntax::Loop>(statement.node) ||
         std::holds_alternative<syntax::Assert>(statement.node);
}

void dispatch(Context& context, const syntax::Stmt& statement) {
  const Span span = statement.span;
  const auto depth = deeper(context, span);
  if (context.routine.under_mask && !can_differ_by_element(statement))
    throw Mistake("not-uniform", span, "this cannot happen for some elements and not for others")
        .note("it is inside an `if` whose condition differs from element to element")
        .help("put work that branches for each element in a `fn` of scalars");
  match(
      statement.node, [&](const syntax::Declare& node) { check_declare(context, node, span); },
      [&](const syntax::Assign& node) { check_assign(context, node, span); },
      [&](const syntax::Evaluate& node) { check_call_statement(context, node.call); },
      [&](const syntax::Prefixed& node) { check_prefixed(context, node); },
      [&](const syntax::If& node) { check_if(context, node, span); },
      [&](const syntax::Loop& node) { check_loop(context, node, span); },
      [&](const syntax::Break&) { check_jump<tree::Break>(context, span); },
      [&](const syntax::Continue&) { check_jump<tree::Continue>(context, span); },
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
        context.program.subnormals = Subnormals::flushed;
      },
      [&](const auto& definition) {  // At the top level, these were seen before any statement.
        if (at_top_level(context)) return;
        declare_broken(context, {Syntax::Kind::name, span, definition.name.text});
        throw Mistake("misplaced", definition.name.span,
                      "this can only be declared at the top level of a file")
            .help("move it out of the braces");
      });
}

}  // namespace

void check_statement(Context& context, const syntax::Stmt& statement) {
  if (is_exhausted(context)) {
    ++context.failures;
    return;
  }
  try {
    dispatch(context, statement);
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), statement.span);
    if (const auto* declare = std::get_if<syntax::Declare>(&statement.node))
      declare_broken(context, declare->pattern);
  }
}

tree::Block check_block(Context& context, const syntax::Block& block) {
  Pushed scope(context.names.scopes);
  return collect(context, [&] {
    for (const syntax::Stmt& statement : block) check_statement(context, statement);
  });
}

}  // namespace tessel::check
