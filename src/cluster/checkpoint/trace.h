#pragma once
#include <fcntl.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
namespace tessel {
inline long knob(const char* name, long usual) { const char* v = getenv(name); return v ? atol(v) : usual; }
inline void trace(const char* what, long n = 0) {
  static const char* path = getenv("SV_TRACE");
  if (!path) return;
  static int fd = ::open(path, O_WRONLY | O_APPEND | O_CREAT, 0600);
  char line[96];
  if (::write(fd, line, snprintf(line, sizeof line, "%ld %s %ld\n", std::chrono::steady_clock::now().time_since_epoch().count(), what, n)) < 0) abort();
}
}
