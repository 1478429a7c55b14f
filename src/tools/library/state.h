// What the library's three files share.
#pragma once

#include <stddef.h>
#include <sys/types.h>

#include "base/job/caller_wire.h"
#include "tools/library/tessel.h"

enum Phase { kNew, kBusy, kReady, kEnded };

struct tessel_job {
  enum Phase phase;
  pid_t owner, server;
  int socket, arguments, results, errors;  // The last is the server's standard error.
  int64_t arguments_end;
  char *message, *interface;
  int has_results;
  char* mapped;  // The results.
  size_t mapped_bytes;
};

/// Sets the message, and returns `status`.
tessel_status fail(tessel_job* job, tessel_status status, const char* format, ...)
    __attribute__((format(printf, 3, 4)));

/// Refuses a forked process, whose copy of the job shares the socket and the memory.
tessel_status require_owner(tessel_job* job);

/// By tessel_type, up to TESSEL_OTHER: NumPy's letter, and the size.
extern const struct NumberType {
  char kind;
  int bytes;
} kNumberTypes[];

/// The number of elements, or -1 if it cannot be an array.
int64_t size_of(const tessel_array* array);
