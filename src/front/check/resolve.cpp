#include "front/check/resolve.h"

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "front/check/catalogues.h"
#include "front/check/derive/derived_functions.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;
using Sort = NameFacts::Sort;
using syntax::Meanings;

Sort sort_of(const syntax::Declare& declare) {
  if (declare.kind == syntax::Declare::Kind::direction) return Sort::direction;
  return declare.value && declare.value->function ? Sort::function : Sort::value;
}

Sort sort_of(const syntax::Parameter& parameter) {
  if (parameter.type.kind == syntax::TypeExpr::Kind::inferred) return Sort::untyped;
  return parameter.type.kind == syntax::TypeExpr::Kind::function ? Sort::function : Sort::value;
}

void for_each_name(Syntax& pattern, const auto& visit) {
  if (pattern.kind == Kind::name) visit(pattern);
  for (Syntax& part : pattern.operands) for_each_name(part, visit);
}

void add_meaning(const Spellings& scope, std::string_view text, Meanings& meanings) {
  if (const auto found = scope.find(text); found != scope.end()) meanings.push_back(found->second);
}

class Resolver {
 public:
  Resolver(Context& context, Module& module) : context_(context), module_(module) {}

  void resolve() && {
    for (syntax::Stmt& statement : module_.syntax) declare_at_top(statement);
    for (syntax::Stmt& statement : module_.syntax) {
      is_in_definition_ = std::holds_alternative<syntax::Function>(statement.node) ||
                          std::holds_alternative<syntax::Reduction>(statement.node) ||
                          std::holds_alternative<syntax::Record>(statement.node);
      visit(statement);
    }
  }

 private:
  /// What a file's top level, its imports and the builtins have under this name.
  void add_outer_meanings(const Module& module, std::string_view text, Meanings& meanings) const {
    const std::size_t dot = text.find('.');
    if (const auto alias = module.aliases.find(text.substr(0, dot));
        dot != std::string_view::npos && alias != module.aliases.end())
      return add_outer_meanings(*alias->second, text.substr(dot + 1), meanings);
    const auto own = module.spellings.find(text);
    const bool is_ahead =
        own != module.spellings.end() && !is_in_definition_ && ahead_.contains(own->second);
    if (!is_ahead) add_meaning(module.spellings, text, meanings);
    for (const Module* other : module.imports) add_meaning(other->spellings, text, meanings);
    add_meaning(context_.builtins.spellings, text, meanings);
    if (is_ahead) meanings.push_back(own->second);
  }

  Meanings meanings_of(std::string_view text) const {
    Meanings meanings;
    for (const Spellings& scope : std::views::reverse(scopes_)) add_meaning(scope, text, meanings);
    add_outer_meanings(module_, text, meanings);
    return meanings;
  }

  /// `name` is a syntax::Name, or an expression that is one.
  void declare(auto& name, Sort sort = Sort::value) {
    Spellings& scope = scopes_.empty() ? module_.spellings : scopes_.back();
    if (!scope.contains(name.text))
      scope[name.text] = context_.name_facts.add(
          {name.text, name.span, sort, scopes_.empty() ? &module_ : nullptr});
    ahead_.erase(scope[name.text]);
    name.meanings = meanings_of(name.text);
    if (name.text == "_") scope.erase(name.text);
  }

  NameFacts& facts_of(const auto& name) { return context_.name_facts[name.meanings.front()]; }

  void declare_at_top(syntax::Stmt& statement) {
    match(
        statement.node, [&](syntax::Function& node) { declare(node.name, Sort::function); },
        [&](syntax::Reduction& node) { declare(node.name, Sort::function); },
        [&](syntax::Record& node) { declare(node.name, Sort::function); },
        [&](syntax::Declare& node) {
          for_each_declared(node, [&](Syntax& name) {
            if (module_.spellings.contains(name.text)) return;
            declare(name, sort_of(node));
            ahead_.insert(name.meanings.front());
          });
        },
        [](auto&) {});
  }

  static void for_each_declared(syntax::Declare& node, const auto& visit) {
    for_each_name(node.pattern, visit);
    for (Syntax& sharer : node.sharers) for_each_name(sharer, visit);
  }

  /// Declares the bracket's indices in the innermost scope. Only its clauses see them.
  void visit_domain(Syntax& bracket) {
    if (bracket.kind != Kind::bracket) return visit(bracket);
    std::vector<Syntax*> patterns;
    for (Syntax& item : bracket.operands) {
      const bool declares = item.op == Operator::in && item.operands[0].is_pattern();
      if (declares) patterns.push_back(&item.operands.front());
      if (!item.is_clause()) visit(declares ? item.operands[1] : item);
    }
    for (Syntax* pattern : patterns)
      for_each_name(*pattern, [&](Syntax& name) {
        declare(name);
        if (name.meanings.size() == 1 || &name != pattern) return;
        const Sort hidden = context_.name_facts[name.meanings[1]].sort;
        if (hidden == Sort::direction || hidden == Sort::edge) facts_of(name).sort = Sort::edge;
      });
    for (Syntax& item : bracket.operands)
      if (item.is_clause()) visit(item);
  }

  void visit(Syntax& written) {
    if (written.kind == Kind::name) {
      written.meanings = meanings_of(written.text);
    } else if (written.kind == Kind::bracket) {
      const Pushed scope(scopes_);
      visit_domain(written);
    } else if (written.kind == Kind::subscript) {
      visit_all(written.operands[0], written.operands[1].operands);
    } else if (written.kind == Kind::call && written.operands[0].kind == Kind::subscript) {
      visit(written.operands[0].operands[0]);
      const Pushed scope(scopes_);
      visit_domain(written.operands[0].operands[1]);
      for (Syntax& input : std::span(written.operands).subspan(1)) visit(input);
    } else if (written.function) {
      // Names that share a type share any function in it, but may see different things.
      const auto own = std::make_shared<syntax::Function>(*written.function);
      const Pushed scope(scopes_);
      visit_node(*own);
      written.function = own;
    } else {
      visit(written.operands);
    }
  }

  void visit(syntax::TypeExpr& type) {
    if (!type.name.empty()) type.meanings = meanings_of(type.name);
    visit_all(type.parts, type.extent, type.border);
    for (syntax::TypeExpr& part : type.parts)
      if (type.kind == syntax::TypeExpr::Kind::tuple || type.kind == syntax::TypeExpr::Kind::array)
        std::ranges::replace(part.meanings, context_.builtins.spellings.at("string"),
                             context_.builtins.spellings.find(kShortString)->second);
    const Pushed scope(scopes_);
    for (syntax::Name& field : type.field_names) declare(field);
  }

  void visit(syntax::Stmt& statement) {
    std::visit([&](auto& node) { visit_node(node); }, statement.node);
  }
  void visit(syntax::Block& block) {
    const Pushed scope(scopes_);
    for (syntax::Stmt& statement : block) visit(statement);
  }
  void visit(syntax::Reduction::Step& step) {
    const Temporarily scope(scopes_.back(), scopes_.back());
    if (step.argument) declare(*step.argument);
    visit(step.body);
  }
  template <class Part>
  void visit(std::vector<Part>& parts) {
    for (Part& part : parts) visit(part);
  }
  template <class Part>
  void visit(std::optional<Part>& part) {
    if (part) visit(*part);
  }
  void visit_all(auto&... parts) { (visit(parts), ...); }

  void visit_arrays_again(syntax::TypeExpr& type) {
    if (type.kind == syntax::TypeExpr::Kind::array) return visit(type);
    for (syntax::TypeExpr& part : type.parts) visit_arrays_again(part);
  }

  /// A type and a default see the generics and the parameters before theirs. An array's type also
  /// sees those after it.
  void visit_signature(std::vector<syntax::Name>& generics,
                       const std::vector<syntax::Parameter*>& parameters) {
    for (syntax::Name& generic : generics) declare(generic, Sort::generic);
    for (syntax::Parameter* parameter : parameters) {
      visit(parameter->type);
      visit(parameter->default_value);
      declare(parameter->name, sort_of(*parameter));
    }
    for (syntax::Parameter* parameter : parameters) {
      auto itself = scopes_.back().extract(parameter->name.text);
      visit_arrays_again(parameter->type);
      scopes_.back().insert(std::move(itself));
    }
  }

  // There is no default here, so a new kind of statement has to say.
  void visit_node(syntax::Function& node) {
    declare(node.name, Sort::function);
    facts_of(node.name).function = &node;
    const Pushed scope(scopes_);
    std::vector<syntax::Parameter*> parameters;
    for (syntax::Parameter& parameter : node.parameters) parameters.push_back(&parameter);
    visit_signature(node.generics, parameters);
    for (auto& [generic, region] : node.default_regions) visit(region);
    visit_all(node.result, node.body);
  }
  /// Parameters, inputs and fields are in one scope, so none can hide another.
  void visit_node(syntax::Reduction& node) {
    declare(node.name, Sort::function);
    const Pushed scope(scopes_);
    std::vector<syntax::Parameter*> parameters;
    for (auto* list : {&node.parameters, &node.inputs})
      for (syntax::Parameter& parameter : *list) parameters.push_back(&parameter);
    visit_signature(node.generics, parameters);
    const auto without_inputs = [&](auto&... parts) {
      const Temporarily all(*scope, *scope);
      for (const syntax::Parameter& input : node.inputs) scope->erase(input.name.text);
      visit_all(parts...);
    };
    without_inputs(node.state);
    if (node.state)
      for (syntax::Name& field : node.state->field_names) declare(field);
    declare(node.whole_state);
    without_inputs(node.identity, node.combine, node.finalize);
    declare(node.index);
    visit_all(node.accumulate, node.accumulate_run);
  }
  void visit_node(syntax::Record& node) {
    declare(node.name, Sort::function);
    visit(node.fields);
  }
  void visit_node(syntax::Declare& node) {
    visit_all(node.type, node.value);
    for_each_declared(node, [&](Syntax& name) {
      declare(name, sort_of(node));
      if (node.value) facts_of(name).function = node.value->function.get();
      if (node.value && is_derived_function(context_, *node.value))
        facts_of(name).sort = Sort::function;
    });
  }
  void visit_node(syntax::Prefixed& node) {
    const Pushed scope(scopes_);
    visit_domain(node.domain);
    visit(node.body);
  }
  void visit_node(syntax::Loop& node) {
    visit(node.tiles);
    if (node.counter) visit(node.counter->range);
    const Pushed scope(scopes_);
    if (node.counter) declare(node.counter->name);
    visit_all(node.condition, node.body);
  }
  void visit_node(syntax::Assign& node) { visit_all(node.target, node.value); }
  void visit_node(syntax::Transfer& node) { visit_all(node.array, node.path); }
  void visit_node(syntax::Evaluate& node) { visit(node.call); }
  void visit_node(syntax::If& node) { visit_all(node.condition, node.then, node.otherwise); }
  void visit_node(syntax::Return& node) { visit(node.value); }
  void visit_node(syntax::Print& node) { visit(node.values); }
  void visit_node(syntax::Assert& node) { visit_all(node.condition, node.message); }
  void visit_node(syntax::Output& node) { visit(node.value); }
  static void visit_node(syntax::Break&) {}
  static void visit_node(syntax::Continue&) {}
  static void visit_node(syntax::Import&) {}
  static void visit_node(syntax::FlushSubnormals&) {}

  Context& context_;
  Module& module_;
  std::deque<Spellings> scopes_;
  /// What the top level declares further down. That hides nothing from a statement. But a function,
  /// a reduction or a record there may use it, if it is declared before their first use.
  std::set<NameId> ahead_;
  bool is_in_definition_ = false;
};

}  // namespace

void resolve_names(Context& context, Module& module) { Resolver(context, module).resolve(); }

}  // namespace tessel::check
