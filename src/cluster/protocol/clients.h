#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A coordinator's clients, and the news and printed lines that are waiting for them.
///
/// Nothing here needs to outlive the coordinator: lines that are not yet in the job's log are also
/// in the checkpoint, and rank 0 prints them again in the next epoch.
class Clients {
 public:
  explicit Clients(Messenger& messenger) : messenger_(messenger) {}

  void attach(const Peer& client, const Attach& attach);
  /// False if it was not attached.
  bool detach(const Peer& client) { return silences_.erase(client) > 0; }
  bool has(const Peer& client) const { return silences_.contains(client); }
  bool empty() const { return silences_.empty(); }
  /// The last client to leave went silent, and did not close its connection.
  bool expects_one() const { return expects_one_; }
  void hear(const Peer& client, const Logged& logged);
  void tick();

  void tell(Event event);
  void tell_saved(const Witness& saved);
  void print(PrintedLines lines);
  void broadcast(const Message& message);

  /// The latest iteration that any client has been told is saved, or will be.
  std::int64_t saved() const { return saved_.iteration; }
  const Witness& witnessed() const { return saved_; }
  /// The user has allowed the job to start from this iteration. If that is later than the last
  /// save, it was found on some disk, and is not saved yet.
  void rewind(std::int64_t iteration) { saved_.iteration = std::min(saved_.iteration, iteration); }
  std::int64_t logged_lines() const { return logged_; }
  std::int64_t printed_lines() const { return first_line_ + std::ssize(lines_); }

 private:
  void forget_lines(std::int64_t logged);
  void send_lines(const Peer& client, std::size_t from);

  Messenger& messenger_;
  std::map<Peer, int> silences_;
  std::deque<Event> untold_;
  std::deque<std::string> lines_;
  std::int64_t first_line_ = 0, logged_ = 0;
  Witness saved_;
  bool expects_one_ = false;
};

}  // namespace tessel::protocol
