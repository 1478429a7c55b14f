#include "cluster/life/changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/encoding.h"
#include "cluster/life/refusal.h"

namespace tessel::life {
namespace {

std::optional<job::Changes> read_changes(const Book& book) {
  job::Changes changes;
  const JobState state = book.state();
  if (state.has_damaged_change) return std::nullopt;
  for (const auto& [number, fact] : state.tunings) {
    const Tuned& tuned = *fact.as<Tuned>();
    auto values = encoding::decode<Values>(book.text_of(fact).value_or(""));
    if (!values || number != std::ssize(changes)) return std::nullopt;
    changes.push_back({std::move(*values), tuned.is_placed, tuned.place, tuned.applied});
  }
  return changes;
}

}  // namespace

job::Changes changes_in(const Book& book) {
  // A keeper that begins may remove an old revision between the listing and the reading.
  for (int tries = 0; tries < 2; ++tries)
    if (auto changes = read_changes(book)) return std::move(*changes);
  throw Refusal(
      "the record of the changes to the job's tunables, in the folder job.facts of its directory, "
      "is damaged. Put it back, or start afresh with another --job");
}

bool has_unapplied_change(const Book& book) {
  return std::ranges::any_of(changes_in(book),
                             [](const job::Change& change) { return !change.applied; });
}

void record_change(const Book& book, std::size_t number, const job::Change& change) {
  const JobState state = book.state();
  Tuned tuned{std::int64_t(number), state.list_of_changes * Tuned::kRevisionsPerList,
              change.is_placed, change.place, change.applied};
  if (const auto last = state.tunings.find(tuned.number); last != state.tunings.end())
    tuned.revision = last->second.as<Tuned>()->revision + 1;
  book.add(state.run, tuned, Durability::synced, encoding::encode(change.values));
}

Values latest_values(Values first, std::span<const job::Change> changes) {
  for (const job::Change& change : changes)
    for (const auto& [name, value] : change.values) first[name] = value;
  return first;
}

Values new_values(Values values, const Values& known) {
  std::erase_if(values, [&](const auto& one) {
    return known.contains(one.first) && known.at(one.first) == one.second;
  });
  return values;
}

Values ask_for(const Book& book, const Values& first, const Values& values) {
  const job::Changes changes = changes_in(book);
  Values asked = new_values(values, latest_values(first, changes));
  if (!asked.empty()) record_change(book, changes.size(), {asked});
  return asked;
}

job::Changes recall_changes(const Book& book, const Values& first, const Values& values,
                            job::Changes made) {
  const job::Changes own = changes_in(book);
  const std::size_t alike = job::count_alike(own, made);
  const std::size_t held = made.size();
  job::Changes all = std::move(made);
  for (std::size_t i = 0; i < held; ++i) all[i].applied = i < alike ? own[i].applied : std::nullopt;
  for (std::size_t i = alike; i < own.size(); ++i)
    if (i >= held || own[i].values != all[i].values) all.push_back({own[i].values});
  // The command found these in force already, and so did not ask for them.
  Values unasked = values;
  for (const job::Change& change : std::span(all).subspan(held))
    std::erase_if(unasked, [&](const auto& one) { return change.values.contains(one.first); });
  unasked = new_values(unasked, latest_values(first, all));
  if (!unasked.empty()) all.push_back({unasked});
  const JobState state = book.state();
  const std::int64_t list = state.last_list_begun + 1;
  for (std::size_t i = 0; i < all.size(); ++i) {
    const job::Change& change = all[i];
    const Tuned tuned{std::int64_t(i), list * Tuned::kRevisionsPerList, change.is_placed,
                      change.place, change.applied};
    book.add(state.run, tuned, Durability::synced, encoding::encode(change.values));
  }
  book.add(state.run, Recalled{list}, Durability::synced);
  return all;
}

job::Changes place_changes(const Book& book, const job::Place& place) {
  job::Changes changes = changes_in(book);
  for (std::size_t i = 0; i < changes.size(); ++i) {
    if (std::exchange(changes[i].is_placed, true)) continue;
    changes[i].place = place;
    record_change(book, i, changes[i]);
  }
  return changes;
}

std::string describe_values(const Values& values) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : values) parts.push_back(fmt::format("`{}` = {}", name, value));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace tessel::life
