#include "runtime/appender.h"

#include <algorithm>
#include <cstring>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/query_steps.h"

namespace tessel::runtime {
namespace {

/// An entry takes about three times an element's memory, so a list that is wanted only if it is
/// short stops at this share of its tile, unless it is still small.
const std::int64_t kListedShare = 8, kAlwaysListed = threshold<std::int64_t>(1 << 20, 8);
/// Nonzeros are few if they are this share of an array. A small one would gain nothing.
const std::int64_t kFewShare = threshold<std::int64_t>(32, 2),
                   kLeastSize = threshold<std::int64_t>(1 << 16, 2);

sparse::Updates no_updates(Worker& worker, const dense::Box& swept, bool adds) {
  return {adds, swept.size(), std::vector<sparse::UpdateList>(worker.team.own_tiles().size())};
}

std::span<const std::int64_t> row_of(const char* positions, const dense::Box& box) {
  return {reinterpret_cast<const std::int64_t*>(positions), std::size_t(box.extent(box.rank - 1))};
}

}  // namespace

void Appender::begin(const Binding& binding) {
  swept_ = binding.region().box();
  updates_ = no_updates(worker_, swept_, action_.adds);
  is_replica_ = binding.layout().is_replicated() && worker_.team.rank() != 0;
  most_listed_.clear();
  for (std::size_t t = 0; const dense::Box& box : binding.boxes()) {
    most_listed_.push_back(action_.if_few ? std::max(kAlwaysListed, box.size() / kListedShare)
                                          : box.size());
    // Room that stays untouched costs nothing, and growing would copy.
    constexpr std::int64_t kMostReserved = 1 << 26;
    const std::size_t room = action_.positions ? std::min(box.size(), kMostReserved) : 0;
    updates_.tiles[t].positions.reserve(room);
    updates_.tiles[t++].values.reserve(room * size_of(worker_.plan.arrays[action_.array].element));
  }
}

void Appender::add(int tile, const dense::Box& block, char* const* columns) {
  const char* values = columns[action_.values.value];
  if (is_replica_) return;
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
  const sparse::UpdateList& list = updates_.tiles[tile];
  const bool are_zeros =
      values[0] == 0 && std::memcmp(values, values + 1, block.size() * bytes - 1) == 0;
  if (are_zeros || list.positions.size() > most_listed_[tile]) return;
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

bool Appender::are_few() const {
  std::int64_t count = 0;
  bool gave_up = false;
  for (std::size_t t = 0; t < most_listed_.size(); ++t) {
    count += updates_.tiles[t].positions.size();
    gave_up |= updates_.tiles[t].positions.size() > most_listed_[t];
  }
  return swept_.size() >= kLeastSize && !collectives::max_of_all(worker_.team, gave_up) &&
         collectives::sum_of_all(worker_.team, count) <= swept_.size() / kFewShare;
}

void Appender::end() {
  const bool is_wanted = !action_.if_few || are_few();
  if (action_.if_few) worker_.frame.set(*action_.if_few, is_wanted);
  sparse::Updates updates = std::exchange(updates_, {});
  if (!is_wanted) return;
  if (action_.replaces) run_step(worker_, plan::Clear{action_.array});
  worker_.instances.update_sparse(worker_.instances[action_.array], std::move(updates));
}

void scatter_sparse(Worker& worker, const plan::Scatter& scatter) {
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
  worker.instances.update_sparse(worker.instances[scatter.target], std::move(updates));
}

}  // namespace tessel::runtime
