// What may be replaced by an output, and who may read the file that replaces it.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// Throws a UserError if that errno will last, as a want of permission does, and else a WorldError.
[[noreturn]] void cannot_write(const std::string& path, int error);

/// Of the directory's entry itself, as a file server has it now. Nothing if there is none.
std::optional<struct stat> fresh_status(const std::string& path);

/// Whether it is another user's, in a directory such as /tmp where users cannot replace one
/// another's files.
bool is_strangers(const std::string& path, const struct stat& status);

/// The old file's status, if there is one. Throws a UserError if it is write-protected, no regular
/// file, a stranger's, or another user's link.
std::optional<struct stat> expect_replaceable(const std::string& target);
/// The same for wherever a path leads, and the links on the way there.
void expect_allowed_output(const std::string& path);

/// Gives a file the mode, group and ACL of `target`, or fewer rights where those cannot be had.
void inherit_permissions(const FileDescriptor& file, const std::string& target,
                         const struct stat& old);

/// As rename(2), from one open folder to another, so that whatever has since been done to their
/// paths, nothing is replaced elsewhere. If it fails, errno says why.
bool rename_between(const FileDescriptor& from_folder, const std::string& from,
                    const FileDescriptor& to_folder, const std::string& to);

/// Gives an open file one more name, or if it cannot have that, copies it there.
void link_or_copy(const FileDescriptor& file, const FileDescriptor& folder,
                  const std::string& name);

/// Makes a file's contents and its permissions survive a power cut.
void sync_with_permissions(const FileDescriptor& file);
/// Makes the names in an output's directory survive one, and the directory's own.
void sync_names_in(const std::string& directory);

}  // namespace tessel::files
