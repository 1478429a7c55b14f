#include "runtime/sweeper.h"

#include "base/thresholds.h"
#include "compiler/plan/sparseness.h"
#include "runtime/table_reach.h"

namespace tessel::runtime {
namespace {

constexpr std::size_t kMostBindings = 32;

}  // namespace

Sweeper::Sweeper(Worker& worker, const plan::Sweep& sweep)
    : worker_(worker), sweep_(sweep), stages_(worker, sweep) {
  const auto add_slot = [&](const plan::Integer& integer) {
    if (integer.slot && std::ranges::count(slots_, *integer.slot) == 0)
      slots_.push_back(*integer.slot);
  };
  const auto add_access = [&](const plan::Access& access) {
    names_.push_back(access.array);
    for (const plan::Subscript& subscript : access.subscripts) {
      add_slot(subscript.offset);
      std::ranges::for_each(subscript.factors, add_slot);
    }
  };
  for (const plan::Operand& operand : sweep.operands) add_access(operand.access);
  if (sweep.anchor) add_access(*sweep.anchor);
  for (const plan::Operand& operand : sweep.operands)
    if (operand.writes)
      first_idle_stage_ = std::max(first_idle_stage_.value_or(0), operand.stage + 1);
  arrays_.resize(names_.size());
  values_.resize(slots_.size());
}

void Sweeper::run(const std::function<void()>& meanwhile) {
  const auto run_stages = [&](const Binding& binding) {
    if (put_off_.suit(binding, arrays_)) {
      replay_.lag(binding, arrays_);
      return put_off_.add(binding);
    }
    put_off_.catch_up();
    Stages::AfterBlock send;
    if (meanwhile && !binding.tables().is_searching() && early_halos_.begin(binding, arrays_))
      send = [&](const Binding::Share& share, std::int64_t blocks) {
        early_halos_.advance(binding, share, blocks);
      };
    stages_.run(binding, send, replay_.begin(binding, arrays_, stages_.can_slide(binding)));
    replay_.end();
  };
  run_instead(run_stages, meanwhile);
  early_halos_.end();
}

void Sweeper::catch_up() {
  replay_.catch_up(std::bind_front(&Stages::replay, &stages_));
  // A check of the seals may have come since, and forgotten what those trips are yet to read.
  if (put_off_.are_waiting()) note_uses(*bindings_.front());
  put_off_.catch_up();
}

void Sweeper::run_instead(const std::function<void(const Binding&)>& work,
                          const std::function<void()>& meanwhile) {
  find_arrays();
  for (std::size_t i = 0; i < slots_.size(); ++i)
    values_[i] = worker_.frame.get<std::int64_t>(slots_[i]);

  Binding& binding = current_binding();
  binding.update(arrays_, values_);
  note_uses(binding);
  binding.open(arrays_);
  work(binding);
  for (std::uint32_t stage = 0; stage < sweep_.stages.size(); ++stage) {
    if (stage == first_idle_stage_ && meanwhile) meanwhile();
    binding.await_halos(stage, arrays_);
    stages_.finish_seams(binding, stage);
    binding.close(stage, arrays_);
  }
  stages_.end();
  binding.tables().close();
  if (sweep_.can_fail) worker_.traps.suspect();

  // A fetch's messages can be as large as its array, and many sweeps run only once.
  if (!has_run_ && binding.fetches() && binding.tables().empty()) bindings_.clear();
  has_run_ = true;
}

void Sweeper::note_uses(const Binding& binding) {
  for (std::uint32_t i = 0; i < sweep_.operands.size(); ++i) {
    const plan::Operand& operand = sweep_.operands[i];
    Instance& array = *arrays_[i];
    if (operand.writes) worker_.instances.before_change(array);
    if (!array.reads.is_all()) add_reads(array, operand, binding.indices(i), binding.region());
  }
}

void Sweeper::find_arrays() {
  // Whether a search gives up rests on which arrays are expanded. So a copy that an earlier
  // statement has left, and that a resumed job would lack, must not count.
  if (may_give_up_search())
    for (std::size_t i = 0; i < names_.size(); ++i) {
      arrays_[i] = &worker_.instances.declared(names_[i]);
      if (arrays_[i]->is_sparse() && is_better_expanded(i)) Instances::drop_copy(*arrays_[i]);
    }
  for (std::size_t i = 0; i < names_.size(); ++i) {
    arrays_[i] = &worker_.instances.declared(names_[i]);
    // An anchor, or an operand that is not used, needs no memory.
    if (!arrays_[i]->sparse &&
        (i == sweep_.operands.size() || !(sweep_.operands[i].reads || sweep_.operands[i].writes))) {
      if (!arrays_[i]->layout)
        arrays_[i]->layout = worker_.instances.registry().layout_of(arrays_[i]->region);
      continue;
    }
    if (is_searched_sparsely(worker_, sweep_, i, *arrays_[i])) continue;
    if (i < sweep_.operands.size() && sweep_.operands[i].packed)
      worker_.instances.check_table(*arrays_[i], sweep_.operands[i]);
    if (arrays_[i]->dense || !arrays_[i]->sparse || !is_better_expanded(i))
      worker_.instances.dense(*arrays_[i]);
    else if (i == sweep_.operands.size() && !arrays_[i]->layout)
      arrays_[i]->layout = worker_.instances.registry().layout_of(arrays_[i]->region);
  }
}

bool Sweeper::may_give_up_search() const {
  const auto* append = std::get_if<plan::Append>(&sweep_.stages.back().actions.back());
  if (!append || !append->support) return false;
  const auto visits = dense::checked_size(worker_.frame.region(sweep_.region, sweep_.rank));
  return visits && *visits / worker_.team.tiles() > plan::kMostVisits;
}

/// A dense copy lasts and is quicker to read. It is made if it takes no more memory than the
/// entries or the sweep's results do, within a small factor. Either way gives the same bits.
bool Sweeper::is_better_expanded(std::size_t access) {
  const std::int64_t kSmallTile = threshold<std::int64_t>(1 << 18, 2),
                     kMostCellsPerEntry = threshold<std::int64_t>(16, 2);
  const Instance& array = *arrays_[access];
  const std::int64_t size = array.region.size(), tiles = worker_.team.tiles();
  const auto visits = dense::checked_size(worker_.frame.region(sweep_.region, sweep_.rank));
  const auto* append = std::get_if<plan::Append>(&sweep_.stages.back().actions.back());
  const bool visits_all = !append || !append->support;
  if (size / tiles < kSmallTile || !visits || (visits_all && *visits / tiles > plan::kMostVisits))
    return false;
  if (access < sweep_.operands.size()) {
    const plan::Operand& operand = sweep_.operands[access];
    if (!operand.anywhere.empty() || sweep_.stages[operand.stage].skew.on_ghosts) return false;
  }
  for (const plan::Operand& operand : sweep_.operands)
    if (operand.writes && worker_.instances[operand.access.array].region.size() > size / 2)
      return false;
  return array.sparse->nonzeros(worker_.team) < size / kMostCellsPerEntry;
}

Binding& Sweeper::current_binding() {
  auto found = std::ranges::find_if(bindings_, [&](auto& known) { return known->suits(arrays_); });
  if (found == bindings_.end()) {
    if (bindings_.size() == kMostBindings) bindings_.pop_back();
    bindings_.push_back(std::make_unique<Binding>(worker_, sweep_, arrays_));
    found = bindings_.end() - 1;
  }
  std::rotate(bindings_.begin(), found, found + 1);
  return *bindings_.front();
}

}  // namespace tessel::runtime
