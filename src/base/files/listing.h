// Which files match a pattern with `*`, `?` and `[...]`, as in a shell. Names are relative to the
// directory unless the pattern is absolute, and come in the order of their bytes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/job/inputs.h"

namespace tessel::files {

using Names = std::vector<std::string>;

/// The pattern that only this path matches.
std::string exact_pattern(const std::string& path);
/// That path again, or nothing if the pattern has a wildcard.
std::optional<std::string> only_match(const std::string& pattern);
/// The letters before its first wildcard.
std::string fixed_start(const std::string& pattern);

/// Files and folders. One that cannot be examined is an error, and never just left out.
Names find_matches(const std::string& directory, const std::string& pattern);

Names united(const Names& some, const Names& others);

/// What a job has seen, in the form in which it remembers that.
job::Input listing_of(const std::string& directory, const std::string& pattern,
                      const Names& names = {});
Names names_in(const job::Input& listing);

}  // namespace tessel::files
