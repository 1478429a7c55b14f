#include "runtime/instances.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/show_bytes.h"
#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"
#include "data/sparse/convert.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime {
namespace {

constexpr std::size_t kSpareHalos = 64;
constexpr double kSurelyFits = 16e6;  // Bytes for each worker.

/// Over all workers.
double bytes_of(const Instance& instance) {
  if (instance.is_mostly_untouched) return 0;
  double bytes = double(instance.format.element_bytes);
  for (int d = 0; d < instance.region.rank; ++d) bytes *= double(instance.region.ranges[d].count);
  return bytes;
}

/// What this machine could give to each of so many workers.
double memory_for_each_of(std::int64_t workers) {
  const double share = double(memory_limit()) / workers;
  const auto limit = process_memory_limit();
  return limit ? std::min(share, double(*limit)) : share;
}

/// Names the largest of the arrays.
Diagnostic too_large(const plan::Plan& plan, std::vector<const Instance*> instances,
                     std::string message) {
  Diagnostic diagnostic{
      .code = "memory",
      .message = std::move(message),
      .help =
          "use more machines, smaller regions or narrower types such as `f32`; or declare an "
          "array that is mostly zeros `sparse`"};
  if (const auto limit = process_memory_limit())
    diagnostic.notes = {fmt::format(
        "`ulimit` allows each process {}, so more processes would help too", show_bytes(*limit))};
  std::ranges::stable_sort(instances, std::greater(), [](auto* one) { return bytes_of(*one); });
  instances.resize(std::min<std::size_t>(instances.size(), 3));
  for (const Instance* instance : instances) {
    const plan::Array& array = plan.arrays[instance->declared_as];
    diagnostic.labels.push_back(
        {array.span, fmt::format("`{}` over {} takes {}", array.name, to_string(instance->region),
                                 show_bytes(bytes_of(*instance)))});
  }
  return diagnostic;
}

}  // namespace

Instances::Instances(collectives::Team& team, const plan::Plan& plan, const Frame& frame,
                     Traps& traps, bool saves, const std::int64_t& iterations)
    : team_(team),
      plan_(plan),
      frame_(frame),
      traps_(traps),
      registry_(team.tiles()),
      saves_(saves),
      iterations_(iterations) {
  names_.items.resize(plan.arrays.size());
  for (const plan::Array& array : plan.arrays)
    may_be_sparse_.push_back(array.storage == Storage::sparse || array.is_operator ||
                             array.is_queried);
  is_traversed_.resize(plan.arrays.size());
  const auto note_leaf = [&](const plan::Access& leaf) { is_traversed_[leaf.array.value] = true; };
  for (const plan::Step& step : plan.steps) {
    if (const auto* traversal = std::get_if<plan::Traversal>(&step.action))
      traversal->pattern.for_each_leaf(note_leaf);
    if (const auto* list = std::get_if<plan::ListPattern>(&step.action))
      list->pattern.for_each_leaf(note_leaf);
    if (const auto* read = std::get_if<plan::Read>(&step.action))
      may_be_sparse_[read->array.value] = true;
    if (const auto* clear = std::get_if<plan::Clear>(&step.action))
      may_be_sparse_[clear->array.value] = true;
    if (const auto* product = std::get_if<plan::MultiplyMatrices>(&step.action))
      may_be_sparse_[product->result.value] = true;
  }
}

Instances::~Instances() = default;

Instance& Instances::operator[](plan::ArrayId id) {
  Instance& instance = declared(id);
  instance.reads.add_all();
  return instance;
}

Instance& Instances::declared(plan::ArrayId id) {
  TESSEL_CHECK(names_[id], "the array `" + plan_.arrays[id].name + "` is used but not declared");
  return *names_[id];
}

SharedInstance Instances::declare(plan::ArrayId id, const dense::Region& region, Border border,
                                  Bytes border_value, std::optional<std::uint64_t> serial) {
  const plan::Array& array = plan_.arrays[id];
  if (!dense::checked_size(region))
    traps_.raise({.code = "memory",
                  .message = fmt::format("`{}` would have more than 2^63 elements", array.name),
                  .labels = {{array.span, "its region is " + to_string(region)}}});
  SharedInstance instance(new Instance{.serial = serial.value_or(next_serial_),
                                       .declared_as = id,
                                       .region = region,
                                       .format = {.element_bytes = size_of(array.element),
                                                  .corners = array.corners,
                                                  .border = border,
                                                  .border_value = std::move(border_value)}},
                          [this](Instance* unnamed) { retire(unnamed); });
  dense::Format& format = instance->format;
  std::ranges::copy(array.below, format.below.begin());
  std::ranges::copy(array.above, format.above.begin());
  for (const auto& [d, slot] : array.far_shifts) {
    const auto distance = frame_.get<std::int64_t>(slot);
    // The array has no layout yet, so a likely one stands in.
    if (!plan::is_worth_ghosts(
            distance, dense::Layout::balanced(region, team_.tiles()).box(TileId(0)).extent(d)))
      continue;
    format.below[d] = std::max(format.below[d], -distance);
    format.above[d] = std::max(format.above[d], distance);
  }
  next_serial_ = std::max(next_serial_, instance->serial + 1);
  all_[instance->serial] = instance.get();
  return instance;
}

void Instances::retire(Instance* instance) {
  const std::unique_ptr<Instance> owned(instance);
  before_change(*instance);
  all_.erase(instance->serial);
  if (!instance->halo || instance->halo->is_under_way()) return;
  if (spare_halos_.size() == kSpareHalos) spare_halos_.erase(spare_halos_.begin());
  spare_halos_.push_back(std::move(instance->halo));
}

dense::Array& Instances::allocate(Instance& instance) {
  check_memory(instance);
  if (!instance.layout) instance.layout = registry_.layout_of(instance.region);
  dense::Array& dense = instance.dense.emplace(
      instance.layout, instance.format, team_.own_tiles(),
      instance.needs_zeros || instance.sparse ? Contents::zeros : Contents::anything);
  if (instance.sparse) {
    sparse::store_entries(team_, instance.sparse->sorted(team_), dense);
    instance.version_of_copy = dense.version();
  }
  return dense;
}

void Instances::make_sparse(Instance& instance, sparse::Sorted entries) {
  make_sparse(instance, sparse::Array(std::move(entries),
                                      unstored_zeros(plan_.arrays[instance.declared_as])));
}

void Instances::make_sparse(Instance& instance, sparse::Array values) {
  before_change(instance);
  finish_halo(instance);
  instance.dense.reset();
  instance.sparse = std::make_shared<sparse::Array>(std::move(values));
  instance.sparse_version = next_sparse_version_++;
  if (is_traversed_[instance.declared_as.value]) instance.sparse->keep_sorted();
}

void Instances::update_sparse(Instance& instance, sparse::Updates updates) {
  if (instance.region.box().empty()) return;  // Any position is the stand-in for a failed check.
  before_change(instance);
  const plan::Array& array = plan_.arrays[instance.declared_as];
  if (!instance.is_sparse())
    make_sparse(instance, sparse::entries_of(team_, dense(instance), row_rank_of(array),
                                             array.element, unstored_zeros(array)));
  finish_halo(instance);
  instance.dense.reset();
  instance.sparse->update(team_, std::move(updates));
  instance.sparse_version = next_sparse_version_++;
}

void Instances::lay_out(Instance& instance, const dense::Layout& layout) {
  constexpr std::size_t kMostKept = 32;
  dense::SharedLayout shared = registry_.layout_of(instance.region);
  if (*shared != layout) {
    std::vector<dense::SharedLayout>& kept = transposed_layouts_;
    if (kept.size() == kMostKept) kept.clear();
    const auto known = std::ranges::find_if(kept, [&](const auto& one) { return *one == layout; });
    shared =
        known != kept.end() ? *known : kept.emplace_back(std::make_shared<dense::Layout>(layout));
  }
  if (std::exchange(instance.layout, shared) == shared) return;
  before_change(instance);
  finish_halo(instance);
  instance.dense.reset();
}

void Instances::follow_registry(Instance& instance) {
  if (!instance.layout) return;
  const dense::SharedLayout layout = registry_.layout_of(instance.region);
  if (std::exchange(instance.layout, layout) == layout || !instance.dense) return;
  finish_halo(instance);
  move_elements(instance);
}

void Instances::follow_registry() {
  spare_halos_.clear();
  for (const auto& [serial, instance] : all_) follow_registry(*instance);
}

/// The version must change, so that a checkpoint stores the new tiles.
void Instances::move_elements(Instance& instance) {
  before_change(instance);
  const std::uint64_t before = instance.dense->version();
  const dense::Array old = *std::exchange(instance.dense, std::nullopt);
  dense::Array& moved = instance.dense.emplace(instance.layout, instance.format, team_.own_tiles());
  if (before == 0) return;
  dense::redistribute(team_, old, moved);
  for (std::uint64_t* version : {&instance.version_of_copy, &instance.version_read,
                                 instance.origin ? &instance.origin->version : nullptr})
    if (version && *version == before) *version = moved.version();
}

double Instances::memory_per_worker() {
  if (!memory_per_worker_) {
    const double here = memory_for_each_of(team_.endpoint().seats());
    memory_per_worker_ =
        collectives::combine_all(team_, here, [](double a, double b) { return std::min(a, b); });
  }
  return *memory_per_worker_;
}

/// If the job is under way and can recover, a machine that has less memory than the others is to
/// blame. One that only has more workers is not: a spare would get as many.
void Instances::refuse(const Diagnostic& diagnostic, double bytes_per_worker) {
  traps_.settle();
  const bool is_least = memory_for_each_of(team_.endpoint().seats()) <= memory_per_worker();
  const Rank least(collectives::max_of_all(team_, is_least ? std::int64_t{team_.rank()} : 0));
  const std::int64_t workers = collectives::max_of_all(team_, team_.endpoint().seats());
  const auto has_enough = [&] { return memory_for_each_of(workers) >= bytes_per_worker; };
  const dense::SharedMistake mistake(render(plan_.sources, diagnostic), least);
  if (!saves_ || iterations_ == 0 || !dense::is_the_machines_own(team_, mistake, has_enough))
    throw mistake;
  dense::blame(team_.rank() == least,
               fmt::format("the job needs {} of memory for each process, and this machine has {}",
                           show_bytes(bytes_per_worker), show_bytes(memory_per_worker())));
}

void Instances::check_table(const Instance& instance, const plan::Operand& table) {
  double bytes = instance.format.element_bytes;
  for (const int d : table.anywhere) bytes *= instance.region.ranges[d].count;
  if (bytes < kSurelyFits || bytes <= memory_per_worker()) return;
  refuse({.code = "memory",
          .message = fmt::format(
              "each process would need {} of {} with all its zeros, but has {} of memory",
              show_bytes(bytes), quoted(plan_.arrays[table.access.array]),
              show_bytes(memory_per_worker())),
          .labels = {{table.span, "a function that runs for each element may read any of that"}},
          .help = "read the array in the statement itself, or in a loop under its prefix that "
                  "is written `iterate`: then only the elements that are wanted travel"},
         bytes);
}

void Instances::check_copy_for_members(const Instance& instance) {
  const double bytes = bytes_of(instance);
  if (bytes < kSurelyFits || bytes <= memory_per_worker()) return;
  const plan::Array& array = plan_.arrays[instance.declared_as];
  refuse(
      {.code = "memory",
       .message = fmt::format("each process would need all {} of {}, but has {} of memory",
                              show_bytes(bytes), quoted(array), show_bytes(memory_per_worker())),
       .labels = {{array.span, "the members of an `each` may read any of this"}},
       .help =
           "read only the member's own row, use fewer processes on each machine, or write `for`"},
      bytes);
}

/// Also counts the arrays that are declared but not yet used, so as to refuse a job early.
void Instances::check_memory(const Instance& added) {
  const auto counts = [&](const Instance* instance) {
    return instance != &added && (instance->dense || !may_be_sparse_[instance->declared_as.value]);
  };
  double needed = bytes_of(added);
  for (const auto& [serial, instance] : all_) needed += counts(instance) ? bytes_of(*instance) : 0;
  if (needed < kSurelyFits * team_.size()) return;

  const double available = memory_per_worker() * team_.size();
  if (needed <= available) return;
  std::vector<const Instance*> counted{&added};
  for (const auto& [serial, instance] : all_)
    if (counts(instance)) counted.push_back(instance);
  Diagnostic diagnostic =
      too_large(plan_, std::move(counted),
                fmt::format("the job's arrays need {} of memory, but its processes have {}",
                            show_bytes(needed), show_bytes(available)));
  if (added.sparse) {
    diagnostic.notes.push_back(
        quoted(plan_.arrays[added.declared_as]) +
        " is stored sparsely, but its zeros must be visited: a statement does not keep them zeros, "
        "as with a NaN, an infinity or a minus sign");
    diagnostic.help =
        "declare the arrays `sparse` if their zeros should stay plain zeros in any product, or put "
        "the statement under a mask such as `nonzero(A)`";
  }
  refuse(diagnostic, needed / team_.size());
}

Diagnostic Instances::out_of_memory() const {
  std::vector<const Instance*> held;
  for (const auto& [serial, instance] : all_)
    if (instance->layout && (instance->dense || !instance->sparse)) held.push_back(instance);
  return too_large(plan_, std::move(held), "a process needed more memory than it could get");
}

dense::Array& Instances::for_writing(Instance& instance) {
  before_change(instance);
  finish_halo(instance);
  dense::Array& array = dense(instance);
  instance.sparse.reset();
  return array;
}

void Instances::drop_copy(Instance& instance) {
  if (!instance.is_sparse()) return;
  finish_halo(instance);
  instance.dense.reset();
}

void Instances::forget() {
  spare_halos_.clear();
  for (const auto& [serial, instance] : all_) {
    finish_halo(*instance);
    instance->halo.reset();
    instance->content_at.reset();
    drop_copy(*instance);
  }
}

/// An array that is declared in a loop finishes its halo, so that the next can take that over.
void Instances::start_halo(Instance& instance, dense::Sides urgent) {
  const dense::Array& array = dense(instance);
  if (array.ghosts_are_fresh() || !instance.format.has_ghosts()) return;
  halo_of(instance).start(array,
                          std::exchange(instance.has_sent_halo, true) ? urgent : dense::kAllSides);
}

dense::Halo& Instances::halo_of(Instance& instance) {
  const dense::Array& array = instance.dense.value();
  if (!instance.halo || !instance.halo->suits(array)) instance.halo = halo_for(array);
  return *instance.halo;
}

std::unique_ptr<dense::Halo> Instances::halo_for(const dense::Array& array) {
  const auto spare =
      std::ranges::find_if(spare_halos_, [&](const auto& halo) { return halo->suits(array); });
  if (spare == spare_halos_.end()) return std::make_unique<dense::Halo>(team_, array);
  std::unique_ptr<dense::Halo> halo = std::move(*spare);
  spare_halos_.erase(spare);
  return halo;
}

}  // namespace tessel::runtime
