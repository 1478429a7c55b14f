#pragma once

#include <map>

#include "base/job/host.h"

namespace tessel::dense {

/// A host that only remembers the hashes of inputs.
struct QuietHost : job::Host {
  explicit QuietHost(bool saves) : does_save(saves) {}

  std::optional<std::vector<job::SavedImage>> restore() override { return std::nullopt; }
  void read_input(const job::Input& input) override { hashes[input.path] = input.hash; }
  void wrote(const std::vector<job::Output>&) override {}
  bool saves() const override { return does_save; }
  void running(std::int64_t) override {}
  void end_iteration(std::int64_t, const std::function<job::Snapshot()>&,
                     const std::function<void()>&) override {}
  void print(std::int64_t, const std::string&) override {}
  void finished(const job::Summary&) override {}

  bool does_save;
  std::map<std::string, std::uint64_t> hashes;
};

}  // namespace tessel::dense
