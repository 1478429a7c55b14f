#include "base/processor.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/control_group.h"

namespace tessel {

std::vector<std::string> processor_levels() {
  std::vector<std::string> levels;
#ifdef __x86_64__
  const bool v3 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") &&
                  __builtin_cpu_supports("fma");
  const bool v4 = v3 && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512cd") &&
                  __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl");
  if (v4) levels.push_back("x86-64-v4");
  if (v3) levels.push_back("x86-64-v3");
  levels.push_back("x86-64");
#endif
  levels.push_back("generic");
  return levels;
}

int usable_cores() {
  cpu_set_t cores;
  const std::int64_t allowed = sched_getaffinity(0, sizeof cores, &cores) == 0
                                   ? CPU_COUNT(&cores)
                                   : sysconf(_SC_NPROCESSORS_ONLN);  // Too many for a cpu_set_t.
  static const auto quota = cores_of_control_group();
  return int(std::min(allowed, quota.value_or(allowed)));
}

}  // namespace tessel
