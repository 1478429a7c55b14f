// Any text must give either diagnostics or a tree that keeps its contract, in bounded time.
// check_seeds.py makes a corpus and a dictionary.
#include <random>

#include "base/errors.h"
#include "front/check/check.h"
#include "front/syntax/lexer.h"
#include "tree_contract.h"

namespace {

using tessel::syntax::Token;

/// A name or a number, with the brackets that follow it.
tessel::Span some_operand(const std::vector<Token>& tokens, std::minstd_rand& random) {
  std::size_t first = random() % tokens.size();
  while (tokens[first].kind == Token::Kind::symbol || tokens[first].kind == Token::Kind::keyword)
    ++first;
  tessel::Span span = tokens[first].span;
  int depth = 0;
  for (std::size_t i = first + 1; i < tokens.size(); ++i) {
    depth += tokens[i].text == "(" || tokens[i].text == "[";
    if (depth == 0 || (depth == 1 && tokens[i].starts_line)) break;
    depth -= tokens[i].text == ")" || tokens[i].text == "]";
    span.end = tokens[i].span.end;
  }
  return span;
}

tessel::Span some_line(const std::string& text, std::minstd_rand& random) {
  const std::uint32_t begin = text.rfind('\n', random() % text.size()) + 1;
  return {{}, begin, std::uint32_t(std::min(text.find('\n', begin), text.size()))};
}

}  // namespace

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t limit);

/// Most changes of bytes stop at the parser, so three in four copy one operand or line over
/// another.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size,
                                               std::size_t limit, unsigned seed) {
  std::minstd_rand random(seed);
  const unsigned choice = random() % 4;
  if (choice == 0 || size == 0) return LLVMFuzzerMutate(data, size, limit);
  std::string text(data, data + size);
  const auto tokens = tessel::syntax::tokenize(text, {{}, 0, std::uint32_t(size)});
  auto pick = [&] { return choice == 1 ? some_line(text, random) : some_operand(tokens, random); };
  const tessel::Span from = pick(), to = pick();
  text.replace(to.begin, to.end - to.begin, text.substr(from.begin, from.end - from.begin));
  return text.copy(reinterpret_cast<char*>(data), limit);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  try {
    const auto program = tessel::check::check_program("/nowhere/fuzz.tsl", std::string(data, size));
    tessel::tree::Contract(program).verify();
  } catch (const tessel::UserError&) {
  }
  return 0;
}
