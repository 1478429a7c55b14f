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

  /// The structs that have been named so far, each by its name.
  const std::vector<std::pair<std::string, std::string>>& definitions() const {
    return definitions_;
  }

 private:
  std::map<std::string, std::string> structs_;  // By their members.
  std::vector<std::pair<std::string, std::string>> definitions_;
};

/// The real numbers and bools in a value, each with what selects it in C++, such as ".f1.at[2].re".
using Scalars = std::vector<std::pair<std::string, Type>>;
Scalars scalars_of(const Type& type);

}  // namespace tessel::emit
