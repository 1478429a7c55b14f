#include "runtime/appender.h"

#include <algorithm>
#include <cstring>

#include "base/thresholds.h"
#include "base/types/values.h"
#include "comm/collectives/setup.h"
#include "compiler/plan/sparseness.h"
#include "runtime/query_steps.h"

namespace tessel::runtime {
namespace {

/// An entry takes about three times an element's memory, so a list that is wanted only if it is
/// short stops at this share of its tile, unless it is still small.
const std::int64_t kListedShare = 8, kAlwaysListed = threshold<std::int64_t>(1 << 20, 8);
/// A smaller array would gain nothing by keeping only a formula's nonzeros.
const std::int64_t kLeastSize = threshold<std::int64_t>(1 << 16, 2);
/// No tile lists more for an array that could be dense instead. That is gigabytes.
constexpr std::int64_t kMostListed = 1 << 28;

/// Checks of subscripts do not count, since they skip nothing.
bool names_index(const plan::Support& formula) {
  using Kind = plan::Support::Kind;
  return formula.kind == Kind::index ||
         (formula.kind != Kind::within && std::ranges::any_of(formula.parts, names_index));
}

/// How many stores one statement may list for an array, which then stays sparse.
std::int64_t most_stores(const Worker& worker, const Instance& array) {
  constexpr std::int64_t kDeclaredShare = 2;
  const plan::Array& declared = worker.plan.arrays[array.declared_as];
  const std::int64_t size = array.region.size();
  return std::min(
      declared.storage == Storage::sparse ? size / kDeclaredShare : most_nonzeros(declared, size),
      kMostListed * worker.team.tiles());
}

sparse::Updates no_updates(Worker& worker, const dense::Box& swept, bool adds) {
  return {adds, swept.size(), std::vector<sparse::UpdateList>(worker.team.own_tiles().size())};
}

std::span<const std::int64_t> row_of(const char* positions, const dense::Box& box) {
  return {reinterpret_cast<const std::int64_t*>(positions), std::size_t(box.extent(box.rank - 1))};
}

/// Adding -0 changes nothing, not even a -0. Each part of a complex number counts by itself.
void make_zeros_negative(sparse::Updates& updates, const Type& element) {
  if (!element.is_float() && !element.is_complex()) return;
  const auto in_parts = [&](auto negative_zero) {
    using Part = decltype(negative_zero);
    for (sparse::UpdateList& list : updates.tiles)
      for (std::size_t at = 0; at < list.values.size(); at += sizeof(Part))
        if (from_bytes<Part>(&list.values[at]) == 0)
          std::memcpy(&list.values[at], &negative_zero, sizeof(Part));
  };
  const bool is_single = element.kind == Type::Kind::f32 || element.kind == Type::Kind::c64;
  is_single ? in_parts(-0.0f) : in_parts(-0.0);
}

}  // namespace

void Appender::begin(const Binding& binding) {
  swept_ = binding.region().box();
  updates_ = no_updates(worker_, swept_, action_.adds);
  is_replica_ = binding.layout().is_replicated() && worker_.team.rank() != 0;
  most_listed_.clear();
  for (std::size_t t = 0; const dense::Box& box : binding.boxes()) {
    const std::int64_t few =
        action_.positions
            ? std::min(most_stores(worker_, worker_.instances[action_.array]), kMostListed)
            : std::max(kAlwaysListed, box.size() / kListedShare);
    most_listed_.push_back(action_.if_few ? few : box.size());
    // Room that stays untouched costs nothing, and growing would copy.
    constexpr std::int64_t kMostReserved = 1 << 26;
    const std::size_t room =
        action_.positions && !action_.if_few ? std::min(box.size(), kMostReserved) : 0;
    updates_.tiles[t].positions.reserve(room);
    updates_.tiles[t++].values.reserve(room * size_of(worker_.plan.arrays[action_.array].element));
  }
}

void Appender::add(int tile, const dense::Box& block, char* const* columns) {
  const char* values = columns[action_.values.value];
  if (is_replica_ || has_given_up(tile)) return;
  if (!action_.positions) return add_nonzeros(tile, block, values);
  const char* positions = columns[action_.positions->value];
  const std::size_t bytes = size_of(worker_.plan.arrays[action_.array].element);
  // Short rows are taken all at once, if their turns are consecutive.
  const dense::Point last = block.position_at(block.size() - 1);
  const bool is_one_run = swept_.offset_of(last) - swept_.offset_of(block.low) < block.size();
  const std::size_t length = is_one_run ? block.size() : block.extent(block.rank - 1);
  for (std::size_t first = 0; first < std::size_t(block.size()); first += length)
    updates_.take(tile, swept_.offset_of(block.position_at(first)),
                  {reinterpret_cast<const std::int64_t*>(positions) + first, length},
                  values + first * bytes, bytes);
}

void Appender::add_nonzeros(int tile, const dense::Box& block, const char* values) {
  const plan::Array& array = worker_.plan.arrays[action_.array];
  const std::size_t bytes = size_of(array.element);
  const bool are_zeros =
      values[0] == 0 && std::memcmp(values, values + 1, block.size() * bytes - 1) == 0;
  if (are_zeros) return;
  const sparse::ZeroTest is_zero = sparse::zero_test(array.element, unstored_zeros(array));
  std::vector<std::int64_t> positions(block.extent(block.rank - 1));
  for_each_row(block, [&](const dense::Point& at) {
    const std::int64_t first = swept_.offset_of(at);
    for (std::size_t i = 0; i < positions.size(); ++i)
      positions[i] =
          is_zero(reinterpret_cast<const std::byte*>(values) + i * bytes, bytes) ? -1 : first + i;
    updates_.take(tile, first, positions, std::exchange(values, values + positions.size() * bytes),
                  bytes);
  });
}

bool Appender::has_too_many_indices() const {
  return action_.if_few && action_.positions &&
         swept_.size() / worker_.team.tiles() > plan::kMostVisits;
}

bool Appender::is_hopeless() const { return !action_.support && has_too_many_indices(); }

bool Appender::hopes_in_arrays() const {
  return action_.support && has_too_many_indices() && !names_index(*action_.support);
}

bool Appender::are_few() const {
  if (is_hopeless()) return false;
  const std::int64_t most = action_.positions
                                ? most_stores(worker_, worker_.instances[action_.array])
                                : swept_.size() / plan::few_share();
  if (action_.positions && swept_.size() <= std::min(most, kMostListed)) return true;
  std::int64_t count = 0;
  bool gave_up = false;
  for (std::size_t t = 0; t < most_listed_.size(); ++t) {
    count += updates_.tiles[t].positions.size();
    gave_up |= has_given_up(t);
  }
  return (action_.positions || swept_.size() >= kLeastSize) &&
         !collectives::max_of_all(worker_.team, gave_up) &&
         collectives::sum_of_all(worker_.team, count) <= most;
}

void Appender::end() {
  const bool is_wanted = !action_.if_few || are_few();
  if (action_.if_few) worker_.frame.set(*action_.if_few, is_wanted);
  sparse::Updates updates = std::exchange(updates_, {});
  if (!is_wanted) return;
  if (action_.replaces) run_step(worker_, plan::Clear{action_.array});
  worker_.instances.update_sparse(worker_.instances[action_.array], std::move(updates));
}

bool has_room(Worker& worker, Instance& array, double stores) {
  if (!array.is_sparse() || stores > double(most_stores(worker, array))) return false;
  const std::int64_t size = array.region.size();
  const plan::Array& declared = worker.plan.arrays[array.declared_as];
  return declared.storage == Storage::sparse ||
         ((size >= plan::least_large() || declared.watch == plan::Watch::for_filling_up) &&
          !array.sparse->has_more_than(worker.team, most_nonzeros(declared, size)));
}

void run_step(Worker& worker, const plan::TestRoom& test) {
  worker.frame.set(test.result, has_room(worker, worker.instances[test.array],
                                         worker.frame.get<double>(test.stores)));
}

bool scatter_sparse(Worker& worker, const plan::Scatter& scatter) {
  Instance& target = worker.instances[scatter.target];
  if (!target.is_sparse() ||
      worker.instances[scatter.values].format.element_bytes != target.format.element_bytes ||
      (worker.plan.arrays[target.declared_as].watch != plan::Watch::none &&
       !has_room(worker, target, double(worker.instances[scatter.positions].region.size()))))
    return false;
  const dense::Array& values = worker.instances.for_reading(scatter.values);
  const dense::Array& positions = worker.instances.for_reading(scatter.positions);
  const dense::Box swept = positions.region().box();
  sparse::Updates updates = no_updates(worker, swept, scatter.adds);
  const bool is_replica = positions.layout().is_replicated() && worker.team.rank() != 0;
  for (std::size_t t = 0; !is_replica && t < positions.tiles().size(); ++t) {
    const dense::Tile& tile = positions.tiles()[t];
    for_each_row(tile.box, [&](const dense::Point& at) {
      updates.take(t, swept.offset_of(at), row_of(tile.patch.at(at), tile.box),
                   values.tiles()[t].patch.at(at), values.element_bytes());
    });
  }
  if (scatter.has_zero_terms)
    make_zeros_negative(updates, worker.plan.arrays[scatter.target].element);
  worker.instances.update_sparse(target, std::move(updates));
  return true;
}

}  // namespace tessel::runtime
