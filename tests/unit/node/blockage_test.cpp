#include "cluster/node/blockage.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/file.h"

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

/// The longest that a process which runs `body` for ever is counted as idle, in 25 looks. It has
/// had the processor between any two.
int most_looks_at(void (*body)()) {
  const int pids[] = {::fork()};
  while (pids[0] == 0) body();
  clockid_t clock{};
  EXPECT_EQ(::clock_getcpuclockid(pids[0], &clock), 0);
  const auto ran_ms = [&] {
    timespec time{};
    ::clock_gettime(clock, &time);
    return 1000 * time.tv_sec + time.tv_nsec / 1'000'000;
  };
  std::thread([] {}).join();  // A sanitizer starts a thread of its own with the first.
  const std::size_t own_threads = paths_in("/proc/self/task").size();
  Blockage blockage;
  int most = 0;
  for (int look = 0; look < 25; ++look) {
    while (paths_in("/proc/self/task").size() > own_threads) ::usleep(1000);
    for (const long seen = ran_ms(); ran_ms() < seen + 80;) ::usleep(1000);
    most = std::max(most, blockage.look_for_idlers(pids));
  }
  ::kill(pids[0], SIGKILL);
  ::waitpid(pids[0], nullptr, 0);
  return most;
}

void lock_twice() {
  pthread_spinlock_t lock{};
  ::pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
  while (true) ::pthread_spin_lock(&lock);
}

void count_on() {
  for (volatile double count = 0;;) count = count + 1;
}

TEST(Blockage, CountsAProcessThatOnlySpins) {
#ifndef __SANITIZE_THREAD__  // That counts each call in a register, so the loop seems to compute.
  EXPECT_EQ(most_looks_at([] { ::sched_yield(); }), 24);
#endif
  EXPECT_EQ(most_looks_at(lock_twice), 24);
}

TEST(Blockage, ButNotOneThatComputes) {
  EXPECT_LE(most_looks_at(count_on), int{SpinWatch::kMostStates});
}

TEST(Blockage, CountsAWorkingThreadThatSleepsWhileTheMainOneIsBusy) {
  std::promise<int> id;
  std::promise<void> end;
  const std::jthread member([&] {
    id.set_value(::gettid());
    end.get_future().wait();
  });
  const int pids[] = {::getpid()};
  std::promise<int> outer_id;
  const std::jthread outer([&](const std::stop_token& stop) {
    outer_id.set_value(::gettid());
    while (!stop.stop_requested()) ::usleep(1);
  });
  const std::map<int, std::vector<int>> working{
      {pids[0], {outer_id.get_future().get(), id.get_future().get()}}};
  Blockage blockage;
  int looks = 0;
  for (int more = 0; more < 20'000 && looks < 5; ++more) {
    ::usleep(1000);
    looks = blockage.look_for_idlers(pids, working);
  }
  end.set_value();
  EXPECT_EQ(looks, 5);
}

TEST(Blockage, CutsNoWaitShort) {
  const int pids[] = {::fork()};
  if (pids[0] == 0) {
    const int poller = ::epoll_create1(0);
    epoll_event event{};
    for (int wait = 0; wait < 500; ++wait) {
      for (volatile int turn = 0; turn < 200'000;) turn = turn + 1;
      if (::epoll_wait(poller, &event, 1, 2) != 0) ::_exit(1);
    }
    ::_exit(0);
  }
  // A node is not its workers' parent, so it has no part in their ends.
  const pid_t watcher = ::fork();
  for (Blockage blockage; watcher == 0;) blockage.look_for_idlers(pids);
  int status = 0;
  ::waitpid(pids[0], &status, 0);
  ::kill(watcher, SIGKILL);
  ::waitpid(watcher, nullptr, 0);
  EXPECT_EQ(status, 0);
}

TEST(Blockage, NorOneThatSpinsWhileItsChildComputes) {
  EXPECT_LT(most_looks_at([] {
              if (::fork() != 0)
                while (true) ::sched_yield();
              ::prctl(PR_SET_PDEATHSIG, SIGKILL);
              count_on();
            }),
            24);
}

}  // namespace
}  // namespace tessel::node
