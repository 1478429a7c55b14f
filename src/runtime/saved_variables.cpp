#include "runtime/saved_variables.h"

#include <algorithm>
#include <ranges>

#include "data/dense/transfer.h"
#include "runtime/members/values.h"

namespace tessel::runtime {
namespace {

bool fits_a_file(const Type& type) {
  return type.is_scalar() || (type.is_composite() && size_of(type) > 0 &&
                              std::ranges::all_of(type.fields, fits_a_file));
}

void insert_dimension(dense::Region& region, int dimension, std::int64_t extent) {
  std::shift_right(region.ranges.begin() + dimension, region.ranges.begin() + ++region.rank, 1);
  region.ranges[dimension] = dense::Region::of({extent}).ranges[0];
}

/// The part of a box of the whole that lies in one component: there, and in the component.
std::pair<dense::Box, dense::Box> slice_of(dense::Box box, const plan::Component& component) {
  std::vector<int> kept(box.rank);
  std::ranges::copy(std::views::iota(0, box.rank), kept.begin());
  for (const plan::Component::Place& place : component.places | std::views::reverse) {
    if (place.dimension == plan::Component::Place::kField) continue;
    const int d = kept[place.dimension];
    box.low[d] = std::max(box.low[d], place.position);
    box.high[d] = std::min(box.high[d], place.position + 1);
    kept.erase(kept.begin() + place.dimension);
  }
  dense::Box own{int(kept.size())};
  for (int d = 0; d < own.rank && !box.empty(); ++d) {
    own.low[d] = box.low[kept[d]];
    own.high[d] = box.high[kept[d]];
  }
  return {box, own};
}

/// Puts each of `values` at `offset` in an element of the box.
void fill_field(const Bytes& values, std::size_t offset, const dense::Patch& to,
                const dense::Box& box) {
  if (box.empty()) return;
  const std::size_t bytes = values.size() / box.size();
  Bytes elements(box.size() * to.element_bytes);
  dense::pack(to, box, elements.data());
  for (std::size_t i = 0; i < std::size_t(box.size()); ++i)
    std::copy_n(&values[i * bytes], bytes, &elements[i * to.element_bytes + offset]);
  dense::unpack(elements.data(), to, box);
}

void copy_component(collectives::Team& team, const Type& element, const plan::Component& component,
                    const dense::Array& from, dense::Array& whole) {
  std::vector<dense::Transfer::Request> requests;
  for (TileId tile(0); tile < TileId(team.tiles()); ++tile)
    requests.push_back(
        {tile, slice_of(whole.layout().box(tile), component).second, tile - whole.owned().begin});
  std::vector<Bytes> slices;
  std::vector<dense::Patch> targets;
  for (const dense::Tile& tile : whole.tiles()) {
    const dense::Box box = slice_of(tile.box, component).second;
    const Bytes& slice = slices.emplace_back(box.size() * from.element_bytes());
    targets.push_back(dense::Patch::packed(slice.data(), box, from.element_bytes()));
  }
  dense::Transfer transfer(team, from.layout(), from.format(), requests);
  transfer.start(from, targets);
  transfer.finish(targets);
  const plan::Component::Place& first = component.places.front();
  const std::size_t offset =
      first.dimension == plan::Component::Place::kField ? offset_of(element, first.position) : 0;
  for (std::size_t i = 0; const dense::Tile& tile : whole.tiles())
    fill_field(slices[i++], offset, tile.patch, slice_of(tile.box, component).first);
}

/// What one procedure's names and slots stand for.
struct Activation {
  const plan::Epilogue* epilogue = nullptr;
  std::vector<SharedInstance> arrays;
  Bytes frame;
  std::set<SharedInstance> lagging;

  /// Becomes the caller's, as at a Return.
  void leave(const Worker& worker, const plan::Epilogues& epilogues, const PendingCall& caller) {
    const auto& call = std::get<plan::Call>(worker.plan.steps[caller.call].action);
    epilogue = &epilogues.at(caller.call);
    std::ranges::copy(caller.slots, frame.begin() + call.slots_begin.value);
    for (std::size_t i = 0; i < caller.arrays.size(); ++i)
      arrays[call.own_arrays[i].value] = caller.arrays[i];
  }

  SavedVariable look_up(const plan::Named& named, const std::set<SharedInstance>& spoilt) const {
    if (named.is_changing) return {&named, SavedVariable::State::changing};
    if (named.lags && !epilogue->entry) return {&named, SavedVariable::State::lagging};
    SavedVariable variable{&named};
    if (named.slot) {
      const auto first = frame.begin() + named.slot->value;
      variable.value.assign(first, first + size_of(named.type));
    }
    for (const plan::Component& component : named.components) {
      const SharedInstance& instance = arrays[component.array.value];
      if (!instance || !epilogue->intact.contains(component.array) || spoilt.contains(instance))
        return {&named, SavedVariable::State::dead};
      if (lagging.contains(instance)) return {&named, SavedVariable::State::lagging};
      variable.components.push_back(instance);
    }
    return variable;
  }
};

}  // namespace

dense::Region SavedVariable::region() const {
  if (!components.empty()) {
    dense::Region whole = components.front()->region;
    for (const plan::Component::Place& place : named->components.front().places)
      if (place.dimension != plan::Component::Place::kField)
        insert_dimension(whole, place.dimension, place.extent);
    return whole;
  }
  std::vector<std::int64_t> shape;
  unfold(named->type, shape);
  dense::Region small;
  for (const std::int64_t extent : shape) insert_dimension(small, small.rank, extent);
  return shape.empty() ? dense::Region::of({1}) : small;
}

Type SavedVariable::element() const {
  std::vector<std::int64_t> shape;
  return named->slot ? unfold(named->type, shape) : named->type;
}

SharedInstance SavedVariable::as_array(Worker& worker) const {
  collectives::Team& team = worker.team;
  if (named->slot) {
    const members::Values values{.bytes = team.rank() == 0 ? members::text_of(value) : ""};
    return std::make_shared<Instance>(
        members::instance_to_write(team, values, region(), element()));
  }
  if (components.size() == 1) return components.front();

  const auto whole =
      std::make_shared<Instance>(Instance{.region = region(), .format = {size_of(element())}});
  whole->layout = std::make_shared<dense::Layout>(dense::Layout::in_order(region(), team.tiles()));
  whole->dense.emplace(whole->layout, whole->format, team.own_tiles(), Contents::zeros);
  for (std::size_t i = 0; i < components.size(); ++i)
    copy_component(team, element(), named->components[i], worker.instances.dense(*components[i]),
                   *whole->dense);
  whole->dense->mark_written();
  return whole;
}

std::vector<SavedVariable> saved_variables(Worker& worker, const plan::Epilogues& epilogues,
                                           plan::StepId iteration) {
  const std::span names = worker.instances.names();
  const std::span frame = worker.frame.bytes();
  Activation activation{
      &epilogues.at(iteration), {names.begin(), names.end()}, {frame.begin(), frame.end()}};
  if (!activation.epilogue->entry)
    for (const plan::ArrayId id : activation.epilogue->lagging)
      activation.lagging.insert(names[id.value]);
  std::vector<SavedVariable> variables;
  std::set<std::string> seen;
  std::set<SharedInstance> spoilt;  // A function that has not returned has no use for their values.
  for (auto caller = worker.stack.rbegin();; activation.leave(worker, epilogues, *caller++)) {
    const plan::Epilogue& epilogue = *activation.epilogue;
    for (const plan::ArrayId id : epilogue.shared)
      if (!epilogue.intact.contains(id)) spoilt.insert(activation.arrays[id.value]);
    for (const plan::Named& named : epilogue.variables | std::views::reverse) {
      std::vector<std::int64_t> shape;
      unfold(named.type, shape);
      const bool is_the_compilers = named.name.find(' ') != std::string::npos;
      if (!is_the_compilers && seen.insert(named.name).second && fits_a_file(named.type) &&
          std::ssize(shape) <= kernel::kMaxRank)
        variables.push_back(activation.look_up(named, spoilt));
    }
    if (caller == worker.stack.rend()) break;
  }
  std::ranges::reverse(variables);
  return variables;
}

}  // namespace tessel::runtime
