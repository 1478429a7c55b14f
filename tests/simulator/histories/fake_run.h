#pragma once

#include "simulator/histories/historian.h"

namespace tessel::simulator {

/// One run of the program, once a command has taken its job up. It is a sketch of
/// launch/local_run.cpp, or of a keeper and its machines, around the real publisher and the real
/// rules of life/.
class FakeRun {
 public:
  enum class End { done, failed, stopped, paused };

  /// `meddle` is called after each step of the program, and returns whether the job is to stop.
  FakeRun(Clock& chance, FakeProject& project, Historian& historian, std::function<bool()> meddle)
      : chance_(chance), project_(project), historian_(historian), meddle_(std::move(meddle)) {}

  /// `values` are the command's.
  End run(const life::Values& values);

 private:
  bool resume(const life::Values& values);
  void make_due_changes();
  void pass_on_lines();
  void pass_on_writes(std::size_t first);
  void publish_saved();
  void save();
  void take_new_changes();
  End end(End how);

  Clock& chance_;
  FakeProject& project_;
  Historian& historian_;
  std::function<bool()> meddle_;
  FakeDirectory& directory_ = project_.directory;
  const life::Book& book_ = project_.book;
  const bool is_on_one_machine_ = project_.setting.is_on_one_machine;

  life::Run run_ = 0;
  life::Turn turn_ = 0;
  FakeProgram program_ = project_.program();
  job::Changes changes_;
  std::size_t reported_ = 0;  // Of those.
  job::Place saved_, shown_;
  std::int64_t lines_by_iteration_ = 0;
  FakeFrontier frontier_{directory_, project_.setting.between};
  files::Publisher publisher_{project_, project_};
};

}  // namespace tessel::simulator
