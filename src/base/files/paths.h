// Where the path of an output leads.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace tessel::files {

/// The file that a write to `path` replaces: `path`, or where its symbolic links lead. It stops at
/// another user's link, through which nothing is written. It looks afresh (file_server.h).
std::string target_of(const std::string& path);

/// The file that `path` leads to, spelt alike however it was reached. It need not exist. Throws
/// a WorldError if the disk will not say.
std::string entry_of(const std::string& path);

/// Those in which these paths' files lie, as far as that can be told. For tidying up.
std::set<std::string> directories_of(const std::vector<std::string>& paths);

/// The last step of a path.
std::string file_name_of(const std::string& path);

/// Makes sure that a power cut brings back no file that was removed. The directory need not exist.
void sync_removals(const std::string& directory);

/// So much of a file's name that a prefix and a suffix still fit. No letter is cut in two.
std::string shortened(std::string name);

}  // namespace tessel::files
