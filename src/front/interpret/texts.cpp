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
  const auto& [pattern, moment] = search;
  for (const auto& [first, end] : moment.empty() ? members_writes_ : std::vector<Writes>())
    if (const files::Names others = written_.find(pattern, first, end); !others.empty())
      throw UserError(tree::looks_for_other_members_file(others[0]));
  if (!listings_.contains(pattern))
    listings_[pattern] = files::find_matches(settings_.input_directory, pattern);
  const std::int64_t writes = moment.empty() ? writes_ : moment[0];
  return {files::united(listings_[pattern], written_.find(pattern, 0, writes)), {writes}};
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
