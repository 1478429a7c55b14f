#include "cluster/life/book.h"

#include <algorithm>
#include "base/sealed.h"

namespace tessel::life {

std::vector<Fact> Book::facts() const {
  std::vector<Fact> facts;
  // A listing may miss a file that is renamed meanwhile, which only a vote ever is.
  for (int looks = 0; looks < 2 && std::ranges::none_of(facts, &Fact::as<Voted>); ++looks) {
    facts.clear();
    for (const std::string& name : shelf_->names())
      if (std::optional<Fact> fact = parse_fact(name)) facts.push_back(std::move(*fact));
  }
  return facts;
}

JobState Book::state() const { return fold(facts(), job_); }

std::optional<JobState> Book::state_if_readable() const try {
  return state();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

JobState Book::lasting_state() const {
  std::vector<Fact> seen = facts();
  if (!seen.empty()) shelf_->sync();
  return fold(std::move(seen), job_);
}

std::optional<std::string> Book::text_of(const Fact& fact) const {
  const std::optional<std::string> text = shelf_->read(fact.name);
  return text && fact.has_checksums ? unseal(*text) : text;
}

void Book::add(Run run, const Statement& what, Durability durability, std::string_view text) const {
  shelf_->put(make_fact(run, what).name, text.empty() ? "" : seal(text), durability);
  if (durability == Durability::synced) shelf_->sync();
}

void Book::sync_and_remove(const std::vector<std::string>& names) const {
  shelf_->sync();  // Their successors.
  for (const std::string& name : names) shelf_->remove(name);
}

JobState Book::begin(Run run, std::uint64_t keeper, bool is_on_network) const {
  JobState before = state();
  add(run, Begun{before.turn + 1, keeper, is_on_network}, Durability::cached);
  if (const auto names = superseded(facts()); !names.empty()) sync_and_remove(names);
  return before;
}

void Book::vote(Run run, std::optional<Fact>& last, const protocol::Memory& memory) const {
  // A rename that fails may have taken effect, as on NFS, so no serial number is used twice.
  const std::int64_t serial = last ? ++std::get<Voted>(last->what).serial : 1;
  Fact next = make_fact(run, Voted{job_, serial, memory});
  if (!last || !shelf_->rename(last->name, next.name))
    shelf_->put(next.name, "", Durability::synced);
  last = std::move(next);
  shelf_->sync();  // The vote.
}

void Book::note_save(const protocol::Unheard& news) const {
  std::vector<Fact> all = facts();
  all.push_back(make_fact(fold(all, job_).run, Saved{job_, news}));
  shelf_->put(all.back().name, "", Durability::synced);
  std::vector<std::string> names = superseded(all);
  std::erase(names, all.back().name);
  sync_and_remove(names);
}

void Book::make_lasting(const protocol::Witness& saved, const protocol::Witness& known) const {
  if (saved.iteration > known.iteration) return note_save({saved});
  shelf_->sync();  // Its writer may not have got so far.
}

void Book::dismiss(const protocol::Outcome& outcome, std::uint32_t nonce,
                   std::string_view text) const {
  // What no client has recorded, the next one learns from here.
  add(state().run,
      Dismissed{job_, nonce, outcome.stopped && !outcome.heard, outcome.saved, outcome.epoch,
                outcome.ceiling},
      outcome.heard ? Durability::cached : Durability::synced, text);
}

void Book::close() const {
  const JobState now = state();
  add(now.run, Closed{now.closings + 1}, Durability::cached);
}

std::int64_t Book::ask(Wish wish) const {
  const JobState now = state();
  add(now.run, Asked{now.last_asked + 1, wish}, Durability::cached);
  return now.last_asked + 1;
}

bool Book::publish(const std::function<void(const std::string&)>& publish) const {
  const JobState now = state();
  if (!now.finish || now.outputs != JobState::Outputs::waiting) return false;
  shelf_->sync();  // An output may replace an input, and then there is no going back.
  publish(text_of(*now.finish).value_or(""));
  add(now.run, Published{now.finish->as<Finished>()->turn}, Durability::synced);
  return true;
}

void Book::abandon_outputs() const {
  if (const JobState now = state(); now.finish && now.outputs == JobState::Outputs::waiting)
    add(now.run, Abandoned{now.finish->as<Finished>()->turn}, Durability::synced);
}

void Book::forget_tuning() const {
  std::vector<std::string> names;
  for (const Fact& fact : facts())
    if (fact.as<Tuned>() || fact.as<Lasting>() || fact.as<Trip>() || fact.as<Repeated>())
      names.push_back(fact.name);
  for (const std::string& name : names) shelf_->remove(name);
  if (!names.empty()) sync();
}

}  // namespace tessel::life
