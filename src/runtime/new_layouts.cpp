#include "runtime/new_layouts.h"

#include <cmath>

#include "data/sparse/convert.h"
#include "data/sparse/placing/placement.h"

namespace tessel::runtime {
namespace {

/// Two matrices may want different layouts of one region, or one may keep changing its mind. So
/// after the first few replacements, each must wait twice as long as the one before.
bool is_due(const dense::Registry::Tenure& tenure, std::int64_t iterations) {
  constexpr std::int64_t kFreeReplacements = 2;
  constexpr double kFirstWait = 32;
  return tenure.replacements < kFreeReplacements ||
         double(iterations) >= std::ldexp(kFirstWait, int(tenure.replacements - kFreeReplacements));
}

/// A small operator, such as a regulariser, does not take a region from a large one.
bool outweighs(std::int64_t nonzeros, const dense::Registry::Tenure& tenure) {
  return 2 * nonzeros >= tenure.nonzeros;
}

}  // namespace

bool lay_out_again(Worker& worker, Instance& matrix) {
  collectives::Team& team = worker.team;
  dense::Registry& registry = worker.instances.registry();
  const plan::Array& array = worker.plan.arrays[matrix.declared_as];
  const std::pair state(matrix.version(), registry.replacements());
  if (team.tiles() == 1 || matrix.content_at == state) return false;
  if (!matrix.is_sparse() && (array.storage != Storage::sparse || matrix.version() == 0))
    return false;

  const sparse::Shape shape{matrix.region, row_rank_of(array)};
  const auto rows = registry.tenure_of(shape.row_region());
  const auto columns = registry.tenure_of(shape.column_region());
  const auto is_open = [&](const std::optional<dense::Registry::Tenure>& tenure) {
    return tenure && is_due(*tenure, worker.progress.trips());
  };
  if (!is_open(rows) && !is_open(columns)) return false;

  std::optional<sparse::Sorted> listed;
  if (!matrix.is_sparse())
    listed =
        sparse::entries_of(team, *matrix.dense, shape.row_rank, array.element, sparse::Zeros::drop);
  const sparse::Sorted& entries = listed ? *listed : matrix.sparse->sorted(team);
  std::vector<dense::SharedLayout> layouts = sparse::better_layouts(team, entries, registry);
  const auto is_outweighed = [&](const dense::SharedLayout& layout) {
    const auto tenure = registry.tenure_of(layout->region());
    return tenure && outweighs(entries.count, *tenure);
  };
  if (layouts.empty() || !is_outweighed(layouts.front())) {
    if (rows && columns) matrix.content_at = state;  // Asking again would get the same answer.
    return false;
  }
  if (!is_open(registry.tenure_of(layouts.front()->region()))) return false;

  worker.products.forget_all();
  for (const dense::SharedLayout& layout : layouts)
    if (is_outweighed(layout)) registry.replace(*layout, entries.count);
  worker.instances.follow_registry();
  return true;
}

}  // namespace tessel::runtime
