#include "front/check/derive/reverse.h"

#include <algorithm>
#include <ranges>

#include "front/check/derive/activity.h"
#include "front/check/derive/copier.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/prepare.h"
#include "front/check/derive/prune.h"
#include "front/check/derive/spell_out.h"
#include "front/check/element_prints.h"
#include "front/check/per_element.h"

namespace tessel::check::derive {
namespace {

void extend(Block& block, Block more) { std::ranges::move(more, std::back_inserter(block)); }

Block reverse_branch(Derivation& derivation, const tree::If& branch) {
  const NameSet zeros = derivation.zeros;
  Block then = replay(derivation, branch.then);
  const NameSet zeros_then = std::exchange(derivation.zeros, zeros);
  Block otherwise = replay(derivation, branch.otherwise);
  derivation.zeros = in_both(zeros_then, derivation.zeros);
  return {{tree::If{branch.condition, std::move(then), std::move(otherwise)}, derivation.place}};
}

Sweeps reverse_statement(Derivation& derivation, const Stmt& statement) {
  Context& context = derivation.context;
  const Temporarily place(derivation.place, statement.span);
  const Uses uses(context, std::span(&statement, 1));
  const auto has_adjoint = [&](Name name) {
    return is_active(derivation, name) && !derivation.zeros.contains(name);
  };
  if (std::ranges::none_of(uses.written, has_adjoint) &&
      std::ranges::none_of(uses.declared, has_adjoint))
    return {{statement}};
  if (const auto* branch = std::get_if<tree::If>(&statement.node))
    return {{statement}, reverse_branch(derivation, *branch)};
  if (std::holds_alternative<tree::Loop>(statement.node))
    return reverse_loop(derivation, statement);
  if (auto plainer = spelled_out(derivation, statement)) {
    // A declaration would make it another name, with an adjoint of its own.
    if (const auto* declare = std::get_if<tree::Declare>(&plainer->back().node))
      plainer->back().node =
          tree::Assign{read_variable(context, declare->variable), *declare->value};
    return {{statement}, replay(derivation, *plainer)};
  }
  Block backward = collect(context, [&] { reverse_store(derivation, statement); });
  for (Stmt& one : backward)
    for_each_statement(one, [&](Stmt& inner) {
      for_each_expression(inner, [&](Expr& expr) { expr = silenced(context, std::move(expr)); });
    });
  return {{statement}, std::move(backward)};
}

/// Reverses one block.
class Reversal {
 public:
  Reversal(Derivation& derivation, Block code, const NameSet& carried)
      : derivation_(derivation),
        context_(derivation.context),
        code_(prepared(derivation, std::move(code), carried)) {
    for (const Name name : Uses(context_, code_).declared)
      if (is_active(derivation, name)) {
        own_adjoints_.insert(adjoint_of(derivation, name));
        derivation.zeros.insert(name);
      }
  }

  /// Makes the last loop that suits, and all after it, the start of the backward code.
  void join_trips() {
    const auto suits = [&](bool is_each) {
      return std::ranges::find_if(code_.rbegin(), code_.rend(), [&](const Stmt& statement) {
        const auto* loop = std::get_if<tree::Loop>(&statement.node);
        return loop && loop->members.has_value() == is_each && is_active(derivation_, statement) &&
               has_independent_trips(derivation_, statement);
      });
    };
    const auto loop = suits(true) != code_.rend() ? suits(true) : suits(false);
    if (loop == code_.rend()) return;
    const Block rest(loop.base(), code_.end());
    const NameSet zeros = derivation_.zeros;
    Block tail = replay(derivation_, rest);
    if (!in_both(Uses(context_, tail).read, Uses(context_, std::span(&*loop, 1)).written).empty()) {
      derivation_.zeros = zeros;
      return;
    }
    tail.push_back(with_backward_trips(derivation_, *loop));
    extend(tail, rest);
    tail_ = std::move(tail);
    code_.erase(std::prev(loop.base()), code_.end());
  }

  Sweeps run() && {
    std::vector<Sweeps> parts(code_.size());
    for (std::size_t i = code_.size(); i-- > 0;)
      parts[i] = reverse_statement(derivation_, code_[i]);
    std::vector<Block> saves = save_overwritten(parts);
    Sweeps all;
    for (std::size_t i = 0; i < saves.size(); ++i) {
      extend(all.forward, std::move(saves[i]));
      if (i < parts.size()) extend(all.forward, std::move(parts[i].forward));
    }
    all.backward = collect(context_, [&] {
      emit_backward(std::move(tail_));
      for (Sweeps& part : std::views::reverse(parts)) emit_backward(std::move(part.backward));
    });
    return all;
  }

 private:
  /// For each statement, and then the tail, the copies to make before it.
  std::vector<Block> save_overwritten(std::vector<Sweeps>& parts) {
    std::vector<Block> saves(parts.size() + 1);
    std::map<Name, std::size_t> next_store;
    std::map<std::pair<Name, std::size_t>, Name> copies;
    for (const Name name : Uses(context_, tail_).written)
      if (!is_adjoint(name)) next_store[name] = parts.size();
    for (std::size_t i = parts.size(); i-- > 0;) {
      for (const Name name : Uses(context_, parts[i].forward).written) next_store[name] = i;
      const Temporarily place(derivation_.place, code_[i].span);
      for (const Name name : Uses(context_, parts[i].backward).read) {
        if (!next_store.contains(name)) continue;
        const std::pair version(name, next_store.at(name));
        if (!copies.contains(version)) {
          const Temporarily out(context_.out, &saves[version.second]);
          copies.emplace(version, declare_like(derivation_, name, ", kept"));
          emit_copy(derivation_, copies.at(version), name);
        }
        for (Stmt& statement : parts[i].backward) rename_reads(statement, name, copies.at(version));
      }
    }
    return saves;
  }

  bool is_adjoint(Name name) const {
    return std::ranges::count(std::views::values(derivation_.adjoints), name) > 0;
  }

  /// Declares each adjoint as late as can be, so that it takes no memory before.
  void emit_backward(Block code) {
    for (Stmt& statement : code) {
      const Temporarily place(derivation_.place, statement.span);
      const Uses uses(context_, std::span(&statement, 1));
      for (const NameSet* used : {&uses.read, &uses.written})
        for (const Name name : *used)
          if (own_adjoints_.erase(name) > 0) emit_declaration(derivation_, name);
      context_.out->push_back(std::move(statement));
    }
  }

  Derivation& derivation_;
  Context& context_;
  Block code_, tail_;
  NameSet own_adjoints_;  // Those that are not yet declared.
};

}  // namespace

Sweeps sweeps_of(Derivation& derivation, Block code, const NameSet& carried) {
  return Reversal(derivation, std::move(code), carried).run();
}

Block there_and_back(Derivation& derivation, Block code, const NameSet& carried) {
  const auto depth = deeper(derivation.context, derivation.place, kLevelsPerCall);
  Reversal reversal(derivation, std::move(code), carried);
  reversal.join_trips();
  auto [forward, backward] = std::move(reversal).run();
  extend(forward, std::move(backward));
  return forward;
}

Block privately(Derivation& derivation, const Block& code, const NameSet& expendable) {
  Context& context = derivation.context;
  NameSet changed = Uses(context, code).written, adjoints;
  for (const auto& [name, adjoint] : derivation.adjoints)
    if (changed.erase(adjoint) > 0) adjoints.insert(adjoint);
  Block own = collect(context, [&] {
    Copier copier(derivation);
    for (const Name name : changed) {
      if (expendable.contains(name)) continue;
      const Name copy = declare_like(derivation, name, ", again");
      emit_copy(derivation, copy, name);
      copier.replace(name, copy);
    }
    copier.emit_copy(code);
  });
  spend(context, own.size(), derivation.place);
  prune(context, own, std::move(adjoints));
  return own;
}

Block replay(Derivation& derivation, Block code, const NameSet& carried) {
  return privately(
      derivation,
      there_and_back(derivation, without_effects(derivation.context, std::move(code)), carried));
}

Pullback pullback_of(Derivation& derivation, const Expr& call, const std::vector<bool>& active) {
  Context& context = derivation.context;
  const tree::Function function = context.program.functions[tree::FunctionId(call.id)];
  const auto [entry, is_new] =
      derivation.pullbacks.try_emplace({tree::FunctionId(call.id), active});
  if (!is_new && !entry->second)
    refuse(derivation, call.span, fmt::format("`{}` calls itself", function.name), "write a loop");
  if (!is_new) return *entry->second;

  const Span span = derivation.place;
  const auto parameter = [&](const Type& type) {
    return read_variable(context, new_variable(context, {"", span}, type, Origin::argument));
  };
  const Expr seed = parameter(adjoint_type(call.type));
  Expr inner = call;
  for (std::size_t i = 0; i < function.parameters.size(); ++i)
    inner.operands[i] = parameter(call.operands[i].type);
  for (std::size_t i = 0; i < function.tables.size(); ++i)
    inner.operands[function.parameters.size() + i] = table_of(context, function.tables[i], span);
  tree::Function made{
      "the adjoint of " + function.name, function.span, true, {VariableId(seed.id)}};
  made.body = collect(context, [&] {
    const Expr result = declare_over(derivation, {}, call.type);
    const Block code =
        collect(context, [&] { emit_store(derivation, {}, result, write_out(derivation, inner)); });
    derivation.useful.insert(Name::of(result));
    emit(context, tree::Declare{adjoint_of(derivation, Name::of(result)).variable(), seed}, span);
    std::vector<Expr> adjoints;
    for (std::size_t i = 0; i < active.size(); ++i) {
      if (!active[i]) continue;
      derivation.varied.insert(Name::of(inner.operands[i]));
      derivation.zeros.insert(Name::of(inner.operands[i]));
      emit_declaration(
          derivation,
          Name::of(adjoints.emplace_back(adjoint_place(derivation, inner.operands[i]))));
    }
    append(context, replay(derivation, code));
    made.result = tuple_of(adjoints).type;
    emit(context, tree::Return{tuple_of(std::move(adjoints))}, span);
  });

  // It takes only what it needs, so that of a linear function does not need the argument.
  const NameSet needed = prune(context, made.body, {});
  Pullback pullback;
  for (std::size_t i = 0; i < function.parameters.size(); ++i)
    if (needed.contains(Name::of(inner.operands[i]))) {
      pullback.values.push_back(i);
      made.parameters.emplace_back(inner.operands[i].id);
    }
  add_tables(made);
  for (const ArrayId table : made.tables)
    pullback.tables.push_back(
        function.parameters.size() +
        (std::ranges::find(function.tables, table) - function.tables.begin()));
  pullback.function = context.program.functions.add(std::move(made));
  entry->second = pullback;
  return pullback;
}

}  // namespace tessel::check::derive
