#include "cluster/life/job_state.h"

#include <algorithm>
#include <tuple>

#include "base/overloaded.h"

namespace tessel::life {
namespace {

/// The kinds that belong to one keeper.
template <class Kind>
concept OfATurn = requires(Kind one) {
  one.turn;
};

/// Which of two facts of one kind is the later.
std::pair<std::int64_t, std::int64_t> age_of(const Fact& fact) {
  using Age = std::pair<std::int64_t, std::int64_t>;
  return std::visit(
      Overloaded{[](const OfATurn auto& one) { return Age(one.turn, 0); },
                 [&](const Voted& one) { return Age(fact.run, one.serial); },
                 [&](const Asked& one) { return Age(fact.run, one.serial); },
                 [&](const Stays& one) { return Age(fact.run, one.serial); },
                 [](const Closed& one) { return Age(one.count, 0); },
                 [](const Recalled& one) { return Age(one.list, 0); },
                 [](const Tuned& one) { return Age(one.number, one.revision); },
                 [](const Saved& one) { return Age(one.news.saved.generation, 0); },
                 [](const Dismissed& one) { return Age(one.saved.generation, one.epoch.number); },
                 [&](const auto&) { return Age(fact.run, 0); }},
      fact.what);
}

void count_runs(JobState& state, const Fact& fact) {
  Run& latest = fact.as<StopAsked>() ? state.stopped_run : state.run;
  latest = std::max(latest, fact.run);
  match(
      fact.what, [&](const OfATurn auto& one) { state.turn = std::max(state.turn, one.turn); },
      [](const auto&) {});
}

/// Facts come in the order of `Statement`'s kinds, and within a kind the latest last.
void add(JobState& state, const Fact& fact, JobId job) {
  using enum JobState::Outputs;
  const Turn finished_in = state.finish ? state.finish->as<Finished>()->turn : -1;
  match(
      fact.what,
      [&](const Begun& begun) {
        if (fact.run == state.run) state.keepers.insert(begun.keeper);
        state.is_on_network = begun.is_on_network;
        state.keeper = begun.keeper;
      },
      [&](const Voted& voted) {
        if (voted.job != job) return;
        state.vote = fact;
        state.has_whole_vote = true;
        state.memory = voted.memory;
      },
      [&](const Ended& ended) {
        if (ended.turn == state.turn) state.end = fact;
      },
      [&](const Finished& finished) {
        if (finished.turn == state.turn && !state.end) state.end = fact;
        state.finish = fact;
        state.outputs = finished.has_list ? waiting : in_place;
      },
      [&](const Published& published) {
        if (published.turn == finished_in) state.outputs = in_place;
      },
      [&](const Abandoned& lost) {
        if (lost.turn == finished_in && state.outputs == waiting) state.outputs = abandoned;
      },
      [&](const Reopened& reopened) {
        if (reopened.turn <= finished_in) return;
        state.finish.reset();
        state.outputs = in_place;
      },
      [&](const Stays& stays) {
        if (fact.run == state.run) state.last_answered = stays.serial;
      },
      [&](const Asked& asked) {
        if (fact.run != state.run) return;
        state.asked.push_back(asked);
        state.last_asked = asked.serial;
      },
      [&](const Lasting& lasting) { state.lasting = lasting; },
      [&](const Trip& trip) { state.trip = trip; },
      [&](const Repeated& repeated) { state.repeated = repeated; },
      [&](const Recalled& recalled) {
        state.list_of_changes = state.last_list_begun = recalled.list;
      },
      [&](const Tuned& tuned) {
        state.last_list_begun = std::max(state.last_list_begun, tuned.list());
        if (tuned.list() == state.list_of_changes)
          state.tunings.insert_or_assign(tuned.number, fact);
      },
      [&](const Closed& closed) { state.closings = closed.count; },
      [&](const Saved& saved) {
        if (saved.job == job) state.notes.include(saved.news);
      },
      [&](const Dismissed& dismissed) {
        if (dismissed.job == job) state.dismissals.push_back(fact);
      },
      [&](const Unanswered& word) {
        if (word.job == job) state.last_words.push_back(fact);
      },
      [&](const Garbled& garbled) {
        state.has_damaged_change |= garbled.was_change;
        if (!garbled.was_vote || (state.vote && state.vote->run > fact.run)) return;
        state.has_whole_vote = false;
        state.memory.ceiling.reset();  // It may have accepted an epoch.
      },
      [](const StopAsked&) {});
}

bool includes(protocol::Unheard whole, const protocol::Unheard& part) {
  const protocol::Unheard before = whole;
  whole.include(part);
  return whole == before;
}

bool knows_of(protocol::Memory memory, const Dismissed& dismissed) {
  const protocol::Memory before = memory;
  memory.note_end(dismissed.outcome());
  return memory == before;
}

bool supersedes(const Fact& later, const Fact& fact) {
  const bool is_next = later.what.index() == fact.what.index() && age_of(later) > age_of(fact);
  const bool is_next_run = later.as<Begun>() && later.run > fact.run;
  const Voted* const next_vote = later.run > fact.run ? later.as<Voted>() : nullptr;
  const auto undoes_finish = [&] {
    return (later.as<Finished>() || later.as<Reopened>()) && age_of(later) > age_of(fact);
  };
  return std::visit(
      Overloaded{[&](const Ended&) { return later.as<Begun>() && age_of(later) > age_of(fact); },
                 [&](const Begun&) { return is_next_run; },
                 [&](const Finished&) { return undoes_finish(); },
                 [&](const Published&) { return undoes_finish(); },
                 [&](const Abandoned&) { return undoes_finish(); },
                 [&](const Stays&) { return is_next || is_next_run; },
                 [&](const StopAsked&) { return is_next || is_next_run; },
                 [&](const Asked& one) {
                   return is_next_run || (is_next && later.as<Asked>()->wish == one.wish);
                 },
                 [&](const Saved& one) {
                   if (next_vote) return next_vote->job != one.job;
                   const Saved* other = later.as<Saved>();
                   if (!other || other->job != one.job) return false;
                   if (other->news == one.news) return later.run > fact.run;
                   return includes(other->news, one.news) && !includes(one.news, other->news);
                 },
                 [&](const Dismissed& one) {
                   return next_vote &&
                          (next_vote->job != one.job || knows_of(next_vote->memory, one));
                 },
                 [&](const Tuned& one) {
                   if (const auto* recalled = later.as<Recalled>())
                     return recalled->list > one.list();
                   const auto* next = later.as<Tuned>();
                   return is_next && next->number == one.number && next->list() == one.list();
                 },
                 [&](const Unanswered&) { return is_next_run; },
                 [&](const Garbled& one) {
                   if (one.was_change) return false;
                   return one.was_vote ? next_vote != nullptr && fact.run > 0 : is_next_run;
                 },
                 [&](const auto&) { return is_next; }},
      fact.what);
}

}  // namespace

Run JobState::run_to_keep(bool takes_over) const {
  return takes_over && run > 0 ? run : std::max(run, stopped_run) + 1;
}

bool JobState::may_take_over() const { return !end || !end->as<Ended>(); }

Run JobState::run_to_stop(std::optional<Run> locked) const {
  return std::max(run, locked.value_or(0));
}

bool JobState::is_superseded(const Begun& begun) const {
  return turn > begun.turn ||
         (turn == begun.turn && keeper != begun.keeper && keepers.contains(keeper));
}

bool JobState::is_stop_asked(Run of) const { return stopped_run >= of; }

bool JobState::is_finished() const { return finish && outputs == Outputs::in_place; }

protocol::Witness JobState::last_save() const {
  protocol::Witness saved = memory.witnessed;
  saved.include(memory.shown);
  return saved;
}

std::int64_t JobState::changes_made() const {
  return std::ranges::count_if(tunings, [](const auto& one) {
    return std::get<Tuned>(one.second.what).applied.has_value();
  });
}

JobState fold(std::vector<Fact> facts, JobId job) {
  std::ranges::sort(facts, {}, [](const Fact& fact) {
    return std::tuple(fact.what.index(), age_of(fact), std::string_view(fact.name));
  });
  JobState state;
  for (const Fact& fact : facts) count_runs(state, fact);
  for (const Fact& fact : facts) add(state, fact, job);
  for (const Fact& fact : state.dismissals) state.memory.note_end(fact.as<Dismissed>()->outcome());
  state.has_unheard_stop = std::ranges::any_of(state.dismissals, [&](const Fact& fact) {
    const Dismissed& one = *fact.as<Dismissed>();
    return fact.run == state.run && one.is_unheard_stop && !state.memory.is_past(one.outcome());
  });
  state.memory.shown = {};
  state.memory.include(state.notes);
  return state;
}

std::vector<std::string> superseded(const std::vector<Fact>& facts) {
  std::vector<std::string> names;
  for (const Fact& fact : facts) {
    if (std::ranges::any_of(facts, [&](const Fact& later) { return supersedes(later, fact); }))
      names.push_back(fact.name);
  }
  return names;
}

}  // namespace tessel::life
