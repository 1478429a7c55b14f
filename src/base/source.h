// Source files, places in them, and messages that point at those places.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tessel {

using FileId = Id<struct FileTag>;

struct SourceFile {
  std::string name, text;
  bool library = false;  // Part of the standard library, so not where a user's mistake is.
};
using Sources = IdVector<FileId, SourceFile>;

/// The bytes begin <= i < end of a file.
struct Span {
  FileId file;
  std::uint32_t begin = 0, end = 0;
  auto operator<=>(const Span&) const = default;
};

/// The line on which `span` starts, counted from 1.
int line_of(const Sources& sources, Span span);
std::string_view line_text(const Sources& sources, Span span);

struct Diagnostic {
  struct Label {
    Span span;
    std::string text;
  };
  std::string code, message;
  std::vector<Label> labels;  // The first is where the mistake is; the others are context.
  std::vector<std::string> notes;
  std::string help;
};

/// The message with file, line, source text, carets and cure, ending in a newline.
std::string render(const Sources& sources, const Diagnostic& diagnostic);

}  // namespace tessel
