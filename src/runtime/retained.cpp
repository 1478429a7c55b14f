#include "runtime/retained.h"

#include <set>

#include "base/flat.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime {

void Retained::Array::drop(Form form) {
  if (form == kElements) elements.reset();
  if (form == kEntries) entries.clear();
  if (form == kOperator) matrix.clear();
}

Retained::Versions Retained::versions_of(Worker& worker, const Instance& instance) {
  Versions versions{};
  if (!instance.is_sparse() && instance.is_as_read()) versions[kElements] = instance.version();
  if (has_settled_entries(instance)) versions[kEntries] = instance.version();
  if (const sparse::Operator* matrix = worker.products.operator_of(instance))
    versions[kOperator] = matrix->serial();
  return versions;
}

bool Retained::load_kernels(const job::Job& job) try {
  kernels = std::make_shared<LoadedKernels>(job, plan::decode(job.executable.plan));
  libraries = HeldLibraries(kernels->libraries());
  return libraries.hashes().size() == kernels->libraries().size();
} catch (const std::runtime_error&) {
  return false;
}

void Retained::note_start(Worker& worker) {
  if (!kernels) libraries = HeldLibraries(worker.kernels.libraries());
  kernels = worker.shared_kernels;
  tiles_ = worker.team.own_tiles();
  drop_arrays();
  note_save(worker);
}

/// A snapshot is taken only once the one before is saved, so the job never goes back further.
void Retained::note_save(Worker& worker) {
  auto& by_serial = saves_[worker.progress.point()] = {};
  for (const auto& [serial, instance] : worker.instances.all())
    by_serial[serial] = versions_of(worker, *instance);
  if (saves_.size() > 2) saves_.erase(saves_.begin());
}

void Retained::take_arrays(Worker& worker) {
  std::map<std::uint64_t, Array> sealed;
  for (const auto& [serial, instance] : worker.instances.all()) {
    if (std::optional<Seals::Seal> seal = worker.seals.remove(*instance))
      sealed[serial] = {versions_of(worker, *instance), std::move(*seal)};
  }
  std::set<const void*> taken;  // Two arrays may share a form.
  for (auto& [serial, array] : sealed) {
    Instance& instance = *std::exchange(array.seal.instance, nullptr);
    const Seals::Seal& seal = array.seal;
    if (seal.version != instance.version()) continue;
    // Whatever else points to these is about to be destroyed, and neither was made const.
    // NOLINTBEGIN(cppcoreguidelines-pro-type-const-cast)
    auto* const matrix = const_cast<sparse::Operator*>(worker.products.operator_of(instance));
    if (seal.matrix && seal.matrix->version == array.versions[kOperator] &&
        taken.insert(matrix).second) {
      array.matrix = std::move(*matrix).take_tiles();
      array.damage = worker.seals.damage_of({quoted(worker.plan.arrays[instance.declared_as])});
    }
    if (seal.entries && array.versions[kEntries] != 0 && taken.insert(instance.sparse.get()).second)
      array.entries = std::move(const_cast<sparse::Sorted&>(*instance.sparse->sorted_form()).tiles);
    // NOLINTEND(cppcoreguidelines-pro-type-const-cast)
    // The array that takes their memory has addresses of its own at first, and `ulimit` counts
    // those.
    if (seal.elements && seal.version_of_elements == array.versions[kElements] &&
        !process_memory_limit())
      array.elements = std::move(instance.dense);
  }
  arrays_.merge(sealed);  // It is empty, unless the epoch has ended while it was being restored.
}

void Retained::narrow_to(job::Point point, TileRun tiles) {
  if (tiles != tiles_ || !saves_.contains(point)) return drop_arrays();
  std::erase_if(saves_, [&](const auto& save) { return save.first != point; });
  for (auto& [serial, array] : arrays_) {
    const Versions saved = saves_[point][serial];
    for (const Form form : {kElements, kEntries, kOperator})
      if (array.versions.at(form) != saved.at(form)) array.drop(form);
  }
}

void Retained::drop_arrays() {
  saves_.clear();
  arrays_.clear();
}

bool Retained::has(const Instance& instance, Form form) const {
  const auto found = arrays_.find(instance.serial);
  if (found == arrays_.end()) return false;
  const Array& array = found->second;
  if (form == kElements) return array.elements.has_value();
  return form == kEntries ? !array.entries.empty() : !array.matrix.empty();
}

bool Retained::give_elements(Worker& worker, const Instance& instance, dense::Array& target) {
  Array& array = arrays_[instance.serial];
  std::optional<dense::Array> elements = std::exchange(array.elements, std::nullopt);
  Reads all;
  all.add_all();
  return elements && array.seal.elements->match(*elements, all, worker.threads) &&
         target.take_memory_of(*elements);
}

std::vector<sparse::EntryList> Retained::give_entries(Worker& worker, const Instance& instance) {
  Array& array = arrays_[instance.serial];
  std::vector<sparse::EntryList> tiles = std::exchange(array.entries, {});
  const auto flatten = [&](int tile, Flat& flat) { flat(tiles[tile]); };
  // The epoch may have ended while an operator was being made of them.
  if (std::ssize(tiles) != worker.team.own_tiles().size() ||
      hash_flat(worker, flatten) != array.seal.entries.value().hash)
    return {};
  return tiles;
}

std::vector<sparse::Operator::Tile> Retained::give_operator(Worker& worker,
                                                            const Instance& instance) {
  Array& array = arrays_[instance.serial];
  std::vector<sparse::Operator::Tile> tiles = std::exchange(array.matrix, {});
  const auto flatten = [&](int tile, Flat& flat) { flat(tiles[tile]); };
  if (!tiles.empty() && hash_flat(worker, flatten) != array.seal.matrix.value().hash)
    throw Damage(array.damage.value());
  return tiles;
}

}  // namespace tessel::runtime
