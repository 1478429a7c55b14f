#include "front/check/used_names.h"

#include <algorithm>

#include "front/check/derive/derived_functions.h"
#include "front/check/names.h"
#include "front/check/places.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;
using Sort = NameFacts::Sort;

class Finder {
 public:
  explicit Finder(const Context& context) : context_(context) {}

  UsedNames find(const auto& written) && {
    visit(written);
    return std::move(found_);
  }

 private:
  /// A variable hides no function, and any name that is an argument may be meant as one.
  void use(const syntax::Meanings& meanings, bool is_read) {
    for (const NameId id : meanings) {
      const Sort sort = context_.name_facts[id].sort;
      if (is_read || (sort != Sort::value && sort != Sort::direction))
        found_[id].is_read |= is_read;
      if (sort == Sort::function) return;
      is_read &= sort == Sort::edge;
    }
  }

  void store(const Syntax& target) {
    if (target.kind == Kind::tuple || target.kind == Kind::named)
      for (const Syntax& part : target.operands) store(part);
    if (const Syntax* name = name_of_place(context_, target); name && !name->meanings.empty())
      found_[name->meanings.front()].is_stored = true;
  }

  /// A `callee` that is null may change any argument.
  void note_inouts(const syntax::Function* callee, std::span<const Syntax> arguments) {
    for (std::size_t i = 0; i < arguments.size(); ++i) {
      const auto changes_it = [&](const syntax::Parameter& parameter) {
        return parameter.inout && (arguments[i].kind == Kind::named
                                       ? parameter.name.text == arguments[i].text
                                       : std::size_t(&parameter - callee->parameters.data()) == i);
      };
      if (!callee || std::ranges::any_of(callee->parameters, changes_it)) store(arguments[i]);
    }
  }

  void visit_call(const Syntax& callee, std::span<const Syntax> arguments) {
    for (const Syntax& argument : arguments) visit(argument);
    if (callee.kind == Kind::subscript) {
      visit(callee.operands[1]);
      return visit_call(callee.operands[0], {});
    }
    if (is_derived_function(context_, callee)) note_inouts(nullptr, arguments);
    if (callee.kind != Kind::name) return visit(callee);
    use(callee.meanings, false);
    const auto [id, symbol] = find_meaning(context_, name_of(callee), NameKind::callable);
    if (const auto* function = symbol ? std::get_if<FunctionName>(&symbol->entity) : nullptr)
      note_inouts(function->declared ? function->declared : function->syntax, arguments);
    else if (id && !symbol && context_.name_facts[*id].sort == Sort::function)
      note_inouts(context_.name_facts[*id].function, arguments);
  }

  void visit(const Syntax& written) {
    if (written.kind == Kind::call)
      return visit_call(written.operands[0], std::span(written.operands).subspan(1));
    use(written.meanings, true);
    if (written.function) visit(*written.function);
    visit(written.operands);
  }

  void visit(const syntax::TypeExpr& type) {
    use(type.meanings, false);
    visit_all(type.parts, type.extent, type.border);
  }

  void visit(const syntax::Stmt& statement) {
    std::visit([&](const auto& node) { this->visit(node); }, statement.node);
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
  void visit(const syntax::Function& node) {
    for (const syntax::Parameter& parameter : node.parameters)
      visit_all(parameter.type, parameter.default_value);
    for (const auto& [generic, region] : node.default_regions) visit(region);
    visit_all(node.result, node.body);
  }
  void visit(const syntax::Assign& node) {
    visit_all(node.target, node.value);
    store(node.target);
  }
  void visit(const syntax::Loop& node) {
    if (node.counter) visit(node.counter->range);
    visit_all(node.tiles, node.condition, node.body);
  }
  void visit(const syntax::Transfer& node) {
    visit_all(node.array, node.path);
    if (!node.write) store(node.array);
  }
  void visit(const syntax::Declare& node) { visit_all(node.type, node.value); }
  void visit(const syntax::Prefixed& node) { visit_all(node.domain, node.body); }
  void visit(const syntax::Evaluate& node) { visit(node.call); }
  void visit(const syntax::If& node) { visit_all(node.condition, node.then, node.otherwise); }
  void visit(const syntax::Return& node) { visit(node.value); }
  void visit(const syntax::Print& node) { visit(node.values); }
  void visit(const syntax::Assert& node) { visit_all(node.condition, node.message); }
  void visit(const syntax::Output& node) { visit(node.value); }
  static void visit(const syntax::Break&) {}
  static void visit(const syntax::Continue&) {}
  static void visit(const syntax::Reduction&) {}
  static void visit(const syntax::Record&) {}
  static void visit(const syntax::Import&) {}
  static void visit(const syntax::FlushSubnormals&) {}

  const Context& context_;
  UsedNames found_;
};

}  // namespace

UsedNames used_names(const Context& context, const syntax::Function& function) {
  return Finder(context).find(function);
}

UsedNames used_names(const Context& context, const Syntax& written) {
  return Finder(context).find(written);
}

UsedNames used_names(const Context& context, const syntax::TypeExpr& type) {
  return Finder(context).find(type);
}

}  // namespace tessel::check
