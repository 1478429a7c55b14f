// What `(a, b)` is when it has arrays in it: one array of pairs, or a group.
//
// It is a group if an item is one, or if its arrays' regions were declared apart. Whether those
// regions turn out equal plays no part, and it is the same inside a formula as after `let`.
#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/early_reads.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/types.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;
using Reading = PartType::Reading;
using Tuples = FormulaType::Tuples;

bool have_other_names(const Dimension& x, const Dimension& y) {
  return x.declaration != 0 && y.declaration != 0 && x.declaration != y.declaration;
}

/// Whether the index has served dimensions of different names.
bool mixes_names(const Domain& domain, VariableId index) {
  std::set<DimensionName> names;
  for (const auto& [used, dimension] : domain.used_for)
    if (used == index && dimension.declaration != 0) names.insert(dimension.declaration);
  return names.size() > 1;
}

bool mixes_names(const Domain& domain) {
  return std::ranges::any_of(domain.indices,
                             [&](VariableId index) { return mixes_names(domain, index); });
}

/// One array of tuples, such as `Pair(along_x, along_z)`, has no name that suits all its parts. So
/// they can be read by position or with subscripts, but not by the first one's name.
void forget_mixed_names(ArrayExpr& whole) {
  Domain& domain = whole.domain;
  for (std::size_t d = 0; d < domain.indices.size(); ++d)
    if (mixes_names(domain, domain.indices[d]) && !domain.region->names.empty())
      domain.region->names[d] = 0;
}

enum class Regions { alike, declared_apart, of_other_ranks };

/// Only a run could tell whether regions are equal. This asks whether they were meant to be.
Regions compare_regions(Context& context, const Group& group) {
  std::vector<std::vector<Dimension>> regions;
  for (const ArrayExpr& field : *group.fields)
    if (const auto region = region_of(context, field))
      regions.push_back(dimensions_of(context, *region));
  const auto are_alike = [&](const Dimension& x, const Dimension& y) {
    return !have_other_names(x, y) &&
           first_equal_number(context, x.bounds) == first_equal_number(context, y.bounds);
  };
  Regions found = Regions::alike;
  for (const auto& one : regions)
    for (const auto& other : regions) {
      if (one.size() != other.size()) return Regions::of_other_ranks;
      if (!std::ranges::equal(one, other, are_alike)) found = Regions::declared_apart;
    }
  return found;
}

/// Whether a field of `tuple` was stretched over dimensions that its arrays lack.
bool has_narrow_field(const Domain& domain, const Expr& tuple) {
  return std::ranges::any_of(tuple.operands, [&](const Expr& field) {
    const auto is_used = [&](VariableId index) {
      return find_expr(field, [&](const Expr& part) {
        return part.op == Op::variable && part.id == index.value;
      });
    };
    return std::ranges::any_of(domain.indices, is_used) &&
           !std::ranges::all_of(domain.indices, is_used);
  });
}

bool has_array_and_number(const Context& context, const Expr& tuple) {
  const auto is_array = [&](const Expr& item) { return find_free_index(context, item) != nullptr; };
  return is_array(tuple) && !std::ranges::all_of(tuple.operands, is_array);
}

/// The tuple as a group, with a part for what `check` makes of each item.
Group check_items(Context& context, const Syntax& tuple,
                  const std::function<ArrayExpr(const Syntax&)>& check) {
  const auto depth = deeper(context, tuple.span);
  const std::size_t emitted = context.out->size();
  Shape shape{.names = field_names_of(tuple)};
  std::vector<ArrayExpr> fields;
  for (const Syntax& item : tuple.operands) {
    const Syntax& source = item.kind == Kind::named ? item.operands[0] : item;
    ArrayExpr part = check(source);
    part.is_place = name_of_place(context, source) != nullptr;
    if (!group_in(part))
      require_storable(context, Type::tuple({element_type(context, part)}), source.span);
    shape.parts.push_back(group_in(part) ? group_in(part)->shape : Shape{});
    std::ranges::move(split(context, std::move(part), shape.parts.back()),
                      std::back_inserter(fields));
  }
  spend(context, fields.size() * fields.size(), tuple.span);
  postpone_early_reads(context, emitted);
  return make_group(std::move(shape), std::move(fields));
}

/// Under brackets, a tuple of groups has their elements at the present index.
Entity check_elements(Context& context, const Syntax& tuple) {
  const Group group = check_items(context, tuple, [&](const Syntax& item) {
    FormulaType type;
    std::vector<ArrayExpr> values =
        check_each_field(context, item, type, [&](const Syntax& one, std::size_t) {
          return ArrayExpr{check_value(context, one), {}, item.span};
        });
    return type.shape ? ArrayExpr{make_group(*type.shape, std::move(values)), {}, item.span}
                      : values[0];
  });
  Entity plain = join(group.shape, *group.fields);
  return find_free_index(context, std::get<Expr>(plain)) ? Entity(group) : plain;
}

/// Whether `(x, y)` pairs the elements of two groups, field by field.
bool pairs_elements(const FormulaType& type) {
  return type.kind != FormulaType::Kind::formula && type.is_for_one_array();
}

/// Decides about one tuple. Each reading is tried in turn, and undone unless it is the right one.
class TupleChecker {
 public:
  TupleChecker(Context& context, const Syntax& written)
      : context_(context),
        written_(written),
        type_(*context.names.typing),
        domain_(context.domains.empty() ? nullptr : &context.domains.back()),
        is_open_(domain_ && !domain_->region),
        is_under_brackets_(!domain_ || (domain_->region && !domain_->has_adopted)),
        meets_group_(type_.shape && type_.shape->parts.size() == written.operands.size()) {}

  Entity check(const std::function<Expr()>& plain) && {
    if (type_.separate_tuples.contains(&written_))
      return read_as(Reading::group, check_group(context_, written_).entity);
    if (keep_if(context_, [&] { return try_as_value(plain); }))
      return as_value(std::get<Expr>(std::move(entity_)));
    if (has_groups_ && is_sound_value_) type_.nested_tuple = written_.span;
    if (has_groups_ && is_under_brackets_)
      return read_as(Reading::elements, check_elements(context_, written_));
    if (keep_if(context_, [&] { return try_as_group(); }))
      return read_as(Reading::group, std::move(entity_));
    type_.has_joined_regions |= regions_ == Regions::declared_apart && !domain_->is_reduction;
    return as_value(plain());
  }

 private:
  Entity read_as(Reading reading, Entity entity) {
    type_.parts[&written_].reading = reading;
    return entity;
  }

  Expr as_value(Expr tuple) {
    type_.parts[&written_].has_unlike_items =
        !is_under_brackets_ && !find_free_index(context_, tuple, domain_->indices) &&
        (regions_ != Regions::alike || has_narrow_field(*domain_, tuple) ||
         has_array_and_number(context_, tuple));
    return tuple;
  }

  bool try_as_value(const std::function<Expr()>& plain) {
    const std::size_t failures = context_.failures;
    const auto must_be_value = [&] {
      has_groups_ = field_of(context_, written_).has_value();
      return has_groups_ ? pairs_elements(type_) : is_under_brackets_ && !meets_group_;
    };
    try {
      entity_ = plain();
    } catch (const Mistake& mistake) {
      if (must_be_value() || context_.failures != failures ||
          mistake.diagnostic.code == "too-complex")
        throw;
      return false;
    }
    if (must_be_value() || (!has_groups_ && !domain_)) return true;
    is_sound_value_ = true;
    may_be_one_array_ = !has_groups_ || type_.shape->may_be_one_array;
    if (has_groups_ || tree::has_statement<tree::Fail>(*context_.out)) return false;
    const Expr& tuple = std::get<Expr>(entity_);

    if (domain_->is_reduction) return true;
    return !(is_open_ && has_narrow_field(*domain_, tuple)) &&
           !(type_.formula && mixes_names(*domain_));
  }

  /// Where a tuple has indices to be read at, as inside a reduction, regions that may be equal must
  /// be.
  bool try_as_group() {
    entity_ = check_group(context_, written_).entity;
    Group* group = std::get_if<Group>(&entity_);
    if (!group) return has_groups_ || !is_sound_value_;
    group->shape.may_be_one_array = may_be_one_array_;
    if (has_groups_ || meets_group_ || count_fields(group->shape) != group->shape.parts.size())
      return true;
    regions_ = compare_regions(context_, *group);
    const bool goes_by_region = (type_.formula == &written_ && is_open_) ||
                                (type_.tuples == Tuples::by_region && !domain_->is_reduction);
    return regions_ == Regions::of_other_ranks ||
           (regions_ == Regions::declared_apart && goes_by_region);
  }

  Context& context_;
  const Syntax& written_;
  FormulaType& type_;
  const Domain* domain_;
  const bool is_open_, is_under_brackets_, meets_group_;
  bool has_groups_ = false, is_sound_value_ = false, may_be_one_array_ = false;
  Regions regions_ = Regions::alike;
  Entity entity_;
};

struct Formula {
  ArrayExpr whole;
  bool has_joined_regions = false;  // As in FormulaType; and it has parts, which may be theirs.
};

Formula check_formula(Context& context, const Syntax& written, const std::optional<Region>& over,
                      Tuples tuples) {
  FormulaType type{.tuples = tuples, .formula = &written};
  std::vector<ArrayExpr> fields = check_each_field(
      context, written, type,
      [&](const Syntax& one, std::size_t) { return check_whole(context, one, over); });
  const std::optional<Shape>& shape = type.shape;
  const bool has_joined = type.has_joined_regions;
  if (!shape) {
    const Expr* value = std::get_if<Expr>(&fields[0].entity);
    const bool has_parts =
        value && (value->type.kind == Type::Kind::tuple || written.kind == Kind::field);
    if (has_parts && !over) forget_mixed_names(fields[0]);
    return {std::move(fields[0]), has_joined && has_parts};
  }
  if (std::ranges::all_of(fields, is_value)) refuse_use_of_whole_tuple(context, written, *shape);
  const bool is_generic = shape->is_generic;
  return {{.entity = join(*shape, std::move(fields)),
           .span = written.span,
           .is_by_generic_field = is_generic},
          has_joined};
}

}  // namespace

ArrayExpr check_fields(Context& context, const Syntax& written, const std::optional<Region>& over) {
  const Temporarily in_doubt(context.tuple_in_doubt, {});
  Formula formula;
  const auto check = [&](Tuples tuples) {
    formula = check_formula(context, written, over, tuples);
    return !formula.has_joined_regions || over;
  };
  // `dt * (a, b)` is two arrays. But `rotate((a, b))` can only mean one.
  if (!keep_if(context, [&] { return check(Tuples::as_written); }))
    check(would_pass(context, [&] { check(Tuples::by_region); }) ? Tuples::by_region
                                                                 : Tuples::as_written);
  return std::move(formula.whole);
}

ArrayExpr check_group(Context& context, const Syntax& written) {
  if (written.kind != Kind::tuple) return check_fields(context, written);
  const Group group = check_items(context, written,
                                  [&](const Syntax& item) { return check_fields(context, item); });
  return {join(group.shape, *group.fields), {}, written.span};
}

ArrayExpr check_parts(Context& context, const Syntax& written) {
  ArrayExpr whole;
  const auto have_own_names = [&] {
    whole = check_group(context, written);
    std::set<std::vector<DimensionName>> names;
    std::set<int> ranks;
    for (const ArrayExpr& field : fields_in(whole)) {
      const auto region = region_of(context, field);
      ranks.insert(region ? region->rank() : 0);
      if (region) names.insert(names_of(*region));
    }
    return ranks.size() == 1 && names.size() > 1;
  };
  return written.kind == Kind::tuple && keep_if(context, have_own_names)
             ? whole
             : check_fields(context, written);
}

Entity check_tuple_or_group(Context& context, const Syntax& written,
                            const std::function<Expr()>& plain) {
  const Reading reading = written.expansion ? written.expansion->part.reading : Reading::value;
  if (reading == Reading::own_item) {
    const Syntax& item = written.operands[written.expansion->field->number];
    Expr copies = tuple_of(
        std::vector(written.operands.size(),
                    check_value(context, item.kind == Kind::named ? item.operands[0] : item)));
    copies.type.field_names = field_names_of(written);
    return copies;
  }
  if (reading == Reading::group) return check_group(context, written).entity;
  if (reading == Reading::elements) return check_elements(context, written);
  if (!context.names.typing || context.names.typing->tuples == Tuples::elements) return plain();
  return TupleChecker(context, written).check(plain);
}

std::optional<Temporarily<Tuples>> wanting_elements(Context& context) {
  if (!context.names.typing) return std::nullopt;
  return std::optional<Temporarily<Tuples>>(std::in_place, context.names.typing->tuples,
                                            Tuples::elements);
}

}  // namespace tessel::check
