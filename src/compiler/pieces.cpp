#include "compiler/pieces.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>
#include <unordered_map>

#include "base/hash.h"

namespace tessel::compiler {
namespace {

using emit::KernelSource;

/// Stands for a piece's symbol until that is known.
constexpr std::string_view kOwnSymbol = "@";
constexpr std::string_view kHidden = R"([[gnu::weak, gnu::visibility("hidden")]] )";

bool is_in_word(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '_'; }
bool is_digit(char c) { return c >= '0' && c <= '9'; }

/// Shows each word and each character between words. A member's name is shown with its dot.
void for_each_token(std::string_view code, const auto& visit) {
  for (std::size_t at = 0, end = 0; at < code.size(); at = end) {
    end = at + 1;
    if (code[at] == '.' || is_in_word(code[at]))
      while (end < code.size() && is_in_word(code[end])) ++end;
    visit(code.substr(at, end - at));
  }
}

/// The letters before a word's number, if it has one.
std::string_view stem_of(std::string_view word) {
  const auto digit = std::ranges::find_if(word, is_digit);
  return digit == word.end() ? std::string_view() : word.substr(0, digit - word.begin());
}

/// Members of structs are named as functions are, so only this kind of name counts in a type.
bool is_type(std::string_view word) { return stem_of(word) == "T"; }

/// Such a function names its own symbols in assembly, which knows no namespaces.
bool is_shared(std::string_view name) { return name.ends_with("_if_wanted"); }

/// Whether it is a variable or a helper, with the number that the program happened to give it.
bool is_numbered_local(std::string_view word) {
  constexpr std::array<std::string_view, 7> kStems = {"v",        "a",         "reducer",   "lanes",
                                                      "recalled", "find_trap", "held_lanes"};
  return std::ranges::count(kStems, stem_of(word)) > 0;
}

void replace_all(std::string& text, std::string_view old, std::string_view with) {
  for (std::size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size())
    text.replace(at, old.size(), with);
}

class Definitions {
 public:
  explicit Definitions(const KernelSource& source) : all_(source.definitions) {
    for (std::size_t i = 0; i < all_.size(); ++i) by_name_[all_[i].name].push_back(i);
    named_.reserve(all_.size());
    for (const KernelSource::Named& definition : all_) named_.push_back(named_by(definition));
  }

  bool has(std::string_view name) const { return by_name_.contains(name); }

  /// Those that it names, directly or not, each after all that it needs.
  std::vector<const KernelSource::Named*> needed_by(const KernelSource::Named& piece) const {
    std::vector<const KernelSource::Named*> types, functions;
    std::set<std::size_t> seen;
    const auto add = [&](const auto& self, std::size_t i) -> void {
      if (!seen.insert(i).second) return;
      for (const std::size_t other : named_[i]) self(self, other);
      (is_type(all_[i].name) ? types : functions).push_back(&all_[i]);
    };
    for (const std::size_t i : named_by(piece)) add(add, i);
    // Functions that call one another are declared first, so they keep the program's order.
    const auto is_declared_apart = [&](const KernelSource::Named* one) {
      return by_name_.at(one->name).size() > 1;
    };
    if (std::ranges::any_of(functions, is_declared_apart)) std::ranges::sort(functions);
    types.insert(types.end(), functions.begin(), functions.end());
    return types;
  }

 private:
  std::vector<std::size_t> named_by(const KernelSource::Named& user) const {
    std::vector<std::size_t> found;
    for_each_token(user.code, [&](std::string_view token) {
      if (token.size() == 1) return;
      const auto known = by_name_.find(token);
      if (known != by_name_.end() && (is_type(token) || !is_type(user.name)))
        found.insert(found.end(), known->second.begin(), known->second.end());
    });
    return found;
  }

  const std::vector<KernelSource::Named>& all_;
  std::unordered_map<std::string_view, std::vector<std::size_t>> by_name_;
  std::vector<std::vector<std::size_t>> named_;  // By each definition, in the order of its text.
};

/// One piece, without what the rest of the program has given it.
class Rewriter {
 public:
  Rewriter(const KernelSource::Named& piece, const Definitions& definitions)
      : name_(piece.name), definitions_(definitions) {
    const std::vector<const KernelSource::Named*> needed = definitions.needed_by(piece);
    // Scalar code changes the frame in place. In a loop, it pays to know which places differ.
    const auto loops = [](const KernelSource::Named* one) {
      return one->code.find("for (") != std::string::npos;
    };
    keeps_places_ =
        piece.code.find(name_ + "(const tk::Context* context) {") != std::string::npos &&
        (loops(&piece) || std::ranges::any_of(needed, loops));
    for (const KernelSource::Named* definition : needed) {
      if (is_shared(definition->name))
        shared.insert(definition->code);
      else
        add(*definition);
    }
    add(piece);
    replace_all(code, "extern \"C\" ", fmt::format("extern \"C\" {}", kHidden));
  }

  std::string code;
  std::set<std::string> shared;
  std::vector<std::string> table;  // Numbers, and the names of other pieces.

 private:
  void add(const KernelSource::Named& part) {
    const bool is_struct = is_type(part.name);
    bool is_skipping = false;
    for_each_token(part.code, [&](std::string_view token) {
      constexpr std::string_view kDeclaration = "extern \"C\" const tk::Reducer ";
      if (std::exchange(is_skipping, false)) return;
      if (token.size() == 1 && !is_digit(token[0])) {
        code += token;
      } else if (token == name_) {
        code += kOwnSymbol;
      } else if (stem_of(token) == "tessel_reducer_" && code.ends_with(kDeclaration)) {
        code.resize(code.size() - kDeclaration.size());
        is_skipping = true;  // Its semicolon.
      } else if (stem_of(token) == "tessel_reducer_") {
        code += fmt::format("(*(const tk::Reducer*){})", in_table(token));
      } else if (is_digit(token[0]) && (code.ends_with("numbered(") ||
                                        (!keeps_places_ && code.ends_with("context->frame, ")))) {
        code += in_table(token);
      } else if (is_type(token) ||
                 (!is_struct &&
                  (is_numbered_local(token) || (definitions_.has(token) && !is_shared(token))))) {
        const auto number = numbers_.try_emplace(token, numbers_.size()).first->second;
        code += fmt::format("{}_{}", stem_of(token).empty() ? token : stem_of(token), number);
      } else {
        code += token;
      }
    });
  }

  std::string in_table(std::string_view entry) {
    const std::size_t place = std::ranges::find(table, entry) - table.begin();
    if (place == table.size()) table.emplace_back(entry);
    return fmt::format("{}_table[{}]", kOwnSymbol, place);
  }

  const std::string& name_;
  const Definitions& definitions_;
  bool keeps_places_ = false;
  std::unordered_map<std::string_view, std::size_t> numbers_;
};

}  // namespace

Pieces make_pieces(const KernelSource& source) {
  const Definitions definitions(source);
  Pieces made{source.prelude};
  std::map<std::string, std::string> symbols;  // By the names that the program has for them.
  std::map<std::string, std::vector<std::vector<std::string>>> tables_by_hash;
  std::vector<std::vector<std::string>> tables;
  for (const KernelSource::Named& piece : source.pieces) {
    Rewriter rewritten(piece, definitions);
    const std::string hash =
        fmt::format("{:016x}{:016x}", hash_text(rewritten.code, 0), hash_text(rewritten.code, 1));
    std::vector<std::vector<std::string>>& alike = tables_by_hash[hash];
    const std::size_t number = std::ranges::find(alike, rewritten.table) - alike.begin();
    const std::string& symbol = symbols[piece.name] = fmt::format("piece_{}_{}", hash, number);
    if (number < alike.size()) continue;
    alike.push_back(tables.emplace_back(std::move(rewritten.table)));
    // An object may outlive the use of some of its pieces, which then have no table.
    std::string code =
        fmt::format("extern \"C\" {1}const intptr_t {0}_table[];\nnamespace in_{0} {{\n{2}}}\n",
                    kOwnSymbol, kHidden, rewritten.code);
    replace_all(code, kOwnSymbol, symbol);
    made.all.push_back({symbol, std::move(code), std::move(rewritten.shared),
                        std::size_t(std::ranges::count(piece.code, '\n'))});
  }

  made.glue = "extern \"C\" {\n#pragma GCC visibility push(hidden)\n";
  for (const Piece& piece : made.all) made.glue += fmt::format("extern char {}[];\n", piece.symbol);
  for (std::size_t i = 0; i < tables.size(); ++i) {
    for (std::string& entry : tables[i])
      if (!is_digit(entry[0])) entry = "(__INTPTR_TYPE__)" + symbols.at(entry);
    if (!tables[i].empty())
      made.glue += fmt::format("__INTPTR_TYPE__ {}_table[] = {{{}}};\n", made.all[i].symbol,
                               fmt::join(tables[i], ", "));
  }
  made.glue += "#pragma GCC visibility pop\n";
  for (const auto& [name, symbol] : symbols)
    made.glue += fmt::format("void* {} = {};\n", name, symbol);
  made.glue += "}\n";
  return made;
}

}  // namespace tessel::compiler
