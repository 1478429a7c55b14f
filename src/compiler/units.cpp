#include "compiler/units.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <numeric>
#include <set>
#include <unordered_map>

namespace tessel::compiler {
namespace {

using emit::KernelSource;

bool is_in_word(char c) { return std::isalnum(static_cast<unsigned char>(c)) || c == '_'; }

/// Shows each word and each character between words. A member's name is shown with its dot.
void for_each_token(std::string_view code, const auto& visit) {
  for (std::size_t at = 0, end; at < code.size(); at = end) {
    end = at + 1;
    if (code[at] == '.' || is_in_word(code[at]))
      while (end < code.size() && is_in_word(code[end])) ++end;
    visit(code.substr(at, end - at));
  }
}

class Definitions {
 public:
  explicit Definitions(const KernelSource& source) : all_(source.definitions) {
    for (std::size_t i = 0; i < all_.size(); ++i) by_name_[all_[i].name].push_back(i);
  }

  bool has(std::string_view name) const { return by_name_.contains(name); }

  /// Adds those that the code names, directly or not.
  void add_needed(std::string_view code, std::set<std::size_t>& needed) const {
    for_each_token(code, [&](std::string_view token) {
      const auto found = token.size() > 1 ? by_name_.find(token) : by_name_.end();
      if (found == by_name_.end()) return;
      for (const std::size_t i : found->second)
        if (needed.insert(i).second) add_needed(all_[i].code, needed);
    });
  }

  std::string text(const std::set<std::size_t>& needed) const {
    std::string code;
    for (const std::size_t i : needed) code += all_[i].code;
    return code;
  }

 private:
  const std::vector<KernelSource::Named>& all_;
  std::unordered_map<std::string_view, std::vector<std::size_t>> by_name_;
};

/// Whether it is a variable or a helper, with the number that the program happened to give it.
bool is_numbered_local(std::string_view word) {
  return std::ranges::any_of(std::array<std::string_view, 3>{"v", "reducer", "find_trap"},
                             [&](auto stem) {
                               return word.starts_with(stem) && word.size() > stem.size() &&
                                      std::isdigit(word[stem.size()]);
                             });
}

/// The piece and all that it needs, with the names that it defines numbered as they first appear.
std::string without_names(const KernelSource::Named& piece, const Definitions& definitions) {
  std::set<std::size_t> needed;
  definitions.add_needed(piece.code, needed);
  const std::string whole = definitions.text(needed) + piece.code;
  std::unordered_map<std::string_view, std::size_t> numbers;
  std::string code;
  for_each_token(whole, [&](std::string_view token) {
    if (token.size() > 1 &&
        (token == piece.name || is_numbered_local(token) || definitions.has(token)))
      code += fmt::format("@{}@", numbers.try_emplace(token, numbers.size()).first->second);
    else
      code += token;
  });
  return code;
}

/// For each piece, its unit. The longest are dealt out first, each to the unit that has least.
std::vector<std::size_t> deal(const KernelSource& source, std::size_t cores) {
  constexpr std::size_t kLeastLines = 190, kMostLines = 2500, kMostForCores = 8;
  std::vector<std::size_t> lines, order(source.pieces.size()), units(order.size());
  for (const KernelSource::Named& piece : source.pieces)
    lines.push_back(std::ranges::count(piece.code, '\n'));
  const std::size_t total = std::reduce(lines.begin(), lines.end());
  std::vector<std::size_t> loads(
      std::max(std::clamp<std::size_t>(total / kLeastLines, 1, std::min(cores, kMostForCores)),
               total / kMostLines));
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t i) { return lines[i]; });
  for (const std::size_t i : order)
    loads[units[i] = std::ranges::min_element(loads) - loads.begin()] += lines[i];
  return units;
}

}  // namespace

std::vector<std::string> make_units(const KernelSource& source, std::size_t cores) {
  const Definitions definitions(source);
  const std::vector<std::size_t> unit_of = deal(source, cores);
  std::unordered_map<std::string, std::size_t> first_alike;
  std::map<std::size_t, std::string> bodies;
  for (std::size_t i = 0; i < source.pieces.size(); ++i) {
    const KernelSource::Named& piece = source.pieces[i];
    const std::size_t first =
        first_alike.try_emplace(without_names(piece, definitions), i).first->second;
    bodies[unit_of[first]] += first == i ? piece.code
                                         : fmt::format("asm(\".globl {0}\\n.set {0}, {1}\");\n",
                                                       piece.name, source.pieces[first].name);
  }
  std::vector<std::string> units;
  for (const auto& [number, body] : bodies) {
    std::set<std::size_t> needed;
    definitions.add_needed(body, needed);
    units.push_back(source.prelude + definitions.text(needed) + body);
  }
  if (units.empty()) units.push_back(source.prelude);
  return units;
}

}  // namespace tessel::compiler
