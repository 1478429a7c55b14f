#include "comm/transport/sleep.h"

#include <poll.h>
#include <signal.h>
#include <unistd.h>

namespace tessel::transport {
namespace {

constexpr int kAlarm = SIGURG;
constexpr std::chrono::milliseconds kFirstSleep{1};

/// Leaves the alarm blocked in this thread, so that it interrupts nothing but `sleep`.
void prepare_for_alarm() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigaction(kAlarm, &action, nullptr);
  sigset_t alarm;
  sigemptyset(&alarm);
  sigaddset(&alarm, kAlarm);
  pthread_sigmask(SIG_BLOCK, &alarm, nullptr);
}

bool anyone_asleep(SharedHeader& shared_header) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return shared_header.sleepers.load(std::memory_order_relaxed) != 0;
}

void ring(Mailbox& seat) {
  if (seat.sleeper.load() == 0) return;
  if (const std::uint64_t sleeper = seat.sleeper.exchange(0))
    tgkill(static_cast<pid_t>(sleeper >> 32), static_cast<pid_t>(sleeper), kAlarm);
}

}  // namespace

Sleeper::Sleeper(SharedHeader& shared_header, int seat)
    : shared_header_(shared_header), seat_(seat) {
  prepare_for_alarm();
  ++shared_header.sleepers;
}

Sleeper::~Sleeper() {
  shared_header_.seat(seat_).sleeper = 0;
  --shared_header_.sleepers;
}

void Sleeper::sleep(int descriptor, std::chrono::milliseconds limit) {
  const std::uint64_t self = static_cast<std::uint64_t>(getpid()) << 32 | gettid();
  if (shared_header_.seat(seat_).sleeper.exchange(self) == 0) limit = kFirstSleep;
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  sigdelset(&blocked, kAlarm);
  pollfd network{descriptor, POLLIN, 0};
  const timespec timeout{limit.count() / 1000, limit.count() % 1000 * 1'000'000};
  ppoll(&network, 1, &timeout, &blocked);
}

void wake(SharedHeader& shared_header, int seat) {
  if (anyone_asleep(shared_header)) ring(shared_header.seat(seat));
}

void wake_all(SharedHeader& shared_header) {
  if (!anyone_asleep(shared_header)) return;
  for (int seat = 0; seat < shared_header.seats; ++seat) ring(shared_header.seat(seat));
}

}  // namespace tessel::transport
