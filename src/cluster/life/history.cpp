#include "cluster/life/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/types/values.h"

namespace tessel::life {
namespace {

/// Those that were asked for and are yet to be made, and the command's new ones.
Values coming_values(const Values& first, const job::Changes& changes, const Command& command) {
  job::Changes unapplied = changes;
  std::erase_if(unapplied, [](const job::Change& change) { return change.applied.has_value(); });
  unapplied.push_back({new_values(command.values, latest_values(first, changes))});
  return latest_values({}, unapplied);
}

/// Makes each of these the job's first value, and the only one that its changes give. The changes
/// must then be made again. It may be repeated after a crash.
void hold_from_the_start(const Book& book, Records& records, const Values& held) {
  job::Changes changes = changes_in(book);
  for (std::size_t i = 0; i < changes.size(); ++i) {
    job::Change& change = changes[i];
    change.applied.reset();
    for (auto& [name, value] : change.values)
      if (held.contains(name)) value = held.at(name);
    // One that has only those changes nothing now, and must not hold the next one back.
    if (std::ranges::includes(held, change.values))
      change.place = i > 0 ? changes[i - 1].place : job::Place{};
  }
  // In this order a crash leaves no change made that follows one which is not.
  for (std::size_t i = changes.size(); i-- > 0;) record_change(book, i, changes[i]);
  const job::Change all{held};
  records.set_first_values(latest_values(records.first_values(), {&all, 1}));
}

/// That of a job that has finished, even if it is computing a lost output again.
std::optional<Finished> end_of_history(const JobState& facts) {
  if (facts.finish) return *facts.finish->as<Finished>();
  const std::optional<Repeated>& repeated = facts.repeated;
  if (!repeated || !facts.lasting || repeated->turn != facts.lasting->turn ||
      repeated->changes != facts.changes_made())
    return std::nullopt;
  return Finished{repeated->turn, repeated->iterations};
}

class TakingUp {
 public:
  TakingUp(const Book& book, Records& records, const Command& command)
      : book_(book),
        records_(records),
        command_(command),
        facts_(book.lasting_state()),
        finished_(end_of_history(facts_)),
        first_(records.first_values()),
        changes_(changes_in(book)),
        coming_(coming_values(first_, changes_, command)) {}

  Verdict run() {
    const bool has_change = !coming_.empty();
    const std::optional<std::string> late = finished_ ? why_too_late() : why_save_is_spoilt();
    const Course course = facts_.finish && finished_ ? reopen(*finished_, late) : resume(late);
    if (course == Course::show_log) return {course};
    const std::vector<std::string> paths =
        SavedOutputs::go_back(records_.attic(), records_.destinations(), records_.published(),
                              records_.frontier(), has_change);
    if (!paths.empty())
      records_.say(fmt::format(
          "the job goes on from before what it last wrote to {}, so that is taken back as the job "
          "gets past it. What it does not write again goes to taken-back/ in its directory",
          files::name_several(paths)));
    if (const Values asked = ask_for(book_, first_, command_.values); !asked.empty())
      records_.say("changing to " + describe_values(asked));
    const bool starts_over =
        late || (has_change && command_.is_on_one_machine && !records_.has_restart_point());
    if (has_change && !is_starting_over()) take_end_back(starts_over);
    if (starts_over && !late) begin_anew(Course::from_the_start, {});
    if (starts_over) start_over();
    return {course, starts_over};
  }

 private:
  /// Whether a command that was killed had begun `start_over`.
  bool is_starting_over() const {
    return finished_ && facts_.lasting && facts_.lasting->turn > finished_->turn;
  }

  /// Why the coming values cannot just follow a finished job's last iteration, if they cannot.
  std::optional<std::string> why_too_late() const {
    if (is_starting_over()) return "its tunables have been changed";
    for (const auto& [name, value] : coming_) {
      if (has_had_throughout(name, value)) continue;
      if (is_spent(name))
        return fmt::format("the loop that `{}` ends cannot be entered again", name);
      if (command_.is_on_one_machine &&
          !is_raised_limit(command_.limits, first_, changes_, name, value))
        return fmt::format("`{}` has another value", name);
    }
    return std::nullopt;
  }

  job::LastTrip last_trip() const {
    const bool is_known =
        facts_.trip && facts_.trip->turn == (finished_ ? finished_->turn : facts_.turn);
    return is_known ? facts_.trip->last : job::LastTrip{};
  }

  /// The same for one that has failed: a change would wait for the end of the trip that fails. But
  /// if the user has mended an input too, the save may still do.
  std::optional<std::string> why_save_is_spoilt() const {
    if (!last_trip().saved_since) return std::nullopt;
    for (const auto& [name, value] : coming_)
      if (command_.tunables_in_trips.contains(name) && records_.has_all_inputs())
        return fmt::format("its last save is inside the trip that failed, where `{}` cannot change",
                           name);
    return std::nullopt;
  }

  /// Whether its loops are over, and no coming value could enter one again.
  bool is_spent(const std::string& name) const {
    const auto limit = command_.limits.find(name);
    return limit != command_.limits.end() &&
           std::ranges::none_of(last_trip().has_left_loop ? limit->second.reopened_after_break_by
                                                          : limit->second.reopened_by,
                                [&](const std::string& other) { return coming_.contains(other); });
  }

  bool has_had_throughout(const std::string& name, const std::string& value) const {
    const auto agrees = [&](const job::Change& change) {
      return !change.values.contains(name) || change.values.at(name) == value;
    };
    return first_.contains(name) && first_.at(name) == value &&
           std::ranges::all_of(changes_, agrees);
  }

  void begin_anew(Course course, const std::vector<job::Output>& standing) {
    // Only the log could tell that the end has replaced the leftovers.
    if (facts_.finish) records_.attic().clear();
    records_.reopen(course, standing);
  }

  void tell_of_new_start(const std::string& reason) {
    records_.say(fmt::format("the job {} earlier, but {}, so it runs from the start",
                             finished_ ? "finished" : "failed", reason));
  }

  Course resume(const std::optional<std::string>& late) {
    if (finished_ || !late) records_.require_inputs(Course::resume);
    if (!late) return Course::resume;
    tell_of_new_start(*late);
    begin_anew(Course::from_the_start, {});
    return Course::from_the_start;
  }

  /// A job whose results all stand computes nothing unless it is changed.
  Course reopen(const Finished& end, const std::optional<std::string>& late) {
    const bool has_change = !coming_.empty();
    const bool has_just_ended = records_.publish_the_rest();
    Results results = records_.results(has_just_ended && !has_change);
    if (!has_change && !records_.has_whole_log()) results.lost = LostOutputs::earlier;
    Course course = Course::from_the_start;
    if (results.lost == LostOutputs::none && !has_change)
      course = Course::show_log;
    else if (results.lost != LostOutputs::earlier && !late && records_.may_have_checkpoint())
      course = Course::repeat_end;
    // The workers would notice too, but by then the job would no longer count as finished.
    records_.require_inputs(course);
    if (course == Course::show_log) return course;
    if (course == Course::from_the_start) tell_of_new_start(late.value_or(records_.word_of_loss()));
    if (late) results.standing.clear();  // They are of the history that is given up.
    // The end is taken back, so no change need follow what it wrote.
    for (job::Output& write : results.standing)
      write.iteration = std::min(write.iteration, end.iterations - 1);
    if (!has_change)
      book_.add(facts_.run, Repeated{end.turn, end.iterations, facts_.changes_made()},
                Durability::synced);
    begin_anew(course, results.standing);
    return course;
  }

  /// If the job has ended before a change was made, its closing lines go, so that the change can
  /// fall before them.
  void take_end_back(bool starts_over) {
    if (!facts_.lasting || facts_.lasting->turn != (finished_ ? finished_->turn : facts_.turn))
      return;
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
      changes[i].is_placed = std::exchange(knows_place, starts_over);
      changes[i].place = end;
      record_change(book_, i, changes[i]);
    }
  }

  bool is_held_limit(const std::string& name) const {
    const auto limit = command_.limits.find(name);
    return limit != command_.limits.end() && (!limit->second.is_a_weight || coming_.contains(name));
  }

  /// Iterations are numbered otherwise once a limit has changed, so all limits hold from the start.
  /// On one machine all values do. But a job that goes back only to mend a trip repeats all before
  /// that trip as it was.
  void start_over() {
    const std::optional<std::int64_t> trip_start = last_trip().saved_since;
    if (trip_start) bring_changes_forward(book_, *trip_start);
    const Lasting nothing{facts_.turn + 1};
    book_.add(facts_.run, nothing, Durability::synced);
    records_.frontier().lower({});
    records_.shorten_log(nothing);
    Values held = trip_start ? Values() : latest_values({}, changes_in(book_));
    if (!command_.is_on_one_machine)
      std::erase_if(held, [&](const auto& one) { return !is_held_limit(one.first); });
    hold_from_the_start(book_, records_, held);
  }

  const Book& book_;
  Records& records_;
  const Command& command_;
  // As the command found them.
  const JobState facts_;
  const std::optional<Finished> finished_;
  const Values first_;
  const job::Changes changes_;
  const Values coming_;
};

}  // namespace

Results Results::of(const std::vector<job::Output>& writes, const std::vector<job::Output>& gone,
                    std::int64_t iterations) {
  using enum LostOutputs;
  Results results{job::last_writes(writes)};
  std::set<std::int64_t> numbers;
  for (const job::Output& write : gone) {
    numbers.insert(write.number);
    results.lost = std::max(results.lost, write.iteration < iterations ? earlier : last);
  }
  std::erase_if(results.standing,
                [&](const job::Output& write) { return numbers.contains(write.number); });
  return results;
}

bool is_raised_limit(const Limits& limits, const Values& first,
                     std::span<const job::Change> changes, const std::string& name,
                     const std::string& value) {
  const auto limit = limits.find(name);
  if (limit == limits.end() || !limit->second.is_plain) return false;
  const auto number = [&](const std::string& text) {
    return from_bytes<std::int64_t>(parse_value(name, Type::integer(), text).data());
  };
  std::optional<std::int64_t> old =
      first.contains(name) ? number(first.at(name)) : limit->second.preset;
  for (const job::Change& change : changes)
    if (change.applied && change.values.contains(name)) old = number(change.values.at(name));
  return old && number(value) >= *old;
}

Verdict take_up(const Book& book, Records& records, const Command& command) {
  return TakingUp(book, records, command).run();
}

job::Place beyond_all_shown(const Frontier& frontier, files::Publisher& publisher) {
  return frontier.place().after({publisher.beyond_published()});
}

void forget_history(const Book& book, Records& records) {
  const job::Changes changes = changes_in(book);
  if (changes.empty()) return;
  hold_from_the_start(book, records, latest_values({}, changes));
  book.forget_changes();
}

}  // namespace tessel::life
