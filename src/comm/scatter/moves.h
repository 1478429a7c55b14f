// All that a scatter does to memory is worked out beforehand, as lists of moves.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/fields.h"

namespace tessel::scatter {

/// Counts elements from the start of a tile's roots, its leaves, or a message's part.
using Index = std::uint32_t;
/// Lists are read from memory at every use, so those that can be are kept in half the bytes.
using ShortIndex = std::uint16_t;

/// How the elements of a Reduce combine.
struct Combiner {
  /// Adds up elements that are each some f32 or f64, side by side.
  static Combiner sum(std::size_t element_bytes, std::size_t real_bytes);

  std::size_t element_bytes = 0;
  /// left[i] = left[i] followed by right[i].
  std::function<void(char* left, const char* right, std::int64_t count)> append;
  std::function<void(char* elements, std::int64_t count)> identity;
  /// Not 0 for a `sum`. That has loops of its own, and may add zeros, which change no bit. Nothing
  /// else is ever combined with its identity, since that may round.
  std::size_t real_bytes = 0;
};

/// A row of elements: a register if it is negative, and otherwise one of the caller's `rows`.
/// Register 0 is what the caller is working on, and the others are scratch.
using RowId = std::int32_t;
constexpr RowId register_row(int number) { return ~number; }

/// Some indices of a row: `first` + 0, 1, 2, ... or, if there is a list, `first` + each of it.
struct Selection {
  RowId row = register_row(0);
  std::int64_t first = 0;
  std::span<const Index> list;

  Index operator[](std::size_t i) const { return Index(first + (list.empty() ? i : list[i])); }
  Selection after(std::size_t count) const {
    if (list.empty()) return {row, first + std::int64_t(count)};
    return {row, first, list.subspan(count)};
  }
};

/// Moves in numbered groups, each of which runs by itself. Groups may run on different threads.
class Moves {
 public:
  enum class Action : std::uint8_t {
    copy,
    stream,  // A copy that may pass the caches by, for another core to read.
    gather,  // A copy from memory that other cores have just written.
    append,
    zero,
  };

  /// Later moves belong to this group. Groups must come in rising order, and may be skipped.
  void begin_group(std::size_t group) { starts_.resize(group + 1, moves_.size()); }
  /// Long runs of consecutive indices lose their lists. Appends happen in order, so only they may
  /// name an index of `to` twice, and then only if that is `from`'s row too.
  void add(Action action, Selection from, Selection to, std::size_t count);

  std::size_t size() const { return moves_.size(); }
  /// Makes the moves since `first_move` store into `row` in place of `old_row`.
  void redirect(std::size_t first_move, RowId old_row, RowId row);
  /// Has these elements of `row` zeroed before the move that is now `first_move`.
  void zero_before(std::size_t first_move, RowId row, Index first, Index count);

  std::size_t groups() const { return starts_.size(); }
  bool is_empty(std::size_t group) const { return of_group(group).empty(); }
  /// For copies alone, the combiner need have only its size.
  void run(std::size_t group, const Combiner& combiner, char* const* rows, char* subject) const;
  TESSEL_FIELDS(starts_, moves_, lists_, short_lists_)

 private:
  struct Operand {
    RowId row;
    Index first;  // In the row. A list counts from there.
    Index at;     // Where its list begins.
    enum class Form : std::uint8_t { run, list, short_list } form;
  };
  struct Move {
    Action action;
    Index count;
    Operand from, to;
  };

  Operand keep(const Selection& selection, std::size_t count);
  /// Asks for the start of what the first copy or append after this move takes from a message.
  void prefetch_after(const Move& move, char* const* rows, std::size_t element_bytes) const;
  std::span<const Move> of_group(std::size_t group) const;

  std::vector<std::size_t> starts_;
  std::vector<Move> moves_;
  std::vector<Index> lists_;
  std::vector<ShortIndex> short_lists_;
  int scratch_registers_ = 0;
  Index register_elements_ = 0;
};

struct Elements;

/// Makes moves at once. A thread may have only one at a time, since they share their scratch.
class Mover {
 public:
  /// `subject` is register 0, and each of the other `registers` has room for so many `elements`.
  Mover(const Combiner& combiner, char* const* rows, char* subject, int registers, Index elements);
  Mover(const Mover&) = delete;
  /// What was streamed can then be handed to another core.
  ~Mover();
  void add(Moves::Action action, const Selection& from, const Selection& to, std::size_t count);

 private:
  friend class Moves;

  Elements find(RowId row, std::int64_t first) const;
  void move(Moves::Action action, const Elements& from, const Elements& to, std::size_t count,
            bool may_repeat);

  const Combiner& combiner_;
  char* const* rows_;
  char *subject_, *scratch_;
  std::size_t stride_;
  bool has_streamed_ = false;
};

}  // namespace tessel::scatter
