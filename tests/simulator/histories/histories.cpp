#include "simulator/histories/histories.h"

#include <fmt/format.h>

#include "cluster/life/refusal.h"
#include "simulator/histories/fake_run.h"

namespace tessel::simulator {
namespace {

struct Killed : std::exception {};

class Story {
 public:
  Story(std::uint64_t seed, std::ostream* trace) : chance_(seed), trace_(trace) {}

  void play() {
    note(fmt::format("on {}{}", is_on_one_machine() ? "one machine" : "many machines",
                     project_.setting.replaces_model ? ", replacing its model" : ""));
    for (int commands = 2 + chance_.below(8); commands > 0; --commands) {
      give_command(draw_values(), /*is_calm=*/false);
      while (chance_.one_in(3)) meddle();
    }
    for (int tries = 0; !give_command({{"fails_at", "-1"}}, /*is_calm=*/true); ++tries) {
      if (is_at_a_dead_end_) return;
      if (tries == 100) throw BrokenRule("the job did not finish");
    }
  }

 private:
  static constexpr int kDirectory = 1, kStores = 2, kOutputs = 4;

  struct Backup {
    FakeShelf::Files facts;
    FakeDirectory directory;
    Historian::Knowledge known;
    FakeOutputs outputs;
    std::set<std::string> removed;
    std::vector<FakeCheckpoint> stores;
  };

  bool is_on_one_machine() const { return project_.setting.is_on_one_machine; }

  void note(const std::string& deed) const {
    if (trace_ != nullptr && !deed.empty()) *trace_ << deed << "\n";
  }

  void between(const std::string& deed) {
    if (trace_ != nullptr && !deed.empty()) note("    " + deed);
    if (!is_calm_ && chance_.one_in(deed.empty() ? 8 * odds_ : odds_)) throw Killed();
  }

  life::Values draw_values() {
    life::Values values;
    for (const auto& [name, odds] :
         {std::pair("step", 3), {"limit", 4}, {"first", 8}, {"fails_at", 3}})
      if (chance_.one_in(odds)) values[name] = std::to_string(chance_.below(12));
    return values;
  }

  /// The job may or may not come to have these.
  void wish(const life::Values& values) {
    Historian::Knowledge& known = historian_.known;
    for (const auto& [name, value] : life::new_values(values, known.values)) {
      known.values.erase(name);
      known.results.clear();
      known.is_finished = false;
    }
  }

  /// As launch/run.cpp. Returns whether its status is 0.
  bool give_command(const life::Values& values, bool is_calm) {
    note("COMMAND " + life::describe_values(values));
    is_calm_ = is_calm;
    is_at_a_dead_end_ = false;
    bool is_done = false;
    try {
      is_done = take_up_and_run(values);
      // A change that came too late for the job's last iteration.
      while (is_done && life::has_unapplied_change(project_.book)) is_done = take_up_and_run({});
    } catch (const Killed&) {
      is_done = false;
      const bool cuts_power = chance_.one_in(2);
      note(cuts_power ? "POWER CUT" : "KILLED");
      if (cuts_power) project_.cut_power();
    }
    is_calm_ = true;
    // The checkpoint may yet bring back a change to a value that the directory had already.
    if (!is_done && (restored_ & kDirectory) != 0) historian_.known.values.clear();
    if (is_done) historian_.succeed(life::changes_in(project_.book));
    return is_done;
  }

  bool take_up_and_run(const life::Values& values) {
    const std::optional<life::Course> course = take_up(values);
    if (!course || course == life::Course::show_log) return course.has_value();
    try {
      return FakeRun(chance_, project_, historian_, [this] {
               return meddle_in_run();
             }).run(values) == FakeRun::End::done;
    } catch (const files::LostOutput& error) {
      note(error.what());
      return false;
    }
  }

  /// Nothing if it is refused. The user then does as the message says.
  std::optional<life::Course> take_up(const life::Values& values) {
    const Historian::Knowledge known = historian_.known;
    wish(values);
    if (known.closing_from) historian_.let_stand(*known.closing_from);
    const life::JobState facts = project_.book.state();
    const job::Changes changes = life::changes_in(project_.book);
    const FakeDirectory before = project_.directory;
    const FakeFiles files = project_.outputs.files;
    const bool ends_a_spent_loop =
        life::new_values(values, life::latest_values({}, changes)).contains("first");
    bool puts_model_back = false;
    try {
      const life::Course course =
          life::take_up(project_.book, project_, {values, FakeProgram::limits()});
      if (facts.finish && ends_a_spent_loop) throw BrokenRule("a limit was raised in vain");
      for (const auto& [name, value] : values) historian_.known.values[name] = value;
      if (course == life::Course::repeat_end && life::has_unapplied_change(project_.book)) {
        // The job has more to compute, so it need only name what its user has taken away.
        historian_.removed.insert(ever_removed_.begin(), ever_removed_.end());
        historian_.may_pass_for_the_users |= restored_ != 0;
      }
      return course;
    } catch (const life::MissingResults& refusal) {
      note(fmt::format("REFUSED: {}", refusal.what()));
      if (!may_lack_results(changes)) throw BrokenRule("a job that could go on was refused");
      is_at_a_dead_end_ = true;
    } catch (const life::Refusal& refusal) {
      note(fmt::format("REFUSED: {}", refusal.what()));
      const bool is_too_late = (facts.finish || facts.repeated) && ends_a_spent_loop;
      is_at_a_dead_end_ = facts.finish && !project_.last_save();
      if (!is_too_late && !is_at_a_dead_end_ && project_.has_first_model())
        throw BrokenRule("a command was refused for no reason");
      puts_model_back = !is_too_late && !is_at_a_dead_end_;
    }
    historian_.known = known;
    if (life::changes_in(project_.book) != changes ||
        project_.directory.synced_lines < before.synced_lines)
      throw BrokenRule("a command that was refused changed the job");
    // First of all a command publishes what an earlier one could not.
    if (project_.outputs.files != files && facts.outputs != life::JobState::Outputs::waiting)
      throw BrokenRule("a command that was refused changed an output");
    if (puts_model_back)
      project_.outputs.files[FakeProgram::kModel] =
          project_.make_file("", {0, project_.setting.model});
    return std::nullopt;
  }

  /// Whether a finished job may be unable to make its results again. That takes a write from before
  /// the last save, which the user has taken away or an earlier end has replaced; or a lost save.
  bool may_lack_results(const job::Changes& changes) {
    if (!project_.last_save() || (restored_ != 0 && !project_.has_lines_of_end())) return true;
    return std::ranges::any_of(project_.directory.summary.contents, [&](const job::Output& write) {
      const std::string& path = write.file.path;
      return !project_.holds(write) && write.iteration < project_.directory.last_save &&
             (restored_ != 0 || ever_removed_.contains(path) ||
              (path == "out/latest" && !changes.empty()));
    });
  }

  bool meddle_in_run() {
    if (is_calm_) return false;
    if (!is_on_one_machine() && chance_.one_in(12)) {
      const life::Values values = draw_values();
      note("ANOTHER COMMAND " + life::describe_values(values));
      wish(values);
      life::ask_for(project_.book, {}, values);
      for (const auto& [name, value] : values) historian_.known.values[name] = value;
    }
    return chance_.one_in(12);
  }

  void meddle() {
    const int deed = chance_.below(has_backups_ ? 6 : 2);
    if (deed == 0) return lose_checkpoints();
    if (deed == 1) return remove_output();
    if (deed >= 4 && !backups_.empty()) return restore(backups_[chance_.below(backups_.size())]);
    note("BACKS UP");
    backups_.push_back({project_.shelf->files(), project_.directory, historian_.known,
                        project_.outputs, historian_.removed, project_.stores});
  }

  /// By `tessel clean`, or with their disks.
  void lose_checkpoints() {
    std::vector<FakeCheckpoint>& stores = project_.stores;
    stores.erase(stores.begin() + chance_.below(stores.size() + 1), stores.end());
    project_.directory.restart_point.reset();
    historian_.known.saved = 0;
    note(fmt::format("KEEPS ONLY {} CHECKPOINTS", stores.size()));
  }

  void remove_output() {
    FakeFiles& files = project_.outputs.files;
    const std::string path = std::next(files.begin(), chance_.below(files.size()))->first;
    if (path != FakeProgram::kModel) remove(path);
  }

  void remove(const std::string& path) {
    note("REMOVES " + path);
    project_.outputs.files.erase(path);
    const life::JobState facts = project_.book.state();
    // A power cut may yet undo the fact that all was published.
    const bool is_in_doubt =
        !historian_.known.has_seen_end &&
        std::ranges::any_of(project_.shelf->files(),
                            [](const FakeShelf::File& file) { return file.names.size() > 1; });
    if (is_in_doubt || !facts.finish || facts.outputs == life::JobState::Outputs::waiting)
      historian_.removed.insert(path);
    historian_.forget_file(path);
    ever_removed_.insert(path);
  }

  void restore(const Backup& backup) {
    const int parts = 1 + chance_.below(7);
    restored_ |= parts;
    if ((parts & kDirectory) != 0) {
      note(fmt::format("RESTORES THE DIRECTORY of backup {}", &backup - backups_.data()));
      project_.shelf->files() = backup.facts;
      project_.directory = backup.directory;
      historian_.known = {.lines = backup.known.lines, .closing_from = backup.known.closing_from};
      for (const std::string& path : ever_removed_) historian_.removed.insert(path);
    }
    if ((parts & kStores) != 0) {
      note(fmt::format("RESTORES THE STORES of backup {}", &backup - backups_.data()));
      project_.stores = backup.stores;
      historian_.known.saved = 0;
    }
    if ((parts & kOutputs) != 0) {
      note(fmt::format("RESTORES THE OUTPUTS of backup {}", &backup - backups_.data()));
      project_.outputs = backup.outputs;
      historian_.removed.insert(backup.removed.begin(), backup.removed.end());
    }
    // A count gives away only outputs that are behind, and only in the directory's own past.
    const bool are_parted = ((parts & kDirectory) != 0) != ((parts & kOutputs) != 0);
    const std::vector<std::string>& then = backup.directory.published;
    const std::vector<std::string>& now = project_.directory.published;
    const bool is_behind = !then.empty() && !now.empty() && then.front() == now.front() &&
                           std::ranges::count(then, now.back()) == 0;
    historian_.may_pass_for_the_users |=
        are_parted && ((restored_ & kDirectory) != 0 || !is_behind ||
                       !backup.outputs.counts.contains(project_.directory.name_of_counts));
    // Nothing says that the files which only one of the two knows are the job's, and not its
    // user's.
    if (are_parted) historian_.disown_outputs();
  }

  Clock chance_;
  std::ostream* trace_;
  const int odds_ = 8 << chance_.below(6);  // Against a kill at each step.
  const bool has_backups_ = chance_.one_in(2);
  bool is_calm_ = true;
  bool is_at_a_dead_end_ = false;  // The last command has told its user to start a new job.
  FakeProject project_{
      chance_,
      {.is_on_one_machine = chance_.one_in(2),
       .replaces_model = chance_.one_in(4),
       .model = chance_.draw(),
       .between = std::bind_front(&Story::between, this),
       .on_rename = [this](auto& path, auto& next) { historian_.publish(path, next); }}};
  Historian historian_{project_};
  std::vector<Backup> backups_;
  std::set<std::string> ever_removed_;
  int restored_ = 0;
};

}  // namespace

std::optional<std::string> run_history(std::uint64_t seed, std::ostream* trace) try {
  Story(seed, trace).play();
  return std::nullopt;
} catch (const BrokenRule& broken) {
  return broken.what();
}

}  // namespace tessel::simulator
