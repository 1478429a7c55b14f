// A file system may be unmounted for a moment, as in a remount, or hidden by another. Its files
// would then seem to be absent, and new ones would go astray, so it is waited for as a hung server
// is.
#pragma once

#include <string>

namespace tessel::files {

/// From now on this process, and those forked from it, remember each mount that they see.
void remember_mounts();

/// If the path lies on such a mount, and that has gone, waits for it. Returns whether it did.
/// Throws a WorldError after ten minutes. While no mount has gone, it asks no file system.
bool await_mount(const std::string& path);

}  // namespace tessel::files
