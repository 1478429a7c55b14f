// To preload. The $NTH call of a process on a path that holds $PART fails with EIO, as a file
// server's may, and leaves the file $FAILED.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int fails(const char* path) {
  static int seen;
#ifdef SANDBOX  // Only in the HDF5 library's process, since its worker would fail first.
  char name[16];
  if (prctl(PR_GET_NAME, name) < 0 || strcmp(name, "tessel-sandbox") != 0) return 0;
#endif
  if (!strstr(path, getenv("PART")) || ++seen != atoi(getenv("NTH"))) return 0;
  close(creat(getenv("FAILED"), 0600));
  errno = EIO;
  return 1;
}

static int fails_on(int file) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return REAL(readlink)(link, path, sizeof path - 1) > 0 && fails(path);
}

#ifdef LOOKS
int stat(const char* path, struct stat* status) {
  return fails(path) ? -1 : REAL(stat)(path, status);
}
int lstat(const char* path, struct stat* status) {
  return fails(path) ? -1 : REAL(lstat)(path, status);
}
int access(const char* path, int mode) { return fails(path) ? -1 : REAL(access)(path, mode); }
ssize_t readlink(const char* path, char* text, size_t bytes) {
  return fails(path) ? -1 : REAL(readlink)(path, text, bytes);
}
#endif

#ifdef LISTINGS
DIR* fdopendir(int folder) { return fails_on(folder) ? NULL : REAL(fdopendir)(folder); }
#endif

#ifdef STREAMS
// From then on the stream reads a directory, which the C library notes as an error.
size_t fread(void* into, size_t bytes, size_t count, FILE* stream) {
  if (!fails_on(fileno(stream))) return REAL(fread)(into, bytes, count, stream);
  const int folder = open("/", O_RDONLY);
  dup2(folder, fileno(stream));
  close(folder);
  while (fgetc(stream) != EOF) continue;
  errno = EIO;
  return 0;
}
#endif
