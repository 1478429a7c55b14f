// The library of a program that a test holds at an iteration, and of faults to preload.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Notes k in the file `trace`, and returns 0 once k is below the number in the file `limit`.
long held(long k) {
  int trace = open(HERE "/trace", O_WRONLY | O_APPEND | O_CLOEXEC);
  dprintf(trace, "%ld %d\n", k, getpid());
  close(trace);
  for (long limit = 0;; usleep(5000)) {
    FILE* file = fopen(HERE "/limit", "re");
    if (file && fscanf(file, "%ld", &limit) != 1) limit = 0;
    if (file) fclose(file);
    if (k < limit) return 0;
  }
}

// With FAIL="CALL PART N", the Nth such call of a process on a path that holds PART fails with EIO.
// If N is 0, all do. Each failure leaves a file `failed`.
static int fails(const char* call, const char* path) {
  static int seen;
  char wanted[16], part[256];
  int nth;
  if (sscanf(getenv("FAIL") ?: "", "%15s %255s %d", wanted, part, &nth) != 3) return 0;
  if (strcmp(call, wanted) != 0 || !strstr(path, part) || (nth && ++seen != nth)) return 0;
  close(creat(HERE "/failed", 0600));
  errno = EIO;
  return 1;
}

#define NEXT(name) ((int (*)())dlsym(RTLD_NEXT, #name))
#define MODE(last)                \
  ({                              \
    va_list rest;                 \
    va_start(rest, last);         \
    int mode = va_arg(rest, int); \
    va_end(rest);                 \
    mode;                         \
  })

int open(const char* path, int flags, ...) {
  return fails("open", path) ? -1 : NEXT(open)(path, flags, MODE(flags));
}

int openat(int folder, const char* path, int flags, ...) {
  return fails("open", path) ? -1 : NEXT(openat)(folder, path, flags, MODE(flags));
}

// As a kernel may, a sync that fails forgets what was written.
static int sync_fails(int file) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || !fails("sync", path)) return 0;
  int again = open(link, O_WRONLY);
  if (again >= 0 && write(again, "?", 1) == 1) close(again);
  errno = EIO;
  return 1;
}

int fsync(int file) { return sync_fails(file) ? -1 : NEXT(fsync)(file); }
int fdatasync(int file) { return sync_fails(file) ? -1 : NEXT(fdatasync)(file); }
