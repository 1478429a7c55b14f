#pragma once

#include <algorithm>
#include <charconv>
#include <string_view>

namespace tessel {

/// Takes words and numbers from the front of a text, with any spaces before them. Each `take` says
/// whether there was one.
struct Scanner {
  bool take(std::string_view word) {
    skip_spaces();
    if (!rest.starts_with(word)) return false;
    rest.remove_prefix(word.size());
    return true;
  }

  template <class Number>
  bool take_number(Number& value) {
    if (take("+") && rest.starts_with('-')) return false;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), value);
    if (error == std::errc()) rest.remove_prefix(end - rest.begin());
    return error == std::errc();
  }

  bool at_end() {
    skip_spaces();
    return rest.empty();
  }

  void skip_spaces() {
    rest.remove_prefix(std::min(rest.size(), rest.find_first_not_of(" \t\r\n")));
  }

  std::string_view rest;
};

}  // namespace tessel
