#include "data/dense/layout.h"

#include <set>
#include <tuple>

#include "base/errors.h"
#include "data/dense/blocks.h"

namespace tessel::dense {
namespace {

void visit_overlaps(Layout::Node node, const Box& box,
                    const std::function<void(TileId, const Box&)>& visit) {
  while (node.tiles() > 1) {
    const auto [position, d, left_tiles] = node.cut();
    const bool on_left = std::max(box.low[d], node.box().low[d]) < position;
    const bool on_right = std::min(box.high[d], node.box().high[d]) > position;
    if (on_left && on_right) visit_overlaps(node.child(true), box, visit);
    node.descend(!on_right);
  }
  visit(node.first(), intersection(box, node.box()));
}

}  // namespace

Layout::Node::Node(const Layout& layout)
    : layout_(&layout),
      box_(layout.region_.box()),
      model_box_(layout.recipe_.model.box()),
      tiles_(layout.tiles_),
      row_(layout.table_.empty() ? kBelowTable : 0) {
  find_cut();
}

void Layout::Node::descend(bool to_the_left) {
  const int d = cut_.dimension, leading = box_.rank - model_box_.rank;
  (to_the_left ? box_.high : box_.low)[d] = cut_.position;
  (to_the_left ? model_box_.high : model_box_.low)[d - leading] = model_position_;
  if (!to_the_left) first_ += cut_.left_tiles;
  tiles_ = to_the_left ? cut_.left_tiles : tiles_ - cut_.left_tiles;
  if (row_ != kBelowTable)
    row_ = to_the_left ? layout_->table_[row_].left : layout_->table_[row_].right;
  find_cut();
}

Layout::Node Layout::Node::child(bool on_the_left) const {
  Node child = *this;
  child.descend(on_the_left);
  return child;
}

void Layout::Node::find_cut() {
  if (row_ != kBelowTable) {
    cut_ = layout_->table_[row_].cut;
    model_position_ = layout_->table_[row_].model_position;
  } else if (tiles_ > 1) {
    set_cut(layout_->recipe_.rule(model_box_, tiles_));
  }
}

/// Translates a cut of the model's region into this one's. Positions beyond the model go to its
/// outer tiles.
void Layout::Node::set_cut(const Cut& of_model) {
  const int m = of_model.dimension, d = m + box_.rank - model_box_.rank;
  TESSEL_CHECK(m >= 0 && d < box_.rank && of_model.left_tiles > 0 && of_model.left_tiles < tiles_,
               "a cut must name a dimension and leave tiles on both sides");
  const kernel::Range &from = layout_->recipe_.model.ranges[m], &to = layout_->region_.ranges[d];
  model_position_ = std::clamp(of_model.position, model_box_.low[m], model_box_.high[m]);
  const std::int64_t position =
      model_position_ == model_box_.high[m] ? box_.high[d]
      : model_position_ == model_box_.low[m]
          ? box_.low[d]
          : divide_up(from.first + model_position_ * from.stride - to.first, to.stride);
  cut_ = {std::clamp(position, box_.low[d], box_.high[d]), d, of_model.left_tiles};
}

Layout::Layout(const Region& region, int tiles, Recipe recipe)
    : region_(region), tiles_(tiles), recipe_(std::move(recipe)) {
  TESSEL_CHECK(tiles >= 1 && recipe_.model.rank >= 1 && region.rank >= recipe_.model.rank,
               "a layout needs a tile and a dimension");
  std::size_t next_chosen = 0;
  tabulate(Node(*this), next_chosen);
  TESSEL_CHECK(next_chosen == recipe_.chosen.size(), "a chosen cut is of no node");
}

/// Returns the node's row.
int Layout::tabulate(Node node, std::size_t& next_chosen) {
  const std::vector<ChosenCut>& chosen = recipe_.chosen;
  if (next_chosen < chosen.size() && chosen[next_chosen].first == node.first() &&
      chosen[next_chosen].tiles == node.tiles())
    node.set_cut(chosen[next_chosen++].cut);
  else if (node.is_in_group())
    return kBelowTable;
  const int row = int(table_.size());
  table_.push_back({node.cut_, node.model_position_});
  const int left = tabulate(node.child(true), next_chosen);
  const int right = tabulate(node.child(false), next_chosen);
  table_[row].left = left;
  table_[row].right = right;
  return row;
}

Layout Layout::on_few(const Region& region, int tiles, int owners) {
  const auto owners_before = [&](TileId tile) {
    return int(divide_up(std::int64_t{tile} * owners, tiles));
  };
  Recipe recipe{region, {CutRule::Kind::undivided}};
  const auto choose = [&](auto& self, const Box& box, TileId first, int count) -> void {
    const int before = owners_before(first), all = owners_before(first + count) - before;
    if (all == 0 || (all == 1 && owners_before(first + 1) > before)) return;  // As the rule says.
    const int d = first_long_dimension(box), half = count / 2;
    Box left = box, right = box;
    left.high[d] = right.low[d] =
        box.low[d] + fraction(box.extent(d), owners_before(first + half) - before, all);
    recipe.chosen.push_back({first, count, {left.high[d], d, half}});
    self(self, left, first, half);
    self(self, right, first + half, count - half);
  };
  choose(choose, region.box(), TileId(0), tiles);
  return {region, tiles, std::move(recipe)};
}

const Layout::Summary& Layout::summary() const {
  std::call_once(summary_->made, [&] { summarise(); });
  return *summary_;
}

/// Below the table, nodes of one shape are cut alike, and each level has few shapes.
void Layout::summarise() const {
  const auto shape_of = [&](const Node& node) {
    Point own{}, model{}, offsets{};
    const int leading = region_.rank - recipe_.model.rank;
    const Point index = region_.index_at(node.box_.low);
    const Point model_index = recipe_.model.index_at(node.model_box_.low);
    for (int m = 0; m < recipe_.model.rank; ++m) {
      own[m] = node.box_.extent(m + leading);
      model[m] = node.model_box_.extent(m);
      offsets[m] = index[m + leading] - model_index[m];
    }
    return std::tuple(node.tiles(), own, model, offsets);
  };
  std::set<std::tuple<int, Point, Point, Point>> seen;
  const auto visit = [&](auto& self, const Node& node) -> void {
    const Box& box = node.box();
    if (box.empty()) return;
    if (node.tiles() == 1) return void(summary_->fullest = std::max(summary_->fullest, box.size()));
    if (node.row_ == kBelowTable && !seen.insert(shape_of(node)).second) return;
    const auto [position, d, left_tiles] = node.cut();
    summary_->is_cut[d] = true;
    if (position > box.low[d] && position < box.high[d] && d != first_long_dimension(box))
      summary_->is_ordered = false;
    for (const bool left : {true, false}) self(self, node.child(left));
  };
  visit(visit, Node(*this));
}

Box Layout::box(TileId tile) const {
  Node node(*this);
  while (node.tiles() > 1) node.descend(tile < node.first() + node.cut().left_tiles);
  return node.box();
}

TileId Layout::owner_among_many(const Point& position) const {
  Node node(*this);
  while (node.tiles() > 1) node.descend(position[node.cut().dimension] < node.cut().position);
  return node.first();
}

void Layout::for_each_overlap(const Box& box,
                              const std::function<void(TileId, const Box&)>& visit) const {
  if (overlap(box, region_.box())) visit_overlaps(Node(*this), box, visit);
}

std::int64_t Layout::grain(TileId tile) const {
  constexpr std::int64_t kFinest = 128;
  if (recipe_.least_blocks == 1) return Blocks::kMostElements;
  return std::clamp(box(tile).size() / recipe_.least_blocks / kFinest * kFinest, kFinest, Blocks::kMostElements);
}

bool Layout::operator==(const Layout& other) const {
  if (region_ != other.region_ || tiles_ != other.tiles_ ||
      is_replicated() != other.is_replicated() || recipe_.least_blocks != other.recipe_.least_blocks)
    return false;
  return recipe_ == other.recipe_ ||
         (tiles_ <= kGroups && std::ranges::equal(table_, other.table_, {}, &Row::cut, &Row::cut));
}

}  // namespace tessel::dense
