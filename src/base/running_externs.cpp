#include "base/running_externs.h"

#include <dlfcn.h>

#include <cfenv>
#include <cstring>

namespace tessel {
namespace {

RunningExterns private_record;
RunningExterns* own_record = &private_record;

}  // namespace

void* load_extern_library(const std::string& path) {
  std::fenv_t arithmetic;
  std::fegetenv(&arithmetic);
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  std::fesetenv(&arithmetic);
  return library;
}

RunningExterns& RunningExterns::own() { return *own_record; }
void RunningExterns::keep_in(RunningExterns& shared) { own_record = &shared; }

void RunningExterns::name_externs(const std::vector<std::string>& names) {
  for (std::size_t i = 0; i < std::min(names.size(), names_.size()); ++i) {
    names_[i] = {};
    names[i].copy(names_[i].data(), names_[i].size());
  }
}

std::string RunningExterns::running_extern() const {
  for (const Thread& thread : threads_) {
    const std::int64_t running = thread.running;
    if (running < 1 || running > std::ssize(names_)) continue;
    const auto& name = names_[running - 1];
    return {name.data(), strnlen(name.data(), name.size())};
  }
  return "";
}

}  // namespace tessel
