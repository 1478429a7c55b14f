#include "runtime/renumbering.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/dense/indirect.h"
#include "data/dense/mesh_order.h"
#include "data/dense/transfer.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

using dense::Mesh;
using dense::Point;
using Along = plan::Renumber::Along;
using Kind = plan::Renumber::Kind;

/// An element of a numbering.
struct Positions {
  std::int64_t gone_to = 0, come_from = 0;
};

/// Calls `visit(position, a reference to the number)` for each whole number in a tile's elements.
void for_each_number(const dense::Tile& tile, const Type& element, auto visit) {
  const auto in_numbers = [&]<class Number>(Number) {
    const int last = tile.box.rank - 1;
    const std::size_t count = size_of(element) / sizeof(Number);
    for_each_row(tile.box, [&](Point at) {
      auto* number = reinterpret_cast<Number*>(tile.patch.at(at));
      for (; at[last] < tile.box.high[last]; ++at[last])
        for (std::size_t i = 0; i < count; ++i) visit(at, *number++);
    });
  };
  std::vector<std::int64_t> shape;
  if (unfold(element, shape).kind == Type::Kind::i32) return in_numbers(std::int32_t{});
  in_numbers(std::int64_t{});
}

/// In a range without a stride, or -1 if the index is outside.
std::int64_t position_in(const kernel::Range& range, std::int64_t index) {
  const std::uint64_t position = std::uint64_t(index) - std::uint64_t(range.first);
  return position < std::uint64_t(range.count) ? std::int64_t(position) : -1;
}

/// Room for all of an array on the first tile.
dense::Array on_first_tile(const collectives::Team& team, const Instance& array) {
  return {std::make_shared<dense::Layout>(dense::Layout::by_rule(
              array.region, team.tiles(), {dense::CutRule::Kind::undivided})),
          {array.format.element_bytes},
          team.own_tiles(),
          Contents::anything};
}

std::vector<Positions> look_up(Worker& worker, Instance& numbering,
                               std::span<const std::int64_t> positions) {
  const dense::Array& source = worker.instances.dense(numbering);
  dense::ElementList list(worker.team, source, positions);
  list.fetch(source);
  std::vector<Positions> found(positions.size());
  list.copy_next(found.size(), reinterpret_cast<char*>(found.data()));
  return found;
}

class Chooser {
 public:
  Chooser(Worker& worker, const plan::Renumber& step)
      : worker_(worker),
        step_(step),
        elements_(worker.instances[step.elements]),
        nodes_(worker.instances[step.nodes]) {}

  /// Returns what it found, for a person.
  const char* run() {
    if (!measure()) return "keeps the mesh's numbering, for its size";
    const std::int64_t far = count_far_links();
    if (kFarShare * far < std::int64_t(mesh_.elements * mesh_.width))
      return "keeps the mesh's numbering, which has neighbours together";
    collect_lists();
    std::optional<dense::MeshOrder> order;
    if (worker_.team.rank() == 0) order = order_mesh(mesh_, worker_.team.tiles());
    if (order && has_one_side()) order->nodes = order->elements;
    const bool gains = order && threshold<std::int64_t>(kFarShare, 0) * far_links(*order) <= far;
    if (!collectives::max_of_all(worker_.team, gains))
      return "keeps the mesh's numbering, since no other would be much better";
    if (!order) order.emplace();
    store(order->nodes, nodes_);
    if (!has_one_side()) store(order->elements, elements_);
    return "renumbers the mesh, so that neighbours lie together";
  }

 private:
  static constexpr std::int64_t kFarShare = 4;

  bool has_one_side() const { return &elements_ == &nodes_; }
  const Type& element_of(const Along& list) const {
    return worker_.plan.arrays[list.array].element;
  }

  /// Returns whether the mesh is too large for the caches, and small enough for one worker.
  bool measure() {
    const std::int64_t kFewestNodes = threshold<std::int64_t>(1 << 15, 2);
    constexpr double kMostLinks = 1 << 26;
    const auto is_plain = [](const kernel::Range& range) {
      return range.stride == 1 && range.count > 0 && range.first >= 0 &&
             range.count <= INT32_MAX - range.first;
    };
    const kernel::Range &elements = elements_.region.ranges[0], &nodes = nodes_.region.ranges[0];
    double links = has_one_side() ? double(nodes.count) : 0;
    for (const Along& list : step_.arrays) {
      std::vector<std::int64_t> shape;
      const std::size_t each = size_of(element_of(list)) / size_of(unfold(element_of(list), shape));
      links += double(worker_.instances[list.array].region.size()) * double(each);
    }
    if (!is_plain(elements) || !is_plain(nodes) || nodes.count < kFewestNodes ||
        links > kMostLinks || links < double(std::max(nodes.count, 2 * elements.count)))
      return false;
    mesh_ = {Mesh::Number(elements.count), Mesh::Number(nodes.count),
             std::size_t(links) / elements.count};
    return true;
  }

  std::int64_t count_far_links() {
    std::int64_t far = 0;
    for (const Along& list : step_.arrays) {
      const dense::Array& array = worker_.instances.for_reading(list.array);
      if (array.layout().is_replicated() && worker_.team.rank() > 0) continue;
      for (const dense::Tile& tile : array.tiles())
        for_each_number(tile, element_of(list), [&](const Point& at, std::int64_t index) {
          const std::int64_t node = position_in(nodes_.region.ranges[0], index);
          far += node >= 0 && mesh_.are_far_apart(at[list.dimension], node);
        });
    }
    return collectives::sum_of_all(worker_.team, far);
  }

  std::int64_t far_links(const dense::MeshOrder& order) const {
    const std::vector<Mesh::Number> places = dense::inverse_of(order.nodes);
    std::int64_t far = 0;
    for (Mesh::Number place = 0; place < mesh_.elements; ++place)
      for (const Mesh::Number node : mesh_.nodes_of(order.elements[place]))
        far += node != Mesh::kNone && mesh_.are_far_apart(place, places[node]);
    return far;
  }

  /// On the first worker. With one side, a cell is also a node of its own.
  void collect_lists() {
    std::vector<Mesh::Number> filled(worker_.team.rank() == 0 ? mesh_.elements : 0);
    mesh_.lists.resize(filled.size() * mesh_.width);
    const auto add = [&](std::int64_t element, std::int64_t node) {
      mesh_.lists[element * mesh_.width + filled[element]++] = node < 0 ? Mesh::kNone : node;
    };
    for (std::int64_t cell = 0; has_one_side() && cell < std::ssize(filled); ++cell)
      add(cell, cell);
    for (const Along& list : step_.arrays) {
      dense::Array whole = on_first_tile(worker_.team, worker_.instances[list.array]);
      dense::redistribute(worker_.team, worker_.instances.for_reading(list.array), whole);
      for_each_number(whole.tiles().front(), element_of(list),
                      [&](const Point& at, std::int64_t index) {
                        add(at[list.dimension], position_in(nodes_.region.ranges[0], index));
                      });
    }
  }

  void store(std::span<const Mesh::Number> order, Instance& numbering) {
    const dense::Array whole = on_first_tile(worker_.team, numbering);
    auto* const positions = reinterpret_cast<Positions*>(first_root(whole.tiles().front()));
    for (std::int64_t place = 0; const Mesh::Number old : order) {
      positions[old].gone_to = place;
      positions[place++].come_from = old;
    }
    dense::redistribute(worker_.team, whole, worker_.instances.for_writing(numbering));
  }

  Worker& worker_;
  const plan::Renumber& step_;
  Instance &elements_, &nodes_;
  Mesh mesh_;
};

/// An index outside the side stays as it is, to be masked or reported.
void translate(Worker& worker, plan::ArrayId id, Instance& numbering) {
  dense::Array& array = worker.instances.for_writing(id);
  const Type& element = worker.plan.arrays[id].element;
  const kernel::Range& side = numbering.region.ranges[0];
  std::vector<std::int64_t> positions;
  for (const dense::Tile& tile : array.tiles())
    for_each_number(tile, element, [&](const Point&, std::int64_t index) {
      positions.push_back(position_in(side, index));
    });
  const std::vector<Positions> found = look_up(worker, numbering, positions);
  for (std::size_t i = 0; const dense::Tile& tile : array.tiles())
    for_each_number(tile, element, [&]<class Number>(const Point&, Number& index) {
      if (positions[i] >= 0) index = Number(side.first + found[i].gone_to);
      ++i;
    });
  array.mark_written();
}

/// Each element gets the value at its `source` along the side.
void move(Worker& worker, const Along& along, Instance& numbering,
          std::int64_t Positions::*source) {
  if (worker.instances[along.array].version() == 0) return;
  dense::Array& array = worker.instances.for_writing(along.array);
  const dense::Box whole = array.region().box();
  const int d = along.dimension, last = whole.rank - 1;
  std::vector<std::int64_t> positions;
  for (const dense::Tile& tile : array.tiles())
    for (std::int64_t at = tile.box.low[d]; at < tile.box.high[d]; ++at) positions.push_back(at);
  const std::vector<Positions> found = look_up(worker, numbering, positions);

  positions.clear();
  for (std::size_t first = 0; const dense::Tile& tile : array.tiles()) {
    for_each_row(tile.box, [&](Point at) {
      for (; at[last] < tile.box.high[last]; ++at[last]) {
        Point from = at;
        from[d] = found[first + at[d] - tile.box.low[d]].*source;
        positions.push_back(whole.offset_of(from));
      }
    });
    first += tile.box.extent(d);
  }
  dense::ElementList list(worker.team, array, positions);
  list.fetch(array);
  const Buffer values(positions.size() * array.element_bytes(), Contents::anything);
  list.copy_next(positions.size(), values.data());
  for (const char* next = values.data(); const dense::Tile& tile : array.tiles()) {
    dense::unpack(next, tile.patch, tile.box);
    next += tile.box.size() * array.element_bytes();
  }
  array.mark_written();
}

Instance& numbering_of(Worker& worker, const plan::Renumber& step, const Along& along) {
  return worker.instances[along.is_of_nodes ? step.nodes : step.elements];
}

/// The step that began the numbering in use, or null.
const plan::Renumber* renumbering_under_way(Worker& worker) {
  for (const plan::Step& step : worker.plan.steps) {
    const auto* renumber = std::get_if<plan::Renumber>(&step.action);
    if (!renumber || renumber->kind != Kind::begin) continue;
    const SharedInstance& numbering = worker.instances.name(renumber->nodes);
    if (numbering && numbering->version() != 0) return renumber;
  }
  return nullptr;
}

}  // namespace

void run_step(Worker& worker, const plan::Renumber& step) {
  if (step.kind == Kind::begin) {
    worker.traps.settle();
    return note_method(worker, Chooser(worker, step).run());
  }
  if (worker.instances[step.nodes].version() == 0) return;
  if (step.kind == Kind::end) worker.traps.settle();  // While it is known whose indices they have.
  for (const Along& along : step.arrays) {
    Instance& numbering = numbering_of(worker, step, along);
    if (step.kind == Kind::translate)
      translate(worker, along.array, numbering);
    else
      move(worker, along, numbering,
           step.kind == Kind::move ? &Positions::come_from : &Positions::gone_to);
  }
}

bool is_renumbered(Worker& worker) { return renumbering_under_way(worker) != nullptr; }

void undo_renumbering(Worker& worker) {
  const plan::Renumber* step = renumbering_under_way(worker);
  if (!step) return;
  for (const Along& along : step->in_new_order)
    if (worker.instances.name(along.array))
      move(worker, along, numbering_of(worker, *step, along), &Positions::gone_to);
}

}  // namespace tessel::runtime
