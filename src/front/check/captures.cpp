#include "front/check/captures.h"

#include <algorithm>

#include "front/check/effects.h"
#include "front/check/groups.h"
#include "front/check/implicit_index.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/types.h"
#include "front/check/used_names.h"

namespace tessel::check {
namespace {

bool can_change(const Context& context, const Entity& entity) {
  if (const auto* group = std::get_if<Group>(&entity))
    return can_change(context, group->fields->front().entity);
  if (const auto* view = std::get_if<ArrayView>(&entity)) return is_writable(context, view->id);
  const Expr* value = std::get_if<Expr>(&entity);
  return value && is_changeable(context, *value);
}

/// `region` with another expression for its box. Parts that the top level names stay as they are.
Region with_box(const Context& context, Region region, const Expr& box) {
  int first = 0;
  for (Expr& part : region.parts) {
    if (!is_fixed_at_top(context, part)) part = axes(box, first, rank_of(part));
    first += rank_of(part);
  }
  region.box = box;
  return region;
}

/// Goes through all that must be passed at run time, always in one order, and replaces it.
class Lifter {
 public:
  using Replace = std::function<Entity(const Capture& part)>;
  Lifter(Context& context, Replace replace) : context_(context), replace_(std::move(replace)) {}

  /// Gives a key, which is equal for captures that differ only in what is replaced.
  std::string lift(Captures& callee, std::vector<Entity>& arguments) && {
    lift(callee);
    for (Entity& argument : arguments)
      if (auto* function = std::get_if<FunctionName>(&argument)) lift(function->captures);
    return std::move(key_);
  }

 private:
  void lift(Captures& captures) {
    if (!captures) return;
    std::vector<Capture> lifted = *captures;
    for (Capture& capture : lifted) {
      const auto depth = deeper(context_, capture.symbol.span);
      key_ += fmt::format("{}={}(", capture.name, key_of(context_, capture.symbol.entity));
      lift(capture, capture.symbol.entity);
      key_ += ")";
    }
    captures = std::make_shared<const std::vector<Capture>>(std::move(lifted));
  }

  void lift(const Capture& capture, Entity& entity) {
    if (auto* group = std::get_if<Group>(&entity)) {
      std::vector<ArrayExpr> fields = *group->fields;
      auto field = fields.begin();
      for (const std::string& suffix : suffixes_of(group->shape))
        lift({capture.name + suffix, capture.symbol, capture.is_stored}, (field++)->entity);
      *group = make_group(group->shape, std::move(fields));
    }
    if (auto* function = std::get_if<FunctionName>(&entity)) lift(function->captures);
    if (auto* value = std::get_if<Expr>(&entity)) *value = lift(capture, *value);
    if (auto* view = std::get_if<ArrayView>(&entity)) {
      note_dimensions(region_of(context_, *view));
      view->id = lift(capture, view->id);
    }
    if (auto* region = std::get_if<Region>(&entity)) {
      note_dimensions(*region);
      *region = with_box(context_, *region, lift(capture, region->box));
      for (Region::Mask& mask : region->masks) {
        note_dimensions(context_.arrays[mask.array].region);
        mask.array = lift(capture, mask.array);
      }
    }
  }

  Expr lift(const Capture& capture, const Expr& value) {
    if (!is_fixed_at_top(context_, value))
      return std::get<Expr>(
          replace_({capture.name, {value, capture.symbol.span}, capture.is_stored}));
    key_ += fmt::format("{}", fmt::join(value_numbers(context_, value), ","));
    return value;
  }

  ArrayId lift(const Capture& capture, ArrayId array) {
    const Capture part{capture.name, {ArrayView{array}, capture.symbol.span}, capture.is_stored};
    return std::get<ArrayView>(replace_(part)).id;
  }

  /// An instance keeps what is known of these, so that they mean the same as outside it.
  void note_dimensions(const Region& region) {
    key_ += fmt::format("[{}|{}]", fmt::join(value_numbers(context_, region.box), ","),
                        fmt::join(region.names, ","));
  }

  Context& context_;
  Replace replace_;
  std::string key_;
};

bool has_value(const Entity& entity) {
  const auto* group = std::get_if<Group>(&entity);
  return group ? std::ranges::any_of(*group->fields, has_value, &ArrayExpr::entity)
               : std::holds_alternative<Expr>(entity);
}

bool is_same(const Entity& one, const Entity& other) {
  if (one.index() != other.index()) return false;
  if (const auto* view = std::get_if<ArrayView>(&one))
    return view->id == std::get<ArrayView>(other).id;
  const Expr &x = std::get<Expr>(one), &y = std::get<Expr>(other);
  return x.type == y.type && reads_alike(x, y);
}

}  // namespace

FunctionName enclose(const Context& context, const syntax::Function& function) {
  std::vector<Capture> captures;
  for (const auto& [id, use] : used_names(context, function))
    if (const Symbol* symbol = find_local(context, id);
        symbol && (use.is_read || suits(symbol->entity, NameKind::callable)))
      captures.push_back({context.name_facts[id].text, *symbol,
                          use.is_stored && can_change(context, symbol->entity), id});
  std::ranges::stable_sort(captures, {}, &Capture::name);
  return {&function, context.names.module,
          std::make_shared<const std::vector<Capture>>(std::move(captures))};
}

Names names_around(const FunctionName& function) {
  if (!function.captures) return {.module = function.module, .tie = function.tie};
  Scope scope;
  for (Capture capture : *function.captures) {
    if (capture.symbol.role == Symbol::Role::per_element) capture.symbol.role = Symbol::Role::plain;
    scope[capture.id] = std::move(capture.symbol);
  }
  scope[function.syntax->name.id()] = {
      FunctionName{function.declared ? function.declared : function.syntax, function.module,
                   function.captures},
      function.syntax->name.span};
  return {function.module, {std::move(scope)}, nullptr, function.tie};
}

bool stores_to_captured_value(const FunctionName& function) {
  return function.captures && std::ranges::any_of(*function.captures, [](const Capture& capture) {
           const auto* other = std::get_if<FunctionName>(&capture.symbol.entity);
           return other ? stores_to_captured_value(*other)
                        : capture.is_stored && has_value(capture.symbol.entity);
         });
}

void bind_captures(Context& context, const Captures& callee, CallBinding& binding, Span use) {
  const auto add = [&](const Capture& part) {
    std::vector<Capture>& all = binding.captured;
    const Entity& entity = part.symbol.entity;
    const auto is_it = [&](const Capture& other) { return is_same(other.symbol.entity, entity); };
    const std::size_t slot = std::ranges::find_if(all, is_it) - all.begin();
    if (slot == all.size()) all.push_back({part.name, part.symbol});
    all[slot].is_stored |= part.is_stored && can_change(context, entity);
    binding.capture_slots.push_back(slot);
    note_name(context, part.symbol, use);
    return entity;
  };
  Captures own = callee;
  binding.key += Lifter(context, add).lift(own, binding.arguments);
  for (const std::size_t slot : binding.capture_slots)
    binding.key += fmt::format("{}{}", binding.captured[slot].is_stored ? '!' : '?', slot);
}

void receive_captures(Context& context, Captures& callee, CallBinding& binding,
                      const std::vector<Entity>& received) {
  auto slot = binding.capture_slots.begin();
  const auto replace = [&](const Capture& part) {
    const Entity& parameter = received[*slot++];
    if (const Expr* box = std::get_if<Expr>(&parameter);
        box && box->type.kind == Type::Kind::region)
      context.variables[VariableId(box->id)].numbers =
          value_numbers(context, std::get<Expr>(part.symbol.entity));
    return parameter;
  };
  Lifter(context, replace).lift(callee, binding.arguments);
}

void keep_region(Context& context, ArrayId received, ArrayId captured) {
  const ArrayFacts& outer = context.arrays[captured];
  ArrayFacts& inner = context.arrays[received];
  inner.numbers = outer.numbers;
  inner.is_argument = outer.is_argument;
  inner.region = is_fixed_at_top(context, outer.region.box)
                     ? outer.region
                     : with_box(context, outer.region, inner.region.box);
}

}  // namespace tessel::check
