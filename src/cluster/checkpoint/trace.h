#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
namespace tessel {
#define KNOB(name) ([] { static const long v = getenv("SV_" name) ? atol(getenv("SV_" name)) : 0; return v; }())
inline void trace(const char* what, long n = 0) {
  struct Entry { std::atomic<long> t; long n; char what[16]; };
  static const char* path = getenv("SV_TRACE");
  if (!path) return;
  static Entry* all = (Entry*)mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, ::open(path, O_RDWR), 0);
  Entry& e = all[1 + all->t++ % 500000];
  e.t = std::chrono::steady_clock::now().time_since_epoch().count(); e.n = n; strncpy(e.what, what, 15);
}
inline void short_slice(long us) {
  struct { unsigned size = 48, policy = 0; unsigned long flags = 0; int nice = 0; unsigned priority = 0; unsigned long runtime, deadline = 0, period = 0; } a{.runtime = us * 1000ul};
  if (us) syscall(SYS_sched_setattr, 0, &a, 0);
}
}
