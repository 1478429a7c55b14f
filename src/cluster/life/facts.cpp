#include "cluster/life/facts.h"

#include <fmt/format.h>

#include <charconv>
#include <type_traits>
#include <vector>
#include "base/hash.h"

namespace tessel::life {
namespace {

/// Hands each number among a value's TESSEL_FIELDS to `visit`, which may change it. An optional
/// value is 0, or 1 and then its own.
template <class Visit>
struct Numbers {
  Visit visit;

  void operator()(auto&... fields) { (take(fields), ...); }

  template <class Value>
  void take(std::optional<Value>& value) {
    bool is_present = value.has_value();
    take(is_present);
    if (!is_present) return value.reset();
    take(value ? *value : value.emplace());
  }

  template <class Value>
  void take(Value& value) {
    if constexpr (std::is_class_v<Value>) {
      value.serialize(*this);
    } else if constexpr (sizeof(Value) == 1) {
      int number = static_cast<int>(value);
      visit(number);
      value = static_cast<Value>(number);
    } else {
      visit(value);
    }
  }
};

template <class Visit>
void for_each_number(Statement& what, Visit visit) {
  std::visit(Numbers<Visit>{visit}, what);
}

template <class... Kinds>
std::vector<Statement> one_of_each(std::type_identity<std::variant<Kinds...>>) {
  return {Kinds{}...};
}

std::string_view kind_of(const Statement& what) {
  return std::visit([](const auto& one) { return one.kKind; }, what);
}

std::string prefix_of(Run run, const Statement& what) {
  return fmt::format("{}.{}.", run, kind_of(what));
}

}  // namespace

Fact make_fact(Run run, Statement what) {
  std::string name = prefix_of(run, what);
  for_each_number(what, [&](auto number) {
    name += fmt::format("{}{}", name.ends_with('.') ? "" : "_", number);
  });
  // A stop may be for a keeper of format 1, whose names have no checksums.
  if (!std::holds_alternative<StopAsked>(what))
    name += fmt::format("+{:08x}", std::uint32_t(hash_text(name)));
  return {std::move(name), run, what};
}

std::optional<Fact> parse_fact(const std::string& name) {
  const char* const end = name.data() + name.size();
  Run run = 0;
  const std::string_view rest(std::from_chars(name.data(), end, run).ptr, end);
  static const std::vector<Statement> kKinds = one_of_each(std::type_identity<Statement>());
  for (const Statement& kind : kKinds) {
    if (rest.find(kind_of(kind)) != 1) continue;
    Statement what = kind;
    const std::string prefix = prefix_of(run, what);
    if (!name.starts_with(prefix)) continue;
    const char* next = name.data() + prefix.size();
    for_each_number(what, [&](auto& number) {
      next = std::from_chars(next, end, number).ptr;
      if (next != end) ++next;
    });
    const std::string whole = make_fact(run, what).name;
    if (name == whole || name == whole.substr(0, whole.find('+')))
      return Fact{name, run, what, /*has_checksums=*/name == whole};
    return Fact{name, run,
                Garbled{std::holds_alternative<Voted>(what),
                        std::holds_alternative<Tuned>(what) && !name.ends_with(".partial")}};
  }
  if (name.starts_with('.')) return std::nullopt;
  return Fact{name, 0, Garbled{.was_vote = true}};
}

}  // namespace tessel::life
