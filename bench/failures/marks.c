// Notes in the file $MARKS when a worker begins an epoch, and ends an iteration.
// Each iteration also sleeps for $MARKS_SLEEP_MS. It is both preloaded and called as an `extern fn`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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
  const char* sleep_ms = getenv("MARKS_SLEEP_MS");
  if (sleep_ms && atoi(sleep_ms) > 0) usleep(1000 * atoi(sleep_ms));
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

// One that has stood by is not forked.
int pthread_setname_np(pthread_t thread, const char* name) {
  if (strcmp(name, "tessel-worker") == 0) note("born", 0);
  return ((int (*)(pthread_t, const char*))dlsym(RTLD_NEXT, "pthread_setname_np"))(thread, name);
}
