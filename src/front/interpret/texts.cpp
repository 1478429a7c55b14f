// Strings, lists of them, and the folder as the program sees it.
#include <algorithm>

#include "base/files/paths.h"
#include "front/interpret/interpreter.h"
#include "front/tree/members.h"

namespace tessel::interpret {

Interpreter::Flow Interpreter::run(const tree::Ask& stmt, Span span) {
  const std::string text = show(stmt.text);
  try {
    declare(stmt.variable, lists_.answer(stmt.verb, text, program_.variables[stmt.variable].type));
  } catch (const files::BadText& mistake) {
    fail(span, mistake.what());
  }
  return Flow::next;
}

files::Found Interpreter::search(const files::Search& search) {
  const std::string& pattern = search.pattern;
  const std::optional<std::string> name = files::only_match(pattern);
  if (const std::int64_t write = name ? footprint_.first_write(*name) : 0) {
    for (const auto& [first, end] : members_writes_)
      if (first < write && write <= end) throw UserError(tree::looks_for_other_members_file(*name));
    return {{*name}};
  }
  if (!listings_.contains(pattern))
    listings_[pattern] = files::find_matches(settings_.input_directory, pattern);
  if (!name && !search.version) footprint_.add_look(pattern, listings_[pattern]);
  return {listings_[pattern]};
}

files::Lists::Folder Interpreter::folder() {
  const auto claim_input = [this](const std::string& path) {
    const files::Location location = file_to_read({"", {{path}}}).location;
    if (std::ranges::count(outcome_.outputs, files::entry_of(location.path), files::entry_of))
      files::refuse_lines_of_own_file(path);
    lines_[path] = files::lines_of(location);
    table_.add(location.path, files::Intake());
  };
  return {[this](const files::Search& asked) { return search(asked); }, claim_input,
          [this](const std::string& path) { return lines_.at(path); }};
}

}  // namespace tessel::interpret
