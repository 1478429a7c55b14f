#include "runtime/members/values.h"

#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "runtime/worker.h"

namespace tessel::runtime::members {

Values values_of(Worker& worker, Instance& instance) {
  collectives::Team& team = worker.team;
  if (instance.is_sparse()) {
    std::string own;
    for (const sparse::EntryList& list : instance.sparse->sorted(team).tiles)
      list.write_image([&](std::span<const std::byte> bytes) { own += text_of(bytes); });
    return {true, instance.sparse->shape().row_rank,
            text_of(collectives::broadcast(team, Rank(0),
                                           collectives::gather_joined(team, bytes_of(own))))};
  }
  const dense::Array& array = worker.instances.dense(instance);
  if (instance.region.box().empty()) return {};
  dense::Census census;
  dense::BoxBroadcast whole(team, array.layout(), array.format(), instance.region.box(), census);
  return {.bytes = text_of(whole.run(team, array))};
}

sparse::Sorted entries_in(collectives::Team& team, const Values& values,
                          const dense::Region& region, const Type& element) {
  sparse::EntryList entries(size_of(element));
  for (auto rest = bytes_of(values.bytes); !rest.empty();)
    rest = rest.subspan(entries.append_image(rest));
  return sort_entries(team, {region, values.row_rank}, element, std::move(entries),
                      sparse::adding(element), sparse::Zeros::keep);
}

Instance instance_to_write(collectives::Team& team, const Values& values,
                           const dense::Region& region, const Type& element) {
  Instance instance{.region = region, .format = {size_of(element)}};
  if (values.is_sparse) {
    instance.sparse = std::make_shared<sparse::Array>(entries_in(team, values, region, element));
    return instance;
  }
  instance.layout = std::make_shared<dense::Layout>(
      dense::Layout::by_rule(region, team.tiles(), {dense::CutRule::Kind::undivided}));
  dense::Array& array = instance.dense.emplace(instance.layout, instance.format, team.own_tiles(),
                                               Contents::anything);
  if (!values.bytes.empty()) unpack(values.bytes.data(), array.tile(TileId(0)).patch, region.box());
  array.mark_written();
  return instance;
}

}  // namespace tessel::runtime::members
