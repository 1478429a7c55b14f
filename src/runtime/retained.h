// What a worker's process keeps from one epoch for the next: its kernels, and the forms of arrays
// (saved_forms.h) that have not changed since the checkpoint to which the job goes back.
//
// A form only stands in for pieces that would otherwise be loaded, so no bit depends on it, and
// workers need not agree on what they have. It is used only if all of this holds:
//
//   - the worker has the same tiles, and the checkpoint is one that it made or loaded;
//   - the form had the same version then as when the epoch ended;
//   - it was sealed (seals.h), and still has that hash at the moment when it is used.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "runtime/damage.h"
#include "runtime/held_libraries.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Nothing here sends a message.
class Retained {
 public:
  /// Null until the job has checked their libraries, or can do so by their `libraries`.
  std::shared_ptr<const LoadedKernels> kernels;
  HeldLibraries libraries;

  /// For a spare, before its first epoch. False if the process is then unfit for one.
  bool load_kernels(const job::Job& job);

  // During an epoch.

  /// Before the first step. What has not been used by then is dropped.
  void note_start(Worker& worker);
  void note_save(Worker& worker);
  /// Leaves the worker fit only to be destroyed. It may have been in any step.
  void take_arrays(Worker& worker);

  // Between two.

  /// Drops all that the snapshot at this point did not have.
  void narrow_to(job::Point point, TileRun tiles);
  void drop_arrays();

  // While the next is restored. Each gives a form's tiles once, or none.

  /// Whether it has one to try.
  bool has(const Instance& instance, Form form) const;
  void drop(const Instance& instance, Form form) { arrays_[instance.serial].drop(form); }
  bool give_elements(Worker& worker, const Instance& instance, dense::Array& target);
  std::vector<sparse::EntryList> give_entries(Worker& worker, const Instance& instance);
  /// Nothing writes to an operator, so if that fails its seal, this throws the `Damage`.
  std::vector<sparse::Operator::Tile> give_operator(Worker& worker, const Instance& instance);

 private:
  /// By form. 0 for one that is missing, or would not be saved so.
  using Versions = std::array<std::uint64_t, kForms>;
  struct Array {
    Versions versions{};
    Seals::Seal seal;
    std::optional<dense::Array> elements;
    std::vector<sparse::EntryList> entries;
    std::vector<sparse::Operator::Tile> matrix;
    std::optional<Damage> damage;  // What it means if the matrix has changed.

    void drop(Form form);
  };

  static Versions versions_of(Worker& worker, const Instance& instance);

  TileRun tiles_;
  std::map<job::Point, std::map<std::uint64_t, Versions>> saves_;  // The last two, by serial.
  std::map<std::uint64_t, Array> arrays_;                          // By serial.
};

}  // namespace tessel::runtime
