// AVX2 has no scatter, and its gather is often slower than plain loads. So this is the portable
// code, with wider arithmetic.
#ifdef __x86_64__

#include "sparse/kernels/loops.h"
#include "sparse/kernels/portable_lanes.h"

namespace tessel::sparse {

const Kernels& avx2_kernels(size_t element_bytes) {
  return table_for<PortableLanes>(element_bytes);
}

}  // namespace tessel::sparse

#endif
