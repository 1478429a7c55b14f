#pragma once

#include <list>
#include <memory>
#include <unordered_map>

#include "base/file.h"
#include "base/ids.h"
#include "comm/transport/frames.h"
#include "comm/transport/handshake.h"
#include "comm/transport/kept_links.h"
#include "comm/transport/network.h"
#include "comm/transport/options.h"

namespace tessel::transport {

/// One TCP connection for each pair of workers that talk, made by whichever speaks first. Until its
/// handshake is done, nothing is read from it but a greeting of fixed size. One that was kept from
/// an earlier epoch begins with marks instead (kept_links.h).
///
/// Connections from outside the job (*strangers*) cannot crowd out those from its workers
/// (*colleagues*). Only so many are kept that have proved nothing, the oldest making way, and a
/// colleague that was turned away calls again.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(Heap& heap, Rank rank, const Options& options);
  ~TcpNetwork() override;

  std::string address() const override { return address_; }
  void send(Rank to, Buffer message) override;
  bool progress(std::vector<Buffer>& arrived) override;
  bool is_sending() const override;
  void expect_alive(Rank rank) override;
  std::int64_t connections() const override { return peers_.size(); }
  int arm() override { return epoll_.get(); }

 private:
  /// A socket on which the next greeting is being awaited.
  struct Line {
    FileDescriptor socket;
    Greeting greeting{};
    std::size_t heard = 0;
  };
  struct Peer {
    enum class Stage { dialling, awaiting_answer, awaiting_confirmation, open, lost, kept };

    Rank rank;
    Stage stage = Stage::dialling;
    Line line;  // Has no socket between calls.
    Handshake handshake;
    FrameWriter writer;
    FrameReader reader;
    bool watches_writing = false;
    int failed_calls = 0;
    std::string loss;  // Why it is lost.
    std::uint64_t life = 0;
    /// While it is `kept`. It is vouched for once that rank is known to have the same process.
    MarkFinder finder;
    bool is_vouched_for = false;
    std::string last_read;  // As in `KeptLinks::Link`.
  };

  Peer& peer_at(Rank rank);
  void take_up(Rank rank, KeptLinks::Link link);
  void seek_mark(Peer& peer);
  void give_up_kept(Peer& peer);
  void dial(Peer& peer);
  void call_again_later(Peer& peer);
  void call_again();
  bool accept_caller();
  bool hear_caller(std::list<Line>::iterator caller);
  void serve(Peer& peer, std::uint32_t events, std::vector<Buffer>& arrived);
  void shake_hands(Peer& peer);
  void greet(Peer& peer, Handshake::Step step, Peer::Stage next);
  void read(Peer& peer, std::vector<Buffer>& arrived);
  void write(Peer& peer);
  void lose(Peer& peer, const std::string& why);
  void watch(Peer& peer, int operation, bool for_writing);
  void hang_up(Line& line);

  Heap& heap_;
  Rank rank_;
  const std::atomic<bool>* is_over_;
  KeptLinks* kept_;
  std::string secret_, address_;
  FileDescriptor listener_, epoll_, redial_timer_;
  std::list<Line> callers_;  // Those that have proved nothing, oldest first.
  std::unordered_map<int, Peer> peers_;
  std::unique_ptr<std::byte[]> scratch_;
};

}  // namespace tessel::transport
