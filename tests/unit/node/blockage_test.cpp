#include "cluster/node/blockage.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace tessel::node {
namespace {

int await_end_of_pipe(void* outlet) {
  char byte;
  return ::read(*static_cast<int*>(outlet), &byte, 1);
}

TEST(Blockage, CountsOnlyAProcessThatSleepsAsOnAHungDisk) {
  int ends[2];
  ASSERT_EQ(::pipe(ends), 0);
  const auto start = [&](bool hangs) {
    if (const pid_t pid = ::fork()) return pid;
    ::close(ends[1]);
    alignas(16) static char stack[1 << 16];
    // The parent of a vfork sleeps uninterruptibly.
    if (hangs) ::clone(await_end_of_pipe, std::end(stack), CLONE_VFORK | SIGCHLD, ends);
    ::_exit(await_end_of_pipe(ends));
  };
  const int waiting[] = {start(false)}, hanging[] = {start(true)};
  for (Blockage blockage; blockage.look(hanging) < 5;) std::this_thread::yield();
  for (Blockage blockage; blockage.look(waiting) > 0;) std::this_thread::yield();

  ::close(ends[0]);
  ::close(ends[1]);
  for (const int pid : {waiting[0], hanging[0]}) ::waitpid(pid, nullptr, 0);
  EXPECT_EQ(Blockage().look(hanging), 0);
}

TEST(Blockage, CountsAProcessThatNeverWakesButNotOneThatPolls) {
  const auto start = [](useconds_t nap) {
    if (const pid_t pid = ::fork()) return pid;
    while (true) ::usleep(nap);
  };
  const int asleep[] = {start(1'000'000'000)}, polling[] = {start(1000)};
  for (Blockage blockage; blockage.look_for_idlers(asleep) < 5;) std::this_thread::yield();
  Blockage blockage;
  int looks = blockage.look_for_idlers(polling);
  for (int more = 0; more < 5; ++more) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    looks = blockage.look_for_idlers(polling);
  }
  EXPECT_LT(looks, 5);
  for (const int pid : {asleep[0], polling[0]}) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
}

// Fails: journal/bugs/spinning_worker_is_never_replaced.md. tests/faults/test_spinning.py runs it.
TEST(Blockage, DISABLED_CountsAProcessThatOnlyYields) {
  void* const shared =
      ::mmap(nullptr, sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::atomic_ref turns(*static_cast<long*>(shared));
  const int spinning[] = {::fork()};
  ASSERT_GE(spinning[0], 0);
  for (; spinning[0] == 0; ++turns) ::sched_yield();
  Blockage blockage;
  int looks = 0;
  for (int more = 0; more < 10; ++more) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Time is charged by ticks.
    for (const long seen = turns; turns < seen + 100;) std::this_thread::yield();
    looks = blockage.look_for_idlers(spinning);
  }
  ::kill(spinning[0], SIGKILL);
  ::waitpid(spinning[0], nullptr, 0);
  ::munmap(shared, sizeof(long));
  EXPECT_EQ(looks, 9);
}

}  // namespace
}  // namespace tessel::node
