#include "front/check/generics.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/names.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

using Samples = std::map<NameId, Expr>;  // For each generic, the widest so far.

/// What an argument's type is a sample of.
enum class Given { value, array, inout_array };

class Deduction {
 public:
  Deduction(Context& context, const Signature& signature, CallBinding& binding)
      : context_(context), signature_(signature), binding_(binding) {}

  void from_type(const syntax::TypeExpr& pattern, const Expr& sample, Given given) {
    const Type& type = sample.type;
    if (pattern.kind == Kind::name && is_open(pattern.meanings))
      return offer(pattern.meanings.front(), sample, given);
    const bool small = pattern.kind == Kind::small && type.kind == Type::Kind::small;
    if (small && is_open(pattern.extent->meanings)) {
      decide(pattern.extent->meanings.front(), integer(type.length));
      context_.lengths_may_vary = true;
    }
    if (small || (pattern.kind == Kind::tuple && type.kind == Type::Kind::tuple &&
                  pattern.parts.size() == type.fields.size()))
      for (std::size_t i = 0; i < pattern.parts.size(); ++i)
        from_type(pattern.parts[i], {Op::variable, type.fields[i]}, given);
  }

  void from_region(std::size_t parameter, const Syntax& bracket, const Region& region,
                   Span argument) {
    const std::vector<int> ranks = ranks_of_items(bracket, region, argument);
    int first = 0;
    for (std::size_t i = 0; i < ranks.size(); first += ranks[i++]) {
      if (!is_open_region(bracket.operands[i])) continue;
      Region part = part_of(region, first, ranks[i]);
      part.names = names_of(region, first, ranks[i]);
      const syntax::Name generic = name_of(bracket.operands[i]);
      decide(generic.id(), part);
      binding_.regions.push_back({generic, parameter, first, factors_of(part)});
    }
  }

  bool knows_region(const Syntax& bracket) const {
    return std::ranges::none_of(bracket.operands,
                                [&](const Syntax& item) { return is_open_region(item); });
  }

  void finish(Span use, bool trial) {
    // A single value, such as a tolerance, does not widen arrays of floats.
    for (const auto& [name, array] : of_arrays_)
      if (!array.type.is_integer() && converts_implicitly(of_all_.at(name).type, array.type))
        decide(name, array.type);
    for (const auto& [name, sample] : of_all_) decide(name, sample.type);
    for (const syntax::Name& generic : signature_.generics) {
      if (trial) decide(generic.id(), Type::real());
      if (is_open(generic.meanings))
        throw Mistake("undecided-generic", use, "the arguments do not say what `{}` is",
                      generic.text)
            .see(generic.span, "declared here")
            .help(
                "a generic must appear by itself in a parameter's type: `x: T`, `a: [R] f64` or "
                "`v: f64[N]`");
    }
  }

 private:
  bool is_open(const syntax::Meanings& name) const {
    return !name.empty() && !binding_.generics.contains(name.front()) &&
           std::ranges::count(signature_.generics, name.front(), &syntax::Name::id);
  }
  bool is_open_region(const Syntax& item) const { return is_open(item.meanings); }
  void decide(NameId name, Entity entity) {
    binding_.generics.try_emplace(name, Symbol{std::move(entity), signature_.name.span});
  }

  /// An `inout` array decides a type outright. Other arguments meet as they would in a sum.
  void offer(NameId name, const Expr& value, Given given) {
    if (given == Given::inout_array) return decide(name, value.type);
    auto add_to = [&](Samples& samples) {
      Expr& widest = samples.try_emplace(name, value).first->second;
      widest = meet(widest, value).value_or(widest);
    };
    add_to(of_all_);
    if (given == Given::array) add_to(of_arrays_);
  }

  static Region part_of(const Region& region, int first, int rank) {
    if (rank == region.rank()) return region;
    Region part{axes(region.box, first, rank)};
    int at = 0;
    for (const Expr& candidate : region.parts) {
      if (at >= first && at + rank_of(candidate) <= first + rank) part.parts.push_back(candidate);
      at += rank_of(candidate);
    }
    if (part.parts.empty() || rank_of(product(part.parts)) != rank) return Region::whole(part.box);
    return {product(part.parts), part.parts};
  }

  /// One open generic takes the dimensions that are left. Several follow the argument's factors.
  std::vector<int> ranks_of_items(const Syntax& bracket, const Region& region, Span argument) {
    const std::size_t count = bracket.operands.size();
    const auto open = std::ranges::count_if(
        bracket.operands, [&](const Syntax& item) { return is_open_region(item); });
    if (open == 0) return {};
    if (count == 1) return {region.rank()};
    if (factors_of(region).size() == count) return factors_of(region);
    if (std::size_t(region.rank()) == count) return std::vector(count, 1);
    std::vector<int> ranks;
    int left = region.rank();
    for (const Syntax& item : bracket.operands)
      left -= ranks.emplace_back(open == 1 && !is_open_region(item) ? rank_of_item(item) : 0);
    if (open > 1 || left < 1)
      throw Mistake("rank-mismatch", argument, "this array's {} cannot be shared out as {}",
                    counted(region.rank(), "dimension"), quote(context_, bracket.span))
          .help("declare it over a product of as many named regions");
    std::ranges::replace(ranks, 0, left);
    return ranks;
  }

  /// A range has one dimension whatever its bounds, which may use parameters that are not yet
  /// bound.
  int rank_of_item(const Syntax& item) {
    if (item.op == Operator::range) return 1;
    Temporarily names(context_.names, signature_.around.with(binding_.generics));
    int rank = 0;
    collect(context_, [&] { rank = check_region(context_, item).rank(); });
    return rank;
  }

  Context& context_;
  const Signature& signature_;
  CallBinding& binding_;
  Samples of_all_, of_arrays_;
};

}  // namespace

void deduce_generics(Context& context, const Signature& signature, const Arguments& arguments,
                     CallBinding& binding, Span use, bool trial) {
  Deduction deduction(context, signature, binding);
  std::vector<std::size_t> filled;
  for (std::size_t i = 0; i < arguments.size() && !signature.generics.empty(); ++i) {
    if (!arguments[i]) continue;
    const syntax::TypeExpr& type = signature.parameters[i]->type;
    const ArrayExpr& argument = *arguments[i];
    if (type.kind == Kind::array) {
      const auto region = region_of(context, argument);
      // A number fills the array, if other arguments say over what region.
      if (const Expr* filling = std::get_if<Expr>(&argument.entity); filling && !region) {
        filled.push_back(i);
        deduction.from_type(type.parts[0], *filling, Given::value);
        continue;
      }
      if (!region) as_array(context, argument.entity, argument.span);
      deduction.from_type(type.parts[0], {Op::variable, element_type(context, argument)},
                          signature.parameters[i]->inout ? Given::inout_array : Given::array);
      deduction.from_region(i, *type.extent, *region, argument.span);
    } else if (const Expr* value = std::get_if<Expr>(&argument.entity)) {
      if (type.kind == Kind::small && value->type.kind != Type::Kind::small)
        throw Mistake("type-mismatch", argument.span, "`{}` needs a small array",
                      signature.name.text)
            .label(value->op == Op::element ? "this is a distributed array"
                                            : "this is " + a_value_of(value->type))
            .help("a short part of a distributed array is one, as in `a[i, 0..16]`");
      // A number among a record's fields is data, as its arrays are.
      const syntax::Name& name = signature.parameters[i]->name;
      const bool is_field = !name.meanings.empty() && context.name_facts[name.id()].whole;
      deduction.from_type(type, *value, is_field ? Given::array : Given::value);
    }
  }
  for (const std::size_t i : filled)
    if (!deduction.knows_region(*signature.parameters[i]->type.extent))
      as_array(context, arguments[i]->entity, arguments[i]->span);
  deduction.finish(use, trial);
}

Scope deduce_regions(Context& context, const Signature& signature, std::size_t parameter,
                     const Region& region, Span argument) {
  CallBinding binding;
  Deduction(context, signature, binding)
      .from_region(parameter, *signature.parameters[parameter]->type.extent, region, argument);
  return binding.generics;
}

}  // namespace tessel::check
