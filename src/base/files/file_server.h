// What a file server's client does not tell unless it is asked (journal/file-servers.md).
#pragma once

#include <functional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// Makes this machine forget what it had cached of each name on the path, links included, if
/// another machine has changed that. NFS believes a name, and a name's absence, for up to a minute.
/// Opening a file renews only its contents, so the file may be one that has been moved aside.
///
/// It costs a request to the server for each step. It reports nothing, and keeps errno.
void look_afresh(const std::string& path);

/// A file that another machine replaces while it is open gives ESTALE. This repeats a `look`, which
/// opens the file anew, if that is why it threw.
void again_if_stale(const std::function<void()>& look);

/// Whether a lock on the file is known to hold on every machine that sees it. It does not under
/// NFS's `nolock` or `local_lock`, or Lustre's `localflock`.
bool has_common_locks(const FileDescriptor& file);

/// Makes a new file for about `bytes`, as open(2) with O_CREAT | O_EXCL | O_RDWR. On Lustre a large
/// one is spread over many servers, since by default one would take it all, at about 2 GB/s.
int create_striped(const std::string& path, unsigned mode, double bytes);

/// A server refuses a write, as when it is full, only after the call has returned, and only the
/// descriptors that were open by then are told. This throws the WorldError of any such write.
void expect_writes_accepted(const FileDescriptor& file);

}  // namespace tessel::files
