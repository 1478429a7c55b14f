#include "node/board.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "base/errors.h"

namespace tessel::node {
namespace {

constexpr std::uint64_t region_bytes = std::uint64_t{1} << 42;
constexpr std::uint64_t addresses_offset = region_bytes;

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

FileDescriptor make_file(int workers) {
  FileDescriptor file(::memfd_create("tessel-board", MFD_CLOEXEC), "the workers' shared memory");
  if (!file) throw_errno("cannot make shared memory");
  file.resize(Board::staging_offset(workers));
  return file;
}

}  // namespace

struct alignas(64) Board::Notices {
  std::atomic<std::int64_t> saved, next_save, logged_lines;
  std::atomic<std::uint32_t> posts;
  std::atomic<bool> has_addresses;
};

void Board::Vitals::note_waiting(int rank) {
  last_waiting_ns = now_ns();
  awaited_rank = rank;
}

bool Board::Vitals::is_waiting() const { return now_ns() - last_waiting_ns < 300'000'000; }

Board::Board(int workers) : Board(make_file(workers), workers) {}

Board::Board(FileDescriptor file, int workers)
    : file_(std::move(file)), memory_(file_.get(), 0, sizeof(Notices) + workers * sizeof(Vitals)) {}

Board::Notices& Board::notices() const {
  return *reinterpret_cast<Notices*>(memory_.bytes().data());
}

Board::Vitals& Board::vitals(int worker) const {
  return reinterpret_cast<Vitals*>(&notices() + 1)[worker];
}

std::uint64_t Board::staging_offset(int worker) { return (2 + worker) * region_bytes; }

// Whoever sees the new `saved`, and so may go further, also sees where to take the next snapshot.
void Board::post_gate(const protocol::Gate& gate) {
  notices().next_save = gate.next_save;
  notices().saved = gate.saved;
  wake_workers();
}

protocol::Gate Board::gate() const { return {notices().saved, notices().next_save}; }

void Board::post_logged_lines(std::int64_t count) { notices().logged_lines = count; }

std::int64_t Board::logged_lines() const { return notices().logged_lines; }

// The region has each address's offset, the offset of the end, and then the addresses.
void Board::post_addresses(const std::vector<std::string>& addresses) {
  std::vector<std::uint64_t> offsets{(addresses.size() + 1) * sizeof(std::uint64_t)};
  std::string text;
  for (const std::string& address : addresses)
    offsets.push_back(offsets[0] + (text += address).size());
  file_.write_at(addresses_offset, std::as_bytes(std::span(offsets)));
  file_.write_at(addresses_offset + offsets[0], std::as_bytes(std::span(text)));
  notices().has_addresses = true;
  wake_workers();
}

bool Board::has_addresses() const { return notices().has_addresses; }

std::string Board::address_of(int rank) const {
  std::uint64_t bounds[2];
  file_.read_at(addresses_offset + rank * sizeof bounds[0],
                std::as_writable_bytes(std::span(bounds)));
  std::string address(bounds[1] - bounds[0], '\0');
  file_.read_at(addresses_offset + bounds[0], std::as_writable_bytes(std::span(address)));
  return address;
}

std::uint32_t Board::posts() const { return notices().posts; }

void Board::wait(std::uint32_t posts, std::chrono::microseconds patience) const {
  timespec limit{patience.count() / 1'000'000, patience.count() % 1'000'000 * 1000};
  ::syscall(SYS_futex, &notices().posts, FUTEX_WAIT, posts, &limit);
}

void Board::wake_workers() {
  ++notices().posts;
  ::syscall(SYS_futex, &notices().posts, FUTEX_WAKE, INT_MAX);
}

}  // namespace tessel::node
