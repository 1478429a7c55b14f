#include "base/source.h"

#include <fmt/core.h>

#include <algorithm>
#include <string_view>

#include "base/text.h"

namespace tessel {
namespace {

struct Position {
  int line;
  std::string_view text;
  std::size_t column;  // In bytes, from 0.
};

Position locate(const Sources& sources, Span span) {
  std::string_view text = sources[span.file].text;
  std::string_view before = text.substr(0, span.begin);
  std::size_t start = before.rfind('\n') + 1;  // npos + 1 is 0.
  if (start == 0) start = before.size() - without_byte_order_mark(before).size();
  const std::size_t end = std::max(before.size(), text.find_first_of("\r\n", start));
  return {1 + int(std::ranges::count(before, '\n')), text.substr(start, end - start),
          before.size() - start};
}

/// Characters, not bytes, so that carets line up under UTF-8.
std::size_t width(std::string_view text) {
  return std::ranges::count_if(text, [](char c) { return (c & 0xc0) != 0x80; });
}

}  // namespace

int line_of(const Sources& sources, Span span) { return locate(sources, span).line; }
std::string_view line_text(const Sources& sources, Span span) { return locate(sources, span).text; }

std::string render(const Sources& sources, const Diagnostic& diagnostic) {
  std::string out = fmt::format("error[{}]: {}\n", diagnostic.code, diagnostic.message);
  std::size_t margin = 1;
  for (const auto& label : diagnostic.labels)
    margin = std::max(margin, std::to_string(line_of(sources, label.span)).size());
  const std::string gutter(margin, ' ');

  const Span* previous = nullptr;
  for (const auto& label : diagnostic.labels) {
    const Position position = locate(sources, label.span);
    const std::size_t column = width(position.text.substr(0, position.column));
    if (!previous || previous->file != label.span.file)
      out += fmt::format("{}--> {}:{}:{}\n{} |\n", gutter, sources[label.span.file].name,
                         position.line, column + 1, gutter);
    std::string text(position.text);
    std::ranges::replace(text, '\t', ' ');
    const auto marked = position.text.substr(position.column, label.span.end - label.span.begin);
    const std::string marks(std::max<std::size_t>(1, width(marked)), previous ? '-' : '^');
    out += fmt::format("{:>{}} | {}\n{} | {}{}{}{}\n", position.line, margin, text, gutter,
                       std::string(column, ' '), marks, label.text.empty() ? "" : " ", label.text);
    previous = &label.span;
  }
  for (const auto& note : diagnostic.notes) out += fmt::format("{} = note: {}\n", gutter, note);
  if (!diagnostic.help.empty()) out += fmt::format("{} = help: {}\n", gutter, diagnostic.help);
  return out;
}

}  // namespace tessel
