// What the OpenMP twins share.
#pragma once

#include <omp.h>

#include "support.h"

Twins summary_twins();
Twins model_twins();
Twins survey_twins();
Twins running_twins();
Twins earthquake_twins();
Twins science_twins();
Twins geophysics_twins();
Twins fit_and_flow_twins();

/// The value of `name=VALUE` on the command line.
long param(const std::string& name, long otherwise);

/// This thread's share of `count` indices.
inline std::pair<long, long> own_range(long count) {
  const long me = omp_get_thread_num(), threads = omp_get_num_threads();
  return {count * me / threads, count * (me + 1) / threads};
}

/// An array that all threads fill, so that they also share its page faults.
template <class T>
class Field {
 public:
  Field(long count, auto element) : count_(count), cells_(Allocator<T>().allocate(count)) {
#pragma omp parallel for
    for (long k = 0; k < count; ++k) cells_[k] = element(k);
  }
  explicit Field(long count) : Field(count, [](long) { return T{}; }) {}
  Field(const Field&) = delete;
  Field& operator=(const Field&) = delete;
  ~Field() { Allocator<T>().deallocate(cells_, count_); }

  T& operator[](long k) const { return cells_[k]; }

 private:
  long count_;
  T* cells_;
};

template <class T>
Field<T> noisy(long count) {
  return Field<T>(count, [](long k) { return noise(k); });
}

/// The checksum of `element(0)` to `element(count - 1)`, on all threads.
double checksum_of(long count, auto element) {
  double total = 0;
#pragma omp parallel for reduction(+ : total)
  for (long k = 0; k < count; ++k) total += element(k) * noise(-2 - k);
  return total;
}

/// Unlike std::min and std::max these give values, which GCC vectorises more readily.
template <class T>
T lesser(T a, T b) {
  return a < b ? a : b;
}

template <class T>
T greater(T a, T b) {
  return a > b ? a : b;
}

auto square(auto x) { return x * x; }
