// Preloaded into nodes, this misleads them in the way that $MISLEAD names:
//
//   message, tiles   while the file $SABOTEUR/garble exists, damages one message between workers,
//                    or the tile to which a checkpoint's bytes go, and then removes that file
//   flock            locks reach no other process, as on NFS
//   nfs              every file system is NFS
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int misleads(const char* way) { return strcmp(getenv("MISLEAD") ?: "", way) == 0; }

static int takes_turn(void) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/garble", getenv("SABOTEUR"));
  return unlink(path) == 0;
}

ssize_t readv(int socket, const struct iovec* pieces, int count) {
  const ssize_t got = REAL(readv)(socket, pieces, count);
  if (misleads("message") && count == 2 && pieces[0].iov_len == 0 && got > 600 && takes_turn())
    for (int at = 400; at < 600; at += 8) ((char*)pieces[1].iov_base)[at] ^= 1;
  return got;
}

ssize_t recv(int socket, void* into, size_t bytes, int flags) {
  const ssize_t got = REAL(recv)(socket, into, bytes, flags);
  // A parcel's header has three words, of which the first is the length of its list of parts.
  static __thread uint64_t list_bytes;
  enum { kTileOfFirstPart = 36 };
  if (misleads("tiles") && got > kTileOfFirstPart && got == list_bytes && takes_turn())
    ((char*)into)[kTileOfFirstPart] ^= 1;
  list_bytes = got == 24 ? *(uint64_t*)into : 0;
  return got;
}

int flock(int file, int operation) { return misleads("flock") ? 0 : REAL(flock)(file, operation); }

int statfs(const char* path, struct statfs* answer) {
  const int result = REAL(statfs)(path, answer);
  if (misleads("nfs")) answer->f_type = 0x6969;
  return result;
}
