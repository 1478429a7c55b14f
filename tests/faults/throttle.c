// Preloaded into a node, it gives its checkpoints a disk that takes one write at a time, at as many
// bytes a second as the file $DISK_SPEED says, if that exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <time.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static double free_at_s;

ssize_t pwritev(int file, const struct iovec* vectors, int count, off_t offset) {
  double seconds = 0, speed = 0;
  FILE* setting = fopen(getenv("DISK_SPEED"), "re");
  if (setting && fscanf(setting, "%lf", &speed) == 1)
    for (int i = 0; i < count; ++i) seconds += vectors[i].iov_len / speed;
  if (setting) fclose(setting);
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const double now_s = time.tv_sec + 1e-9 * time.tv_nsec;
  pthread_mutex_lock(&mutex);
  const double end_s = free_at_s = (free_at_s > now_s ? free_at_s : now_s) + seconds;
  pthread_mutex_unlock(&mutex);
  const ssize_t written =
      ((__typeof__(&pwritev))dlsym(RTLD_NEXT, "pwritev"))(file, vectors, count, offset);
  const int error = errno;
  time = (struct timespec){(time_t)end_s, (long)(1e9 * (end_s - (time_t)end_s))};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {
  }
  errno = error;
  return written;
}
