#include "runtime/members/loops.h"

#include "base/thresholds.h"
#include "runtime/members/saved_loop.h"

namespace tessel::runtime::members {

struct Loops::Parts {
  /// What lasts from one run of a loop to the next.
  struct Body {
    Body(Worker& worker, std::uint32_t body, Teams teams)
        : teams(teams), runner(worker, body, teams) {}

    Teams teams;
    Runner runner;
    Copies copies;
    Lengths lengths;
  };

  Body& body_for(Worker& worker, const plan::Members& step) {
    const int tiles = step.tiles ? int(worker.frame.get<std::int64_t>(*step.tiles)) : 1;
    if (const auto old = bodies.find(step.body);
        old != bodies.end() && old->second.teams.tiles() != tiles)
      bodies.extract(old).mapped().runner.check_seals();
    return bodies.try_emplace(step.body, worker, step.body, Teams(tiles, worker.team.size()))
        .first->second;
  }

  std::map<std::uint32_t, Body> bodies;
  Loop::State restored;
  std::optional<Loop> loop;
};

Loops::Loops(Worker& worker) : worker_(worker), parts_(std::make_unique<Parts>()) {}

Loops::~Loops() = default;

void Loops::run_step(const plan::Members& step) {
  std::optional<Loop>& loop = parts_->loop;
  worker_.traps.settle();
  if (!loop && worker_.frame.region(step.range, 1).size() > 0) {
    Parts::Body& body = parts_->body_for(worker_, step);
    loop.emplace(worker_, step, body.runner, body.lengths,
                 gather_terms(worker_, step, body.teams, body.copies),
                 std::exchange(parts_->restored, {}));
  }
  const Loop::Stop stop = loop ? loop->run_on() : Loop::Stop::end;
  const bool goes_on = stop != Loop::Stop::end;
  is_at_interim_ = stop == Loop::Stop::interim;
  worker_.frame.set(step.done, !goes_on);
  std::int64_t& began = worker_.progress.members_began;
  if (goes_on) {
    if (began == 0) began = worker_.progress.moment;
    return;
  }
  began = 0;
  loop.reset();
  if (step.repeats && !forgets_all()) return;
  if (const auto body = parts_->bodies.extract(step.body)) body.mapped().runner.check_seals();
}

void Loops::check_seals() {
  for (auto& [number, body] : parts_->bodies) body.runner.check_seals();
}

std::optional<std::string> Loops::check_lent_seals() {
  for (auto& [number, body] : parts_->bodies)
    if (auto damaged = body.runner.lent_seals().check(worker_.threads)) return damaged;
  return std::nullopt;
}

std::int64_t Loops::leeway() const { return parts_->loop ? parts_->loop->leeway() : 0; }

void Loops::add_to(job::Snapshot& snapshot) {
  if (!parts_->loop) return;
  add_loop(snapshot, worker_, *parts_->loop);
  parts_->loop->note_snapshot();
}

void Loops::restore(std::span<const job::SavedImage> images, const files::Relocation& moved) {
  if (worker_.progress.members_began != 0) parts_->restored = restore_loop(worker_, images);
  for (auto& [first, waiting] : parts_->restored.waiting) relocate(waiting.report.events, moved);
}

}  // namespace tessel::runtime::members
