#pragma once

#include <compare>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <type_traits>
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

/// The same for things that are numbered in an order that matters. It reads as a plain int, for
/// indexing and arithmetic, and keeps its kind when an int is added. But no int becomes one unless
/// it is named as such, and one kind neither converts to another nor compares with it.
template <class Tag>
class Ordinal {
 public:
  constexpr Ordinal() = default;
  constexpr explicit Ordinal(int number) : number_(number) {}
  template <class Other>
  Ordinal(Ordinal<Other>) = delete;

  constexpr operator int() const { return number_; }
  constexpr Ordinal& operator++() { return *this += 1; }
  constexpr Ordinal operator++(int) { return Ordinal(number_++); }
  constexpr Ordinal& operator+=(int step) { return *this = Ordinal(number_ + step); }
  constexpr Ordinal& operator-=(int step) { return *this += -step; }
  template <std::same_as<int> Step>
  friend constexpr Ordinal operator+(Ordinal a, Step step) {
    return a += step;
  }
  template <std::same_as<int> Step>
  friend constexpr Ordinal operator-(Ordinal a, Step step) {
    return a -= step;
  }
  friend constexpr int format_as(Ordinal ordinal) { return ordinal; }

 private:
  int number_ = 0;
};

template <class A, class B>
requires(!std::is_same_v<A, B>) bool operator==(Ordinal<A>, Ordinal<B>) = delete;
template <class A, class B>
requires(!std::is_same_v<A, B>) int operator<=>(Ordinal<A>, Ordinal<B>) = delete;

/// A worker's number in its job.
using Rank = Ordinal<struct RankTag>;
/// A tile's number in its job. A plain `int tile` counts from the worker's own first tile.
using TileId = Ordinal<struct TileTag>;

/// The numbers begin <= i < end.
template <class Number>
struct RunOf {
  Number begin{}, end{};

  int size() const { return end - begin; }
  bool contains(Number number) const { return begin <= number && number < end; }
  bool operator==(const RunOf&) const = default;
};
using TileRun = RunOf<TileId>;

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
