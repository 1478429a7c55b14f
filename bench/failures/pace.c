// Makes an iteration last 30 ms without using a processor, so that many jobs fit on a few cores.
// It notes each iteration's end in the file $STEPS, and obeys files in the folder $AILMENTS.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int exists(const char* folder, const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  return access(path, F_OK) == 0;
}

long pace(long step) {
  const char *ailments = getenv("AILMENTS"), *steps = getenv("STEPS");
  if (!ailments) return 0;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  const int file = open(steps, O_WRONLY | O_APPEND);
  dprintf(file, "%ld %ld.%09ld\n", step, now.tv_sec, now.tv_nsec);
  close(file);
  if (exists(ailments, "hung")) pause();
  if (exists(ailments, "hurried")) return 0;
  // In parts, so that a stopped machine falls behind as one that computes would.
  for (int parts = exists(ailments, "sluggish") ? 6 : 3; parts > 0; --parts) usleep(10000);
  return 0;
}
