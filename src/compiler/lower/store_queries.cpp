// Parallel statements that need only visit some arrays' nonzeros.

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/counts.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/queries.h"
#include "compiler/lower/shared_rows.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/storage.h"

namespace tessel::lower {
namespace {

bool has_leaves(const std::optional<Pattern>& pattern) {
  return pattern && !leaves_of(*pattern).empty();
}

class StoreQuery {
 public:
  StoreQuery(Builder& builder, const Space& space, tree::Domain domain, Expr target, Expr value)
      : builder_(builder),
        space_(space),
        domain_(std::move(domain)),
        target_(std::move(target)),
        value_(std::move(value)),
        array_(array_of(target_)),
        storage_(builder.program.arrays[array_].info.storage),
        covers_sparse_array_(builder.may_be_sparse.contains(array_) &&
                             same(target_, builder.at_index(array_, space)) &&
                             builder.program.arrays[array_].region.axes == space.region.axes) {}

  /// A sum inside is a plain loop at each entry if its own arrays are dense, and otherwise a
  /// statement of its own.
  void emit() const {
    if (adds_by_entries() && !(stores_to_layer() && pattern())) return visit_all();
    if (const auto banded = with_diagonal()) return banded->emit();
    StoreQuery rest = *this;
    SparseSums sums(builder_);
    if (storage_ != Storage::dense)
      sums.find(rest.value_, {space_, domain_.mask.empty() ? boolean(true) : domain_.mask[0]},
                builder_.program.arrays[array_].starts_sparse);
    auto sums_first = [&] {
      sums.compute_first(pattern());
      const auto banded = sums.empty() ? std::nullopt : rest.with_diagonal();
      (banded ? *banded : rest).emit_with_bands();
    };
    if (sums.empty()) return sums_first();
    as_whole().try_traversal(negation(sums.are_sparse()), sums_first);
  }

 private:
  /// Whether the store covers a sparse array, whose old nonzeros can then simply be dropped.
  bool replaces_all() const { return covers_sparse_array_ && domain_.mask.empty(); }

  bool stores_at_its_indices() const {
    return std::ranges::equal(target_.operands, space_.indices, is_variable);
  }

  /// As `T[k, i, j] = A` does in a loop over `k`, where no mask lists the stores.
  bool stores_to_layer() const {
    std::vector<Expr> along = target_.operands;
    std::erase_if(along, [&](const Expr& subscript) {
      return !uses(subscript, space_.indices) && !names_array(subscript) &&
             !needs_guard(builder_.program, subscript);
    });
    return builder_.program.arrays[array_].starts_sparse && along.size() > 1 &&
           along.size() < target_.operands.size() &&
           std::ranges::equal(along, space_.indices, is_variable) &&
           !mask_pattern(builder_, domain_, space_.indices);
  }

  bool reads_target() const {
    const auto is_target = [&](const Expr& part) {
      return part.op == Op::element && part.id == target_.id;
    };
    return contains(value_, is_target) ||
           (!domain_.mask.empty() && contains(domain_.mask[0], is_target));
  }

  bool is_watched() const {
    return builder_.program.arrays[array_].info.watch != plan::Watch::none;
  }

  /// Whether its form alone shows that it stores to few of the array's elements.
  bool is_by_entries() const {
    return !is_watched() && (space_.indices.size() < target_.operands.size() ||
                             (builder_.program.arrays[array_].starts_sparse &&
                              !is_one_to_one(builder_, target_, domain_)));
  }

  bool adds_by_entries() const {
    return added_term() && is_by_entries() && builder_.program.arrays[array_].starts_sparse;
  }

  /// As a source between a grid's points does. To send the terms is half the work of fetching the
  /// elements and sending them back. But a term of +0 would then leave a -0 as it is.
  bool adds_at_computed_places() const {
    const auto is_from_data = [&](const Expr& subscript) {
      return uses(subscript, space_.indices) && !affine_in(subscript, space_.indices);
    };
    return !builder_.may_be_sparse.contains(array_) && added_term() &&
           (target_.type.is_integer() || !builder_.program.arrays[array_].info.keeps_zero_signs) &&
           std::ranges::any_of(target_.operands, is_from_data);
  }

  /// The same statement, with its mask as a choice between new values and old, if that has a
  /// pattern.
  StoreQuery as_whole() const {
    if (!covers_sparse_array_ || domain_.mask.empty()) return *this;
    StoreQuery whole = *this;
    whole.value_ = select(domain_.mask[0], value_, target_);
    whole.domain_.mask.clear();
    return has_leaves(whole.pattern()) ? whole : *this;
  }

  /// For A[r, cell[r]] += term, where no two indices meet. It need not read the array.
  std::optional<Expr> added_term() const {
    const Expr& sum = value_.builtin == Builtin::without_zero_sign ? value_.operands[0] : value_;
    const auto is_subscript = [&](VariableId index) {
      return std::ranges::any_of(target_.operands,
                                 [&](const Expr& e) { return is_variable(e, index); });
    };
    const Array& array = builder_.program.arrays[array_];
    // A deferred store (sparse/updates.h) cannot keep the sign of a zero in only one part of a
    // complex number.
    if (!target_.type.is_number() || (array.info.keeps_zero_signs && target_.type.is_complex()) ||
        !(std::ranges::all_of(space_.indices, is_subscript) || is_single_index(builder_, domain_) ||
          is_one_to_one(builder_, target_, domain_)) ||
        (sum.op != Op::add && sum.op != Op::subtract) || !same(sum.operands[0], target_))
      return std::nullopt;
    return sum.op == Op::add ? sum.operands[1] : apply(Op::negate, sum.type, {sum.operands[1]});
  }

  /// Makes `i == j` an array, if that gives the statement a pattern, as for A + f64(i == j).
  std::optional<StoreQuery> with_diagonal() const {
    auto compares_indices = [&](const Expr& part) {
      auto compares = [&](int first) {
        return is_variable(part.operands[first], space_.indices[0]) &&
               is_variable(part.operands[1 - first], space_.indices[1]);
      };
      return (part.op == Op::equal || part.op == Op::not_equal) && space_.indices.size() == 2 &&
             (compares(0) || compares(1));
    };
    if (!replaces_all() || pattern() || !contains(value_, compares_indices)) return std::nullopt;
    const ArrayId diagonal = builder_.temporary("a diagonal", Type::boolean(), space_.region);
    builder_.sparse_temporaries.insert(diagonal);
    StoreQuery banded = *this;
    const Expr on_diagonal = builder_.at_index(diagonal, space_);
    rewrite(banded.value_, [&](Expr& part) {
      if (compares_indices(part) && part.op == Op::equal) part = on_diagonal;
      if (part.op == Op::select && compares_indices(part.operands[0]))
        part = select(on_diagonal, part.operands[2], part.operands[1]);
    });
    if (!banded.pattern()) return std::nullopt;

    const Expr i = builder_.read(builder_.new_local("", Type::integer()));
    const tree::Domain rows{{VariableId(i.id)},
                            axis(builder_.program, space_.region, 0),
                            {is_inside(builder_, space_.region, {i, i})}};
    lower_scatter(builder_, rows, element(builder_.program, diagonal, {i, i}, builder_.span),
                  boolean(true), Scattering::store_in_zeros);
    return banded;
  }

  /// Likewise for any other formula of all the indices, as in A + f64(abs(i - j) == 1). It serves
  /// if it turns out to pick few of them.
  void emit_with_bands() const {
    const auto as_written = [&] { emit_without_sparse_sums(); };
    if (!replaces_all() || space_.indices.size() < 2 || pattern()) return as_written();
    StoreQuery banded = *this;
    std::vector<std::pair<ArrayId, Expr>> bands;
    Block declarations = builder_.collect([&] { take_out_bands(banded.value_, bands); });
    std::vector<ArrayId> operands;
    if (const auto found = bands.empty() ? std::nullopt : banded.pattern())
      for (const Expr* leaf : leaves_of(*found))
        if (!std::ranges::count(bands, array_of(*leaf), &std::pair<ArrayId, Expr>::first))
          operands.push_back(array_of(*leaf));
    if (operands.empty()) return as_written();

    Expr are_sparse = boolean(true);
    for (const ArrayId array : operands)
      are_sparse = both(are_sparse, is_stored_sparsely(builder_, array));
    const auto over_bands = [&](VariableId are_few) {
      builder_.append(std::move(declarations));
      Block rest = builder_.collect([&] { banded.emit_without_sparse_sums(); });
      for (const auto& [band, formula] : bands)
        rest = builder_.collect([&] {
          builder_.emit_sweep(space_, {Append{.array = band,
                                              .value = lower_value(builder_, formula, {space_}),
                                              .replaces = true,
                                              .if_few = are_few}});
          builder_.emit(If{are_few, std::move(rest), {}});
        });
      builder_.append(std::move(rest));
    };
    try_first(are_sparse, over_bands, as_written);
  }

  /// Declares an array for each such formula, and puts that in its place.
  void take_out_bands(Expr& expr, std::vector<std::pair<ArrayId, Expr>>& bands) const {
    if (nonzero_pattern(builder_, expr, space_.indices)) return;
    if (expr.type == Type::boolean() && is_formula_of_bounds(expr) &&
        !needs_guard(builder_.program, expr) && !may_stray(builder_, expr, space_) &&
        has_plain_subscripts(expr)) {
      const ArrayId band = builder_.temporary("a band", Type::boolean(), space_.region);
      builder_.may_be_sparse.insert(band);
      bands.emplace_back(band, std::exchange(expr, builder_.at_index(band, space_)));
    } else if (expr.op != Op::element) {
      for (Expr& operand : expr.operands) take_out_bands(operand, bands);
    }
  }

  /// Lets a target that has never been written join a pattern, or take a few entries.
  void start_target_sparse() const {
    if (storage_ == Storage::automatic && builder_.may_be_sparse.contains(array_))
      builder_.emit(Clear{array_, true});
  }

  std::optional<Pattern> pattern() const {
    const Signs signs =
        builder_.program.arrays[array_].info.keeps_zero_signs ? Signs::kept : Signs::ignored;
    auto changed = nonzero_pattern(builder_, value_, space_.indices, signs);
    if (!changed && replaces_all())
      changed = pattern_by_trial(builder_, value_, space_.indices, signs);
    for (const Expr& mask : domain_.mask)
      changed = only_if(builder_, mask, std::move(changed), space_.indices);
    if (!replaces_all())  // Zeros must then be stored over old nonzeros.
      changed = stores_at_its_indices() || stores_to_layer()
                    ? in_either(changed, nonzero_pattern(builder_, target_, space_.indices))
                    : std::nullopt;
    const auto of_mask = mask_pattern(builder_, domain_, space_.indices);
    return of_mask ? in_both(of_mask, changed) : changed;
  }

  Query query(std::function<void()> otherwise) const {
    Query query{.space = space_, .pattern = pattern(), .otherwise = std::move(otherwise)};
    // A scan at each entry of a list would be a whole line for each entry.
    const bool scans = contains(value_, [](const Expr& part) {
      return part.op == Op::reduce && part.reduce[0].form > tree::Reduce::Form::keyed;
    });
    if (scans || (!has_leaves(query.pattern) && storage_ != Storage::sparse && !replaces_all()))
      query.pattern.reset();
    auto is_target = [&](const Expr* leaf) { return leaf->id == target_.id; };
    if (query.pattern &&
        (!replaces_all() || std::ranges::any_of(leaves_of(*query.pattern), is_target)))
      start_target_sparse();
    query.work = [this](const Pattern&) -> std::optional<EntryWork> {
      if (!replaces_all()) return std::nullopt;
      return EntryWork{.inputs = {value_}, .target = target_};
    };
    return query;
  }

  void try_traversal(Expr condition, std::function<void()> otherwise) const {
    Query attempt = query(std::move(otherwise));
    attempt.condition = std::move(condition);
    emit_query(builder_, attempt);
  }

  void emit_without_sparse_sums() const {
    Query all_ways = query([&] { visit_all(); });
    all_ways.over_list = [&](const Listing& listing) { scatter(listing); };
    if (stores_to_layer() && all_ways.pattern) {
      // To find a layer's old nonzeros takes the time of all the array's.
      const Expr is_small =
          has_at_most(builder_, space_.region, threshold<std::int64_t>(1 << 24, 4));
      return builder_.emit(If{builder_.hold(negation(is_small)),
                              builder_.collect([&] { emit_query(builder_, all_ways); }),
                              builder_.collect(all_ways.otherwise), If::Asks::if_listable});
    }
    if (domain_.mask.empty()) return emit_query(builder_, all_ways);
    as_whole().try_traversal(boolean(true), [&] { emit_query(builder_, all_ways); });
  }

  void scatter(const Listing& listing) const {
    if (!covers_sparse_array_)
      check_at_zeros(builder_, domain_, target_.operands,
                     Region(builder_.program.arrays[array_].region),
                     builder_.program.quoted_as_written(target_), target_.span);
    Expr stored = target_;
    stored.operands = listing.translate(target_.operands);
    lower_scatter(builder_,
                  {listing.domain.indices, listing.domain.region, listing.translate(domain_.mask)},
                  std::move(stored), listing.translate(value_),
                  replaces_all() ? Scattering::store_in_zeros : Scattering::store);
  }

  void visit_all() const {
    if (adds_by_entries() || adds_at_computed_places())
      return lower_scatter(builder_, domain_, target_, *added_term(), Scattering::add_once);
    if (!builder_.may_be_sparse.contains(array_)) return store_densely();
    if (is_by_entries())
      return lower_scatter(builder_, domain_, target_, value_, Scattering::store);
    if (!has_sums_under_formula()) return visit_all_for_sparse();
    start_target_sparse();
    try_first(
        has_room(0), [&](VariableId done) { list_mask(done); }, [&] { visit_all_for_sparse(); });
  }

  void visit_all_for_sparse() const {
    const bool is_formula = builder_.program.arrays[array_].made_by_formula;
    if (storage_ == Storage::sparse && covers_sparse_array_ && (replaces_all() || is_formula))
      return keep_nonzeros(std::nullopt);
    if (is_formula && storage_ == Storage::automatic)
      return try_first(
          is_over_all_of_target(),
          [&](VariableId done) {
            if (reads_target()) start_target_sparse();
            keep_nonzeros(done);
          },
          [&] {
            if (covers_sparse_array_) return store_densely();
            start_target_sparse();
            store_to_part();
          });
    if (!replaces_all()) return store_to_part();
    if (is_watched() && may_give_zeros(value_))
      return try_first(has_room(0), [&](VariableId done) { keep_nonzeros(done); });
    store_densely();
  }

  /// Under a mask, the stores are counted as they are made.
  void store_to_part() const {
    try_first(has_room(domain_.mask.empty() ? 1 : 0), [&](VariableId done) { list_stores(done); });
  }

  void store_densely() const { lower_dense_parallel(builder_, domain_, target_, value_); }

  /// Whether its mask is a formula of the indices and of rows' bounds, and its value has a
  /// reduction at each index. A sweep would compute that into an array over the whole space.
  bool has_sums_under_formula() const {
    const auto has_all_indices = [&](const Expr& part) {
      return part.op == Op::reduce && part.reduce[0].form == tree::Reduce::Form::fold &&
             !follows_fewer(part, space_.indices);
    };
    if (domain_.mask.empty() || !contains(value_, has_all_indices)) return false;
    return !names_array(domain_.mask[0]) || is_formula_of_bounds(domain_.mask[0]);
  }

  /// Whether it follows all the indices, and each array in it only some.
  bool is_formula_of_bounds(const Expr& condition) const {
    return !follows_fewer(condition, space_.indices) && !contains(condition, [&](const Expr& part) {
      return part.op == Op::reduce || is_table(part) ||
             (part.op == Op::element && !follows_fewer(part, space_.indices));
    });
  }

  /// If the mask picks few indices, lists those, and makes the stores over that list.
  void list_mask(VariableId if_few) const {
    const ArrayId picked = builder_.temporary("a mask", Type::boolean(), space_.region);
    builder_.may_be_sparse.insert(picked);
    builder_.emit_sweep(space_, {Append{.array = picked,
                                        .value = masked(builder_, {space_}, domain_).guard,
                                        .replaces = true,
                                        .if_few = if_few}});
    const Query over_picked{
        .space = space_,
        .pattern = Pattern{Pattern::Kind::nonzero, builder_.at_index(picked, space_)},
        .work = [](const Pattern&) { return std::optional<EntryWork>(); },
        .over_list = [&](const Listing& listing) { scatter(listing); },
        .otherwise = [&] { builder_.assign(if_few, boolean(false)); }};
    builder_.emit(If{if_few, builder_.collect([&] { emit_query(builder_, over_picked); }), {}});
  }

  /// If the condition holds, tries a way that keeps the array sparse. Unless that sets its bool,
  /// the statement then runs `otherwise`, or densely.
  void try_first(Expr condition, const std::function<void(VariableId)>& sparse_way,
                 std::function<void()> otherwise = {}) const {
    if (!otherwise) otherwise = [this] { store_densely(); };
    const VariableId done = builder_.new_variable("", Type::boolean());
    builder_.assign(done, boolean(false));
    builder_.emit(
        If{builder_.hold(std::move(condition)), builder_.collect([&] { sparse_way(done); })});
    builder_.emit(If{done, {}, builder_.collect(otherwise)});
  }

  /// Emits a test that the array is sparse, and stays so if each index makes so many stores.
  Expr has_room(std::int64_t each) const {
    return emit_room_test(builder_, array_, times_size(builder_, integer(each), space_.region));
  }

  void list_stores(VariableId if_few) const {
    const std::optional<Expr> term = added_term();
    lower_scatter(builder_, domain_, target_, term.value_or(value_),
                  term ? Scattering::add_once : Scattering::store, if_few);
  }

  Expr is_over_all_of_target() const {
    const Region& whole = builder_.program.arrays[array_].region;
    Expr is_all = boolean(true);
    for (int d = 0; d < whole.rank(); ++d)
      is_all = both(is_all, builtin(Builtin::range_equal, Type::boolean(),
                                    {axis(builder_.program, whole, d),
                                     axis(builder_.program, space_.region, d)}));
    return is_all;
  }

  /// Visits every index, but needs no memory for the zeros. A mask leaves zeros.
  void keep_nonzeros(std::optional<VariableId> if_few) const {
    const Site site = masked(builder_, {space_}, domain_);
    const Expr value = lower_value(builder_, value_, site);
    builder_.emit_sweep(space_, {Append{.array = array_,
                                        .value = select(site.guard, value, zero(value.type)),
                                        .replaces = true,
                                        .if_few = if_few}});
  }

  Builder& builder_;
  Space space_;
  tree::Domain domain_;
  Expr target_, value_;
  ArrayId array_;
  Storage storage_;
  bool covers_sparse_array_;
};

}  // namespace

void lower_parallel(Builder& builder, tree::Domain domain, Expr target, Expr value) {
  const Space space = lower_space(builder, domain);
  domain.region = builder.read(space.region.variable);
  write_out_sparse_windows(builder, value, {space});
  const auto emit = [&] { StoreQuery(builder, space, domain, target, value).emit(); };
  SharedRows rows(builder, space);
  const Expr rows_go_first = builder.may_be_sparse.contains(array_of(target))
                                 ? rows.are_worth_storing(domain.mask, value)
                                 : boolean(false);
  if (constant_of(rows_go_first) == 0) return emit();
  Block as_written = builder.collect(emit);
  Block rows_first = builder.collect([&] {
    rows.compute(domain.mask, value);
    emit();
  });
  builder.emit(If{builder.hold(rows_go_first), std::move(rows_first), std::move(as_written),
                  If::Asks::if_listable});
}

}  // namespace tessel::lower
