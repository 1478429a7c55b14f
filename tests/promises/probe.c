// Watches one machine from outside Tessel, and makes its disk misbehave. It is preloaded into
// nodes, and is the library of the programs' `extern fn trace`. The harness sets:
//
//   PROBE_TRACE    a file; each worker appends "PID ITERATION TIME BORN" after an iteration
//   PROBE_PACE     microseconds to sleep there
//   PROBE_LEASH    a file; while it exists, workers wait in the iteration PROBE_LAST
//   PROBE_SCRATCH  the machine's scratch directory
//   PROBE_HISTORY  a directory that gets a copy of each scratch file as it is synced, named
//                  "BEGAN ENDED PATH"; an empty "BEGAN ENDED PATH gone" when one is removed;
//                  the old name in "BEGAN ENDED PATH was" when one is renamed, or in "... is" when
//                  it gets a second name; and the names in a directory as it is synced, in
//                  "BEGAN ENDED PATH names". Scratch itself is "." there, and its parent ".."
//   PROBE_DIALS    a directory of files that hold one number each:
//                    lag          microseconds that a sync takes
//                    error        the errno of every write and sync in scratch
//                    output-error the same, for output files
//                    ambush-CALL  a signal for the whole machine at its next such call
//                    stand        workers wait after an iteration while it is not 0
//                    crash        a signal that each worker raises after an iteration
//                    doom         the number of iterations after which a worker is killed
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
typedef char Path[PATH_MAX];

static const char* setting(const char* name) { return getenv(name) ?: "/nonexistent"; }

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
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

static long dial(const char* name, Path path) {
  char text[32] = "";
  snprintf(path, PATH_MAX, "%s/%s", setting("PROBE_DIALS"), name);
  int file = open(path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  ssize_t size = read(file, text, sizeof text - 1);
  close(file);
  return size > 0 ? atol(text) : 0;
}

static void ambush(const char* name) {
  Path path;
  int signal = dial(name, path);
  if (signal && REAL(unlink)(path) == 0) kill(0, signal);
}

// The part of the path below scratch, or null.
static const char* in_scratch(const char* path) {
  size_t length = strlen(setting("PROBE_SCRATCH"));
  if (strncmp(path, setting("PROBE_SCRATCH"), length) != 0 || path[length] != '/') return NULL;
  return path + length + 1;
}

static char* path_of(int file, Path path) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t size = readlink(link, path, PATH_MAX - 1);
  path[size > 0 ? size : 0] = 0;
  return path;
}

static int write_fails(int file) {
  Path path;
  if (strstr(path_of(file, path), ".npy")) {
    ambush("ambush-output");
    return errno = dial("output-error", path);
  }
  if (!in_scratch(path)) return 0;
  ambush("ambush-write");
  return errno = dial("error", path);
}

static void name_version(Path version, long began, const char* name, const char* what) {
  int folder = snprintf(version, PATH_MAX, "%s/", setting("PROBE_HISTORY"));
  snprintf(version + folder, PATH_MAX - folder, "%ld %ld %s%s", began, now(), name, what);
  for (char* slash; (slash = strchr(version + folder, '/'));) *slash = '~';
}

static int open_draft(Path draft) {
  snprintf(draft, PATH_MAX, "%s/.%d", setting("PROBE_HISTORY"), gettid());
  return open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
}

// The names that are in the directory when the sync begins count as durable when it ends.
static int sync_names(int file, int (*sync)(int), const char* path) {
  Path copy, version;
  const char *scratch = setting("PROBE_SCRATCH"), *name = in_scratch(path);
  size_t length = strlen(path);
  if (strcmp(path, scratch) == 0) name = ".";
  if (strrchr(scratch, '/') == scratch + length && strncmp(path, scratch, length) == 0) name = "..";
  long began = now();
  DIR* directory = name ? opendir(path) : NULL;
  if (!directory) return sync(file);

  int to = open_draft(copy);
  for (struct dirent* entry; (entry = readdir(directory));) {
    if (strcmp(name, "..") == 0) {
      if (strcmp(entry->d_name, scratch + length + 1) == 0) dprintf(to, ".\n");
    } else if (strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0) {
      dprintf(to, "%s\n", entry->d_name);
    }
  }
  close(to);
  closedir(directory);
  if (sync(file) != 0) return -1;
  name_version(version, began, name, " names");
  REAL(rename)(copy, version);
  return 0;
}

// What is in the file when the sync begins counts as durable when it ends.
static int sync_and_record(int file, int (*sync)(int)) {
  Path path, copy, version;
  struct stat status;
  const char* name = in_scratch(path_of(file, path));
  if (fstat(file, &status) != 0 || status.st_nlink == 0) return sync(file);
  if (S_ISDIR(status.st_mode)) return sync_names(file, sync, path);
  if (!name || !S_ISREG(status.st_mode)) return sync(file);
  ambush("ambush-sync");
  if ((errno = dial("error", version))) return -1;

  long began = now();
  int from = open(path, O_RDONLY | O_CLOEXEC);
  int to = open_draft(copy);
  while (sendfile(to, from, NULL, 1 << 30) > 0) continue;
  close(from);
  close(to);
  usleep(dial("lag", version));
  if (sync(file) != 0) return -1;
  name_version(version, began, name, "");
  if (from >= 0) REAL(rename)(copy, version);
  ambush("ambush-synced");
  return 0;
}

// The other name is the record's contents, since two may not fit in one file's name.
static void record_change(const char* path, const char* what, const char* other) {
  Path copy, version;
  if (!in_scratch(path) || !other) return;
  name_version(version, now(), in_scratch(path), what);
  int to = open_draft(copy);
  dprintf(to, "%s", other);
  close(to);
  REAL(rename)(copy, version);
}

int fsync(int file) { return sync_and_record(file, REAL(fsync)); }
int fdatasync(int file) { return sync_and_record(file, REAL(fdatasync)); }

int unlink(const char* path) {
  record_change(path, " gone", "");
  return REAL(unlink)(path);
}

int remove(const char* path) {
  record_change(path, " gone", "");
  return REAL(remove)(path);
}

static const char* path_at(int folder, const char* name, Path path) {
  if (folder == AT_FDCWD || name[0] == '/') return name;
  size_t length = strlen(path_of(folder, path));
  snprintf(path + length, PATH_MAX - length, "/%s", name);
  return path;
}

int unlinkat(int folder, const char* name, int flags) {
  Path path;
  record_change(path_at(folder, name, path), " gone", "");
  return REAL(unlinkat)(folder, name, flags);
}

int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  Path old_path, new_path;
  int is_output = strstr(to, ".npy") != NULL;
  if (is_output) ambush("ambush-rename");
  int result = REAL(renameat)(from_folder, from, to_folder, to), error = errno;
  if (result == 0)
    record_change(path_at(to_folder, to, new_path), " was",
                  in_scratch(path_at(from_folder, from, old_path)));
  if (is_output) ambush("ambush-renamed");
  errno = error;
  return result;
}

int rename(const char* from, const char* to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }

int linkat(int from_folder, const char* from, int to_folder, const char* to, int flags) {
  Path old_path, new_path;
  if (REAL(linkat)(from_folder, from, to_folder, to, flags) != 0) return -1;
  const char* name = path_at(to_folder, to, new_path);
  record_change(name, " is", in_scratch(path_at(from_folder, from, old_path)));
  if (in_scratch(name)) ambush("ambush-linked");
  return 0;
}

int link(const char* from, const char* to) { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  return write_fails(file) ? -1 : REAL(pwrite)(file, bytes, count, offset);
}

ssize_t pwritev(int file, const struct iovec* vectors, int count, off_t offset) {
  return write_fails(file) ? -1 : REAL(pwritev)(file, vectors, count, offset);
}

int64_t trace(int64_t iteration) {
  static long age;
  Path path;
  int file = open(setting("PROBE_TRACE"), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (file < 0) return 0;
  dprintf(file, "%d %ld %ld %ld\n", getpid(), iteration, now(), born);
  close(file);
  usleep(atol(setting("PROBE_PACE")));
  while (iteration == atol(setting("PROBE_LAST")) && access(setting("PROBE_LEASH"), F_OK) == 0)
    usleep(5000);
  while (dial("stand", path)) usleep(5000);
  const long crash = dial("crash", path), doom = dial("doom", path);
  if (crash) raise(crash);
  if (++age >= doom && doom) raise(SIGKILL);
  return 0;
}

// For a program to call from `accumulate`.
int64_t inside_reduction(int64_t index) {
  if (index % 1021 == 500) ambush("ambush-reduction");
  return 0;
}

// Members run ahead of the job's count, so they have a trace of their own: see members.py.
int64_t trace_member(int64_t member, int64_t trip) {
  Path path;
  snprintf(path, sizeof path, "%s.members", setting("PROBE_TRACE"));
  if (access(setting("PROBE_TRACE"), F_OK) != 0) return 0;
  int file = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  dprintf(file, "%ld %ld %ld %ld\n", member, trip, now(), born);
  close(file);
  return 0;
}

// For a member of an `each` to call.
int64_t dawdle(int64_t unused) {
  usleep(atol(setting("PROBE_PACE")));
  return 0;
}
