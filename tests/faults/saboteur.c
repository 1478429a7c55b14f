// Lets a test pace a job and strike at an exact moment. It is both the library of the test
// programs' `extern fn`s and preloaded into nodes, and is steered by files in the directory
// $SABOTEUR:
//
//   slow    while it exists, iterations slow down and never reach the last
//   drag    "PART": each sync of a file with PART in its path takes two seconds
//   trace   each worker appends "PID ITERATION TIME BORN" whenever it has done an iteration
//   trap    "DEED CALL PART": at the next such call on a file with PART in its path, do the deed,
//           and remove the trap. The deeds are `kill` (the process), `crash` (the process, by
//           SIGSEGV), `kill-machine`, `freeze-machine`, `delay` and `compute` (20 s each).
//           `crash` leaves the trap there.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static long born;
static void note_birth(void) { born = now(); }

__attribute__((constructor)) static void watch_births(void) {
  note_birth();
  pthread_atfork(NULL, NULL, note_birth);
}

// A process that has stood by is born again when it is called to an epoch.
int pthread_setname_np(pthread_t thread, const char* name) {
  if (strcmp(name, "tessel-worker") == 0) note_birth();
  return ((int (*)(pthread_t, const char*))dlsym(RTLD_NEXT, "pthread_setname_np"))(thread, name);
}

static const char* control(const char* name, char path[PATH_MAX]) {
  snprintf(path, PATH_MAX, "%s/%s", getenv("SABOTEUR") ?: "/nonexistent", name);
  return path;
}

static void spring(const char* call, const char* subject) {
  char path[PATH_MAX], deed[32], wanted[32], part[256];
  FILE* trap = fopen(control("trap", path), "re");
  if (!trap) return;
  int fields = fscanf(trap, "%31s %31s %255s", deed, wanted, part);
  fclose(trap);
  if (fields != 3 || strcmp(call, wanted) != 0 || !strstr(subject, part)) return;
  if (strcmp(deed, "crash") == 0) {
    signal(SIGSEGV, SIG_DFL);
    raise(SIGSEGV);
  }
  if (unlink(path) != 0) return;  // Another process was first.
  if (strcmp(deed, "kill") == 0) kill(getpid(), SIGKILL);
  if (strcmp(deed, "kill-machine") == 0) kill(0, SIGKILL);
  if (strcmp(deed, "freeze-machine") == 0) kill(0, SIGSTOP);
  if (strcmp(deed, "delay") == 0) sleep(20);
  if (strcmp(deed, "compute") != 0) return;
  for (const long end = now() + 20000000000; now() < end;) {
  }
}

static void spring_on_file(const char* call, int file) {
  char link[64], target[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, target, sizeof target - 1) > 0) spring(call, target);
}

static void spring_on_number(const char* call, int64_t number) {
  char subject[32];
  snprintf(subject, sizeof subject, "at-%ld.", number);
  spring(call, subject);
}

int64_t pace(int64_t iteration, int64_t last) {
  char path[PATH_MAX];
  spring_on_number("iteration", iteration);
  if (access(control("slow", path), F_OK) == 0) usleep(8000000 / (last - iteration + 1));
  while (iteration == last && access(path, F_OK) == 0) usleep(10000);
  int trace = open(control("trace", path), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (trace >= 0) {
    dprintf(trace, "%d %ld %ld %ld\n", getpid(), iteration, now(), born);
    close(trace);
  }
  return 0;
}

int64_t in_reduction(int64_t index) {
  if (index == 12345) spring_on_number("reduction", index);
  return 0;
}

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

ssize_t pwritev(int file, const struct iovec* vectors, int count, off_t offset) {
  spring_on_file("write", file);
  return REAL(pwritev)(file, vectors, count, offset);
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  spring_on_file("write", file);
  return REAL(pwrite)(file, bytes, count, offset);
}

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  spring_on_file("read", file);
  return REAL(pread)(file, bytes, count, offset);
}

static void drag(int file) {
  char path[PATH_MAX], link[64], target[PATH_MAX] = "", part[256] = "";
  FILE* order = fopen(control("drag", path), "re");
  if (!order) return;
  int fields = fscanf(order, "%255s", part);
  fclose(order);
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (fields == 1 && readlink(link, target, sizeof target - 1) > 0 && strstr(target, part))
    sleep(2);
}

int fdatasync(int file) {
  drag(file);
  spring_on_file("sync", file);
  return REAL(fdatasync)(file);
}

int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  spring("name", to);
  return REAL(renameat)(from_folder, from, to_folder, to);
}

int rename(const char* from, const char* to) {
  // The folder may be named by its descriptor.
  char folder[PATH_MAX], path[2 * PATH_MAX];
  snprintf(path, sizeof path, "%s", to);
  char* slash = strrchr(path, '/');
  if (slash) *slash = 0;
  const int is_resolved = slash && strncmp(to, "/proc/self/fd/", 14) == 0 && realpath(path, folder);
  if (is_resolved) snprintf(path, sizeof path, "%s%s", folder, strrchr(to, '/'));
  spring("rename", is_resolved ? path : to);
  return REAL(rename)(from, to);
}
