#include "cluster/life/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/location.h"
#include "cluster/life/refusal.h"

namespace tessel::life {
namespace {

/// That of a job that has finished, even if it is computing a lost output again.
std::optional<Finished> end_of_history(const JobState& facts) {
  if (facts.finish) return *facts.finish->as<Finished>();
  const std::optional<Repeated>& repeated = facts.repeated;
  if (!repeated || !facts.lasting || repeated->turn != facts.lasting->turn ||
      repeated->changes != facts.changes_made())
    return std::nullopt;
  return Finished{repeated->turn, repeated->iterations};
}

[[noreturn]] void refuse_change(const std::string& reason) {
  throw Refusal(reason + ". Nothing is changed. Start a new job with another --job");
}

[[noreturn]] void refuse_for_want_of(const std::vector<std::string>& names) {
  throw MissingResults(
      fmt::format("the job has finished, and cannot make again what is now missing or changed: {}. "
                  "To compute that, start a new job with another --job",
                  files::name_several(names)));
}

class TakingUp {
 public:
  TakingUp(const Book& book, Records& records, const Command& command)
      : book_(book),
        records_(records),
        command_(command),
        facts_(book.lasting_state()),
        finished_(end_of_history(facts_)),
        first_(records.first_values()) {
    job::Changes changes = changes_in(book);
    asked_ = new_values(command.values, latest_values(first_, changes));
    std::erase_if(changes, [](const job::Change& change) { return change.applied.has_value(); });
    coming_ = latest_values(asked_, changes);
  }

  Course run() {
    if (finished_)
      require_open_loops();
    else
      require_save_between_trips();
    const Course course = facts_.finish ? reopen(*finished_) : resume();
    if (const Values asked = ask_for(book_, first_, command_.values); !asked.empty())
      records_.say("changing to " + describe_values(asked));
    if (!coming_.empty()) take_end_back();
    return course;
  }

 private:
  Turn last_turn() const { return finished_ ? finished_->turn : facts_.turn; }

  job::LastTrip last_trip() const {
    return facts_.trip && facts_.trip->turn == last_turn() ? facts_.trip->last : job::LastTrip{};
  }

  /// A new limit for a loop that is over would be taken, and change nothing.
  void require_open_loops() const {
    const auto is_coming = [&](const std::string& name) { return coming_.contains(name); };
    for (const auto& [name, limit] : command_.limits) {
      const std::set<std::string>& openers =
          last_trip().has_left_loop ? limit.reopened_after_break_by : limit.reopened_by;
      if (asked_.contains(name) && std::ranges::none_of(openers, is_coming))
        refuse_change(fmt::format(
            "the job has finished, and the loop that `{}` ends cannot be entered again", name));
    }
  }

  /// A change would wait for the end of the trip that fails. But if the user has mended an input
  /// too, that trip may now end.
  void require_save_between_trips() const {
    if (!last_trip().saved_since) return;
    for (const auto& [name, value] : asked_)
      if (command_.tunables_in_trips.contains(name) && records_.has_all_inputs())
        refuse_change(fmt::format(
            "the job's last save is inside the trip that failed, where `{}` cannot change", name));
  }

  Course resume() {
    records_.require_inputs(Course::resume);
    return Course::resume;
  }

  /// A job whose results all stand computes nothing unless it is changed.
  Course reopen(const Finished& end) {
    const bool has_change = !coming_.empty();
    const bool has_just_ended = records_.publish_the_rest();
    const Results results = records_.results(has_just_ended && !has_change);
    const bool has_log = has_change || records_.has_whole_log();  // A change has shortened it.
    if (!has_change && has_log && results.missing.empty()) {
      records_.require_inputs(Course::show_log);
      return Course::show_log;
    }
    const std::optional<LastSave> save = records_.last_save();
    if (!save && !asked_.empty())
      refuse_change("the job has finished, and its last save is gone, so it cannot go on");
    if (!has_log && (!save || save->point > 0)) refuse_for_want_of({"its log"});
    std::vector<job::Output> standing = standing_writes(results, save);
    // The workers would notice too, but by then the job would no longer count as finished.
    records_.require_inputs(Course::repeat_end);
    // A change follows the last iteration, and so comes before what the end wrote.
    for (job::Output& write : standing)
      write.iteration = std::min(write.iteration, end.iterations - 1);
    if (!has_change)
      book_.add(facts_.run, Repeated{end.turn, end.iterations, facts_.changes_made()},
                Durability::synced);
    records_.reopen(standing);
    return Course::repeat_end;
  }

  /// All but the missing ones that a run from the `save` will write again. Any other missing one is
  /// refused, unless it was published and the job has more to compute: its user may have moved it.
  std::vector<job::Output> standing_writes(const Results& results,
                                           const std::optional<LastSave>& save) const {
    const bool goes_on = save && !coming_.empty() && book_.state().is_finished();
    std::set<std::int64_t> repeated;
    std::vector<std::string> lost;
    for (const job::Output& write : results.missing) {
      if (save && save->can_repeat(write))
        repeated.insert(write.number);
      else if (!goes_on)
        lost.push_back(files::to_string(files::Location{write.file.path, write.dataset}));
    }
    if (!lost.empty()) refuse_for_want_of(lost);
    if (!save) refuse_for_want_of({"its last save, which a change to its tunables needs"});
    std::vector<job::Output> standing = results.all;
    std::erase_if(standing, [&](const job::Output& one) { return repeated.contains(one.number); });
    return standing;
  }

  /// If the job has ended before a change was made, its closing lines go, so that the change can
  /// fall before them.
  void take_end_back() {
    if (!facts_.lasting || facts_.lasting->turn != last_turn()) return;
    const job::Place end{finished_ ? finished_->iterations : records_.frontier().place().iterations,
                         facts_.lasting->lines};
    records_.frontier().lower(end);
    records_.shorten_log(*facts_.lasting);
    job::Changes changes = changes_in(book_);
    // Only the machines know the last save of a job that has failed. They may also be beyond the
    // first change, if this is an old copy of the directory.
    bool knows_place = finished_.has_value();
    for (std::size_t i = 0; i < changes.size(); ++i) {
      if (changes[i].applied) continue;
      changes[i].is_placed = std::exchange(knows_place, false);
      changes[i].place = end;
      record_change(book_, i, changes[i]);
    }
  }

  const Book& book_;
  Records& records_;
  const Command& command_;
  // As the command found them.
  const JobState facts_;
  const std::optional<Finished> finished_;
  const Values first_;
  Values asked_;   // The command's values that are new.
  Values coming_;  // The names of those, and of earlier changes that are yet to be made.
};

}  // namespace

Course take_up(const Book& book, Records& records, const Command& command) {
  return TakingUp(book, records, command).run();
}

job::Place beyond_all_shown(const Frontier& frontier, files::Publisher& publisher) {
  return frontier.place().after({publisher.beyond_published()});
}

}  // namespace tessel::life
