#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "arrays/array.h"
#include "collectives/exchange.h"

namespace tessel::sparse {

/// Some elements of a row in memory, by number, in the order in which they travel.
class Places {
 public:
  struct Stretch {
    std::int64_t first, count;
  };

  /// Short stretches are listed element by element.
  explicit Places(std::span<const Stretch> stretches);

  std::int64_t count() const { return count_; }
  /// None, if the places are listed.
  std::span<const Stretch> stretches() const { return stretches_; }

  void pack(const char* row, char* packed, std::size_t bytes) const;
  void unpack(const char* packed, char* row, std::size_t bytes) const;

 private:
  std::int64_t count_ = 0;
  std::vector<Stretch> stretches_;
  std::vector<std::int64_t> listed_;
};

/// Joins a table on each of this worker's tiles to the owners of some elements of a dense array.
/// Planning takes one all-to-all. A use is then one message between each pair of workers concerned,
/// with just those elements. Tiles count from the worker's first, and all calls are collective.
class Route {
 public:
  enum class Way { to_tables, to_owners };
  /// Calls its second argument with the position of each element of that tile's table, in order.
  using Contents = std::function<void(int, const std::function<void(const arrays::Point&)>&)>;

  Route(collectives::Team& team, const arrays::Layout& layout, std::size_t bytes, Way way,
        const Contents& contents);

  /// Gives each tile's table. They last until the next call, or until `source` changes.
  std::span<const char* const> fetch(const arrays::Array& source);

  /// Calls `take(owning tile, places in its box, packed elements)`, in the order of the tables'
  /// tiles.
  using Taker = std::function<void(int, const Places&, const char*)>;
  void deliver(std::span<const arrays::Buffer> tables, const Taker& take);

 private:
  /// What goes between one table and one owning tile, as one of its two ends knows it.
  struct Leg {
    int tile;  // At this end.
    Places places;
    int message = kLocal;
    std::size_t offset = 0;  // In the message.
  };
  static constexpr int kLocal = -1;

  void send(std::span<const Leg> legs, std::span<const char* const> rows);
  /// The packed elements for a leg. `local` is the next leg that leaves from this worker for
  /// itself.
  const char* receive(const Leg& leg, std::vector<Leg>::const_iterator& local,
                      std::span<const char* const> rows);

  std::size_t bytes_;
  std::vector<Leg> at_tables_, at_owners_;  // Each by the table's tile, and then the owner.
  std::optional<collectives::Exchange> exchange_;
  std::vector<std::int64_t> sizes_;  // Of the tables.
  std::vector<arrays::Buffer> tables_;
  std::vector<const char*> addresses_;
  arrays::Buffer scratch_;
};

}  // namespace tessel::sparse
