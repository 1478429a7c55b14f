#include "base/files/relocation.h"

#include <algorithm>

#include "base/file.h"
#include "base/files/location.h"

namespace tessel::files {

Relocation::Relocation(std::span<const Places> history) {
  if (std::ranges::adjacent_find(history, std::not_equal_to()) == history.end()) return;
  const Places& now = history.back();
  const auto folder_of = [](const std::string& bound) { return directory_of(locate(bound).path); };
  for (const Places& then : history) {
    for (const auto& [name, path] : then.bindings)
      if (now.bindings.contains(name)) folders_[folder_of(path)] = folder_of(now.bindings.at(name));
    folders_[then.output] = now.output;
    folders_[then.input] = now.input;
  }
}

std::string Relocation::operator()(const std::string& path) const {
  for (std::size_t end = path.size(); !folders_.empty() && end > 0 && end != std::string::npos;
       end = path.rfind('/', end - 1))
    if (const auto found = folders_.find(path.substr(0, end)); found != folders_.end())
      return found->second + path.substr(end);
  return path;
}

job::Inputs Relocation::operator()(const job::Inputs& inputs) const {
  job::Inputs moved;
  for (const auto& entry : inputs) {
    job::Input input = entry.second;
    input.path = (*this)(input.path);
    moved.emplace(input.name(), input);
  }
  return moved;
}

}  // namespace tessel::files
