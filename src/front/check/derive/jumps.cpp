#include "front/check/derive/jumps.h"

#include <algorithm>

namespace tessel::check::derive {
namespace {

/// Takes out the jumps of some kinds. What follows one runs only while a flag is not set.
class JumpRemover {
 public:
  enum class Jumps { returns, of_loop };
  JumpRemover(Derivation& derivation, Jumps jumps, std::function<void(const Stmt&)> replace)
      : context_(derivation.context),
        jumps_(jumps),
        replace_(std::move(replace)),
        span_(derivation.place) {}

  Block run(Block code) {
    if (!may_jump(code)) return code;
    return collect(context_, [&] {
      has_jumped_ = define(context_, {"", span_}, boolean(false), Origin::variable);
      append(context_, rewritten(std::move(code), false));
    });
  }

 private:
  bool is_jump(const Stmt& statement) const {
    return jumps_ == Jumps::returns ? std::holds_alternative<tree::Return>(statement.node)
                                    : std::holds_alternative<tree::Break>(statement.node) ||
                                          std::holds_alternative<tree::Continue>(statement.node);
  }

  bool may_jump(std::span<const Stmt> code) const {
    return std::ranges::any_of(code, [&](const Stmt& statement) {
      if (const auto* branch = std::get_if<tree::If>(&statement.node))
        return may_jump(branch->then) || may_jump(branch->otherwise);
      if (const auto* loop = std::get_if<tree::Loop>(&statement.node))
        return jumps_ == Jumps::returns && may_jump(loop->body);
      return is_jump(statement);
    });
  }

  bool always_jumps(const Block& code) const {
    return std::ranges::any_of(code, [&](const Stmt& statement) { return is_jump(statement); });
  }

  Block rewritten(Block code, bool is_in_loop) {
    const auto first = std::ranges::find_if(
        code, [&](const Stmt& statement) { return may_jump(std::span(&statement, 1)); });
    if (first == code.end()) return code;
    Stmt statement = std::move(*first);
    Block rest(std::make_move_iterator(first + 1), std::make_move_iterator(code.end()));
    code.erase(first, code.end());
    const Temporarily out(context_.out, &code);
    const Span span = statement.span;
    if (is_jump(statement)) {
      replace_(statement);
      emit(context_, tree::Assign{has_jumped_, boolean(true)}, span);
      if (is_in_loop) emit(context_, tree::Break{}, span);
      return code;
    }
    auto* const loop = std::get_if<tree::Loop>(&statement.node);
    if (loop) {
      loop->body = rewritten(std::move(loop->body), true);
    } else {
      auto& branch = std::get<tree::If>(statement.node);
      Block* const goes_on = always_jumps(branch.then)        ? &branch.otherwise
                             : always_jumps(branch.otherwise) ? &branch.then
                                                              : nullptr;
      if (goes_on) std::ranges::move(std::exchange(rest, {}), std::back_inserter(*goes_on));
      branch.then = rewritten(std::move(branch.then), is_in_loop);
      branch.otherwise = rewritten(std::move(branch.otherwise), is_in_loop);
    }
    code.push_back(std::move(statement));
    rest = rewritten(std::move(rest), is_in_loop);
    if (is_in_loop && loop) emit(context_, tree::If{has_jumped_, {{tree::Break{}, span}}}, span);
    if (is_in_loop)
      append(context_, std::move(rest));
    else if (!rest.empty())
      emit(context_, tree::If{negation(has_jumped_), std::move(rest)}, span);
    return code;
  }

  Context& context_;
  Jumps jumps_;
  std::function<void(const Stmt&)> replace_;
  Span span_;
  Expr has_jumped_;
};

}  // namespace

bool returns_early(const Block& body) {
  bool found = false;
  for_each_statement(body, [&](const Stmt& statement) {
    found |= std::holds_alternative<tree::Return>(statement.node) && &statement != &body.back();
  });
  return found;
}

Block without_returns(Derivation& derivation, Block body,
                      const std::function<void(const tree::Return&)>& give) {
  const auto replace = [&](const Stmt& statement) {
    const Temporarily place(derivation.place, users_span(derivation, statement.span));
    give(std::get<tree::Return>(statement.node));
  };
  if (returns_early(body))
    return JumpRemover(derivation, JumpRemover::Jumps::returns, replace).run(std::move(body));
  if (body.empty() || !std::holds_alternative<tree::Return>(body.back().node)) return body;
  const Stmt last = std::move(body.back());
  body.pop_back();
  const Temporarily out(derivation.context.out, &body);
  replace(last);
  return body;
}

Trip trip_of(Derivation& derivation, const tree::Loop& loop) {
  Context& context = derivation.context;
  const Span span = derivation.place;
  Block code = loop.prelude;
  if (loop.condition)
    code.push_back({tree::If{negation(*loop.condition), {{tree::Break{}, span}}}, span});
  code.insert(code.end(), loop.body.begin(), loop.body.end());
  Trip trip;
  const auto replace = [&](const Stmt& jump) {
    if (!std::holds_alternative<tree::Break>(jump.node)) return;
    if (!trip.is_last)
      trip.is_last = read_variable(
          context, new_variable(context, {"", span}, Type::boolean(), Origin::variable));
    emit(context, tree::Assign{*trip.is_last, boolean(true)}, jump.span);
  };
  trip.body = JumpRemover(derivation, JumpRemover::Jumps::of_loop, replace).run(std::move(code));
  if (trip.is_last)
    trip.body.insert(trip.body.begin(),
                     {tree::Declare{VariableId(trip.is_last->id), boolean(false)}, span});
  return trip;
}

}  // namespace tessel::check::derive
