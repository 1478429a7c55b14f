#include "cluster/node/workers/board.h"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "base/encoding.h"
#include "base/errors.h"

namespace tessel::node {
namespace {

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void ring(std::atomic<std::uint32_t>& bell) {
  ++bell;
  ::syscall(SYS_futex, &bell, FUTEX_WAKE, INT_MAX);
}

std::string with_length(const std::string& text) {
  const std::uint64_t length = text.size();
  return std::string(reinterpret_cast<const char*>(&length), sizeof length) + text;
}

std::string read_with_length(const FileDescriptor& file, std::uint64_t offset) {
  std::uint64_t length = 0;
  file.read_at(offset, std::as_writable_bytes(std::span(&length, 1)));
  std::string text(length, '\0');
  file.read_at(offset + sizeof length, std::as_writable_bytes(std::span(text)));
  return text;
}

FileDescriptor make_file(int workers) {
  FileDescriptor file(::memfd_create("tessel-board", MFD_CLOEXEC), "the workers' shared memory");
  if (!file) throw_errno("cannot make shared memory");
  constexpr std::uint64_t kMostRegionBytes = std::uint64_t{1} << 42;
  constexpr std::uint64_t kLeastRegionBytes = 2 * checkpoint::Stager::kRingBytes;
  const std::uint64_t regions = 2 + workers;
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_FSIZE, &limit);  // It bounds a file in memory too, with its holes.
  const std::uint64_t region_bytes =
      std::min(kMostRegionBytes, std::bit_floor(limit.rlim_cur / regions));
  if (region_bytes < kLeastRegionBytes)
    throw WorldError(fmt::format("`ulimit -f` must allow {} MiB for the workers' shared memory",
                                 regions * kLeastRegionBytes >> 20));
  file.resize(regions * region_bytes);
  return file;
}

}  // namespace

struct alignas(64) Board::Notices {
  std::atomic<std::uint64_t> saved;  // The word of a point.
  std::atomic<std::int64_t> next_save, limit, gate_ns, logged_lines, lease_ns;
  std::atomic<std::uint64_t> reception;  // Its offset in the file, where its length comes first.
  std::atomic<std::uint32_t> posts;
  std::atomic<bool> pinned, gate_closed, is_overdue, lanes_closed, copy_is_ready, is_over;
};

/// Where a rank's address is in the file. The offset is 0 until it is there.
struct Board::Entry {
  std::atomic<std::uint64_t> offset, bytes;
};

void Board::Vitals::note_waiting(int rank) {
  last_waiting_ns = now_ns();
  awaited_rank = rank;
}

void Board::Vitals::note_end() {
  last_waiting_ns = INT64_MAX;
  awaited_rank = -1;
}

bool Board::Vitals::is_waiting() const { return now_ns() - last_waiting_ns < 300'000'000; }

Board::Board(int workers, int ranks, bool pinned) : Board(make_file(workers), workers, ranks) {
  notices().pinned = pinned;
}

Board::Board(FileDescriptor file, int workers, int ranks)
    : file_(std::move(file)),
      workers_(workers),
      region_bytes_(file_.size() / (2 + workers)),
      memory_(file_.get(), 0, sizeof(Notices) + workers * sizeof(Vitals) + ranks * sizeof(Entry)),
      addresses_end_(region_bytes_),
      parcels_end_(workers) {}

Board::Entry& Board::entry(int rank) const {
  return reinterpret_cast<Entry*>(&vitals(workers_))[rank];
}

Board::Notices& Board::notices() const {
  return *reinterpret_cast<Notices*>(memory_.bytes().data());
}

bool Board::pinned() const { return notices().pinned; }

Board::Vitals& Board::vitals(int worker) const {
  return reinterpret_cast<Vitals*>(&notices() + 1)[worker];
}

// Whoever sees that it may go further also sees what is saved, and whoever sees that also sees
// where to take the next snapshot.
void Board::post_gate(const protocol::Gate& gate) {
  if (!notices().gate_closed || gate.saved_point().word() != notices().saved)
    notices().gate_ns = now_ns();
  notices().is_overdue = gate.is_overdue;
  notices().next_save = gate.next_save;
  notices().saved = gate.saved_point().word();
  notices().limit = gate.limit;
  notices().gate_closed = false;
  wake_workers();
}

protocol::Gate Board::gate() const {
  const bool closed = notices().gate_closed;
  const std::int64_t limit = notices().limit;
  const auto saved = job::Point::from_word(notices().saved);
  return {saved.iteration, notices().next_save, limit, closed, saved.interim, notices().is_overdue};
}

// As in Dekker's algorithm: a worker posts its iteration and then looks at the gate, and this
// closes the gate and then looks at the iterations. So a worker that ends an iteration which is not
// seen here finds the gate closed.
std::int64_t Board::close_gate() {
  notices().gate_closed = true;
  std::int64_t ended = 0;
  for (int worker = 0; worker < workers_; ++worker)
    ended = std::max(ended, vitals(worker).iteration.load());
  return ended + 1;
}

std::chrono::steady_clock::time_point Board::gate_posted() const {
  return std::chrono::steady_clock::time_point(std::chrono::nanoseconds(notices().gate_ns));
}

int Board::lanes() const { return pinned() ? workers_ : std::min(workers_, 16); }

void Board::post_parcel(int worker, const Staged& staged) {
  const std::string frame = with_length(encoding::encode(staged));
  std::uint64_t& end = parcels_end_[worker];
  if (end + frame.size() > region_bytes_ - staging_bytes())
    throw WorldError("`ulimit -f` leaves too little shared memory for a checkpoint");
  file_.write_at(staging_offset(worker) + staging_bytes() + end, std::as_bytes(std::span(frame)));
  end = staged.parcel.tiles > 0 ? 0 : end + frame.size();
  if (staged.shelf.slot >= 0) vitals(worker).lent_slots |= 1 << staged.shelf.slot;
  ++vitals(worker).parcels;
  ring(vitals(worker % lanes()).bell);
}

std::optional<int> Board::await_parcel(int lane) const {
  while (true) {
    const std::uint32_t rings = vitals(lane).bell;
    if (notices().lanes_closed) return std::nullopt;
    for (int worker = lane; worker < workers_; worker += lanes()) {
      if (vitals(worker).parcels > 0) return worker;
    }
    ::syscall(SYS_futex, &vitals(lane).bell, FUTEX_WAIT, rings, nullptr);
  }
}

Staged Board::take_parcel(int worker) {
  std::uint64_t& end = parcels_end_[worker];
  const std::string encoded =
      read_with_length(file_, staging_offset(worker) + staging_bytes() + end);
  Staged staged = encoding::decode<Staged>(encoded).value();
  end = staged.parcel.tiles > 0 ? 0 : end + sizeof(std::uint64_t) + encoded.size();
  --vitals(worker).parcels;
  return staged;
}

void Board::return_slot(int worker, int slot) {
  vitals(worker).lent_slots &= ~(1 << slot);
  wake_workers();
}

void Board::post_lease(std::chrono::steady_clock::time_point end) {
  if (notices().lease_ns.exchange(end.time_since_epoch().count()) < now_ns()) wake_workers();
}

std::chrono::steady_clock::time_point Board::end_of_lease() const {
  return std::chrono::steady_clock::time_point(std::chrono::nanoseconds(notices().lease_ns));
}

void Board::post_end() {
  notices().is_over = true;
  wake_workers();
}

const std::atomic<bool>& Board::is_over() const { return notices().is_over; }

void Board::post_copy_is_ready() {
  notices().copy_is_ready = true;
  wake_workers();
}

bool Board::copy_is_ready() const { return notices().copy_is_ready; }

void Board::close_lanes() {
  notices().lanes_closed = true;
  for (int lane = 0; lane < lanes(); ++lane) ring(vitals(lane).bell);
}

void Board::post_logged_lines(std::int64_t count) { notices().logged_lines = count; }

std::int64_t Board::logged_lines() const { return notices().logged_lines; }

void Board::post_addresses(int first_rank, const std::vector<std::string>& addresses) {
  std::string text;
  for (const std::string& address : addresses) text += address;
  file_.write_at(addresses_end_, std::as_bytes(std::span(text)));
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    Entry& entry = this->entry(first_rank + i);
    entry.bytes = addresses[i].size();
    entry.offset = std::exchange(addresses_end_, addresses_end_ + addresses[i].size());
  }
  wake_workers();
}

std::optional<std::string> Board::address_of(int rank) const {
  const std::uint64_t offset = entry(rank).offset;
  if (offset == 0) return std::nullopt;
  std::string address(entry(rank).bytes, '\0');
  file_.read_at(offset, std::as_writable_bytes(std::span(address)));
  return address;
}

void Board::post_reception(const protocol::Recipient& recipient) {
  const std::string frame = with_length(encoding::encode(recipient));
  file_.write_at(addresses_end_, std::as_bytes(std::span(frame)));
  notices().reception = std::exchange(addresses_end_, addresses_end_ + frame.size());
}

protocol::Recipient Board::reception() const {
  const std::uint64_t offset = notices().reception;
  if (offset == 0) return {};
  return encoding::decode<protocol::Recipient>(read_with_length(file_, offset)).value();
}

std::uint32_t Board::posts() const { return notices().posts; }

void Board::wait(std::uint32_t posts, std::chrono::microseconds patience) const {
  timespec limit{patience.count() / 1'000'000, patience.count() % 1'000'000 * 1000};
  ::syscall(SYS_futex, &notices().posts, FUTEX_WAIT, posts, &limit);
}

void Board::wake_workers() { ring(notices().posts); }

}  // namespace tessel::node
