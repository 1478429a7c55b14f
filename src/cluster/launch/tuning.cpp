#include "cluster/launch/tuning.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/log_file.h"

namespace tessel::launch {
namespace {

void shorten_log(const Ledger& ledger, const life::Lasting& lasting) {
  Frontier(ledger.folder()).lower({.lines = lasting.lines});
  const LogLength length = ledger.log_length();
  if (length.lines <= lasting.lines ||
      LogFile(ledger.folder(), length).written_bytes() < length.bytes)
    return;
  const std::string log = ledger.folder()->read(Ledger::kPrinted).value_or("");
  const LogLength shorter{lasting.lines, lasting.bytes, hash_text(log.substr(0, lasting.bytes))};
  ledger.folder()->replace(Ledger::kLogLength, shorter.text());
}

/// Nothing if one is missing or damaged.
std::optional<job::Changes> read_changes(const life::Book& book) {
  job::Changes changes;
  const life::JobState state = book.state();
  if (state.has_damaged_change) return std::nullopt;
  for (const auto& [number, fact] : state.tunings) {
    const life::Tuned& tuned = *fact.as<life::Tuned>();
    auto values = encoding::decode<Values>(book.text_of(fact).value_or(""));
    if (!values || number != std::ssize(changes)) return std::nullopt;
    changes.push_back({std::move(*values), tuned.is_placed, tuned.place, tuned.applied});
  }
  return changes;
}

}  // namespace

job::Changes changes_in(const Ledger& ledger) {
  // A keeper that begins may remove an old revision between the listing and the reading.
  for (int tries = 0; tries < 2; ++tries)
    if (auto changes = read_changes(ledger.book())) return std::move(*changes);
  throw Refusal(
      fmt::format("the record of the changes to the job's tunables, in {}/job.facts, is damaged. "
                  "Put it back, or start afresh with another --job",
                  ledger.directory().string()));
}

bool has_unapplied_change(const Ledger& ledger) {
  return std::ranges::any_of(changes_in(ledger),
                             [](const job::Change& change) { return !change.applied; });
}

void record_change(const Ledger& ledger, std::size_t number, const job::Change& change) {
  const life::JobState state = ledger.book().state();
  life::Tuned tuned{std::int64_t(number), 0, change.is_placed, change.place, change.applied};
  if (const auto last = state.tunings.find(tuned.number); last != state.tunings.end())
    tuned.revision = last->second.as<life::Tuned>()->revision + 1;
  ledger.book().add(state.run, tuned, Durability::synced, encoding::encode(change.values));
}

Values new_values(Values values, const Values& first, const job::Changes& changes) {
  Values known = first;
  for (const job::Change& change : changes)
    for (const auto& [name, value] : change.values) known[name] = value;
  std::erase_if(values, [&](const auto& one) { return known[one.first] == one.second; });
  return values;
}

Values new_values(const Request& request, const Ledger& ledger) {
  if (request.tuned.empty() || request.has_tuned) return {};
  return new_values(request.tuned, request.job.parameters, changes_in(ledger));
}

Values coming_values(const Request& request, const Ledger& ledger) {
  Values values = new_values(request, ledger);
  for (const job::Change& change : changes_in(ledger))
    if (!change.applied) values.insert(change.values.begin(), change.values.end());
  return values;
}

Values late_values(const Request& request, const Ledger& ledger) {
  Values spent = coming_values(request, ledger);
  std::erase_if(spent,
                [&](const auto& one) { return !request.spent_tunables.contains(one.first); });
  Values late = new_values(spent, request.job.parameters, {});
  for (const job::Change& change : changes_in(ledger))
    late.merge(new_values(spent, request.job.parameters, {change}));
  return late;
}

void ask_for(const Values& values, const Ledger& ledger) {
  if (!values.empty()) record_change(ledger, changes_in(ledger).size(), {values});
}

job::Changes recall_changes(const Request& request, const Ledger& ledger, job::Changes made) {
  const job::Changes own = changes_in(ledger);
  const std::size_t alike = job::count_alike(own, made), held = made.size();
  job::Changes all = std::move(made);
  for (std::size_t i = 0; i < held; ++i) all[i].applied = i < alike ? own[i].applied : std::nullopt;
  for (std::size_t i = alike; i < own.size(); ++i)
    if (i >= held || own[i].values != all[i].values) all.push_back({own[i].values});
  // The command found these in force already, and so did not ask for them.
  Values unasked = request.tuned;
  for (const job::Change& change : std::span(all).subspan(held))
    std::erase_if(unasked, [&](const auto& one) { return change.values.contains(one.first); });
  unasked = new_values(unasked, request.job.parameters, all);
  if (!unasked.empty()) all.push_back({unasked});

  // In this order a crash leaves no gap, and none is overwritten before it has its new number.
  for (std::size_t i = own.size(); i < all.size(); ++i) record_change(ledger, i, all[i]);
  for (std::size_t i = own.size(); i-- > alike;) record_change(ledger, i, all[i]);
  return all;
}

void make_room_for_changes(const Ledger& ledger, const Values& late) {
  const life::JobState state = ledger.book().state();
  if (!state.lasting || (!state.finish && state.lasting->turn != state.turn) ||
      !has_unapplied_change(ledger))
    return;
  shorten_log(ledger, late.empty() ? *state.lasting : life::Lasting{});
  job::Changes changes = changes_in(ledger);
  for (std::size_t i = 0; i < changes.size(); ++i) {
    job::Change& change = changes[i];
    if (change.applied && late.empty()) continue;
    if (!std::exchange(change.applied, std::nullopt)) {
      // Only the machines know the last save of a job that has failed.
      change.is_placed = state.finish.has_value();
      change.place = {state.finish ? state.finish->as<life::Finished>()->iterations : 0,
                      state.lasting->lines};
    }
    for (auto& [name, value] : change.values)
      if (late.contains(name)) value = late.at(name);
    // One that has only those changes nothing now, and must not hold the next one back.
    if (!late.empty() && std::ranges::includes(late, change.values))
      change.place = i > 0 ? changes[i - 1].place : job::Place{};
    record_change(ledger, i, change);
  }
}

std::string describe_values(const Values& values) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : values) parts.push_back(fmt::format("`{}` = {}", name, value));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace tessel::launch
