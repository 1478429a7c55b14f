// Starts `tessel serve`, and talks to it.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "tools/library/state.h"

#ifdef __x86_64__
__asm__(".symver dladdr, dladdr@GLIBC_2.2.5");  // By default it would need glibc 2.34.
#endif

static void set_message(tessel_job* job, char* text) {
  free(job->message);
  job->message = text;
}

tessel_status fail(tessel_job* job, tessel_status status, const char* format, ...) {
  va_list values;
  va_start(values, format);
  char* text = NULL;
  set_message(job, vasprintf(&text, format, values) < 0 ? NULL : text);
  va_end(values);
  return status;
}

tessel_status require_owner(tessel_job* job) {
  if (job->owner == getpid()) return TESSEL_OK;
  return fail(job, TESSEL_MISTAKE, "the job belongs to the process that this one was forked from");
}

/// Moves a descriptor clear of the numbers that the server is to find them at, and of the standard
/// streams, which the caller may have closed.
static int out_of_the_way(int descriptor) {
  const int moved = fcntl(descriptor, F_DUPFD_CLOEXEC, kWireResults + 1);
  if (descriptor >= 0) close(descriptor);
  return moved;
}

tessel_job* tessel_new(void) {
  tessel_job* job = calloc(1, sizeof *job);
  if (!job) return NULL;
  job->owner = getpid();
  job->socket = -1;
  job->arguments = out_of_the_way(memfd_create("tessel-arguments", MFD_CLOEXEC));
  job->results = out_of_the_way(memfd_create("tessel-results", MFD_CLOEXEC));
  job->errors = out_of_the_way(memfd_create("tessel-errors", MFD_CLOEXEC));
  if (job->arguments >= 0 && job->results >= 0 && job->errors >= 0) return job;
  tessel_free(job);
  return NULL;
}

/// Waits for a server that is leaving, and takes its last words.
static tessel_status reap(tessel_job* job) {
  int how = 0;
  const int is_known = TEMP_FAILURE_RETRY(waitpid(job->server, &how, 0)) > 0;
  close(job->socket);
  job->socket = -1;
  job->phase = kEnded;
  const off_t bytes = lseek(job->errors, 0, SEEK_END);
  char* text = bytes > 0 ? calloc(1, bytes + 1) : NULL;
  set_message(job, text);
  if (text && pread(job->errors, text, bytes, 0) < 0) *text = 0;
  if (is_known && WIFSIGNALED(how))
    return fail(job, TESSEL_TROUBLE, "%stessel was ended by signal %d", tessel_message(job),
                WTERMSIG(how));
  const int status = is_known ? WEXITSTATUS(how) : TESSEL_TROUBLE;
  return status == TESSEL_MISTAKE || status == TESSEL_BUG ? status : TESSEL_TROUBLE;
}

void tessel_stop(tessel_job* job) {
  if (job->socket < 0 || job->owner != getpid()) return;
  // The whole group, since a compiler may be at work. Workers leave that signal to the server.
  if (job->phase == kBusy) kill(-job->server, SIGINT);
  shutdown(job->socket, SHUT_RDWR);
  reap(job);
}

void tessel_free(tessel_job* job) {
  if (!job) return;
  tessel_stop(job);
  const int descriptors[] = {job->socket, job->arguments, job->results, job->errors};
  for (int i = 0; i < 4; ++i)
    if (descriptors[i] >= 0) close(descriptors[i]);
  if (job->mapped) munmap(job->mapped, job->mapped_bytes);
  free(job->message);
  free(job->interface);
  free(job);
}

const char* tessel_message(const tessel_job* job) { return job->message ? job->message : ""; }
const char* tessel_interface(const tessel_job* job) { return job->interface ? job->interface : ""; }
int tessel_is_running(const tessel_job* job) { return job->phase == kBusy || job->phase == kReady; }

/// As lstat, which would need glibc 2.33.
static int examine(const char* path, struct stat* status) {
  return syscall(SYS_newfstatat, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

/// Whether only the library's owner, this user or the administrator can have put it there.
static int is_trusted(const char* path, uid_t owner) {
  struct stat status;
  return examine(path, &status) == 0 &&
         (status.st_uid == owner || status.st_uid == geteuid() || status.st_uid == 0);
}

/// Unlike the system's search, this takes no entry of PATH for the working directory.
static const char* search_path(char path[PATH_MAX]) {
  const char* entry = getenv("PATH");
  for (entry = entry ? entry : "/usr/bin:/bin"; *entry; entry += *entry == ':') {
    const int length = strcspn(entry, ":");
    snprintf(path, PATH_MAX, "%.*s/tessel", length, entry);
    struct stat status;
    if (*entry == '/' && access(path, X_OK) == 0 && examine(path, &status) == 0 &&
        !S_ISDIR(status.st_mode))
      return path;
    entry += length;
  }
  return NULL;
}

/// The command that came with this library, or else the one on PATH. A copy of the library may lie
/// beside a stranger's `bin`.
static const char* find_command(char path[PATH_MAX]) {
  Dl_info library;
  char real[PATH_MAX];
  struct stat own;
  if (!dladdr(kNumberTypes, &library) || !realpath(library.dli_fname, real) ||
      examine(real, &own) < 0)
    return search_path(path);
  const int folder = strrchr(real, '/') - real;
  snprintf(path, PATH_MAX, "%.*s/../bin", folder, real);
  if (!is_trusted(path, own.st_uid)) return search_path(path);
  snprintf(path, PATH_MAX, "%.*s/../bin/tessel", folder, real);
  return is_trusted(path, own.st_uid) && access(path, X_OK) == 0 ? path : search_path(path);
}

// These are null unless the caller uses OpenMP.
extern int omp_get_num_places(void) __attribute__((weak));
extern int omp_get_place_num_procs(int place) __attribute__((weak));
extern void omp_get_place_proc_ids(int place, int* cores) __attribute__((weak));

/// Under OMP_PROC_BIND a caller's thread is bound to one place, which the server would inherit.
/// The caller as a whole has all the places.
static cpu_set_t cores_of_openmp(void) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (int place = 0; omp_get_num_places && place < omp_get_num_places(); ++place) {
    const int count = omp_get_place_num_procs(place);
    int ids[count + 1];
    omp_get_place_proc_ids(place, ids);
    for (int i = 0; i < count; ++i) CPU_SET(ids[i], &cores);
  }
  return cores;
}

/// The server leads a group of its own, so a Ctrl-C that is meant for the caller leaves it alone.
static int spawn(tessel_job* job, const char** words, int socket) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, job->errors, STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, socket, kWireSocket);
  posix_spawn_file_actions_adddup2(&actions, job->arguments, kWireArguments);
  posix_spawn_file_actions_adddup2(&actions, job->results, kWireResults);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  cpu_set_t all = cores_of_openmp(), own;
  const int is_bound = CPU_COUNT(&all) > 0 && sched_getaffinity(0, sizeof own, &own) == 0;
  if (is_bound) sched_setaffinity(0, sizeof all, &all);
  const int error =
      posix_spawn(&job->server, words[0], &actions, &attributes, (char**)words, environ);
  if (is_bound) sched_setaffinity(0, sizeof own, &own);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

tessel_status tessel_begin_start(tessel_job* job, const char* program, const char* const* options) {
  if (job->phase != kNew) return fail(job, TESSEL_MISTAKE, "a job can be started only once");
  int count = 0, ends[2];
  while (options && options[count]) ++count;
  char path[PATH_MAX];
  const char* words[count + 4];
  words[0] = find_command(path);
  if (!words[0]) return fail(job, TESSEL_TROUBLE, "cannot start tessel: %s", strerror(ENOENT));
  words[1] = "serve";
  words[2] = program;
  for (int i = 0; i <= count; ++i) words[3 + i] = i < count ? options[i] : NULL;
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) < 0)
    return fail(job, TESSEL_TROUBLE, "cannot make a socket: %m");
  const int ours = out_of_the_way(ends[0]), its = out_of_the_way(ends[1]);
  const int error = ours < 0 || its < 0 ? EMFILE : spawn(job, words, its);
  close(its);
  if (error) {
    close(ours);
    return fail(job, TESSEL_TROUBLE, "cannot start %s: %s", words[0], strerror(error));
  }
  job->socket = ours;
  job->phase = kBusy;
  return TESSEL_OK;
}

static tessel_status begin(tessel_job* job, enum WireKind kind, const char* name) {
  job->has_results = 0;
  if (require_owner(job)) return TESSEL_MISTAKE;
  if (job->phase != kReady)
    return fail(job, TESSEL_MISTAKE, "the job %s",
                job->phase == kNew    ? "has not been started"
                : job->phase == kBusy ? "is busy"
                                      : "has ended");
  const struct WireHeading heading = {kind, strlen(name)};
  job->phase = kBusy;
  // If these fail the server is gone, and the wait will say why.
  TEMP_FAILURE_RETRY(send(job->socket, &heading, sizeof heading, MSG_NOSIGNAL));
  TEMP_FAILURE_RETRY(send(job->socket, name, heading.bytes, MSG_NOSIGNAL));
  return TESSEL_OK;
}

tessel_status tessel_begin_call(tessel_job* job, const char* name) {
  return begin(job, kWireCall, name);
}
tessel_status tessel_begin_describe(tessel_job* job, const char* name) {
  return begin(job, kWireDescribe, name);
}

static int receive(int socket, void* into, int64_t bytes) {
  for (int64_t done = 0, count; done < bytes; done += count)
    if ((count = TEMP_FAILURE_RETRY(read(socket, (char*)into + done, bytes - done))) <= 0) return 0;
  return 1;
}

tessel_status tessel_wait(tessel_job* job, int most_milliseconds) {
  if (require_owner(job)) return TESSEL_MISTAKE;
  if (job->phase != kBusy) return fail(job, TESSEL_MISTAKE, "no call is under way");
  if (poll(&(struct pollfd){job->socket, POLLIN, 0}, 1, most_milliseconds) <= 0)
    return TESSEL_WAITING;
  struct WireHeading heading;
  if (!receive(job->socket, &heading, sizeof heading)) return reap(job);
  set_message(job, calloc(1, heading.bytes + 1));
  if (!job->message) {
    tessel_stop(job);
    return fail(job, TESSEL_TROUBLE, "out of memory");
  }
  if (!receive(job->socket, job->message, heading.bytes)) return reap(job);
  if (heading.kind == kWireLine) return TESSEL_PRINTED;
  if (heading.kind == kWireInterface) {
    job->interface = job->message;
    job->message = NULL;
    return TESSEL_WAITING;
  }
  job->phase = kReady;
  job->has_results = heading.kind == kWireDone;
  tessel_clear(job);
  return job->has_results ? TESSEL_OK : TESSEL_MISTAKE;
}

static tessel_status finish(tessel_job* job, tessel_status begun) {
  if (begun != TESSEL_OK) return begun;
  for (;;) {
    const tessel_status status = tessel_wait(job, -1);
    if (status >= 0) return status;
    if (status != TESSEL_PRINTED) continue;
    puts(job->message);
    fflush(stdout);
  }
}

tessel_status tessel_start(tessel_job* job, const char* program, const char* const* options) {
  return finish(job, tessel_begin_start(job, program, options));
}

tessel_status tessel_call(tessel_job* job, const char* name) {
  return finish(job, tessel_begin_call(job, name));
}
