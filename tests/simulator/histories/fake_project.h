// A job's directory, outputs and stores, as plain values that can be backed up and put back.
#pragma once

#include "cluster/life/history.h"
#include "simulator/fake_shelf.h"
#include "simulator/histories/fake_program.h"

namespace tessel::simulator {

struct FakeFile {
  struct Version {
    std::int64_t number = 0;  // Of the write. It is 0 for the user's own.
    std::uint64_t value = 0;
    bool operator==(const Version&) const = default;
  };

  std::map<std::string, Version> datasets;
  std::uint64_t stamp = 0;
  bool operator==(const FakeFile&) const = default;
};

using FakeFiles = std::map<std::string, FakeFile>;

struct FakeCheckpoint {
  FakeProgram program;
  FakeFiles stage;  // Only a restart point keeps that.
};

/// All but the facts.
struct FakeDirectory {
  std::int64_t last_save = 0;  // That it has heard of.
  std::vector<std::uint64_t> log;
  std::size_t synced_lines = 0;
  job::Place frontier, synced_frontier;
  std::vector<std::string> published;
  std::vector<job::Output> standing, earlier_results;
  std::string name_of_counts;
  job::Summary summary;
  std::size_t lines_at_end = 0;
  std::string missing_outputs;  // At the last finish.
  std::optional<FakeCheckpoint> restart_point;
};

using Between = std::function<void(const std::string& deed)>;

class FakeFrontier final : public life::Frontier {
 public:
  FakeFrontier(FakeDirectory& directory, const Between& between)
      : directory_(directory), between_(between) {}

  job::Place place() const override { return directory_.frontier; }

 private:
  void write(const job::Place& place, Durability durability) override;

  FakeDirectory& directory_;
  const Between& between_;
};

struct FakeOutputs {
  FakeFiles files, stage;
  std::map<std::string, std::int64_t> counts;  // By job.
};

/// Each change to a disk is followed by a call of `between`, which may throw.
class FakeProject final : public life::Records,
                          public files::PublishingLog,
                          public files::Destinations {
 public:
  struct Setting {
    bool is_on_one_machine = false, replaces_model = false;
    std::uint64_t model = 0;
    Between between;
    /// Before the publisher gives a file of the user's other contents.
    std::function<void(const std::string& path, const FakeFile& next)> on_rename;
  };

  FakeProject(Clock& chance, Setting setting);

  FakeProgram program() const { return {{}, setting.model, setting.replaces_model}; }
  FakeFile make_file(const std::string& dataset, FakeFile::Version version) {
    return {{{dataset, version}}, ++stamps_};
  }
  /// It is 0 if there is none.
  std::uint64_t value_at(const std::string& path, const std::string& dataset = "") const;
  bool has_first_model() const { return value_at(FakeProgram::kModel) == setting.model; }
  bool has_lines_of_end() const { return directory.log.size() >= directory.lines_at_end; }
  void keep_counts(files::Publisher& publisher);
  /// For a job that has finished.
  void finish(files::Publisher& publisher);
  void forget_outputs();
  void cut_power();

  life::Frontier& frontier() override { return frontier_; }
  life::Values first_values() override { return {}; }
  void shorten_log(const life::Lasting& length) override;
  void say(const std::string& text) override { setting.between("says: " + text); }
  bool publish_the_rest() override;
  life::Results results(bool are_fresh) override;
  bool has_whole_log() override;
  std::optional<life::LastSave> last_save() override;
  void require_inputs(life::Course course) override;
  void reopen(const std::vector<job::Output>& standing) override;

  std::vector<job::Output> standing() override { return directory.standing; }
  std::vector<job::Output> earlier_results() override { return directory.earlier_results; }
  std::vector<std::string> read() override { return directory.published; }
  void append(const std::string& entry) override;
  void keep_first(std::size_t count) override;

  bool has(const job::StagedFile& file) override { return outputs.stage.contains(file.name); }
  std::optional<Look> look_at(const std::string& path) override;
  bool holds(const job::Output& write) override;
  files::Candidate prepare(const Request& request) override;
  void rename(const files::Candidate& candidate) override;
  void settle(const files::Candidate& /*candidate*/) override {}
  void remove(const job::StagedFile& file) override { outputs.stage.erase(file.name); }
  void remove_old_pieces(const job::Output& /*write*/, bool /*is_last*/) override {}
  std::string folder_of(const std::string& /*path*/) override { return "out"; }
  std::optional<std::int64_t> count_in(const std::string& folder, const std::string& job) override;
  bool set_count(const std::string& folder, const std::string& job, std::int64_t count) override;

  const Setting setting;
  const std::shared_ptr<FakeShelf> shelf;
  const life::Book book{shelf};
  FakeDirectory directory;
  FakeOutputs outputs;
  std::vector<FakeCheckpoint> stores;  // With the archive's. The latest is last.

 private:
  FakeFrontier frontier_{directory, setting.between};
  std::uint64_t stamps_ = 0;
};

}  // namespace tessel::simulator
