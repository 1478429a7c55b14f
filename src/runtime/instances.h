// The arrays that a running program has declared, and the names that it knows them by.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/files/location.h"
#include "compiler/plan/plan.h"
#include "compiler/plan/sparseness.h"
#include "data/dense/halo.h"
#include "data/dense/registry.h"
#include "data/sparse/array.h"
#include "runtime/frame.h"
#include "runtime/reads.h"
#include "runtime/traps.h"

namespace tessel::runtime {

/// See saved_forms.h.
enum Form { kElements, kEntries, kOperator, kForms };

/// What one Declare made. It gets a layout and memory only when it is first used, so an array that
/// is about to be read as sparse may have any size, and the sparse planner can choose layouts
/// first.
struct Instance {
  std::uint64_t serial = 0;  // Never used again in the job.
  plan::ArrayId declared_as;
  dense::Region region;
  dense::Format format;
  bool needs_zeros = true;

  dense::SharedLayout layout;
  std::optional<dense::Array> dense;
  std::unique_ptr<dense::Halo> halo;  // It may be stale: only `halo_of` gives one to start.

  /// While it `is_sparse`, these are its values, and `dense` is at most a copy of them.
  std::shared_ptr<sparse::Array> sparse;
  std::uint64_t sparse_version = 0, version_of_copy = 0;

  /// The input that it was read from, if that can be read again, and its version just after.
  struct Origin {
    files::Location location;
    std::uint64_t version = 0;
  };
  std::optional<Origin> origin;
  std::uint64_t version_read = 0;  // Just after it was last read from any file.
  std::array<std::uint64_t, kForms> loaded_versions{};  // Of the forms that a checkpoint gave it.

  /// Its version and the registry's replacements, when it last had no wish to lay anything out
  /// again.
  std::optional<std::pair<std::uint64_t, std::int64_t>> content_at;

  /// In a member of an `each`, for an outer array (members/outer_array.h): it is a copy, or it has
  /// only the member's row, and then perhaps no pages for the others.
  bool is_copy = false, is_row = false, is_mostly_untouched = false;
  /// Then a snapshot leaves its values out.
  bool comes_from_outside() const { return is_copy || (is_row && !is_sparse()); }

  bool has_sent_halo = false;

  bool is_sealed = false;  // See seals.h.
  Reads reads;

  /// Changes with its values, on all workers at once.
  std::uint64_t version() const {
    return is_sparse() ? sparse_version : dense ? dense->version() : 0;
  }
  bool is_sparse() const { return sparse && (!dense || dense->version() == version_of_copy); }
  bool is_as_read() const { return origin && origin->version == version(); }
};
using SharedInstance = std::shared_ptr<Instance>;

/// How many of an array's dimensions are its rows, when it is seen as a matrix.
inline int row_rank_of(const plan::Array& array) {
  return array.factors.size() > 1 ? array.factors.front() : 1;
}

/// Which zeros the array leaves out when it is stored sparsely.
inline sparse::Zeros unstored_zeros(const plan::Array& array) {
  return array.keeps_zero_signs && array.storage != Storage::sparse ? sparse::Zeros::drop_positive
                                                                    : sparse::Zeros::drop;
}

/// A watched array stays sparse while it has at most this many nonzeros. An operator keeps all the
/// zeros of a dense array, so it waits longer.
inline std::int64_t most_nonzeros(const plan::Array& array, std::int64_t size) {
  const bool waits = array.watch == plan::Watch::for_filling_up && array.is_operator;
  return size / (waits ? std::min<std::int64_t>(3, plan::few_share()) : plan::few_share());
}

/// All calls are collective. An instance lasts while it has a name, or is on the call stack.
class Instances {
 public:
  Instances(collectives::Team& team, const plan::Plan& plan, const Frame& frame, Traps& traps,
            bool saves, const std::int64_t& iterations);
  ~Instances();

  dense::Registry& registry() { return registry_; }
  /// By serial.
  const std::map<std::uint64_t, Instance*>& all() const { return all_; }

  /// What the name is bound to, or null.
  SharedInstance& name(plan::ArrayId id) { return names_[id]; }
  std::span<SharedInstance> names() { return names_.items; }
  /// It counts as read, all of it. Whoever takes it by `declared` must add to its `reads` instead.
  Instance& operator[](plan::ArrayId id);
  Instance& declared(plan::ArrayId id);

  /// `unseal` is given each sealed array before its values are changed, moved or freed.
  void unseal_by(std::function<void(Instance&)> unseal) { unseal_ = std::move(unseal); }
  /// For those who write it by no call here.
  void before_change(Instance& instance) {
    if (instance.is_sealed && unseal_) unseal_(instance);
  }

  /// A serial is given only when restoring.
  SharedInstance declare(plan::ArrayId id, const dense::Region& region, Border border,
                         Bytes border_value, std::optional<std::uint64_t> serial = {});

  /// Its elements. Refuses the job if they do not fit in memory.
  dense::Array& dense(Instance& instance) {
    return instance.dense ? *instance.dense : allocate(instance);
  }
  dense::Array& for_reading(plan::ArrayId id) { return dense((*this)[id]); }
  dense::Array& for_writing(Instance& instance);
  dense::Array& for_writing(plan::ArrayId id) { return for_writing((*this)[id]); }

  /// Gives it these values.
  void make_sparse(Instance& instance, sparse::Sorted entries);
  void make_sparse(Instance& instance, sparse::Array values);
  /// Stores it sparsely from now on, if it is not already.
  void update_sparse(Instance& instance, sparse::Updates updates);

  /// For an array that `stays_transposed`, and is about to be overwritten.
  void lay_out(Instance& instance, const dense::Layout& layout);
  /// Moves it, with its values, to the layout that its region has. Collective.
  void follow_registry(Instance& instance);
  /// Moves the arrays whose layouts the registry has replaced, one at a time.
  void follow_registry();

  /// Frees the dense copy of an array that is stored sparsely.
  static void drop_copy(Instance& instance);
  /// Drops the halos, copies and answers that only spare work. No halo may have been sent ahead.
  void forget();

  /// Starts to refresh its ghosts, if it has any and they are stale.
  /// The sides that are not `urgent` may wait (dense/halo.h).
  void start_halo(Instance& instance, dense::Sides urgent = dense::kAllSides);
  /// Of a dense array that has ghosts. Collective, if it has to be made.
  dense::Halo& halo_of(Instance& instance);
  /// Ends the refresh that is under way, if any.
  static void finish_halo(Instance& instance) {
    if (instance.halo && instance.dense) instance.halo->finish(*instance.dense);
  }

  /// What to say when an allocation fails on this worker although the arrays seemed to fit.
  Diagnostic out_of_memory() const;

  /// Refuses a table that no worker could hold.
  void check_table(const Instance& instance, const plan::Operand& table);
  /// Likewise an array that the members of an `each` read whole.
  void check_copy_for_members(const Instance& instance);

 private:
  dense::Array& allocate(Instance& instance);
  void move_elements(Instance& instance);
  double memory_per_worker();
  void check_memory(const Instance& added);
  [[noreturn]] void refuse(const Diagnostic& diagnostic, double bytes_per_worker);
  std::unique_ptr<dense::Halo> halo_for(const dense::Array& array);
  void retire(Instance* instance);

  collectives::Team& team_;
  const plan::Plan& plan_;
  const Frame& frame_;
  Traps& traps_;
  dense::Registry registry_;
  std::map<std::uint64_t, Instance*> all_;
  std::function<void(Instance&)> unseal_;
  bool saves_;
  const std::int64_t& iterations_;  // That the job has ended.
  std::uint64_t next_serial_ = 0;
  std::uint64_t next_sparse_version_ = std::uint64_t{1} << 63;  // No dense array gets so far.
  /// They save planning again for an array that is declared in a loop.
  std::vector<std::unique_ptr<dense::Halo>> spare_halos_;
  std::vector<dense::SharedLayout> transposed_layouts_;  // So that equal ones have one pointer.
  std::vector<bool> may_be_sparse_, is_traversed_;       // By ArrayId.
  std::optional<double> memory_per_worker_;
  IdVector<plan::ArrayId, SharedInstance> names_;
};

}  // namespace tessel::runtime
