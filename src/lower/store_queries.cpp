// Parallel statements that need only visit some arrays' nonzeros.

#include <algorithm>

#include "lower/patterns.h"
#include "lower/queries.h"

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
    StoreQuery rest = *this;
    SparseSums sums(builder_);
    if (storage_ != Storage::dense)
      sums.find(rest.value_, {space_, domain_.mask.empty() ? boolean(true) : domain_.mask[0]},
                builder_.program.arrays[array_].starts_sparse);
    auto sums_first = [&] {
      sums.compute_first(pattern());
      rest.emit_without_sparse_sums();
    };
    if (sums.empty()) return sums_first();
    as_whole().try_traversal(negation(sums.are_sparse()), sums_first);
  }

 private:
  /// If so, its old nonzeros are simply dropped.
  bool replaces_all() const { return covers_sparse_array_ && domain_.mask.empty(); }

  /// The same statement, with its mask as a choice between new values and old, if that has a
  /// pattern.
  StoreQuery as_whole() const {
    if (!covers_sparse_array_ || domain_.mask.empty()) return *this;
    StoreQuery whole = *this;
    whole.value_ = select(domain_.mask[0], value_, target_);
    whole.domain_.mask.clear();
    if (!has_leaves(whole.pattern())) return *this;
    // Until the statement ends, zeros that it reads in its own target are not yet sparse ones.
    auto names_target = [&](const Expr& e) { return e.op == Op::element && e.id == target_.id; };
    if (storage_ == Storage::automatic && !contains(value_, names_target) &&
        !contains(domain_.mask[0], names_target))
      builder_.emit(Clear{array_, true});
    return whole;
  }

  std::optional<Pattern> pattern() const {
    auto changed = nonzero_pattern(builder_, value_, space_.indices);
    if (!replaces_all())  // Zeros must then be stored over old nonzeros.
      changed = std::ranges::equal(target_.operands, space_.indices, is_variable)
                    ? in_either(changed, nonzero_pattern(builder_, target_, space_.indices))
                    : std::nullopt;
    const auto of_mask = mask_pattern(builder_, domain_, space_.indices);
    return of_mask ? in_both(of_mask, changed) : changed;
  }

  Query query(std::function<void()> otherwise) const {
    Query query{.space = space_, .pattern = pattern(), .otherwise = std::move(otherwise)};
    if (!has_leaves(query.pattern) && storage_ != Storage::sparse) query.pattern.reset();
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
    if (domain_.mask.empty()) return emit_query(builder_, all_ways);
    as_whole().try_traversal(boolean(true), [&] { emit_query(builder_, all_ways); });
  }

  void scatter(const Listing& listing) const {
    Expr stored = target_;
    stored.operands = listing.translate(target_.operands);
    lower_scatter(builder_,
                  {listing.domain.indices, listing.domain.region, listing.translate(domain_.mask)},
                  std::move(stored), listing.translate(value_),
                  replaces_all() ? Scattering::store_in_zeros : Scattering::store);
  }

  void visit_all() const {
    // A store to few of a sparse array's elements leaves it sparse.
    if (builder_.may_be_sparse.contains(array_) && space_.indices.size() < target_.operands.size())
      return lower_scatter(builder_, domain_, target_, value_, Scattering::store);
    lower_dense_parallel(builder_, domain_, target_, value_);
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
  StoreQuery(builder, space, std::move(domain), std::move(target), std::move(value)).emit();
}

}  // namespace tessel::lower
