#include "front/check/free_names.h"

#include <algorithm>

#include "front/check/calls.h"
#include "front/check/names.h"
#include "front/check/places.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

class Finder {
 public:
  explicit Finder(const Context& context) : context_(context) {}

  FreeNames find(const syntax::Function& function) && {
    const Pushed scope(scopes_);
    visit_node(function);
    return std::move(found_);
  }

  FreeNames find_uses(const syntax::Function& function, Ties ties) && {
    ties_ = std::move(ties);
    tells_closed_calls_ = true;
    return std::move(*this).find(function);
  }

  template <class Written>
  FreeNames find(const Written& written) && {
    const Pushed scope(scopes_);
    visit(written);
    return std::move(found_);
  }

 private:
  /// A name that the function declares itself.
  struct Own {
    bool may_be_function = false, is_direction = false;
    const syntax::Function* function = nullptr;
    bool is_closed = false;  // A `let` of a closed value.
  };

  const Own* find_own(const std::string& name, bool is_called = false) const {
    for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope)
      if (const auto own = scope->find(name);
          own != scope->end() && (!is_called || own->second.may_be_function))
        return &own->second;
    return nullptr;
  }

  void bind(const Syntax& pattern, Own own) {
    if (pattern.kind == Kind::name) scopes_.back()[pattern.text] = own;
    for (const Syntax& part : pattern.operands) bind(part, own);
  }

  /// A variable hides no function, and any name that is an argument may be meant as one.
  void use(const std::string& name, bool is_read) {
    if (find_own(name, true)) return;
    found_[name].is_read |= is_read && !find_own(name);
    (is_in_closed_call_ ? found_[name].is_in_closed_call : found_[name].is_elsewhere) = true;
  }

  void store(const Syntax& target) {
    if (target.kind == Kind::tuple || target.kind == Kind::named)
      for (const Syntax& part : target.operands) store(part);
    if (const Syntax* name = name_of_place(context_, target); name && !find_own(name->text))
      found_[name->text].is_stored = true;
  }

  void note_inouts(const Syntax& call) {
    const Own* own = find_own(call.operands[0].text, true);
    const FunctionName* outer = function_called(context_, call);
    if (!own && !outer) return;
    const syntax::Function* callee = own ? own->function : outer->syntax;
    for (std::size_t i = 1; i < call.operands.size(); ++i) {
      const Syntax& argument = call.operands[i];
      const auto changes_it = [&](const syntax::Parameter& parameter) {
        return parameter.inout &&
               (argument.kind == Kind::named
                    ? parameter.name.text == argument.text
                    : std::size_t(&parameter - callee->parameters.data()) == i - 1);
      };
      if (!callee || std::ranges::any_of(callee->parameters, changes_it)) store(argument);
    }
  }

  bool is_direction(const Syntax& written) const {
    if (written.kind != Kind::name) return false;
    if (const Own* own = find_own(written.text)) return own->is_direction;
    const Symbol* symbol = find_symbol(context_, written.text, NameKind::anything);
    return symbol && symbol->role == Symbol::Role::direction;
  }

  /// Declares its indices in the innermost scope.
  void visit_domain(const Syntax& bracket) {
    std::vector<const Syntax*> patterns;
    for (const Syntax& item : bracket.operands) {
      const bool declares = item.op == Operator::in && item.operands[0].is_pattern() &&
                            !is_direction(item.operands[0]);
      if (declares) patterns.push_back(&item.operands.front());
      if (!item.is_clause()) visit(declares ? item.operands[1] : item);
    }
    for (const Syntax* pattern : patterns) bind(*pattern, {});
    for (const Syntax& item : bracket.operands)
      if (item.is_clause()) visit(item);
  }

  bool is_closed(const Syntax& call) const {
    return std::ranges::none_of(free_names(context_, call), [&](const auto& use) {
      const Own* own = find_own(use.first);
      return own ? !own->is_closed : ties_.of_one_field.contains(use.first);
    });
  }

  void visit_call(const Syntax& call) {
    const Temporarily closed(is_in_closed_call_,
                             is_in_closed_call_ || (tells_closed_calls_ && is_closed(call)));
    const Pushed scope(scopes_);
    const Syntax& callee = call.operands[0];
    const Syntax& name = callee.kind == Kind::subscript ? callee.operands[0] : callee;
    if (name.kind == Kind::name)
      use(name.text, false);
    else
      visit(name);
    if (callee.kind == Kind::subscript) visit_domain(callee.operands[1]);
    if (callee.kind == Kind::name) note_inouts(call);
    for (const Syntax& argument : std::span(call.operands).subspan(1)) visit(argument);
  }

  void visit(const Syntax& written) {
    if (written.kind == Kind::name) {
      use(written.text, true);
    } else if (written.kind == Kind::call) {
      visit_call(written);
    } else if (written.kind == Kind::bracket || written.kind == Kind::function) {
      const Pushed scope(scopes_);
      if (written.function) visit_node(*written.function);
      visit_domain(written);
    } else {
      visit(written.operands);
    }
  }

  void visit(const syntax::TypeExpr& type) {
    if (!type.name.empty()) use(type.name, false);
    visit_all(type.parts, type.extent, type.border);
  }

  void visit(const syntax::Block& block) {
    const Pushed scope(scopes_);
    for (const syntax::Stmt& statement : block)
      std::visit([&](const auto& node) { visit_node(node); }, statement.node);
  }

  template <class Part>
  void visit(const std::vector<Part>& parts) {
    for (const Part& part : parts) visit(part);
  }
  template <class Part>
  void visit(const std::optional<Part>& part) {
    if (part) visit(*part);
  }
  void visit_all(const auto&... parts) { (visit(parts), ...); }

  // There is no default here, so a new kind of statement has to say.
  void visit_node(const syntax::Function& node) {
    scopes_.back()[node.name.text] = {.may_be_function = true, .function = &node};
    const Pushed scope(scopes_);
    for (const syntax::Name& generic : node.generics) (*scope)[generic.text];
    const std::set<std::string> closed = std::exchange(ties_.closed_parameters, {});
    for (const syntax::Parameter& parameter : node.parameters) {
      using enum syntax::TypeExpr::Kind;
      const auto kind = parameter.type.kind;
      visit(parameter.default_value);
      if (kind != array) visit(parameter.type);
      (*scope)[parameter.name.text] = {.may_be_function = kind == function,
                                       .is_closed = closed.contains(parameter.name.text)};
    }
    for (const syntax::Parameter& parameter : node.parameters) visit(parameter.type);
    for (const auto& [generic, region] : node.default_regions) visit(region);
    visit_all(node.result, node.body);
  }
  void visit_node(const syntax::Declare& node) {
    visit_all(node.type, node.value);
    const syntax::Function* function = node.value ? node.value->function.get() : nullptr;
    const bool closed = tells_closed_calls_ && node.kind == syntax::Declare::Kind::let &&
                        node.value && is_closed(*node.value);
    for (const Syntax* pattern : node.patterns())
      bind(*pattern,
           {function != nullptr, node.kind == syntax::Declare::Kind::direction, function, closed});
  }
  void visit_node(const syntax::Assign& node) {
    visit_all(node.target, node.value);
    store(node.target);
  }
  void visit_node(const syntax::Prefixed& node) {
    const Pushed scope(scopes_);
    visit_domain(node.domain);
    visit(node.body);
  }
  void visit_node(const syntax::Loop& node) {
    const Pushed scope(scopes_);
    visit_all(node.tiles);
    if (node.counter) {
      visit(node.counter->range);
      (*scope)[node.counter->name.text];
    }
    visit_all(node.condition, node.body);
  }
  void visit_node(const syntax::Transfer& node) {
    visit_all(node.array, node.path);
    if (!node.write) store(node.array);
  }
  void visit_node(const syntax::Evaluate& node) { visit(node.call); }
  void visit_node(const syntax::If& node) { visit_all(node.condition, node.then, node.otherwise); }
  void visit_node(const syntax::Return& node) { visit(node.value); }
  void visit_node(const syntax::Print& node) { visit(node.values); }
  void visit_node(const syntax::Assert& node) { visit_all(node.condition, node.message); }
  void visit_node(const syntax::Output& node) { visit(node.value); }
  static void visit_node(const syntax::Break&) {}
  static void visit_node(const syntax::Continue&) {}
  static void visit_node(const syntax::Reduction&) {}
  static void visit_node(const syntax::Record&) {}
  static void visit_node(const syntax::Import&) {}
  static void visit_node(const syntax::FlushSubnormals&) {}

  const Context& context_;
  std::deque<std::map<std::string, Own>> scopes_;
  FreeNames found_;
  Ties ties_;
  bool tells_closed_calls_ = false, is_in_closed_call_ = false;
};

}  // namespace

FreeNames free_names(const Context& context, const syntax::Function& function) {
  return Finder(context).find(function);
}

FreeNames free_names(const Context& context, const Syntax& written) {
  return Finder(context).find(written);
}

FreeNames free_names(const Context& context, const syntax::TypeExpr& type) {
  return Finder(context).find(type);
}

FreeNames uses_of_names(const Context& context, const syntax::Function& function, Ties ties) {
  return Finder(context).find_uses(function, std::move(ties));
}

}  // namespace tessel::check
