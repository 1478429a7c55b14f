#pragma once

#include <map>
#include <span>
#include <string>

#include "base/types/type.h"

namespace tessel::emit {

/// Spells types and their values in C++. Tuples with the same fields are one struct.
class TypeNames {
 public:
  std::string name(const Type& type);
  std::string literal(const Type& type, std::span<const std::byte> bytes);

  /// The structs that have been named so far.
  const std::string& definitions() const { return definitions_; }

 private:
  std::map<std::string, std::string> structs_;  // By their members.
  std::string definitions_;
};

}  // namespace tessel::emit
