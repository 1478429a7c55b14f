#include "comm/scatter/moves.h"

#include <algorithm>
#include <cstring>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "base/buffer.h"
#include "base/copying.h"
#include "base/errors.h"

namespace tessel::scatter {
namespace {

constexpr std::size_t kLongRun = 64, kLine = 64;
/// A listed source is often in another core's cache, and is asked for this many elements ahead.
constexpr std::size_t kAhead = 48;

/// Elements in memory: those from `start` on, or if there is a list, those that it names.
struct Elements {
  char* start;
  const Index* list;
};

/// Calls `act(to, from, bytes)` for each pair in turn.
template <class Size>
void for_each_pair(Elements to, Elements from, std::size_t count, Size bytes, auto act) {
  const auto loop = [=](auto target) {
    if (!from.list) {
      for (std::size_t i = 0; i < count; ++i) act(target(i), from.start + i * bytes, bytes);
      return;
    }
    std::size_t i = 0;
    for (; i + kAhead < count; ++i) {
      __builtin_prefetch(from.start + from.list[i + kAhead] * bytes);
      act(target(i), from.start + from.list[i] * bytes, bytes);
    }
    for (; i < count; ++i) act(target(i), from.start + from.list[i] * bytes, bytes);
  };
  if (to.list) return loop([=](std::size_t i) { return to.start + to.list[i] * bytes; });
  loop([=](std::size_t i) { return to.start + i * bytes; });
}

void copy(Elements to, Elements from, std::size_t count, std::size_t bytes) {
  if (!to.list && !from.list) return void(std::memcpy(to.start, from.start, count * bytes));
  with_size(bytes, [&](auto size) {
    for_each_pair(to, from, count, size,
                  [](char* left, const char* right, auto n) { std::memcpy(left, right, n); });
  });
}

/// An ordinary store would first fetch its line, from memory or from the last reader's cache.
void stream(Elements to, Elements from, std::size_t count, std::size_t bytes) {
#ifdef __x86_64__
  using Word = long long;
  if (bytes == sizeof(Word) && from.list && !to.list && count >= kLongRun) {
    for_each_pair(to, from, count, std::integral_constant<std::size_t, sizeof(Word)>(),
                  [](char* left, const char* right, auto) {
                    _mm_stream_si64(reinterpret_cast<Word*>(left),
                                    *reinterpret_cast<const Word*>(right));
                  });
    return _mm_sfence();
  }
#endif
  copy(to, from, count, bytes);
}

template <class Real>
[[gnu::always_inline]] inline void add_reals(char* left, const char* right, std::size_t bytes) {
  typedef Real Lanes __attribute__((vector_size(16), aligned(1), may_alias));
  std::size_t at = 0;
#pragma GCC unroll 4
  for (; at + sizeof(Lanes) <= bytes; at += sizeof(Lanes))
    *reinterpret_cast<Lanes*>(left + at) += *reinterpret_cast<const Lanes*>(right + at);
  for (; at < bytes; at += sizeof(Real))
    *reinterpret_cast<Real*>(left + at) += *reinterpret_cast<const Real*>(right + at);
}

template <class Real>
void add(Elements to, Elements from, std::size_t count, std::size_t bytes) {
  if (!to.list && !from.list) return add_reals<Real>(to.start, from.start, count * bytes);
  with_size(bytes, [&](auto size) {
    for_each_pair(to, from, count, size,
                  [](char* left, const char* right, auto n) { add_reals<Real>(left, right, n); });
  });
}

/// A combiner takes runs, so listed elements are copied into runs, a few at a time.
void append_in_batches(const Combiner& combiner, Elements to, Elements from, std::size_t count,
                       bool may_repeat) {
  constexpr std::size_t kBatchBytes = 8 << 10;
  thread_local Buffer lefts, rights;
  if (!to.list && !from.list) return combiner.append(to.start, from.start, count);
  const std::size_t bytes = combiner.element_bytes;
  const std::size_t batch = may_repeat ? 1 : kBatchBytes / (bytes + 1) + 1;
  const auto as_run = [&](Elements all, std::size_t done, std::size_t size, Buffer& spare) {
    if (!all.list || size == 1) return all.start + (all.list ? all.list[done] : done) * bytes;
    spare.reserve(batch * bytes);
    copy({spare.data()}, {all.start, all.list + done}, size, bytes);
    return spare.data();
  };
  for (std::size_t done = 0; done < count; done += batch) {
    const std::size_t size = std::min(batch, count - done);
    char* const left = as_run(to, done, size, lefts);
    combiner.append(left, as_run(from, done, size, rights), size);
    if (left == lefts.data()) copy({to.start, to.list + done}, {left}, size, bytes);
  }
}

void append(const Combiner& combiner, Elements to, Elements from, std::size_t count,
            bool may_repeat) {
  const std::size_t bytes = combiner.element_bytes;
  if (combiner.real_bytes == sizeof(double)) return add<double>(to, from, count, bytes);
  if (combiner.real_bytes == sizeof(float)) return add<float>(to, from, count, bytes);
  append_in_batches(combiner, to, from, count, may_repeat);
}

}  // namespace

Combiner Combiner::sum(std::size_t element_bytes, std::size_t real_bytes) {
  const auto add_run = real_bytes == sizeof(float) ? add<float> : add<double>;
  return {
      element_bytes,
      [=](char* left, const char* right, std::int64_t count) {
        add_run({left}, {const_cast<char*>(right)}, count, element_bytes);
      },
      [=](char* elements, std::int64_t count) { std::fill_n(elements, count * element_bytes, 0); },
      real_bytes};
}

Moves::Operand Moves::keep(const Selection& selection, std::size_t count) {
  bool is_run = true;
  Index last = selection[count - 1];
  for (std::size_t i = 0; i < count && !selection.list.empty(); ++i) {
    is_run &= selection.list[i] == selection.list[0] + i;
    last = std::max(last, selection[i]);
  }
  if (selection.row < register_row(0)) {
    scratch_registers_ = std::max(scratch_registers_, ~selection.row);
    register_elements_ = std::max(register_elements_, last + 1);
  }
  if (is_run) return {selection.row, selection[0], false};
  const std::size_t first = lists_.size();
  if (first + count > UINT32_MAX)
    throw UserError("one process has over 4 billion indexed elements to move; use more processes");
  lists_.resize(first + count);
  for (std::size_t i = 0; i < count; ++i) lists_[first + i] = selection[i];
  return {selection.row, Index(first), true};
}

void Moves::add(Action action, Selection from, Selection to, std::size_t count) {
  std::size_t done = 0;
  const auto add_up_to = [&](std::size_t end) {
    if (end == done) return;
    const Index size = end - done;
    moves_.push_back({action, size, keep(from.after(done), size), keep(to.after(done), size)});
    done = end;
  };
  const bool has_lists = !from.list.empty() || !to.list.empty();
  for (std::size_t i = 1, run = 0; has_lists && i <= count; ++i) {
    if (i < count && from[i] == from[i - 1] + 1 && to[i] == to[i - 1] + 1) continue;
    if (i - run >= kLongRun) {
      add_up_to(run);
      add_up_to(i);
    }
    run = i;
  }
  add_up_to(count);
}

void Moves::redirect(std::size_t first_move, RowId old_row, RowId row) {
  for (Move& move : std::span(moves_).subspan(first_move))
    if (move.to.row == old_row) move.to.row = row;
}

void Moves::zero_before(std::size_t first_move, RowId row, Index first, Index count) {
  const Operand operand = keep({row, first}, count);
  moves_.insert(moves_.begin() + first_move, {Action::zero, count, operand, operand});
}

std::span<const Moves::Move> Moves::of_group(std::size_t group) const {
  if (group >= starts_.size()) return {};
  const std::size_t end = group + 1 < starts_.size() ? starts_[group + 1] : moves_.size();
  return std::span(moves_).subspan(starts_[group], end - starts_[group]);
}

void Moves::run(std::size_t group, const Combiner& combiner, char* const* rows,
                char* subject) const {
  const Mover mover(combiner, rows, subject, scratch_registers_, register_elements_);
  for (const Move& move : of_group(group)) {
    const auto selection = [&](const Operand& operand) -> Selection {
      if (operand.is_listed) return {operand.row, 0, {&lists_[operand.first], move.count}};
      return {operand.row, operand.first};
    };
    mover.add(move.action, selection(move.from), selection(move.to), move.count);
  }
}

Mover::Mover(const Combiner& combiner, char* const* rows, char* subject, int registers,
             Index elements)
    : combiner_(combiner),
      rows_(rows),
      subject_(subject),
      // The gap keeps equal indices of different registers out of one cache set.
      stride_((elements * combiner.element_bytes / kLine + 5) * kLine) {
  thread_local Buffer scratch;
  scratch.reserve(registers * stride_);
  scratch_ = scratch.data();
}

void Mover::add(Moves::Action action, const Selection& from, const Selection& to,
                std::size_t count) const {
  using enum Moves::Action;
  const std::size_t bytes = combiner_.element_bytes;
  const auto find = [&](const Selection& selection) -> Elements {
    char* const row = selection.row >= 0 ? rows_[selection.row]
                      : selection.row == register_row(0)
                          ? subject_
                          : scratch_ + (~selection.row - 1) * stride_;
    return {row + selection.first * bytes,
            selection.list.empty() ? nullptr : selection.list.data()};
  };
  if (count == 0) return;
  if (action == copy) scatter::copy(find(to), find(from), count, bytes);
  if (action == stream) scatter::stream(find(to), find(from), count, bytes);
  if (action == append) scatter::append(combiner_, find(to), find(from), count, to.row == from.row);
  if (action == zero) std::memset(find(to).start, 0, count * bytes);
}

}  // namespace tessel::scatter
