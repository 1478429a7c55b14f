// Notes in the file $MARKS when a worker is forked, loads its kernels, and ends an iteration.
// It is both preloaded and called as an `extern fn`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void note(const char* what, long number) {
  const char* path = getenv("MARKS");
  if (!path) return;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  const int file = open(path, O_WRONLY | O_APPEND);
  dprintf(file, "%ld.%09ld %d %s %ld\n", now.tv_sec, now.tv_nsec, getpid(), what, number);
  close(file);
}

long mark(long step) {
  note("step", step);
  return 0;
}

long is_over(long pass) {
  char path[4096];
  snprintf(path, sizeof path, "%s.end-%ld", getenv("MARKS"), pass);
  return access(path, F_OK) == 0;
}

pid_t fork(void) {
  const pid_t child = ((pid_t(*)(void))dlsym(RTLD_NEXT, "fork"))();
  if (child == 0) note("born", 0);
  return child;
}

void* dlopen(const char* path, int flags) {
  note("kernels", 0);
  return ((void* (*)(const char*, int))dlsym(RTLD_NEXT, "dlopen"))(path, flags);
}
