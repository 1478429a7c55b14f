#include "data/dense/excerpt.h"

#include <utility>

#include "base/thresholds.h"

namespace tessel::dense {
namespace {

void add_cuts(const Layout::Node& node, const Region& from, const Region& to,
              std::span<const int> dimensions, std::vector<Layout::ChosenCut>& cuts) {
  if (node.tiles() == 1) return;
  const Layout::Node left = node.child(true), right = node.child(false);
  Cut cut = node.cut();
  if (left.box().empty() || right.box().empty()) {
    cut = {left.box().empty() ? 0 : to.ranges[0].count, 0, cut.left_tiles};
  } else {
    const int d = dimensions[cut.dimension];
    cut = {cut.position + (from.ranges[cut.dimension].first - to.ranges[d].first), d,
           cut.left_tiles};
  }
  cuts.push_back({node.first(), node.tiles(), cut});
  add_cuts(left, from, to, dimensions, cuts);
  add_cuts(right, from, to, dimensions, cuts);
}

Point negated(Point point) {
  for (std::int64_t& coordinate : point) coordinate = -coordinate;
  return point;
}

Box moved(Box box, const Point& by) {
  for (int d = 0; d < box.rank; ++d) {
    box.low[d] += by[d];
    box.high[d] += by[d];
  }
  return box;
}

/// The same memory, for positions that are greater by so much.
Patch moved(Patch patch, const Point& by) {
  patch.origin = reinterpret_cast<std::uintptr_t>(patch.at(negated(by)));
  return patch;
}

}  // namespace

Layout cut_alike(const Layout& model, const Region& region, std::span<const int> dimensions) {
  Layout::Recipe recipe{.model = region};
  add_cuts(Layout::Node(model), model.region(), region, dimensions, recipe.chosen);
  return {region, model.tiles(), std::move(recipe)};
}

Excerpt::Excerpt(collectives::Team& team, const Array& array, const Box& box)
    : team_(team), box_(box) {
  // Among few workers, each owner sends straight to all, which spares the copies of a tree.
  const int kMostWorkers = threshold(32, 2);
  if (team.size() > kMostWorkers) {
    Census census;
    broadcast_.emplace(team, array.layout(), array.format(), box, census);
    return;
  }
  there_.emplace(plan_transfer(array, [&](TileId tile) {
    return tile == team.ownership().tiles_of(team.owner_of(tile)).begin ? box : Box{box.rank};
  }));
  buffers_.emplace_back().reserve(box.size() * array.element_bytes());
  patches_.assign(array.tiles().size(),
                  Patch::packed(buffers_[0].data(), box, array.element_bytes()));
}

Excerpt::Excerpt(collectives::Team& team, const Array& array,
                 const std::function<Box(TileId)>& box_of)
    : team_(team) {
  there_.emplace(plan_transfer(array, box_of));
  for (const Tile& tile : array.tiles()) {
    const Box box = box_of(tile.number);
    buffers_.emplace_back().reserve(box.size() * array.element_bytes());
    patches_.push_back(Patch::packed(buffers_.back().data(), box, array.element_bytes()));
  }
}

Excerpt::Excerpt(collectives::Team& team, const Array& array, const Box& box, Layout parts)
    : team_(team), box_(box) {
  const Array& copy =
      parts_.emplace(std::make_shared<Layout>(std::move(parts)), Format{array.element_bytes()},
                     team.own_tiles(), Contents::anything);
  there_.emplace(
      plan_transfer(array, [&](TileId tile) { return moved(copy.layout().box(tile), box.low); }));
  back_.emplace(plan_transfer(copy, [&](TileId tile) {
    return moved(intersection(array.layout().box(tile), box), negated(box.low));
  }));
  for (const Tile& tile : copy.tiles()) patches_.push_back(moved(tile.patch, box.low));
}

Transfer Excerpt::plan_transfer(const Array& source, const std::function<Box(TileId)>& box_of) {
  std::vector<Transfer::Request> requests;
  for (int t = 0; t < team_.tiles(); ++t)
    if (const Box box = box_of(TileId(t)); !box.empty())
      requests.push_back({TileId(t), box, TileId(t) - team_.own_tiles().begin});
  Census census;
  return {team_, source.layout(), source.format(), requests, &census};
}

void Excerpt::bring(const Array& array) {
  if (std::exchange(version_, array.version()) == array.version() && version_ != 0) return;
  seal_.open();
  if (broadcast_) {
    shared_ = broadcast_->run(team_, array);
    patches_.assign(array.tiles().size(),
                    Patch::packed(shared_.data(), box_, array.element_bytes()));
    return;
  }
  there_->start(array, patches_);
  there_->finish(patches_);
}

void Excerpt::bring_for_reading(const Array& array) {
  bring(array);
  seal_.use("a copy of what a loop reads", [this](Flat& flat) {
    flat(shared_);
    for (const Buffer& buffer : buffers_) add_buffer(flat, buffer);
    if (!parts_) return;
    for (const Tile& tile : parts_->tiles()) add_buffer(flat, tile.memory);
  });
}

void Excerpt::take_back(Array& array) {
  std::vector<Patch> targets;
  for (const Tile& tile : array.tiles()) targets.push_back(moved(tile.patch, negated(box_.low)));
  back_->start(*parts_, targets);
  back_->finish(targets);
  replicate(team_, array);
  version_ = array.version();
}

}  // namespace tessel::dense
