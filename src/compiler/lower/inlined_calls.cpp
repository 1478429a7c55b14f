#include "compiler/lower/inlined_calls.h"

#include "compiler/ir/constants.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/sparse_zeros.h"

namespace tessel::lower {
namespace {

bool is_call_of_tables(const Expr& expr) {
  return expr.op == Op::call && std::ranges::any_of(expr.operands, is_table);
}

/// Turns `return`s into assignments, and keeps what follows one from running.
class Returns {
 public:
  Returns(Expr result, Expr has_returned)
      : result_(std::move(result)), has_returned_(std::move(has_returned)) {}

  tree::Block remove_from(tree::Block block, bool is_in_loop) const {
    tree::Block code;
    for (auto next = block.begin(); next != block.end();) {
      tree::Stmt stmt = std::move(*next++);
      const Span span = stmt.span;
      if (auto* exit = std::get_if<tree::Return>(&stmt.node)) {
        if (exit->value) code.push_back({tree::Assign{result_, std::move(*exit->value)}, span});
        code.push_back({tree::Assign{has_returned_, boolean(true)}, span});
        if (is_in_loop) code.push_back({tree::Break{}, span});
        break;
      }
      const bool returns = tree::has_statement<tree::Return>({stmt});
      auto* loop = std::get_if<tree::Loop>(&stmt.node);
      if (auto* branch = std::get_if<tree::If>(&stmt.node))
        for (tree::Block* arm : {&branch->then, &branch->otherwise})
          *arm = remove_from(std::move(*arm), is_in_loop);
      if (loop) loop->body = remove_from(std::move(loop->body), true);
      code.push_back(std::move(stmt));
      if (returns && is_in_loop && loop)
        code.push_back({tree::If{has_returned_, {{tree::Break{}, span}}}, span});
      if (returns && !is_in_loop) {
        code.push_back(
            {tree::If{has_returned_, {}, remove_from({next, block.end()}, false)}, span});
        break;
      }
    }
    return code;
  }

 private:
  Expr result_, has_returned_;
};

constexpr std::size_t kMostNodes = 20'000;  // Of all that is written out for one loop.

/// Gives the body variables of its own, and says so in `meanings`, which the caller must apply.
void renew_variables(Builder& builder, tree::Block& body, std::map<VariableId, Expr>& meanings,
                     std::set<VariableId>& made) {
  const auto renew = [&](VariableId& id) {
    const tree::Variable old = builder.program.source.variables[id];
    if (!meanings.contains(id))
      meanings[id] = builder.read(*made.insert(builder.new_local(old.name, old.type)).first);
    id = VariableId(meanings.at(id).id);
  };
  for_each_statement(body, [&](tree::Stmt& stmt) {
    if (auto* declare = std::get_if<tree::Declare>(&stmt.node)) renew(declare->variable);
    if (auto* loop = std::get_if<tree::Loop>(&stmt.node); loop && loop->counter)
      renew(loop->counter->variable);
    if (auto* call = std::get_if<tree::Call>(&stmt.node); call && call->result)
      renew(*call->result);
  });
}

class ProcedureInliner {
 public:
  ProcedureInliner(Builder& builder, const tree::Program& source)
      : builder_(builder), source_(source) {}

  void write_out(tree::Block& code) {
    for (tree::Stmt& stmt : std::exchange(code, {})) {
      if (auto* branch = std::get_if<tree::If>(&stmt.node))
        for (tree::Block* arm : {&branch->then, &branch->otherwise}) write_out(*arm);
      if (auto* loop = std::get_if<tree::Loop>(&stmt.node))
        for (tree::Block* part : {&loop->prelude, &loop->body}) write_out(*part);
      const auto* call = std::get_if<tree::Call>(&stmt.node);
      if (call && can_write_out(*call))
        std::ranges::move(body_of(*call, stmt.span), std::back_inserter(code));
      else
        code.push_back(std::move(stmt));
    }
  }

  std::map<Span, std::string> names;

 private:
  bool can_write_out(const tree::Call& call) const {
    const tree::Block& body = source_.functions[call.function].body;
    return nodes_ <= kMostNodes && !call.result_array && !under_way_.contains(call.function) &&
           !tree::has_statement<tree::DeclareArray>(body) &&
           !tree::has_statement<tree::Ask>(body) && !tree::has_statement<tree::Measure>(body);
  }

  tree::Block body_of(const tree::Call& call, Span span) {
    tree::Function function = source_.functions[call.function];
    tree::Block code;
    for (const VariableId parameter : function.parameters)
      code.push_back({tree::Declare{parameter}, span});
    std::ranges::move(function.body, std::back_inserter(code));
    std::map<VariableId, Expr> meanings;
    std::set<VariableId> made;
    renew_variables(builder_, code, meanings, made);
    const auto pass = [&](std::uint32_t& id, Span place) {
      const auto found = std::ranges::find(function.array_parameters, tree::ArrayId(id));
      if (found == function.array_parameters.end()) return;
      if (place != Span{}) names.try_emplace(place, source_.arrays[*found].name);
      id = call.arrays[found - function.array_parameters.begin()].value;
    };
    rewrite(code, [&](Expr& part) {
      ++nodes_;
      if (part.op == Op::element || part.op == Op::region_of)
        pass(part.id, part.op == Op::element ? part.span : Span{});
      if (part.op == Op::variable && meanings.contains(VariableId(part.id)))
        part.id = meanings.at(VariableId(part.id)).id;
    });
    for_each_statement(code, [&](tree::Stmt& stmt) {
      if (auto* store = std::get_if<tree::Parallel>(&stmt.node))
        pass(store->array.value, stmt.span);
      if (auto* inner = std::get_if<tree::Call>(&stmt.node))
        for (tree::ArrayId& array : inner->arrays) pass(array.value, {});
    });
    for (std::size_t i = 0; i < call.values.size(); ++i)
      std::get<tree::Declare>(code[i].node).value = call.values[i];

    under_way_.insert(call.function);
    write_out(code);
    under_way_.erase(call.function);
    const Expr has_returned = builder_.read(builder_.new_local("", Type::boolean()));
    tree::Block all{{tree::Declare{VariableId(has_returned.id), boolean(false)}, span}};
    if (call.result) all.push_back({tree::Declare{*call.result}, span});
    const Returns returns(call.result ? builder_.read(*call.result) : Expr(), has_returned);
    std::ranges::move(returns.remove_from(std::move(code), false), std::back_inserter(all));
    return all;
  }

  Builder& builder_;
  const tree::Program& source_;
  std::set<tree::FunctionId> under_way_;
  std::size_t nodes_ = 0;
};

class Inliner {
 public:
  Inliner(Builder& builder, std::set<VariableId>& locals) : builder_(builder), locals_(locals) {}

  tree::Block write_out(tree::Block block) {
    tree::Block code;
    for (tree::Stmt& stmt : block) {
      auto* loop = std::get_if<tree::Loop>(&stmt.node);
      auto* assign = std::get_if<tree::Assign>(&stmt.node);
      if (loop) {
        if (loop->counter) write_out(loop->counter->range, code);
        loop->prelude = write_out(std::move(loop->prelude));
        if (loop->condition) write_out(*loop->condition, loop->prelude);
        loop->body = write_out(std::move(loop->body));
      } else if (assign) {
        write_out(assign->value, code);
        for (Expr* part = &assign->target; part->op != Op::variable; part = &part->operands.front())
          if (part->op == Op::small_element) write_out(part->operands[1], code);
      } else {
        std::vector<Expr*> values;
        for_each_expression(stmt, [&](Expr& value) { values.push_back(&value); });
        write_out_in_turn(values, code);
      }
      if (auto* branch = std::get_if<tree::If>(&stmt.node))
        for (tree::Block* arm : {&branch->then, &branch->otherwise})
          *arm = write_out(std::move(*arm));
      code.push_back(std::move(stmt));
    }
    return code;
  }

  bool is_short() const { return nodes_ <= kMostNodes; }

 private:
  bool calls(const Expr& expr) const { return is_short() && contains(expr, is_call_of_tables); }

  Expr declare(const std::string& name, const Type& type, std::optional<Expr> value, Span span,
               tree::Block& code) {
    const VariableId local = *locals_.insert(builder_.new_local(name, type)).first;
    code.push_back({tree::Declare{local, std::move(value)}, span});
    return builder_.read(local);
  }

  /// What may fail before a call still does so first.
  void write_out_in_turn(std::span<Expr* const> values, tree::Block& code) {
    for (std::size_t i = 0; i < values.size(); ++i) {
      Expr& value = *values[i];
      write_out(value, code);
      const auto is_call = [&](const Expr* later) { return calls(*later); };
      if ((names_array(value) || needs_guard(builder_.program, value)) && !is_table(value) &&
          std::ranges::any_of(values.subspan(i + 1), is_call))
        value = declare("", value.type, value, value.span, code);
    }
  }

  void write_out(Expr& expr, tree::Block& code) {
    if (!calls(expr)) return;
    if (is_lazy(expr) && std::any_of(expr.operands.begin() + 1, expr.operands.end(),
                                     [&](const Expr& one) { return calls(one); }))
      return write_out_choice(expr, code);
    std::vector<Expr*> operands;
    for (Expr& operand : sure_operands(expr)) operands.push_back(&operand);
    write_out_in_turn(operands, code);
    if (is_short() && is_call_of_tables(expr)) expr = result_of(expr, code);
  }

  void write_out_choice(Expr& expr, tree::Block& code) {
    std::vector<Expr> parts = expr.operands;
    if (expr.op == Op::logical_and) parts.push_back(boolean(false));
    if (expr.op == Op::logical_or) parts.insert(parts.begin() + 1, boolean(true));
    const Span span = expr.span;
    expr = declare("", expr.type, std::nullopt, span, code);
    const auto giving = [&](const Expr& value) -> tree::Block {
      return {{tree::Assign{expr, value}, span}};
    };
    append(write_out({{tree::If{parts[0], giving(parts[1]), giving(parts[2])}, span}}), code);
  }

  static void append(tree::Block more, tree::Block& code) {
    std::ranges::move(more, std::back_inserter(code));
  }

  /// Whether its uses may as well have the formula, which shows what a subscript follows.
  bool is_plain(const Expr& value) const {
    constexpr std::size_t kLongestFormula = 8;
    if (value.op == Op::element) {
      const Region& region = builder_.program.arrays[array_of(value)].region;
      return builder_.program.arrays[array_of(value)].is_block_variable &&
             std::ranges::equal(value.operands,
                                std::span(builder_.program.indices).first(region.rank()),
                                is_variable);
    }
    const auto is_call = [](const Expr& part) { return part.op == Op::call; };
    return value.op == Op::variable || value.op == Op::literal ||
           (value.type == Type::integer() && node_count(value) <= kLongestFormula &&
            !names_array(value) && !contains(value, is_call) &&
            !needs_guard(builder_.program, value));
  }

  Expr result_of(const Expr& call, tree::Block& code) {
    tree::Function function = builder_.program.source.functions[tree::FunctionId(call.id)];
    walk(function.body, [&](const Expr&) { ++nodes_; });
    std::set<VariableId> assigned;
    for_each_statement(function.body, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        assigned.insert(root_of(assign->target));
    });
    std::map<VariableId, Expr> meanings;
    for (std::size_t i = 0; const VariableId parameter : function.parameters) {
      const Expr& argument = call.operands[i++];
      meanings[parameter] = !assigned.contains(parameter) && is_plain(argument)
                                ? argument
                                : declare("", argument.type, argument, call.span, code);
    }
    std::map<std::uint32_t, ArrayId> arrays;
    for (std::size_t i = function.parameters.size(); const tree::ArrayId table : function.tables)
      arrays[table.value] = array_of(call.operands[i++]);
    rename(function.body, meanings, arrays);

    const auto* first = std::get_if<tree::Return>(&function.body.front().node);
    if (first && first->value) {
      Expr value = *first->value;
      write_out(value, code);
      return value;
    }
    const Expr result = declare("", call.type, std::nullopt, call.span, code);
    const Returns returns(result, declare("", Type::boolean(), boolean(false), call.span, code));
    append(write_out(returns.remove_from(std::move(function.body), false)), code);
    return result;
  }

  /// Gives the body variables of its own, and the caller's arrays.
  void rename(tree::Block& body, std::map<VariableId, Expr>& meanings,
              const std::map<std::uint32_t, ArrayId>& arrays) {
    renew_variables(builder_, body, meanings, locals_);
    const auto rename_part = [&](Expr& part) {
      if (part.op == Op::element) part.id = arrays.at(part.id).value;
      if (part.op == Op::multiply && !part.type.is_integer())
        part = marked_product(builder_, std::move(part.operands[0]), std::move(part.operands[1]));
      if (part.op == Op::region_of)
        part = builder_.read(builder_.program.arrays[arrays.at(part.id)].region.variable);
      else if (part.op == Op::variable && meanings.contains(VariableId(part.id)))
        part = meanings.at(VariableId(part.id));
      fold_constants(part);
    };
    rewrite(body, rename_part);
  }

  Builder& builder_;
  std::set<VariableId>& locals_;
  std::size_t nodes_ = 0;
};

}  // namespace

std::map<Span, std::string> inline_procedures(Builder& builder, const tree::Program& source,
                                              tree::Block& code) {
  ProcedureInliner inliner(builder, source);
  inliner.write_out(code);
  return std::move(inliner.names);
}

bool inline_calls_of_tables(Builder& builder, tree::Block& code, std::set<VariableId>& locals) {
  if (!contains(code, is_call_of_tables)) return true;
  Inliner inliner(builder, locals);
  code = inliner.write_out(std::move(code));
  return inliner.is_short();
}

}  // namespace tessel::lower
