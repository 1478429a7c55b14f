// What a resident job offers: the functions of its program's own file, and all its inputs.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "front/check/check.h"

namespace tessel::resident {

struct Parameter {
  std::string name;
  /// The driver's name for it. It differs if a default that cannot see the parameter uses its name.
  std::string local;
  std::string type;  // As the program spells it, but with `local` names, as are the next two.
  std::optional<std::string> default_value;
  std::string region;  // Of an array.
  bool is_array = false, is_inout = false;
  std::set<std::string> uses;  // The other parameters that its type and its default name.
  std::string element;         // Of an `inout` array, as NumPy describes it.
  bool has_fields = true;      // False if it is known to hold no records or tuples.
  /// Whether a copy of its default would not do: it is `inout`, or may be `sparse` or have a
  /// border.
  bool needs_own_default = false;
  bool is_left_out = false;  // By the caller.
  /// What the call passes: `local`, or if it is left out, the name of its default. If a call would
  /// convert that, `local` is a converted copy, which is passed if other defaults make it needed.
  std::string argument;
};

/// A `string` or `region` parameter. No caller can give one, so it has its default.
struct FixedParameter {
  std::string name, declaration;  // The latter is a statement that gives the name its value.
  std::set<std::string> uses;
};

/// A generic region, which is one-dimensional and as long as this dimension of an argument.
struct GenericRegion {
  std::string name, parameter;
  int dimension = 0;  // If negative, counted from the end: -1 is the last.
};

/// An argument that is not given is mostly a copy of its default, so that one call serves either
/// way. A **variant** follows its function's entry, and passes the defaults themselves for some of
/// the parameters for which a copy would not do.
struct Entry {
  enum class Kind { function, variant, input };
  enum class Result { none, value, array };

  Kind kind = Kind::function;
  std::string name;
  Span span;
  std::vector<Parameter> parameters;  // An input has one: itself.
  std::vector<FixedParameter> fixed;
  std::vector<GenericRegion> regions;
  Result result = Result::none;
  std::string obstacle;  // Why it cannot be called from outside, if it cannot.
};

/// A request's numbers are: the place of its entry among these, counted from 1, or 0 to end the
/// job; then for each parameter how many numbers were given, or -1 if it was left out; then the
/// length of each generic region.
struct Interface {
  std::vector<Entry> entries;

  /// Null if there is none.
  const Entry* find_input(const std::string& name) const;
  int request_length() const;
  std::string to_json() const;
};

/// From the syntax of a sound program, whose own file is the first. Any result is taken for an
/// array.
Interface interface_of(const Sources& sources);

}  // namespace tessel::resident
