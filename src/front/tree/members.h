// What the interpreter and the runtime both say of the members of an `each`.
#pragma once

#include <cstdint>
#include <string>

namespace tessel::tree {

/// A member's error, with a note that says whose it is.
inline std::string in_member(std::string error, const std::string& index, std::int64_t value) {
  if (!error.ends_with('\n')) error += '\n';
  return error + "  = note: in the member " + index + " = " + std::to_string(value) + "\n";
}

inline std::string reads_other_members_file(const std::string& file) {
  return "a member of an `each` reads " + file +
         ", which another member has written. Read it after the loop, or write `for`";
}

inline std::string looks_for_other_members_file(const std::string& file) {
  return "a member of an `each` looks for " + file +
         ", which another member has made. Look before or after the loop, or write `for`";
}

}  // namespace tessel::tree
