#include "cluster/protocol/clients.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/job/inputs.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Clients::attach(const Peer& client, const Attach& attach) {
  silences_[client] = 0;
  messenger_.send(client, Attached{attach.serial});
  auto& [life, told] = told_[client];
  if (std::exchange(life, attach.reception.life) != attach.reception.life) told.clear();
  std::ranges::copy(std::exchange(untold_, {}), std::back_inserter(told));
  for (const Event& event : told) {
    const Witness& known = attach.memory.witnessed;
    const bool overtaken =
        event.kind == Event::Kind::resumed &&
        (event.iteration < known.iteration || event.saved.generation < known.generation);
    if (!overtaken) messenger_.send(client, event);
  }
  messenger_.send(client, Event{.kind = Event::Kind::saved, .iteration = saved(), .saved = saved_});
  forget_lines(attach.logged_lines);
  if (!changes_.empty()) messenger_.send(client, PrintedLines{.changes = changes_});
  if (!inputs_.empty() || !outputs_.empty())
    messenger_.send(client, PrintedLines{.inputs = inputs_, .outputs = outputs(), .held = held_});
  if (first_line_ > attach.logged_lines)
    messenger_.send(client, PrintedLines{first_line_});  // Shows the gap.
  send_lines(client, first_line_, printed_lines());
}

void Clients::hear(const Peer& client, const Logged& logged) {
  silences_[client] = 0;
  forget_lines(logged.lines);
}

void Clients::tick(int patience) {
  for (auto& [client, silence] : silences_) ++silence;
  std::erase_if(silences_, [&](auto& one) { return one.second >= patience; });
}

void Clients::tell(Event event) {
  constexpr std::size_t kMostKept = 200;
  event.saved = saved_;
  // The state at attaching says these.
  if (event.kind == Event::Kind::saved || event.kind == Event::Kind::paused)
    return broadcast(event);
  event.serial = ++last_serial_;
  broadcast(event);
  const auto keep = [&](std::deque<Event>& events) {
    events.push_back(event);
    if (events.size() <= kMostKept) return;
    // Each of thousands of machines may bring a notice, which must not push out a failure.
    const auto notice = std::ranges::find(events, Event::Kind::notice, &Event::kind);
    const bool is_an_earlier_one = notice < events.end() - 1;
    events.erase(is_an_earlier_one ? notice : events.begin());
  };
  if (empty()) keep(untold_);
  for (const auto& [client, silence] : silences_) keep(told_[client].events);
}

void Clients::tell_saved(const Witness& saved) {
  saved_.include(saved);
  tell({Event::Kind::saved, saved.iteration});
}

void Clients::note_held(const job::HeldWrites& held) {
  coming_held_ = held;
  tell_held();
}

void Clients::note_released(job::Point point) {
  released_ = point;
  tell_held();
}

void Clients::tell_held() {
  if (!coming_held_ || coming_held_->point != released_) return;
  held_ = std::exchange(coming_held_, std::nullopt);
  broadcast(PrintedLines{.held = held_});
}

void Clients::print(PrintedLines lines) {
  for (const job::Output& output : lines.outputs) outputs_[output.series] = output;
  std::erase_if(lines.inputs, [&](const job::Input& input) {
    return !input_hashes_.emplace(input.name(), input.hash).second;
  });
  inputs_.insert(inputs_.end(), lines.inputs.begin(), lines.inputs.end());
  if (!lines.inputs.empty() || !lines.outputs.empty()) {
    auto news = PrintedLines{.inputs = lines.inputs, .outputs = lines.outputs};
    news.changes = changes_;
    broadcast(news);
  }

  // Rank 0 leaves out only lines that it has heard are in the log.
  if (lines.first > printed_lines()) {
    lines_.clear();
    bytes_ = 0;
    first_line_ = lines.first;
    logged_ = std::max(logged_, first_line_);
    broadcast(PrintedLines{first_line_});  // Shows the gap to a client with an old log.
  }
  forget_contradicted(lines);
  for (std::size_t i = printed_lines() - lines.first; i < lines.lines.size(); ++i)
    bytes_ += kept_bytes(lines_.emplace_back(std::move(lines.lines[i])));
  for (const auto& [client, silence] : silences_)
    send_lines(client, lines.first, lines.first + std::ssize(lines.lines));
}

/// A replay repeats every line, unless one was printed from a flipped bit. The replay is right.
void Clients::forget_contradicted(const PrintedLines& replayed) {
  const std::int64_t end = std::min(printed_lines(), replayed.first + std::ssize(replayed.lines));
  for (std::int64_t number = std::max(first_line_, replayed.first); number < end; ++number) {
    if (replayed.lines[number - replayed.first] != lines_[number - first_line_])
      return keep_only(number);
  }
}

void Clients::keep_only(std::int64_t lines) {
  for (; !lines_.empty() && printed_lines() > lines; lines_.pop_back())
    bytes_ -= kept_bytes(lines_.back());
}

PrintedLines Clients::kept_lines() const {
  PrintedLines lines{first_line_, {lines_.begin(), lines_.end()}, inputs_, outputs()};
  lines.changes = changes_;
  return lines;
}

void Clients::tell_changes(const job::Changes& changes) {
  if (std::exchange(changes_, changes) != changes) broadcast(PrintedLines{.changes = changes});
}

void Clients::note_applied(const job::Changes& workers) {
  if (workers.empty()) return;
  job::Changes changes = changes_;
  for (std::size_t i = 0; i < std::min(workers.size(), changes.size()); ++i) {
    job::Change& own = changes[i];
    if (!own.applied && own.values == workers[i].values && own.place == workers[i].place)
      own.applied = workers[i].applied;
  }
  tell_changes(changes);
}

void Clients::forget_beyond(const job::Place& place) {
  keep_only(place.lines);
  std::erase_if(outputs_,
                [&](const auto& one) { return one.second.iteration >= place.iterations; });
}

job::Place Clients::frontier() const {
  job::Place place{0, std::max(printed_lines(), logged_)};
  for (const auto& [series, output] : outputs_)
    place.iterations = std::max(place.iterations, output.iteration + 1);
  return place;
}

std::vector<job::Output> Clients::outputs() const {
  std::vector<job::Output> known;
  for (const auto& [series, output] : outputs_) known.push_back(output);
  return known;
}

void Clients::broadcast(const Message& message) {
  for (const auto& [client, silence] : silences_) messenger_.send(client, message);
}

void Clients::forget_lines(std::int64_t logged) {
  logged_ = std::max(logged_, logged);
  for (; bytes_ > kKeptLogBytes && first_line_ < logged_; ++first_line_) {
    bytes_ -= kept_bytes(lines_.front());
    lines_.pop_front();
  }
}

void Clients::send_lines(const Peer& client, std::int64_t first, std::int64_t end) {
  constexpr std::size_t kBatchBytes = 1 << 20;
  std::size_t from = std::max<std::int64_t>(first - first_line_, 0);
  const std::size_t to = std::max<std::int64_t>(end - first_line_, 0);
  while (from < to) {
    PrintedLines batch{.first = first_line_ + static_cast<std::int64_t>(from),
                       .inputs_told = inputs_.size()};
    batch.changes = changes_;  // Their own message may have been lost.
    for (std::size_t bytes = 0; from < to && bytes < kBatchBytes; ++from) {
      batch.lines.push_back(lines_[from]);
      bytes += sizeof(std::string) + lines_[from].size();
    }
    messenger_.send(client, std::move(batch));
  }
}

}  // namespace tessel::protocol
