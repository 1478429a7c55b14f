// Strikes a job from inside its workers, so that a fault always falls where it was drawn, however
// fast or slow the machine is. A program calls `beat` at the end of each iteration.
//
//   STRIKES  words of the form BEAT:KIND:MICROSECONDS. The first worker to reach the beat makes the
//            file struck-BEAT in STRUCK, so each strikes once. So long after, it kills itself (w)
//            or its whole machine (m), or asks its node to stop the job (s).
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char kind;
static long delay;

static void* strike(void* unused) {
  usleep(delay);
  if (kind == 'w') kill(getpid(), SIGKILL);
  if (kind == 'm') kill(0, SIGKILL);
  if (kind == 's') kill(getpgid(0), SIGUSR1);  // A node leads its machine's process group.
  return unused;
}

long beat(long count) {
  // The job goes on while a fault is on its way, but ever more slowly, and never to its end.
  static long beats_since;
  while (beats_since == 35) pause();
  if (kind) return usleep(700 * ++beats_since) * 0;

  const char* strikes = getenv("STRIKES");
  long at, after;
  char what, mark[4096];
  for (int length; strikes && sscanf(strikes, " %ld:%c:%ld%n", &at, &what, &after, &length) == 3;
       strikes += length) {
    if (at != count) continue;
    snprintf(mark, sizeof mark, "%s/struck-%ld", getenv("STRUCK"), at);
    if (close(open(mark, O_WRONLY | O_CREAT | O_EXCL, 0600)) != 0) continue;
    kind = what;
    delay = after;
    pthread_t thread;
    pthread_create(&thread, NULL, strike, NULL);
  }
  return 0;
}
