// Why a save's writes take longer than disk.c's. Each bit of the argument adds one trait of a save:
// 1 busy cores, 2 sixteen buffers, 4 small pages, 8 fresh data, 16 a page first, 32 odd offsets,
// 64 a small write first.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
enum { kRounds = 100, kParcel = 45 * 4096 };
int files[4], traits;
char* memory;
pthread_barrier_t all;
double took[kRounds];
double now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}
void* spin(void* unused) {
  for (;;) sched_yield();
}
void* save(void* number) {
  long f = (long)number;
  for (int r = 0; r < kRounds; r++) {
    struct iovec v[16];
    for (int i = 0; i < 16; i++) {
      v[i] = (struct iovec){memory + (f << 25) + i * (traits & 2 ? 2 << 20 : kParcel), kParcel};
      for (int k = 0; traits & 8 && k < kParcel / 8; k++) ((long*)v[i].iov_base)[k] += r + 1;
    }
    long at = traits & 32 ? 8192 + r % 2 * 17 * kParcel : (1 + r % 2) << 22, first = traits >> 6 & 1;
    pthread_barrier_wait(&all);
    double began = now();
    if (first) pwritev(files[f], v, 1, at);
    if (traits & 16) pwrite(files[f], memory, 4096, r % 2 * 4096);
    pwritev(files[f], v + first, 16 - first, at + first * kParcel);
    fdatasync(files[f]);
    pthread_barrier_wait(&all);
    if (f == 0) took[r] = now() - began;
    usleep(8000);
  }
  return 0;
}
int less(const void* a, const void* b) { return *(double*)a < *(double*)b ? -1 : 1; }
int main(int count, char** words) {
  traits = atoi(words[1]);
  memory = aligned_alloc(2 << 20, 4 << 25);
  madvise(memory, 4 << 25, traits & 4 ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  for (long i = 0; i < 4 << 22; i++) ((long*)memory)[i] = i * 0x9e3779b97f4a7c15;
  pthread_t threads[4], other;
  pthread_barrier_init(&all, 0, 4);
  for (int i = 0; traits & 1 && i < 32; i++) pthread_create(&other, 0, spin, 0);
  for (long f = 0; f < 4; f++) {
    char name[] = {'g', '0' + f, 0};
    unlink(name);
    files[f] = open(name, O_WRONLY | O_CREAT | O_DIRECT, 0600);
    fallocate(files[f], 0, 0, 12 << 20);
    pthread_create(threads + f, 0, save, (void*)f);
  }
  for (int f = 0; f < 4; f++) pthread_join(threads[f], 0);
  qsort(took, kRounds, sizeof(double), less);
  printf("%d: %.2f; ", traits, took[kRounds / 2]);
}
