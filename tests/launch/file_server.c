// To preload: what a file server does to a job's directory.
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

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// With NO_LOCKS, nobody else sees this process's locks.
int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  return command == F_OFD_SETLK && getenv("NO_LOCKS") ? 0 : NEXT(fcntl)(file, command, argument);
}

// With HANGS, making the fact of a stop takes for ever.
int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  while (getenv("HANGS") && strstr(path, ".stop.")) pause();
  return NEXT(openat)(folder, path, flags, mode);
}

static int has_dropped;

static int is_printed(int file) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/printed");
}

// While there is a file `full`, a write to `printed` leaves zeros, and only the next sync says so.
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (count == 0 || access(HERE "/full", F_OK) != 0 || !is_printed(file))
    return NEXT(pwrite)(file, bytes, count, offset);
  has_dropped = 1;
  close(creat(HERE "/dropped", 0600));
  return count;
}

static int sync_fails(int file) {
  if (!has_dropped || !is_printed(file)) return 0;
  has_dropped = access(HERE "/unsynced", F_OK) == 0;
  errno = ENOSPC;
  return 1;
}

int fsync(int file) { return sync_fails(file) ? -1 : NEXT(fsync)(file); }
int fdatasync(int file) { return sync_fails(file) ? -1 : NEXT(fdatasync)(file); }
