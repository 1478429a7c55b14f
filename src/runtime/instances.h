// The arrays that a running program has declared, and the names that it knows them by.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "arrays/halo.h"
#include "arrays/registry.h"
#include "files/location.h"
#include "plan/plan.h"
#include "runtime/faults.h"

namespace tessel::runtime {

/// What one Declare made. It gets a layout and memory only when it is first used, so an array that
/// is about to be read as sparse may have any size, and the sparse planner can choose layouts
/// first.
struct Instance {
  std::uint64_t serial = 0;  // Never used again in the job.
  plan::ArrayId declared_as;
  arrays::Region region;
  arrays::Format format;
  bool needs_zeros = true;

  arrays::SharedLayout layout;
  std::optional<arrays::Array> dense;
  std::unique_ptr<arrays::Halo> halo;

  /// The input that it was read from, if that can be read again, and its version just after.
  struct Origin {
    files::Location location;
    std::uint64_t version = 0;
  };
  std::optional<Origin> origin;

  /// Changes with its values, on all workers at once.
  std::uint64_t version() const { return dense ? dense->version() : 0; }
  bool is_as_read() const { return origin && origin->version == version(); }
};
using SharedInstance = std::shared_ptr<Instance>;

/// All calls are collective. An instance lasts while it has a name, or is on the call stack.
class Instances {
 public:
  Instances(collectives::Team& team, const plan::Plan& plan, Faults& faults);
  ~Instances();

  arrays::Registry& registry() { return registry_; }
  /// By serial.
  const std::map<std::uint64_t, Instance*>& all() const { return all_; }

  /// What the name is bound to, or null.
  SharedInstance& name(plan::ArrayId id) { return names_[id]; }
  std::span<SharedInstance> names() { return names_.items; }
  Instance& operator[](plan::ArrayId id);

  /// A serial is given only when restoring.
  SharedInstance declare(plan::ArrayId id, const arrays::Region& region, Border border,
                         Bytes border_value, std::optional<std::uint64_t> serial = {});

  const arrays::SharedLayout& layout_of(Instance& instance);
  /// Its elements. Refuses the job if they do not fit in memory.
  arrays::Array& dense(Instance& instance) {
    return instance.dense ? *instance.dense : allocate(instance);
  }
  arrays::Array& for_reading(plan::ArrayId id) { return dense((*this)[id]); }
  arrays::Array& for_writing(Instance& instance);
  arrays::Array& for_writing(plan::ArrayId id) { return for_writing((*this)[id]); }

  /// Starts to refresh its ghosts, if it has any and they are stale.
  void start_halo(Instance& instance);
  /// Ends the refresh that is under way, if any.
  static void finish_halo(Instance& instance) {
    if (instance.halo) instance.halo->finish(*instance.dense);
  }

 private:
  /// Saves planning again for an array that is declared in a loop.
  struct SpareHalo {
    plan::ArrayId declared_as;
    arrays::SharedLayout layout;
    Border border;
    std::unique_ptr<arrays::Halo> halo;
  };

  arrays::Array& allocate(Instance& instance);
  void check_memory(const Instance& added);
  std::unique_ptr<arrays::Halo> halo_for(const Instance& instance);
  void retire(Instance* instance);

  collectives::Team& team_;
  const plan::Plan& plan_;
  Faults& faults_;
  arrays::Registry registry_;
  std::map<std::uint64_t, Instance*> all_;
  std::uint64_t next_serial_ = 0;
  std::vector<SpareHalo> spare_halos_;
  std::vector<bool> may_be_sparse_;  // By ArrayId.
  std::optional<double> memory_per_worker_;
  IdVector<plan::ArrayId, SharedInstance> names_;
};

}  // namespace tessel::runtime
