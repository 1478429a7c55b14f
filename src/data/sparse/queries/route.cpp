#include "data/sparse/queries/route.h"

#include <algorithm>

namespace tessel::sparse {
namespace {

using collectives::Team;
using scatter::Root;

std::vector<Root> roots_of(const TableContents& contents, int tile, dense::RootFinder& finder) {
  std::vector<Root> roots;
  contents(tile, [&](const dense::Point& position) { roots.push_back(finder(position)); });
  return roots;
}

bool is_a_run_of_one_tile(std::span<const Root> roots) {
  return !roots.empty() && std::ranges::adjacent_find(roots, [](Root a, Root b) {
                             return b.tile != a.tile || b.index != a.index + 1;
                           }) == roots.end();
}

std::vector<bool> owned_by_others(std::span<const Root> roots, TileRun own) {
  std::vector<bool> remote;
  for (std::size_t i = 0; i < roots.size(); ++i) {
    if (own.contains(roots[i].tile)) continue;
    remote.resize(roots.size());
    remote[i] = true;
  }
  return remote;
}

}  // namespace

RouteToTables::RouteToTables(Team& team, const dense::Array& source, const TableContents& contents)
    : layout_(source.shared_layout()), format_(source.format()), tables_(source.tiles().size()) {
  dense::RootFinder finder(*layout_, format_, source.owned().begin);
  std::vector<scatter::Leaves> leaves;
  for (int tile = 0; Table & table : tables_) {
    std::vector<Root> roots = roots_of(contents, tile++, finder);
    table.remote = owned_by_others(roots, team.own_tiles());
    if (table.remote.empty() && is_a_run_of_one_tile(roots)) {
      table.first = roots.front();
      roots.clear();
    }
    leaves.emplace_back(roots);
  }
  const std::size_t bytes = source.element_bytes();
  fetch_.emplace(std::make_shared<scatter::Plan>(team, std::move(leaves), bytes), bytes);
}

std::vector<const char*> RouteToTables::start(const dense::Array& source) {
  dense::start_fetch(*fetch_, source);
  std::vector<const char*> addresses;
  for (int tile = 0; const auto& [first, remote] : tables_) {
    addresses.push_back(first ? dense::first_root(source.tile(first->tile)) +
                                    first->index * source.element_bytes()
                              : fetch_->take_own(tile));
    ++tile;
  }
  return addresses;
}

void RouteToTables::finish() {
  fetch_->finish();
  for (int tile = 0; tile < std::ssize(tables_); ++tile)
    if (!tables_[tile].remote.empty()) fetch_->take(tile);
}

scatter::SharedPlan plan_to_owners(Team& team, const dense::Layout& layout, std::size_t state_bytes,
                                   const TableContents& contents) {
  dense::RootFinder finder(layout, {});
  std::vector<scatter::Leaves> leaves;
  for (int tile = 0; tile < team.own_tiles().size(); ++tile)
    leaves.emplace_back(roots_of(contents, tile, finder));
  return std::make_shared<scatter::Plan>(team, std::move(leaves), state_bytes);
}

}  // namespace tessel::sparse
