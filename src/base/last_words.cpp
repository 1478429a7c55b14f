#include "base/last_words.h"

#include <cstring>

namespace tessel {
namespace {

LastWords private_words;
LastWords* own_words = &private_words;

}  // namespace

LastWords& LastWords::own() { return *own_words; }
void LastWords::keep_in(LastWords& shared) { own_words = &shared; }

void LastWords::name_externs(const std::vector<std::string>& names) {
  for (std::size_t i = 0; i < std::min(names.size(), names_.size()); ++i)
    names[i].copy(names_[i].data(), names_[i].size());
}

std::string LastWords::running_extern() const {
  for (const Thread& thread : threads_) {
    const std::int64_t running = thread.running;
    if (running < 1 || running > std::ssize(names_)) continue;
    const auto& name = names_[running - 1];
    return {name.data(), strnlen(name.data(), name.size())};
  }
  return "";
}

}  // namespace tessel
