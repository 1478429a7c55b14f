#include "front/check/element_prints.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/facts.h"
#include "front/check/per_element.h"
#include "front/check/reduction_uses.h"

namespace tessel::check {
namespace {

using tree::FunctionId;

constexpr std::int64_t kMostLines = 20;

/// Text is never copied, and is the same for all elements.
bool is_carried(const tree::TextPiece& piece) {
  return piece.value && piece.value->type.kind != Type::Kind::string;
}

/// Nothing if that operand is always evaluated.
std::optional<Expr> guard_of(const Expr& expr, std::size_t operand) {
  if (operand == 0) return std::nullopt;
  if (expr.op == Op::logical_and || (expr.op == Op::select && operand == 1))
    return expr.operands[0];
  if (expr.op == Op::logical_or || expr.op == Op::select) return negation(expr.operands[0]);
  return std::nullopt;
}

void give_own_variables(Context& context, tree::Function& function) {
  std::map<std::uint32_t, std::uint32_t> copies;
  const auto copy = [&](VariableId& id) {
    const Type type = context.program.variables[id].type;
    id = VariableId(copies[id.value] =
                        new_variable(context, {"", function.span}, type, Origin::variable).value);
  };
  const auto rename = [&](auto& self, Expr& expr) -> void {
    if (expr.op == Op::variable && copies.contains(expr.id)) expr.id = copies[expr.id];
    for (Expr& operand : expr.operands) self(self, operand);
  };
  std::ranges::for_each(function.parameters, copy);
  for_each_statement(function.body, [&](tree::Stmt& statement) {
    if (auto* declare = std::get_if<tree::Declare>(&statement.node)) copy(declare->variable);
    if (auto* loop = std::get_if<tree::Loop>(&statement.node); loop && loop->counter)
      copy(loop->counter->variable);
    for_each_expression(statement, [&](Expr& expr) { rename(rename, expr); });
  });
}

/// `copies` has the silent copy of each function so far.
void silence(Context& context, Expr& expr, std::map<std::uint32_t, FunctionId>& copies) {
  for (Expr& operand : expr.operands) silence(context, operand, copies);
  for (tree::Reduce& use : expr.reduce)
    for (auto* parts : {&use.parameters, &use.domain.mask, &use.inputs, &use.keys})
      for (Expr& part : *parts) silence(context, part, copies);
  if (expr.op != Op::call || !may_print(context, expr)) return;
  if (!copies.contains(expr.id)) {
    tree::Function copy = context.program.functions[FunctionId(expr.id)];
    copies[expr.id] = context.program.functions.add(copy);
    give_own_variables(context, copy);
    for_each_statement(copy.body, [&](tree::Stmt& statement) {
      if (std::holds_alternative<tree::Print>(statement.node))
        statement.node = tree::If{boolean(false)};
      for_each_expression(statement, [&](Expr& inner) { silence(context, inner, copies); });
    });
    context.program.functions[copies[expr.id]] = std::move(copy);
  }
  expr.id = copies[expr.id].value;
}

/// A **log** is a count of lines, or that count and the first of them. The count alone is cheap,
/// and finds the elements that print. A line is the number of its Print, and a field for each
/// value of every Print.
class Gatherer {
 public:
  explicit Gatherer(Context& context) : context_(context), program_(context.program) {}

  void run() {
    find_printers();
    if (printers_.empty()) return;
    const std::size_t functions = program_.functions.size();
    program_.main = with_gathering(std::move(program_.main));
    for (FunctionId id(0); id.value < functions; ++id.value) {
      if (program_.functions[id].pure) continue;
      tree::Block body = with_gathering(std::move(program_.functions[id].body));
      program_.functions[id].body = std::move(body);
    }
    for (const auto& [id, first_text] : printers_)
      for_each_statement(program_.functions[id].body, [](tree::Stmt& statement) {
        if (std::holds_alternative<tree::Print>(statement.node))
          statement.node = tree::If{boolean(false)};
      });
  }

 private:
  using Precede = std::function<void(const Expr&, const tree::Stmt&)>;
  using Replace = std::function<void(tree::Stmt)>;

  void find_printers() {
    std::vector<Type> fields{Type::integer()};
    for (const FunctionId id : program_.functions.ids()) {
      if (!program_.functions[id].pure) continue;
      for_each_statement(program_.functions[id].body, [&](const tree::Stmt& statement) {
        const auto* print = std::get_if<tree::Print>(&statement.node);
        if (!print) return;
        printers_.emplace(id, texts_.size());
        texts_.push_back({print->text, fields.size()});
        for (const tree::TextPiece& piece : print->text)
          if (is_carried(piece)) fields.push_back(piece.value->type);
      });
    }
    for (std::size_t known = 0; known < printers_.size();) {
      known = printers_.size();
      for (const FunctionId id : program_.functions.ids())
        if (program_.functions[id].pure &&
            any_expr(program_.functions[id].body,
                     [&](const Expr& expr) { return is_printing_call(expr); }))
          printers_.emplace(id, 0);
    }
    log_type_ = Type::tuple({Type::integer(), Type::small(Type::tuple(fields), kMostLines)});
  }

  bool is_printing_call(const Expr& expr) const {
    return expr.op == Op::call && printers_.contains(FunctionId(expr.id));
  }
  bool prints(const Expr& expr) const {
    return find_expr(expr, [&](const Expr& part) { return is_printing_call(part); });
  }

  Expr new_local(const Type& type) {
    return read_variable(context_, new_variable(context_, {"", span_}, type, Origin::variable));
  }
  void assign(Expr target, Expr value) {
    emit(context_, tree::Assign{std::move(target), std::move(value)}, span_);
  }
  void emit_if(Expr condition, const std::function<void()>& then) {
    emit(context_, tree::If{std::move(condition), collect(context_, then)}, span_);
  }

  /// `precede` emits what must come before an expression, and `replace` what stands for a
  /// statement.
  tree::Block rebuild(tree::Block block, const Precede& precede, const Replace& replace) {
    return collect(context_, [&] {
      for (tree::Stmt& statement : block) {
        const Temporarily span(span_, statement.span);
        if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
          if (loop->counter) precede(loop->counter->range, statement);
          for (tree::Block* inner : {&loop->prelude, &loop->body})
            *inner = rebuild(std::move(*inner), precede, replace);
          const Temporarily out(context_.out, &loop->prelude);
          if (loop->condition) precede(*loop->condition, statement);
        } else {
          for_each_expression(statement, [&](const Expr& expr) { precede(expr, statement); });
        }
        if (auto* branch = std::get_if<tree::If>(&statement.node))
          for (tree::Block* inner : {&branch->then, &branch->otherwise})
            *inner = rebuild(std::move(*inner), precede, replace);
        replace(std::move(statement));
      }
    });
  }

  /// The log once `expr` has been evaluated, but for the reductions in it.
  Expr log_after(const Expr& expr, Expr log) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i) {
      if (!prints(expr.operands[i])) continue;
      const auto guard = guard_of(expr, i);
      Expr longer = log_after(expr.operands[i], log);
      log = guard ? select(*guard, std::move(longer), log) : std::move(longer);
    }
    if (!is_printing_call(expr)) return log;
    Expr call = expr;
    call.id = twin_of(FunctionId(expr.id), log.type).value;
    call.type = log.type;
    call.operands.insert(call.operands.begin(), std::move(log));
    return call;
  }

  void add_line(const Expr& log, std::size_t number) {
    const Expr count = log.type.is_integer() ? log : field_of(log, 0);
    if (!log.type.is_integer())
      emit_if(compare(Op::less, count, integer(kMostLines)), [&] {
        const Expr line = element_of(field_of(log, 1), count);
        assign(field_of(line, 0), integer(std::int64_t(number)));
        std::size_t field = texts_[number].first_field;
        for (const tree::TextPiece& piece : texts_[number].pieces)
          if (is_carried(piece)) assign(field_of(line, field++), *piece.value);
      });
    assign(count, on_integers(Op::add, count, integer(1)));
  }

  FunctionId twin_of(FunctionId id, const Type& type) {
    const std::pair key(id, type.is_integer());
    if (twins_.contains(key)) return twins_.at(key);
    tree::Function twin = program_.functions[id];
    const Expr log = new_local(type);
    std::size_t next_text = printers_.at(id);
    const auto trace = [&](const Expr& expr, const tree::Stmt&) {
      if (prints(expr)) assign(log, log_after(expr, log));
    };
    // It stops short of a failed `assert`, so that the lines before that are shown.
    twin.body = rebuild(std::move(twin.body), trace, [&](tree::Stmt statement) {
      if (std::holds_alternative<tree::Print>(statement.node)) return add_line(log, next_text++);
      if (std::holds_alternative<tree::Return>(statement.node) ||
          std::holds_alternative<tree::Fail>(statement.node))
        statement.node = tree::Return{log};
      context_.out->push_back(std::move(statement));
    });
    twin.parameters.insert(twin.parameters.begin(), VariableId(log.id));
    twin.result = type;
    give_own_variables(context_, twin);
    return twins_[key] = program_.functions.add(std::move(twin));
  }

  tree::ReductionId joining() {
    if (joining_) return *joining_;
    const Expr state = new_local(log_type_), right = new_local(log_type_),
               input = new_local(log_type_);
    const auto join = [&](const Expr& more) {
      const auto copy_line = [&](const Expr& k) {
        const Expr place = on_integers(Op::add, field_of(state, 0), k);
        emit_if(both(compare(Op::less, k, field_of(more, 0)),
                     compare(Op::less, place, integer(kMostLines))),
                [&] {
                  assign(element_of(field_of(state, 1), place), element_of(field_of(more, 1), k));
                });
      };
      return collect(context_, [&] {
        emit_loop(context_, kMostLines, copy_line, span_);
        assign(field_of(state, 0), on_integers(Op::add, field_of(state, 0), field_of(more, 0)));
      });
    };
    return joining_.emplace(program_.reductions.add({.name = "printed lines",
                                                     .span = span_,
                                                     .inputs = {VariableId(input.id)},
                                                     .state = VariableId(state.id),
                                                     .right = VariableId(right.id),
                                                     .result = log_type_,
                                                     .accumulate = join(input),
                                                     .combine = join(right),
                                                     .finalize = {{tree::Return{state}, span_}}}));
  }

  void show(const Expr& log) {
    const Expr count = field_of(log, 0);
    const auto show_line = [&](const Expr& k) {
      const Expr line = element_of(field_of(log, 1), k);
      for (std::int64_t number = 0; number < std::ssize(texts_); ++number) {
        Text text = texts_[number];
        for (tree::TextPiece& piece : text.pieces)
          if (is_carried(piece)) piece.value = field_of(line, text.first_field++);
        emit_if(both(compare(Op::less, k, count),
                     compare(Op::equal, field_of(line, 0), integer(number))),
                [&] { emit(context_, tree::Print{text.pieces}, span_); });
      }
    };
    emit_loop(context_, kMostLines, show_line, span_);
    emit_if(compare(Op::less, integer(kMostLines), count), [&] {
      emit(context_,
           tree::Print{
               {{"... and ", on_integers(Op::subtract, count, integer(kMostLines))}, {" more"}}},
           span_);
    });
  }

  /// Shows what `expr` prints at the indices of `domain`, which may have none.
  void gather(const Expr& expr, Domain domain) {
    if (!prints(expr)) return;
    gather_in_reductions(expr, domain);
    const Expr count = log_after(expr, integer(0));
    if (!find_expr(count, [](const Expr& part) { return part.op == Op::call; })) return;
    add_mask(domain, compare(Op::less, integer(0), count));
    const Expr empty = new_local(log_type_);
    emit(context_, tree::Declare{VariableId(empty.id)}, span_);
    Expr log = log_after(expr, empty);
    if (domain.region)
      log = {.op = Op::reduce,
             .type = log_type_,
             .span = span_,
             .reduce = {{.reduction = joining(), .domain = to_tree(domain), .inputs = {log}}}};
    else
      log = select(domain.mask[0], log, empty);
    show(define(context_, {"", span_}, std::move(log)));
  }

  void gather_in_reductions(const Expr& expr, const Domain& outer) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i) {
      Domain guarded = outer;
      if (const auto guard = guard_of(expr, i)) add_mask(guarded, *guard);
      gather_in_reductions(expr.operands[i], guarded);
    }
    if (expr.op != Op::reduce) return;
    const tree::Reduce& use = expr.reduce[0];
    const bool is_for_each_outer =
        use.form == tree::Reduce::Form::fold && find_free_index(context_, expr);
    Domain domain = is_for_each_outer || !outer.region ? outer : Domain{};
    domain.region = Region::whole(domain.region ? product({domain.region->box, use.domain.region})
                                                : use.domain.region);
    std::ranges::copy(use.domain.indices, std::back_inserter(domain.indices));
    for (const Expr& mask : use.domain.mask) {
      gather(mask, domain);
      add_mask(domain, mask);
    }
    for (const auto* operands : {&use.inputs, &use.keys})
      for (const Expr& operand : *operands) gather(operand, domain);
  }

  tree::Block with_gathering(tree::Block block) {
    const auto precede = [&](const Expr& expr, const tree::Stmt& statement) {
      const auto* store = std::get_if<tree::Parallel>(&statement.node);
      const auto* assembly = std::get_if<tree::Assemble>(&statement.node);
      if (!store && !assembly) return gather(expr, {});
      const tree::Domain& own = store ? store->domain : assembly->domain;
      if (&expr == &own.region) return gather(expr, {});
      gather(expr, {Region::whole(own.region), own.indices,
                    &expr == own.mask.data() ? std::vector<Expr>() : own.mask});
    };
    return rebuild(std::move(block), precede,
                   [&](tree::Stmt statement) { context_.out->push_back(std::move(statement)); });
  }

  struct Text {
    tree::Text pieces;
    std::size_t first_field = 0;
  };

  Context& context_;
  tree::Program& program_;
  Span span_;
  std::vector<Text> texts_;
  std::map<FunctionId, std::size_t> printers_;               // With the first of their texts.
  std::map<std::pair<FunctionId, bool>, FunctionId> twins_;  // By whether they only count.
  Type log_type_;
  std::optional<tree::ReductionId> joining_;
};

}  // namespace

void print_at_each_index(Context& context, tree::Text text, Span span) {
  Closure closure{context};
  for (tree::TextPiece& piece : text)
    if (is_carried(piece)) piece.value = closure.pass(std::move(*piece.value));
  Expr call = closure.call(
      "print", Type::boolean(),
      {{tree::Print{std::move(text)}, span}, {tree::Return{boolean(true)}, span}}, span);
  define(context, {"", span},
         fold_with_library(context, "any", context.domains.back(), list(std::move(call)), span));
}

bool may_print(const Context& context, const Expr& expr) {
  std::set<std::uint32_t> seen;
  const std::function<bool(const Expr&)> prints = [&](const Expr& part) {
    if (part.op != Op::call || !seen.insert(part.id).second) return false;
    const tree::Block& body = context.program.functions[FunctionId(part.id)].body;
    bool has_print = false;
    for_each_statement(body, [&](const tree::Stmt& statement) {
      has_print |= std::holds_alternative<tree::Print>(statement.node);
    });
    return has_print || any_expr(body, prints);
  };
  return find_expr(expr, prints) != nullptr;
}

Expr silenced(Context& context, Expr expr) {
  std::map<std::uint32_t, FunctionId> copies;
  if (may_print(context, expr)) silence(context, expr, copies);
  return expr;
}

void gather_printed_lines(Context& context) { Gatherer(context).run(); }

}  // namespace tessel::check
