// The strings and the lists of strings that a program makes while it runs, for the interpreter and
// the workers alike.
//
// A list has any length, but a value has a fixed size. So a list's value is a recipe, such as "the
// matches of day*/*.npy", from which it can be made again at any time.
// It is saved, passed to functions and given to the members of an `each` as any other value is.
#pragma once

#include "base/errors.h"
#include "base/files/listing.h"
#include "base/files/location.h"
#include "base/types/text_verb.h"
#include "base/types/type.h"

namespace tessel::files {

/// With wildcards it lists inputs. Without, it also finds what the run has written.
struct Search {
  std::string pattern;
  std::optional<std::int64_t> version;  // To find the same as an earlier search did.
  TESSEL_FIELDS(pattern, version)
};
struct Found {
  Names names;
  std::int64_t version = 0;  // Only a resident job looks more than once.
  TESSEL_FIELDS(names, version)
};

/// A mistake of the statement that asks. Its caller says where that is.
struct BadText : UserError {
  using UserError::UserError;
};

class Lists {
 public:
  /// The files, as the program sees them.
  struct Folder {
    std::function<Found(const Search&)> search;
    /// Comes once for each `lines`, and throws unless the path means an input.
    std::function<void(const std::string& path)> claim_input;
    std::function<Names(const std::string& path)> lines_of_input;
  };
  explicit Lists(Folder folder) : folder_(std::move(folder)) {}

  Bytes answer(TextVerb verb, const std::string& text, const Type& result);

 private:
  const Names& items_of(const std::string& recipe);
  const Names& remember(const std::string& recipe, Names items);
  bool exists(const std::string& path) const;
  Bytes glob(const std::string& pattern);

  Folder folder_;
  std::map<std::string, Names> recent_, older_;  // By recipe.
};

/// Without the spaces around them, and without those that are empty or start with `#`.
Names lines_of(const Location& location);

[[noreturn]] void refuse_lines_of_own_file(const std::string& path);

}  // namespace tessel::files
