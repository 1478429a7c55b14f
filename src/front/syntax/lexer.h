// Text to tokens.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "base/source.h"

namespace tessel::syntax {

struct Token {
  enum class Kind {
    name,
    keyword,  // Only words that would be ambiguous as names. `of`, `state` and the like are names.
    symbol,
    integer,
    real,
    imaginary,
    string,           // With its quotes, escapes and holes as written.
    unclosed_string,  // The parser reports this and the next two, when it meets them.
    floor_division,   // The start of a comment that looks like Python's operator.
    stray,
    end,
  };
  Kind kind = Kind::end;
  std::string_view text;
  Span span;
  bool starts_line = false;
};

enum class Comments { allowed, none };  // A `{hole}` in text has none.

using Words = std::set<std::string_view>;

/// The tokens in the part `within` of a file's `text`, and then one of kind `end`. The names of
/// `imported` values help to tell Python's `n // k` from a comment.
std::vector<Token> tokenize(std::string_view text, Span within,
                            Comments comments = Comments::allowed, const Words& imported = {});

/// Where the `{...}` hole that opens at `open` in a string's `text` closes, or npos.
std::size_t end_of_hole(std::string_view text, std::size_t open);

}  // namespace tessel::syntax
