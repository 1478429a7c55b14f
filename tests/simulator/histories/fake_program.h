// A program with tunables, whose every line and file tells which history it is of:
//
//   input model
//   iterate k in 0..first { TRIP }
//   iterate k in 0..limit { TRIP }
//   print; write to "result", and perhaps to "latest" and to "model"
//
// A TRIP stirs `step` into a digest, prints or writes that now and then, and fails if the iteration
// is `fails_at`.
#pragma once

#include "base/job/outputs.h"
#include "base/job/tuning.h"
#include "cluster/life/changes.h"
#include "cluster/life/limit.h"

namespace tessel::simulator {

/// It is its own checkpoint.
class FakeProgram {
 public:
  static constexpr char kModel[] = "out/model";
  static constexpr int kPreset = 4;  // Of both limits.
  static life::Limits limits();

  struct Write {
    job::Output output;  // Its file has no name.
    std::uint64_t value = 0;
  };

  enum class State { iterating, failed, finished };

  FakeProgram(life::Values first, std::uint64_t model, bool replaces_model)
      : values_(std::move(first)), digest_(model), replaces_model_(replaces_model) {}

  /// Makes the changes that are due.
  void tune(const job::Changes& changes);
  /// Runs one iteration, or the program's end.
  State step();

  std::int64_t iteration() const { return iteration_; }
  int value_of(const std::string& name, int preset = kPreset) const;
  const life::Values& values() const { return values_; }
  const job::Changes& made() const { return made_; }
  const std::vector<std::uint64_t>& lines() const { return lines_; }
  std::vector<Write>& writes() { return writes_; }
  /// The last to each file and dataset.
  std::vector<job::Output> list() const;

 private:
  void write(const std::string& path, const std::string& dataset = "");

  life::Values values_;
  std::uint64_t digest_;
  bool replaces_model_;
  bool is_in_first_loop_ = true;
  int trip_ = 0;
  std::int64_t iteration_ = 0;
  job::Changes made_;
  std::vector<std::uint64_t> lines_;
  std::vector<Write> writes_;
};

}  // namespace tessel::simulator
