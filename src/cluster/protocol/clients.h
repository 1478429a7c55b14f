#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "base/job/inputs.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A coordinator's clients, and the news and printed lines that are waiting for them.
///
/// Nothing here needs to outlive the coordinator: lines that are not yet in the job's log are also
/// in the checkpoint, and rank 0 prints them again in the next epoch. So are the latest
/// of the others, up to `kKeptLogBytes`. A client is sent the lines that it has logged too, and
/// compares them with its log.
class Clients {
 public:
  /// `promised` is the node's, and so has grown since it last coordinated.
  Clients(Messenger& messenger, Epoch promised)
      : messenger_(messenger), last_serial_(std::uint64_t{promised.number} << 32) {}

  void attach(const Peer& client, const Attach& attach);
  /// False if it was not attached.
  bool detach(const Peer& client) { return silences_.erase(client) > 0; }
  bool has(const Peer& client) const { return silences_.contains(client); }
  bool empty() const { return silences_.empty(); }
  void hear(const Peer& client, const Logged& logged);
  void tick(int patience);

  void tell(Event event);
  void tell_saved(const Witness& saved);
  /// As `tell_saved`, for what is no news to a client.
  void note(const Witness& saved) { saved_.include(saved); }
  /// These two come in either order. Clients hear of the writes once both name one point.
  void note_held(const job::HeldWrites& held);
  void note_released(job::Point point);
  void print(PrintedLines lines);
  void broadcast(const Message& message);
  /// Only those of an epoch that has begun, since a client takes their places for final.
  void tell_changes(const job::Changes& changes);
  void note_applied(const job::Changes& workers);
  /// Drops the lines and writes after that place, since a change there has made them wrong.
  void forget_beyond(const job::Place& place);
  /// The earliest place that is after every line and write known here.
  job::Place frontier() const;

  /// The latest iteration that any client has been told is saved, or will be.
  std::int64_t saved() const { return saved_.iteration; }
  const Witness& witnessed() const { return saved_; }
  std::uint32_t generation() const { return saved_.generation; }
  std::int64_t logged_lines() const { return logged_; }
  std::int64_t printed_lines() const { return first_line_ + std::ssize(lines_); }
  PrintedLines kept_lines() const;

 private:
  void forget_contradicted(const PrintedLines& replayed);
  void keep_only(std::int64_t lines);
  std::vector<job::Output> outputs() const;
  void tell_held();
  void forget_lines(std::int64_t logged);
  void send_lines(const Peer& client, std::int64_t first, std::int64_t end);

  Messenger& messenger_;
  std::uint64_t last_serial_;
  /// A client that was silent or attaching may have missed its last few events.
  struct Told {
    std::string life;  // As in `Recipient`. A client's successor may have the same address.
    std::deque<Event> events;
  };
  std::map<Peer, Told> told_;
  std::map<Peer, int> silences_;
  std::deque<Event> untold_;
  std::deque<std::string> lines_;
  std::vector<job::Input> inputs_;  // Each client hears of all these before any line.
  std::set<std::pair<std::string, std::uint64_t>> input_hashes_;
  std::map<std::int64_t, job::Output> outputs_;  // The last write of each series.
  std::int64_t first_line_ = 0, logged_ = 0;
  std::size_t bytes_ = 0;  // Of `lines_`.
  Witness saved_;
  job::Point released_;
  std::optional<job::HeldWrites> coming_held_, held_;
  job::Changes changes_;
};

}  // namespace tessel::protocol
