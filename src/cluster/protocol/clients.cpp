#include "cluster/protocol/clients.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Clients::attach(const Peer& client, const Attach& attach) {
  silences_[client] = 0;
  expects_one_ = false;
  messenger_.send(client, Attached{attach.serial});
  for (Event& event : std::exchange(untold_, {})) {
    bool overtaken =
        event.kind == Event::Kind::resumed && event.iteration < attach.witnessed.iteration;
    if (!overtaken) messenger_.send(client, std::move(event));
  }
  messenger_.send(client, Event{.kind = Event::Kind::saved, .iteration = saved(), .saved = saved_});
  saved_.include(attach.witnessed);
  forget_lines(attach.logged_lines);
  if (first_line_ > attach.logged_lines)
    messenger_.send(client, PrintedLines{first_line_});  // Shows the gap.
  send_lines(client, 0);
}

void Clients::hear(const Peer& client, const Logged& logged) {
  silences_[client] = 0;
  forget_lines(logged.lines);
}

void Clients::tick() {
  for (auto& [client, silence] : silences_) ++silence;
  expects_one_ |=
      std::erase_if(silences_, [](auto& one) { return one.second >= ticks::silence; }) > 0;
}

void Clients::tell(Event event) {
  constexpr std::size_t kMostUntold = 200;
  event.saved = saved_;
  if (!empty()) return broadcast(event);
  if (event.kind == Event::Kind::saved || event.kind == Event::Kind::paused)
    return;  // The state at attaching says these.
  untold_.push_back(std::move(event));
  if (untold_.size() > kMostUntold) untold_.pop_front();
}

void Clients::tell_saved(const Witness& saved) {
  saved_.include(saved);
  tell({Event::Kind::saved, saved.iteration});
}

void Clients::print(PrintedLines lines) {
  std::int64_t next = first_line_ + std::ssize(lines_);
  // Rank 0 leaves out only lines that it has heard are in the log.
  if (lines.first > next) forget_lines(next = lines.first);
  std::size_t before = lines_.size();
  for (std::size_t i = next - lines.first; i < lines.lines.size(); ++i) {
    lines_.push_back(std::move(lines.lines[i]));
  }
  for (const auto& [client, silence] : silences_) send_lines(client, before);
}

void Clients::broadcast(const Message& message) {
  for (const auto& [client, silence] : silences_) messenger_.send(client, message);
}

void Clients::forget_lines(std::int64_t logged) {
  logged_ = std::max(logged_, logged);
  lines_.erase(lines_.begin(),
               lines_.begin() + std::min(logged_ - first_line_, std::ssize(lines_)));
  first_line_ = logged_;
}

void Clients::send_lines(const Peer& client, std::size_t from) {
  constexpr std::size_t kBatchBytes = 1 << 20;
  while (from < lines_.size()) {
    PrintedLines batch{first_line_ + static_cast<std::int64_t>(from)};
    for (std::size_t bytes = 0; from < lines_.size() && bytes < kBatchBytes; ++from) {
      batch.lines.push_back(lines_[from]);
      bytes += sizeof(std::string) + lines_[from].size();
    }
    messenger_.send(client, std::move(batch));
  }
}

}  // namespace tessel::protocol
