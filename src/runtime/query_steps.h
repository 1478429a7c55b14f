// The steps of queries.
#pragma once

#include "data/dense/affine.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs a ListPattern. In a loop it keeps the list for as long as its arrays stay the same.
class KeptList {
 public:
  void run(Worker& worker, const plan::ListPattern& list);

 private:
  struct Leaf {
    std::uint64_t version;
    dense::Affine indices;
    bool operator==(const Leaf&) const = default;
  };

  dense::Region region_;
  std::vector<Leaf> leaves_;
  std::vector<SharedInstance> arrays_;
};

void run_step(Worker& worker, const plan::TestPattern& test);
void run_step(Worker& worker, const plan::MultiplyMatrices& multiply);
void run_step(Worker& worker, const plan::Assemble& assemble);
void run_step(Worker& worker, const plan::Clear& clear);

/// After a sweep over a list: reports any trap now, while its entry's indices are still known.
void check_listed_sweep(Worker& worker, const plan::Listed& listed);

}  // namespace tessel::runtime
