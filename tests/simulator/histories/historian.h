// The referee of histories.h. It knows what the user has asked for, seen and done.
#pragma once

#include "simulator/histories/fake_project.h"

namespace tessel::simulator {

/// It is no runtime_error, so the code under test does not catch it.
struct BrokenRule : std::logic_error {
  using std::logic_error::logic_error;
};

class Historian {
 public:
  explicit Historian(const FakeProject& project) : project_(project) {}

  void show_line(std::size_t number, std::uint64_t line);
  void publish(const std::string& path, const FakeFile& next) const;
  /// The workers start there.
  void start(std::int64_t iteration);
  void save(std::int64_t iteration) { known.saved = iteration; }
  /// The last save holds so many writes.
  void cover(std::int64_t writes) { covered_writes_ = writes; }
  /// A change may take back the lines beyond these, as after an end.
  void let_stand(std::size_t lines) { known.lines.resize(std::min(known.lines.size(), lines)); }
  /// A command has ended with status 0.
  void succeed(const job::Changes& changes);
  /// The user has removed it.
  void forget_file(const std::string& path);
  /// The job need not know of the outputs that are there now.
  void disown_outputs() { disowned_.merge(values_of_outputs()); }
  /// One that followed the last iteration may stay, if each later end names it.
  void excuse(std::uint64_t value) { excused_.insert(value); }

  /// What goes back with the job's directory, if that is restored.
  struct Knowledge {
    std::vector<std::uint64_t> lines;  // That were shown, and must stand.
    /// Where those of a finish begin, until a change is made. A repeated end shows them again.
    std::optional<std::size_t> closing_from;
    life::Values values;        // That the job is sure to have been given.
    std::int64_t saved = 0;     // It must not go back beyond this.
    FakeFiles results;          // Of the last success, while no change has followed.
    bool is_finished = false;   // No worker has started since that.
    bool has_seen_end = false;  // The same, whatever the user has done since.
  } known;
  std::set<std::string> removed;  // By the user, before the job had finished. It must name them.
  /// Outputs have been restored in a way that no count shows. A job need then only name those it
  /// lacks.
  bool may_pass_for_the_users = false;

 private:
  std::set<std::uint64_t> values_of_outputs() const;
  bool is_named(const std::string& name) const;

  const FakeProject& project_;
  std::int64_t covered_writes_ = 0;
  std::set<std::string> written_afresh_;        // Since the user removed them.
  std::set<std::uint64_t> excused_, disowned_;  // By their values.
};

}  // namespace tessel::simulator
