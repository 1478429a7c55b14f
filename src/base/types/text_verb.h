#pragma once

namespace tessel {

/// What a program can make of a text while it runs. files/lists.h does each.
enum class TextVerb {
  keep,    // The text itself, as a string.
  parse,   // The number that it spells.
  exists,  // Whether there is such a file.
  // These give lists of strings.
  glob,
  lines,
  split,  // The text is the separator, a zero byte, and what is to be split.
  // These take one.
  count,
  item,  // The text is a position, a space, and the list.
};

}  // namespace tessel
