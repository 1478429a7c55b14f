#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace tessel {

/// A number that names one kind of thing, and cannot stand in for another kind.
template <class Tag>
struct Id {
  constexpr Id() = default;
  constexpr explicit Id(std::size_t number) : value(static_cast<std::uint32_t>(number)) {}
  auto operator<=>(const Id&) const = default;

  std::uint32_t value = 0;
};

/// A table with an entry for each id.
template <class Key, class Value>
struct IdVector {
  Value& operator[](Key id) { return items[id.value]; }
  const Value& operator[](Key id) const { return items[id.value]; }
  Key add(Value value) {
    items.push_back(std::move(value));
    return Key(items.size() - 1);
  }
  std::size_t size() const { return items.size(); }
  std::vector<Key> ids() const {
    std::vector<Key> all;
    for (std::size_t i = 0; i < items.size(); ++i) all.emplace_back(i);
    return all;
  }
  auto begin() { return items.begin(); }
  auto end() { return items.end(); }
  auto begin() const { return items.begin(); }
  auto end() const { return items.end(); }

  std::vector<Value> items;
};

}  // namespace tessel
