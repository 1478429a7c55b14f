#include "data/reductions/keyed.h"

#include <algorithm>
#include <bit>

#include "base/copying.h"
#include "base/thresholds.h"
#include "comm/collectives/routes.h"
#include "data/reductions/exact.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

/// A reduction along dimensions may be nearly local. From this much result for each worker, it pays
/// to ask whether it is: whether nobody has more than a few owners to serve.
const double kAskFromBytes = threshold<double>(16 << 10, 16);

/// A tile whose table was thin tries that kind again at every so many uses.
const std::uint64_t kUsesBetweenTries = threshold<std::uint64_t>(64, 4);

/// A resumed job does not know what `was_thin`, so that may decide nothing that a result or an
/// error could show.
StateTable::Kind kind_for(const Operation& operation, const StateTable::Shape& shape,
                          bool was_thin) {
  if (shape.whole) return StateTable::Kind::strand;
  if (!shape.dimensions->empty()) return StateTable::Kind::box;
  constexpr std::int64_t kLeastKeysPerElement = 4;
  if (was_thin && operation.plan->exact && !operation.plan->can_fail &&
      shape.elements.size() <
          std::min<std::int64_t>(shape.bins->keys() / kLeastKeysPerElement, INT32_MAX))
    return StateTable::Kind::sorted;
  // A direct table may take this much for each element, and a little besides.
  const double kBytesPerElement = 32, kFreeBytes = threshold<double>(16 << 10, 16);
  const bool is_small = double(shape.bins->keys()) * operation.state_bytes() <=
                        kFreeBytes + kBytesPerElement * shape.elements.size();
  if (operation.plan->at_owners) return StateTable::Kind::sorted;
  return is_small ? StateTable::Kind::direct : StateTable::Kind::paged;
}

std::unique_ptr<StateTable> make_table(StateTable::Kind kind) {
  if (kind == StateTable::Kind::box) return make_box_table();
  if (kind == StateTable::Kind::strand) return make_strand_table();
  if (kind == StateTable::Kind::paged) return make_paged_table();
  return kind == StateTable::Kind::direct ? make_direct_table() : make_sorted_table();
}

bool is_large(const Bins& bins, const Operation& operation, int workers) {
  return double(bins.keys()) * operation.state_bytes() >= kAskFromBytes * workers;
}

/// If a few workers owned all the keys, everyone would serve few owners, and flood them.
bool is_large_and_spread(const Bins& bins, const Operation& operation, int workers) {
  if (!is_large(bins, operation, workers)) return false;
  constexpr int kProbes = 64;
  const dense::Layout& layout = bins.layout();
  for (int probe = 0; probe < kProbes; ++probe) {
    const TileId tile =
        layout.owner(layout.region().box().position_at(bins.keys() / kProbes * probe));
    if (layout.box(tile).size() > 2.0 * bins.keys() / layout.tiles()) return false;
  }
  return true;
}

/// The sorted pieces whose label has `value` for `member`.
std::span<const Piece> those_with(std::span<const Piece> pieces, auto member, std::int32_t value) {
  return std::ranges::equal_range(pieces, value, {},
                                  [&](const Piece& piece) -> int { return piece.label.*member; });
}

}  // namespace

KeyedReduction::KeyedReduction(collectives::Team& team, Operation operation,
                               std::optional<Operation> whole)
    : team_(&team),
      operation_(operation),
      whole_(operation.plan->at_owners ? std::nullopt : whole) {
  if (operation.plan->at_owners) records_.emplace(*whole, operation.state_bytes());
}
KeyedReduction::KeyedReduction(KeyedReduction&&) noexcept = default;
KeyedReduction::~KeyedReduction() = default;

void KeyedReduction::begin(dense::SharedLayout target, const Source& source) {
  if (!bins_ || &bins_->layout() != target.get()) bins_ = std::make_unique<Bins>(std::move(target));
  replicated_ = source.replicated;
  by_dimensions_ = !source.dimensions.empty();
  in_tallies_ = !by_dimensions_ && !whole_ && Tallies::suffice_for(source.most_elements);
  if (in_tallies_ && !tallies_) tallies_ = Tallies::of(operation_);
  in_tallies_ = in_tallies_ && tallies_;
  tables_.resize(source.boxes.size());
  if (++uses_ % kUsesBetweenTries == 0) was_thin_.clear();
  was_thin_.resize(tables_.size());
  for (std::size_t i = 0; i < tables_.size(); ++i) {
    const StateTable::Shape shape{bins_.get(), source.boxes[i], &source.dimensions, whole_,
                                  in_tallies_ ? tallies_.get() : nullptr};
    const StateTable::Kind kind = kind_for(operation_, shape, was_thin_[i]);
    if (shape.elements.empty()) {
      tables_[i].reset();
      continue;
    }
    if (!tables_[i] || tables_[i]->kind() != kind) tables_[i] = make_table(kind);
    tables_[i]->begin(operation_, shape);
  }
}

void KeyedReduction::add(const kernel::Context& context, TileId tile, const Elements& elements,
                         const std::int64_t* keys) {
  tables_[tile - team_->own_tiles().begin]->add({operation_.plan, operation_.reducer, &context},
                                                elements, keys);
}

bool KeyedReduction::lend(TileId tile, kernel::Taker& taker) {
  return tables_[tile - team_->own_tiles().begin]->lend(taker);
}

char* KeyedReduction::states(TileId tile) {
  return tables_[tile - team_->own_tiles().begin]->states();
}

void KeyedReduction::deliver(collectives::Team& team, std::span<const Delivery> deliveries) {
  if (deliveries.empty()) return;
  Arena arena;
  std::vector<Piece> pieces, complete;
  std::vector<scatter::Combiner> combiners;
  std::vector<scatter::ReduceOnce::Merger> mergers;
  bool travels = false, may_crowd = false,
       is_nearly_local = collectives::has_several_stages(team.endpoint().placement());
  for (const auto [keyed, target] : deliveries) {
    keyed->cut(static_cast<int>(combiners.size()), arena, keyed->replicated_ ? complete : pieces);
    const Operation operation = keyed->operation_of_pieces();
    mergers.push_back(keyed->merger());
    combiners.push_back(mergers.back() ? scatter::Combiner{operation.state_bytes()}
                                       : operation.combiner());
    if (keyed->replicated_) continue;
    travels = true;
    may_crowd |= team.size() >= threshold(16, 2) && is_large(*keyed->bins_, operation, team.size());
    is_nearly_local &=
        keyed->by_dimensions_ && is_large_and_spread(*keyed->bins_, operation, team.size());
  }

  scatter::ReduceOnce reduce(team, std::move(combiners), std::move(mergers));
  if (travels) {
    team.count_round();
    // Asking takes messages, so it is done ever more rarely. The answer changes no bit.
    KeyedReduction& first = *deliveries.front().reduction;
    if (may_crowd && std::has_single_bit(++first.large_deliveries_))
      first.is_crowded_ = reduce.is_crowded(pieces);
    if (is_nearly_local && !first.is_crowded_)
      reduce.run_nearly_local(pieces);
    else
      reduce.run(pieces, first.is_crowded_);
  }
  pieces.insert(pieces.end(), complete.begin(), complete.end());
  scatter::sort_pieces(pieces);
  for (int i = 0; i < std::ssize(deliveries); ++i)
    deliveries[i].reduction->finalize(reduce, those_with(pieces, &Piece::Label::reduction, i),
                                      *deliveries[i].target);
}

Operation KeyedReduction::operation_of_pieces() const {
  return in_tallies_ ? tallies_->operation() : operation_;
}

scatter::ReduceOnce::Merger KeyedReduction::merger() {
  if (records_) return std::bind_front(&Records::merge, &*records_);
  if (operation_.plan->exact) return std::bind_front(merge_exact, operation_of_pieces());
  return {};
}

void KeyedReduction::cut(int number, Arena& arena, std::vector<Piece>& pieces) {
  for (std::size_t i = 0; i < tables_.size(); ++i) {
    if (!tables_[i]) continue;
    const std::size_t earlier = pieces.size();
    if (tables_[i]->is_thin()) was_thin_[i] = true;
    tables_[i]->cut(operation_, arena, pieces);
    for (Piece& piece : std::span(pieces).subspan(earlier)) {
      piece.label.reduction = number;
      piece.label.source = team_->own_tiles().begin + static_cast<int>(i);
      if (records_) records_->condense(piece, arena);
      if (in_tallies_ && !tables_[i]->cuts_tallies()) tallies_->narrow(piece, arena);
    }
  }
}

void KeyedReduction::finalize(scatter::ReduceOnce& reduce, std::span<const Piece> pieces,
                              dense::Array& target) {
  const std::size_t bytes = target.element_bytes();
  for (const dense::Tile& tile : target.tiles()) {
    if (tile.box.empty()) continue;
    // A copy of tile 0 can be filled here only if this worker has all the elements.
    const TileId number = replicated_ && target.layout().is_replicated() ? TileId(0) : tile.number;
    const std::int64_t keys = bins_->layout().box(number).size();
    if (keys == 0) continue;
    Buffer packed;
    if (target.format().has_ghosts()) packed.reserve(keys * bytes);
    char* results = packed.data() ? packed.data() : tile.patch.at(tile.box.low);
    const auto of_tile = those_with(pieces, &Piece::Label::owner, number);
    for (std::int64_t done = 0; done < keys; done += Bins::kKeys) {
      const auto of_bin = those_with(of_tile, &Piece::Label::block, done / Bins::kKeys);
      const std::int64_t count = std::min(Bins::kKeys, keys - done);
      char* const to = results + done * bytes;
      if (records_)
        records_->finalize(of_bin, count, to);
      else if (operation_.plan->exact)
        finalize_exact_bin(of_bin, count, to);
      else
        finalize_bin(of_bin.empty() ? Piece() : reduce.combine(of_bin), count, to);
    }
    if (packed.data()) dense::unpack(results, tile.patch, tile.box);
  }
}

void KeyedReduction::finalize_bin(const Piece& all, std::int64_t keys, char* results) {
  const std::int64_t count = all.label.count;
  const std::size_t bytes = operation_.plan->result_bytes;
  if (count < keys) {
    scratch_.resize(std::max(scratch_.size(), operation_.state_bytes()));
    operation_.identity(scratch_.data());
    operation_.finalize(scratch_.data(), results);
    repeat_first(results, keys, bytes);
  }
  if (count == 0) return;
  if (all.is_dense())
    return operation_.finalize(all.elements, results + all.label.first * bytes, count);
  scratch_.resize(std::max(scratch_.size(), count * bytes));
  operation_.finalize(all.elements, scratch_.data(), count);
  copy_to_places(results, scratch_.data(), all.offsets, count, bytes);
}

/// Order and grouping do not matter, so the pieces go straight into a state for every key.
void KeyedReduction::finalize_exact_bin(std::span<const Piece> pieces, std::int64_t keys,
                                        char* results) {
  const bool in_place = operation_.plan->result_is_state;
  if (!in_place) scratch_.resize(std::max(scratch_.size(), keys * operation_.state_bytes()));
  char* const states = in_place ? results : scratch_.data();
  const Operation operation = operation_of_pieces();
  if (in_tallies_)
    bin_of_tallies_.resize(std::max(bin_of_tallies_.size(), keys * operation.state_bytes()));
  char* const totals = in_tallies_ ? bin_of_tallies_.data() : states;
  operation.identity(totals, keys);
  combine_exact(operation, pieces, totals);
  if (in_tallies_) tallies_->widen(totals, states, keys);
  if (!in_place) operation_.finalize(states, results, keys);
}

}  // namespace tessel::reductions
