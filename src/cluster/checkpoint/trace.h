#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <sched.h>
#include <utility>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sstream>
#include <vector>
namespace tessel {
#define KNOB(name) ([] { static const long v = getenv("SV_" name) ? atol(getenv("SV_" name)) : 0; return v; }())
// SV_V is "K=25 ONE=1;K=50;": variants, which take turns every SV_BLOCK iterations.
inline long knob(const char* name, long iteration) {
  static const auto all = [] {
    std::vector<std::string> v;
    std::stringstream s(getenv("SV_V") ? getenv("SV_V") : ";");
    for (std::string one; std::getline(s, one, ';');) v.push_back(" " + one);
    return v;
  }();
  const std::string& v = all[std::max(0l, iteration - 1) / std::max(1l, KNOB("BLOCK")) % all.size()];
  const auto at = v.find(" " + std::string(name) + "=");
  return at == v.npos ? 0 : atol(v.c_str() + at + strlen(name) + 2);
}
inline void pin_if(long iteration, int core) {
  static thread_local long was = 0;
  static thread_local cpu_set_t home;
  const long now = knob("PIN", iteration);
  if (now == was) return;
  cpu_set_t one; CPU_ZERO(&one); CPU_SET(core, &one);
  if (now) sched_getaffinity(0, sizeof home, &home);
  sched_setaffinity(0, sizeof one, now ? &one : &home);
  was = now;
}
inline void tcp_knobs(long iteration, int socket) {
  static thread_local long was = 0;
  const long now = knob("RENO", iteration);
  if (std::exchange(was, now) != now) setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, now ? "reno" : "bbr", 4);
}
inline std::vector<std::vector<int>> traced_cores;
/// For the node's threads that are no lanes. CORE=1 keeps them on one core, and 2 on the upper half.
inline void control_knobs(long iteration) {
  static thread_local long policy = 0, core = 0;
  static thread_local cpu_set_t home;
  sched_param none{};
  if (const long now = knob("POLICY", iteration); std::exchange(policy, now) != now) sched_setscheduler(0, now, &none);
  const long now = knob("CORE", iteration);
  if (now == core || traced_cores.empty()) return;
  if (!core) sched_getaffinity(0, sizeof home, &home);
  cpu_set_t set; CPU_ZERO(&set);
  for (auto i = now == 1 ? traced_cores.size() - 1 : traced_cores.size() / 2; i < traced_cores.size(); ++i) CPU_SET(traced_cores[i][0], &set);
  sched_setaffinity(0, sizeof set, (core = now) ? &set : &home);
}
inline void trace(const char* what, long n = 0) {
  struct Entry { std::atomic<long> t; long n; char what[12]; int cpu; };
  static const char* path = getenv("SV_TRACE");
  if (!path) return;
  static Entry* all = (Entry*)mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, ::open(path, O_RDWR), 0);
  Entry& e = all[1 + all->t++ % 500000];
  e.t = std::chrono::steady_clock::now().time_since_epoch().count(); e.n = n; strncpy(e.what, what, 11); e.cpu = sched_getcpu();
}
inline void short_slice(long us) {
  struct { unsigned size = 48, policy = 0; unsigned long flags = 0; int nice = 0; unsigned priority = 0; unsigned long runtime, deadline = 0, period = 0; } a{.runtime = us * 1000ul};
  if (us) syscall(SYS_sched_setattr, 0, &a, 0);
}
}
