#include "runtime/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/control_group.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

/// What other programs on this machine have left.
std::int64_t available_memory() {
  std::ifstream lines("/proc/meminfo");
  std::int64_t kibibytes = 0;
  for (std::string word; lines >> word;) {
    if (word == "MemAvailable:" && lines >> kibibytes) return kibibytes * 1024;
  }
  return INT64_MAX;
}

/// Some sites enforce this by killing the job, and not by a control group.
std::int64_t slurm_allowance() {
  const auto number = [](const std::string& name) {
    const char* value = std::getenv(name.c_str());
    return value ? std::atoll(value) : 0;
  };
  const char* const group = std::getenv("TESSEL_HET_GROUP");
  const std::string part = group ? std::string("_HET_GROUP_") + group : "";
  std::int64_t mebibytes = number("SLURM_MEM_PER_NODE" + part);
  if (mebibytes <= 0) mebibytes = number("SLURM_MEM_PER_CPU" + part) * number("SLURM_CPUS_ON_NODE");
  return mebibytes > 0 ? mebibytes << 20 : INT64_MAX;
}

}  // namespace

std::int64_t memory_limit() {
  return std::min({std::int64_t{sysconf(_SC_PHYS_PAGES)} * sysconf(_SC_PAGESIZE),
                   memory_of_control_group().value_or(INT64_MAX), slurm_allowance()});
}

std::optional<std::int64_t> process_memory_limit() {
  rlimit space{}, data{};
  getrlimit(RLIMIT_AS, &space);
  getrlimit(RLIMIT_DATA, &data);
  const rlim_t least = std::min(space.rlim_cur, data.rlim_cur);
  return least == RLIM_INFINITY ? std::nullopt : std::optional<std::int64_t>(least);
}

std::int64_t peak_memory_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return std::int64_t{usage.ru_maxrss} * 1024;
}

bool has_memory_to_spare(std::int64_t bytes, int workers) {
  if (has_low_thresholds()) return false;
  static const std::int64_t share =
      std::min(memory_limit() / workers, process_memory_limit().value_or(INT64_MAX));
  if (2 * (peak_memory_bytes() + bytes) > share) return false;
  return bytes == 0 || 2 * bytes * workers <= available_memory();
}

bool has_memory_beside(std::int64_t workers_bytes, std::int64_t bytes) {
  return !has_low_thresholds() &&
         2 * bytes <= std::min(memory_limit() - workers_bytes, available_memory());
}

}  // namespace tessel::runtime
