#include "runtime/members/terms.h"

#include "base/kernel/ranges.h"
#include "base/thresholds.h"
#include "runtime/worker.h"

namespace tessel::runtime::members {
namespace {

/// Whether some member has no row of its own, so that the border shows it another's.
bool shows_other_rows(const Terms::Array& array, kernel::Range members) {
  const Border border = array.format.border;
  return array.use.own_dimension && border != Border::none && border != Border::constant &&
         kernel::range_meet(array.region.ranges[*array.use.own_dimension], members).count <
             members.count;
}

Terms::Array gather(Worker& worker, const plan::OuterArray& outer, const Terms& terms,
                    Copies& copies) {
  Instance& instance = worker.instances[outer.array];
  Terms::Array array{outer.array, outer.use, worker.plan.arrays[outer.array].element,
                     instance.region, instance.format};
  const Combine combine = array.use.combine;
  const bool can_stay_sparse =
      combine == Combine::none || (combine == Combine::add && array.element.is_number());
  if (!instance.is_sparse() || !can_stay_sparse)
    array.layout = worker.instances.for_writing(instance).shared_layout();

  // A copy of a small array costs less than a request for each batch's rows.
  const auto bytes = double(instance.region.size()) * double(instance.format.element_bytes);
  if (!array.use.is_stored && (array.is_sparse() || bytes <= threshold<double>(1 << 18, 64) ||
                               shows_other_rows(array, terms.range)))
    array.use.own_dimension.reset();

  if (!array.is_copied() || array.use.is_stored) copies.erase(array.id);
  if (!array.is_copied() || (terms.teams.tiles() > 1 && !array.is_sparse())) return array;
  Copy& copy = copies[array.id];
  if (!copy.values || copy.serial != instance.serial || copy.version != instance.version()) {
    if (!array.is_sparse()) worker.instances.check_copy_for_members(instance);
    copy = {instance.serial, instance.version(),
            std::make_shared<std::optional<Values>>(values_of(worker, instance))};
  }
  array.whole = copy.values;
  return array;
}

}  // namespace

dense::Box Terms::rows_of(const Array& array, Batch batch) const {
  const int d = array.use.own_dimension.value();
  const kernel::Range axis = array.region.ranges[d];
  const kernel::Range met = kernel::range_meet(
      axis, {kernel::range_index(range, batch.first), batch.size(), range.stride});
  dense::Box box = array.region.box();
  box.low[d] = met.count == 0 ? 0 : kernel::range_position(axis, met.first);
  box.high[d] = met.count == 0 ? 0 : kernel::range_position(axis, kernel::range_last(met)) + 1;
  return box;
}

Terms gather_terms(Worker& worker, const plan::Members& step, Teams teams, Copies& copies) {
  constexpr std::int64_t kMostGroups = 256;
  const plan::Plan& body = worker.plan.bodies[step.body];
  const plan::Boundary& boundary = body.boundary;
  Terms terms{worker.frame.region(step.range, 1).ranges[0], teams};
  terms.group = dense::divide_up(terms.range.count, kMostGroups);
  terms.allowance =
      share_out(worker.host.most_members_at_risk(),
                {terms.range.count, teams.count(), terms.group, !body.bodies.empty()});
  for (std::size_t i = 0; i < step.values.size(); ++i) {
    const auto& [slot, type, combine] = boundary.values[i];
    const std::byte* const value = worker.frame.at(step.values[i]);
    terms.values.push_back(combine == Combine::none ? Bytes(value, value + size_of(type))
                                                    : identity_of(combine, type));
  }
  terms.slices = slices_of(boundary, worker.team.tiles());
  for (const plan::OuterArray& outer : boundary.arrays)
    terms.arrays.push_back(gather(worker, outer, terms, copies));
  return terms;
}

}  // namespace tessel::runtime::members
