#pragma once

#include <span>
#include <vector>

namespace tessel::transport {

/// Finds which of a machine's cores suits each of its workers, so that the busiest ends sooner.
///
/// Cores differ: some share their core or their cache with busy neighbours. Workers' shares differ
/// too. A worker's time is taken to be its weight times its core's slowness. The two can be told
/// apart only by moving workers, so the first matches are guesses, from which it learns.
class CoreMatch {
 public:
  /// Worker i begins on core i. Cores are traded only within their `groups`.
  explicit CoreMatch(std::vector<int> groups);

  /// Takes how long each worker has been busy since the last call. Returns whether any must move.
  bool improve(std::span<const double> busy);
  int core_of(int worker) const { return cores_[worker]; }

 private:
  void learn(std::span<const double> busy);
  bool relieve(int worker);
  double time_of(int worker, int core) const { return weights_[worker] + slowness_[core]; }

  std::vector<int> groups_, cores_;
  std::vector<double> weights_, slowness_;  // Logarithms.
  std::vector<int> moves_;                  // Of each worker so far.
  std::vector<int> partners_;               // With whom each has just traded, or -1.
  bool has_measured_ = false;
};

}  // namespace tessel::transport
