#include "comm/transport/tcp.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/sockets.h"

namespace tessel::transport {
namespace {

using Step = Handshake::Step;

constexpr std::size_t kMostUnproved = 64, kScratchBytes = 64 << 10;
constexpr int kEventsAtOnce = 64;
/// A colleague that hangs up for ten seconds on end is not the one that was wanted.
constexpr int kMostFailedCalls = 500;
constexpr itimerspec kRedialPause{.it_value = {.tv_nsec = 20'000'000}};

/// What an event of epoll is about.
struct Subject {
  enum class Kind : std::int32_t { listener, redial_timer, caller, peer } kind;
  std::int32_t number = 0;  // A caller's descriptor, or a peer's rank.
};

void control(const FileDescriptor& epoll, int operation, const FileDescriptor& watched,
             Subject subject, std::uint32_t events = EPOLLIN) {
  epoll_event event{events, {.u64 = std::bit_cast<std::uint64_t>(subject)}};
  if (epoll_ctl(epoll.get(), operation, watched.get(), &event) != 0)
    throw_errno("cannot watch a connection");
}

bool is_passing(ssize_t count) { return count < 0 && (errno == EAGAIN || errno == EINTR); }

enum class Heard { part, whole, end };

Heard hear_greeting(auto& line) {
  const auto rest = std::as_writable_bytes(std::span(&line.greeting, 1)).subspan(line.heard);
  const ssize_t count = recv(line.socket.get(), rest.data(), rest.size(), 0);
  if (count <= 0) return is_passing(count) ? Heard::part : Heard::end;
  line.heard = (line.heard + count) % sizeof(Greeting);
  return line.heard == 0 ? Heard::whole : Heard::part;
}

int error_on(const FileDescriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

/// Of the address of a process that keeps links.
std::string ending_of(std::uint64_t life) { return fmt::format("/{:x}", life); }

[[noreturn]] void report_loss(Rank rank, const std::string& why) {
  throw LostContact(fmt::format("lost contact with worker {}: {}", rank, why), rank);
}

}  // namespace

TcpNetwork::TcpNetwork(Heap& heap, Rank rank, const Options& options)
    : heap_(heap),
      rank_(rank),
      is_over_(options.is_over),
      kept_(options.kept_links),
      secret_(options.secret),
      listener_(net::listen_on(options.host, options.ports)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      redial_timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      scratch_(new std::byte[kScratchBytes]) {
  if (!epoll_ || !redial_timer_) throw_errno("cannot use the network");
  address_ = net::Address{options.host, net::port_of(listener_)}.text();
  // The kernel holds a caller back until it speaks, so a colleague's proof is there on accepting.
  const int seconds = 30;
  setsockopt(listener_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);
  control(epoll_, EPOLL_CTL_ADD, listener_, {Subject::Kind::listener});
  control(epoll_, EPOLL_CTL_ADD, redial_timer_, {Subject::Kind::redial_timer});
  if (!kept_) return;
  address_ += ending_of(kept_->life());
  for (auto& [other, link] : kept_->take(rank, options.host)) take_up(Rank(other), std::move(link));
}

TcpNetwork::~TcpNetwork() {
  for (auto& [rank, peer] : peers_) {
    const bool is_proved = peer.stage == Peer::Stage::open || peer.stage == Peer::Stage::kept;
    if (kept_ && is_proved && peer.line.socket)
      kept_->keep(peer.rank, {std::move(peer.line.socket), peer.life, std::move(peer.last_read)});
  }
}

void TcpNetwork::take_up(Rank rank, KeptLinks::Link link) {
  const std::string mark = mark_of(secret_, rank_, rank);
  if (::send(link.socket.get(), mark.data(), mark.size(), MSG_NOSIGNAL) != std::ssize(mark)) return;
  Peer& peer = peers_[rank] = {.rank = rank,
                               .stage = Peer::Stage::kept,
                               .line = {std::move(link.socket)},
                               .life = link.life,
                               .finder = MarkFinder(mark_of(secret_, rank, rank_)),
                               .last_read = std::move(link.last_read)};
  peer.finder.skip(peer.last_read);
  if (peer.finder.is_found()) peer.stage = Peer::Stage::open;
  watch(peer, EPOLL_CTL_ADD, /*for_writing=*/false);
}

void TcpNetwork::seek_mark(Peer& peer) {
  const int socket = peer.line.socket.get();
  const ssize_t count = recv(socket, scratch_.get(), kScratchBytes, MSG_PEEK);
  if (is_passing(count)) return;
  if (count <= 0) return give_up_kept(peer);
  if (*is_over_) throw EpochOver();  // The next epoch's mark may be among these.
  const std::size_t old =
      peer.finder.skip({reinterpret_cast<char*>(scratch_.get()), std::size_t(count)});
  if (recv(socket, scratch_.get(), old, 0) != ssize_t(old)) return give_up_kept(peer);
  peer.last_read.clear();
  if (!peer.finder.is_found()) return;
  peer.stage = Peer::Stage::open;
  write(peer);
}

/// No frame has been sent on it yet.
void TcpNetwork::give_up_kept(Peer& peer) {
  hang_up(peer.line);
  if (!peer.is_vouched_for) return;  // It is dialled when it is needed.
  peer.stage = Peer::Stage::dialling;
  dial(peer);
}

void TcpNetwork::send(Rank to, Buffer message) {
  expect_alive(to);
  Peer& peer = peers_.at(to);
  const bool was_idle = peer.writer.is_empty();
  peer.writer.push(std::move(message));
  if (was_idle && peer.stage == Peer::Stage::open) write(peer);
}

bool TcpNetwork::is_sending() const {
  return std::ranges::any_of(peers_, [](auto& entry) { return !entry.second.writer.is_empty(); });
}

void TcpNetwork::expect_alive(Rank rank) {
  const Peer& peer = peer_at(rank);
  if (peer.stage == Peer::Stage::lost) report_loss(rank, peer.loss);
}

// What strangers do never counts as movement, or a flood would keep the worker here for good.
bool TcpNetwork::progress(std::vector<Buffer>& arrived) {
  epoll_event events[kEventsAtOnce];
  const int count = epoll_wait(epoll_.get(), events, kEventsAtOnce, 0);
  bool moved = false;
  for (const epoll_event& event : std::span(events, std::max(count, 0))) {
    const auto subject = std::bit_cast<Subject>(std::uint64_t{event.data.u64});
    switch (subject.kind) {
      case Subject::Kind::listener:
        if (accept_caller()) moved |= hear_caller(std::prev(callers_.end()));
        break;
      case Subject::Kind::caller: {
        const auto caller = std::ranges::find(callers_, subject.number,
                                              [](const Line& line) { return line.socket.get(); });
        if (caller != callers_.end()) moved |= hear_caller(caller);
        break;
      }
      case Subject::Kind::redial_timer:
        call_again();
        break;
      case Subject::Kind::peer:
        serve(peers_.at(subject.number), event.events, arrived);
        moved = true;
    }
  }
  return moved;
}

TcpNetwork::Peer& TcpNetwork::peer_at(Rank rank) {
  const auto [entry, is_new] = peers_.try_emplace(rank, Peer{.rank = rank});
  Peer& peer = entry->second;
  if (is_new) dial(peer);
  // A machine that has fallen silent closes nothing.
  if (peer.stage == Peer::Stage::kept && !std::exchange(peer.is_vouched_for, true) &&
      (!peer.line.socket || !address_of_(rank).ends_with(ending_of(peer.life))))
    give_up_kept(peer);
  return peer;
}

void TcpNetwork::dial(Peer& peer) {
  TESSEL_CHECK(address_of_, "a message to another machine came before `connect`");
  const std::string text = address_of_(peer.rank);
  const sockaddr_in address =
      net::socket_address(net::Address::parse(text.substr(0, text.find('/'))));
  peer.line = {net::tcp_socket()};
  peer.handshake = Handshake(rank_, peer.rank);
  net::tune(peer.line.socket);
  const int failure =
      connect(peer.line.socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (failure && errno != EINPROGRESS) return lose(peer, std::strerror(errno));
  watch(peer, EPOLL_CTL_ADD, /*for_writing=*/true);
}

/// A listener hangs up on a colleague when it is flooded, or is itself calling. If it has died
/// instead, the next call is refused.
void TcpNetwork::call_again_later(Peer& peer) {
  if (++peer.failed_calls == kMostFailedCalls) return lose(peer, "its port turns this worker away");
  hang_up(peer.line);
  peer.stage = Peer::Stage::dialling;
  itimerspec left{};
  timerfd_gettime(redial_timer_.get(), &left);
  if (left.it_value.tv_nsec == 0) timerfd_settime(redial_timer_.get(), 0, &kRedialPause, nullptr);
}

void TcpNetwork::call_again() {
  std::uint64_t expiries;
  std::ignore = ::read(redial_timer_.get(), &expiries, sizeof expiries);
  for (auto& [rank, peer] : peers_)
    if (peer.stage == Peer::Stage::dialling && !peer.line.socket) dial(peer);
}

bool TcpNetwork::accept_caller() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const bool is_crowded = socket ? callers_.size() == kMostUnproved : errno == EMFILE;
  if (is_crowded) {
    if (callers_.empty()) throw_errno("cannot accept a connection from another worker");
    hang_up(callers_.front());
    callers_.pop_front();
  }
  if (!socket) return false;
  control(epoll_, EPOLL_CTL_ADD, socket, {Subject::Kind::caller, socket.get()});
  callers_.push_back({std::move(socket)});
  return true;
}

/// Returns whether it has turned out to be a colleague. If two call each other at once, the lower
/// rank's call is the one that both keep.
bool TcpNetwork::hear_caller(std::list<Line>::iterator caller) {
  const Heard heard = hear_greeting(*caller);
  if (heard == Heard::part) return false;
  Line line = std::move(*caller);
  callers_.erase(caller);
  const Rank rank(line.greeting.sender);
  Handshake handshake(rank, rank_);
  if (heard == Heard::end || !handshake.hear(Step::call, line.greeting, secret_)) {
    hang_up(line);
    return false;
  }
  Peer& peer = peers_.try_emplace(rank, Peer{.rank = rank}).first->second;
  const bool is_calling = peer.stage <= Peer::Stage::awaiting_answer;
  // Whoever calls has given up the connection that was kept.
  if (peer.stage != Peer::Stage::kept && (!is_calling || (peer.line.socket && rank > rank_))) {
    hang_up(line);
    return false;
  }
  hang_up(peer.line);
  peer.line = std::move(line);
  peer.life = peer.line.greeting.life;
  peer.handshake = handshake;
  net::tune(peer.line.socket);
  greet(peer, Step::answer, Peer::Stage::awaiting_confirmation);
  return true;
}

void TcpNetwork::serve(Peer& peer, std::uint32_t events, std::vector<Buffer>& arrived) {
  if (!peer.line.socket) return;
  if (peer.stage == Peer::Stage::kept) return seek_mark(peer);
  if (peer.stage != Peer::Stage::open) return shake_hands(peer);
  if (events & ~EPOLLOUT) read(peer, arrived);
  if (events & EPOLLOUT && peer.stage == Peer::Stage::open) write(peer);
}

void TcpNetwork::shake_hands(Peer& peer) {
  if (peer.stage == Peer::Stage::dialling) {
    const int error = error_on(peer.line.socket);
    if (error == 0) return greet(peer, Step::call, Peer::Stage::awaiting_answer);
    if (error == ECONNRESET || error == EPIPE) return call_again_later(peer);
    return lose(peer, std::strerror(error));
  }
  const Heard heard = hear_greeting(peer.line);
  if (heard == Heard::part) return;
  const bool is_caller = peer.stage == Peer::Stage::awaiting_answer;
  const Step step = is_caller ? Step::answer : Step::confirm;
  if (heard == Heard::end || !peer.handshake.hear(step, peer.line.greeting, secret_))
    return call_again_later(peer);
  peer.life = peer.line.greeting.life;
  if (is_caller) {
    greet(peer, Step::confirm, Peer::Stage::open);
  } else {
    peer.stage = Peer::Stage::open;
  }
  if (peer.stage == Peer::Stage::open) write(peer);
}

/// A new socket has room for a greeting, unless it is broken.
void TcpNetwork::greet(Peer& peer, Step step, Peer::Stage next) {
  Greeting greeting = peer.handshake.say(step, secret_);
  greeting.life = kept_ ? kept_->life() : 0;
  if (::send(peer.line.socket.get(), &greeting, sizeof greeting, MSG_NOSIGNAL) != sizeof greeting)
    return call_again_later(peer);
  peer.stage = next;
  watch(peer, EPOLL_CTL_MOD, /*for_writing=*/false);
}

void TcpNetwork::read(Peer& peer, std::vector<Buffer>& arrived) {
  const std::span<std::byte> missing = peer.reader.missing();
  const iovec pieces[] = {{missing.data(), missing.size()}, {scratch_.get(), kScratchBytes}};
  const ssize_t count = readv(peer.line.socket.get(), pieces, std::size(pieces));
  if (is_passing(count)) return;
  if (count <= 0) return lose(peer, count == 0 ? "it closed the connection" : std::strerror(errno));
  const std::size_t filled = std::min<std::size_t>(count, missing.size());
  if (kept_ && *is_over_) {
    // These may end with a later epoch's mark. Nothing follows that until this end has sent its
    // own.
    for (const auto& [bytes, size] :
         {std::pair(missing.data(), filled), std::pair(scratch_.get(), count - filled)}) {
      const std::size_t last = std::min(size, kMarkBytes);
      peer.last_read.append(reinterpret_cast<const char*>(bytes) + size - last, last);
    }
    throw EpochOver();
  }
  peer.reader.take(filled, {scratch_.get(), count - filled}, peer.rank, heap_, arrived);
}

void TcpNetwork::write(Peer& peer) {
  if (const int error = peer.writer.write_to(peer.line.socket.get()))
    return lose(peer, std::strerror(error));
  if (peer.watches_writing == peer.writer.is_empty())
    watch(peer, EPOLL_CTL_MOD, !peer.writer.is_empty());
}

/// Its death is news only to a worker that has something for it, or comes to wait for it.
void TcpNetwork::lose(Peer& peer, const std::string& why) {
  hang_up(peer.line);
  peer.stage = Peer::Stage::lost;
  peer.loss = why;
  if (!std::exchange(peer.writer, {}).is_empty()) report_loss(peer.rank, why);
}

void TcpNetwork::watch(Peer& peer, int operation, bool for_writing) {
  peer.watches_writing = for_writing;
  control(epoll_, operation, peer.line.socket, {Subject::Kind::peer, peer.rank},
          for_writing ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

/// Closing alone would leave the socket watched, if a child process had inherited it.
void TcpNetwork::hang_up(Line& line) {
  if (line.socket) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, line.socket.get(), nullptr);
  line = {};
}

}  // namespace tessel::transport
