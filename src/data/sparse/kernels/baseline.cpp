// The loops for any processor, and the choice of the best that this one can run.
#include "data/sparse/kernels/loops.h"
#include "data/sparse/kernels/portable_lanes.h"

namespace tessel::sparse {

const Kernels& baseline_kernels(size_t element_bytes) {
  return table_for<PortableLanes>(element_bytes);
}

Instructions available_instructions() {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2"))
    return Instructions::baseline;
  // AMD's gathers and scatters are microcoded, and slower than plain loads and stores.
  if (__builtin_cpu_is("intel") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw"))
    return Instructions::avx512;
  return Instructions::avx2;
#else
  return Instructions::baseline;
#endif
}

const Kernels& kernels_for(size_t element_bytes, [[maybe_unused]] Instructions instructions) {
#ifdef __x86_64__
  if (instructions == Instructions::avx512) return avx512_kernels(element_bytes);
  if (instructions == Instructions::avx2) return avx2_kernels(element_bytes);
#endif
  return baseline_kernels(element_bytes);
}

}  // namespace tessel::sparse
