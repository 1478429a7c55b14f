#include "comm/scatter/moves.h"

#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "base/copying.h"
#include "base/errors.h"

namespace tessel::scatter {
namespace {

constexpr std::size_t kLongRun = 64, kLine = 64;
/// A listed source is often in another core's cache, and is asked for this many elements ahead.
constexpr std::size_t kAhead = 48;

/// Items in memory: those from `start` on, or if there is a list, those that start at its elements.
struct Items {
  char* start;
  const Index* list = nullptr;
  std::size_t element_bytes = 0;
};

/// Calls `act(to, from, bytes)` for each pair in turn.
template <class Size>
void for_each_pair(Items to, Items from, std::size_t count, Size bytes, auto act) {
  const auto listed = [](const Items& items, std::size_t i) {
    return items.start + items.list[i] * items.element_bytes;
  };
  const auto loop = [=](auto target) {
    if (!from.list) {
      for (std::size_t i = 0; i < count; ++i) act(target(i), from.start + i * bytes, bytes);
      return;
    }
    std::size_t i = 0;
    for (; i + kAhead < count; ++i) {
      __builtin_prefetch(listed(from, i + kAhead));
      act(target(i), listed(from, i), bytes);
    }
    for (; i < count; ++i) act(target(i), listed(from, i), bytes);
  };
  if (to.list) return loop([=](std::size_t i) { return listed(to, i); });
  loop([=](std::size_t i) { return to.start + i * bytes; });
}

void copy(Items to, Items from, std::size_t count, std::size_t bytes) {
  if (!to.list && !from.list) return void(std::memcpy(to.start, from.start, count * bytes));
  with_size(bytes, [&](auto size) {
    for_each_pair(to, from, count, size,
                  [](char* left, const char* right, auto n) { std::memcpy(left, right, n); });
  });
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
void add_items(Items to, Items from, std::size_t count, std::size_t bytes) {
  if (!to.list && !from.list) return add_reals<Real>(to.start, from.start, count * bytes);
  with_size(bytes, [&](auto size) {
    for_each_pair(to, from, count, size,
                  [](char* left, const char* right, auto n) { add_reals<Real>(left, right, n); });
  });
}

/// A combiner takes runs, so listed items are copied into runs, a few at a time.
void append_in_batches(const Combiner& combiner, Items to, Items from, std::size_t count,
                       std::size_t width, bool may_repeat) {
  constexpr std::size_t kBatchBytes = 8 << 10;
  thread_local Buffer lefts, rights;
  if (!to.list && !from.list) return combiner.append(to.start, from.start, count * width);
  const std::size_t bytes = combiner.element_bytes * width;
  const std::size_t batch = may_repeat ? 1 : kBatchBytes / (bytes + 1) + 1;
  const auto as_run = [&](Items all, std::size_t done, std::size_t size, Buffer& spare) {
    if (!all.list) return all.start + done * bytes;
    if (size == 1) return all.start + all.list[done] * all.element_bytes;
    spare.reserve(batch * bytes);
    copy({spare.data()}, {all.start, all.list + done, all.element_bytes}, size, bytes);
    return spare.data();
  };
  for (std::size_t done = 0; done < count; done += batch) {
    const std::size_t size = std::min(batch, count - done);
    char* const left = as_run(to, done, size, lefts);
    combiner.append(left, as_run(from, done, size, rights), size * width);
    if (left == lefts.data())
      copy({to.start, to.list + done, to.element_bytes}, {left}, size, bytes);
  }
}

/// Whether both have `length` consecutive indices from the i-th on.
bool are_consecutive(const Selection& a, const Selection& b, std::size_t i, std::size_t length) {
  for (std::size_t k = 1; k < length; ++k)
    if (a[i + k] != a[i] + k || b[i + k] != b[i] + k) return false;
  return true;
}

}  // namespace

Combiner Combiner::sum(std::size_t element_bytes, std::size_t real_bytes) {
  const auto add_run = real_bytes == sizeof(float) ? add_items<float> : add_items<double>;
  return {
      element_bytes,
      [=](char* left, const char* right, std::int64_t count) {
        add_run({left}, {const_cast<char*>(right)}, count, element_bytes);
      },
      [=](char* elements, std::int64_t count) { std::fill_n(elements, count * element_bytes, 0); },
      real_bytes};
}

Moves::Operand Moves::keep(const Selection& selection, std::size_t count, Index width) {
  bool is_run = true;
  Index last = selection[count - 1];
  for (std::size_t i = 0; i < count && !selection.list.empty(); ++i) {
    is_run &= selection.list[i] == selection.list[0] + i * width;
    last = std::max(last, selection[i]);
  }
  if (selection.row < register_row(0)) {
    scratch_registers_ = std::max(scratch_registers_, ~selection.row);
    register_elements_ = std::max(register_elements_, last + width);
  }
  if (is_run) return {selection.row, selection[0], false};
  const std::size_t first = lists_.size();
  if (first + count > UINT32_MAX)
    throw UserError("one process has over 4 billion indexed elements to move; use more processes");
  lists_.resize(first + count);
  for (std::size_t i = 0; i < count; ++i) lists_[first + i] = selection[i];
  return {selection.row, Index(first), true};
}

void Moves::push(Action action, Index width, Selection from, Selection to, std::size_t count) {
  if (count == 0) return;
  moves_.push_back({action, std::uint8_t(width), Index(count), keep(from, count, width),
                    keep(to, count, width)});
}

/// Lines and single elements go apart, if most are in lines.
void Moves::add_listed(Action action, Selection from, Selection to, std::size_t count) {
  std::vector<Index> sources[2], targets[2];
  const auto sort_out = [&] {
    for (std::size_t i = 0; i < count;) {
      const bool is_line = i + kPerLine <= count && are_consecutive(from, to, i, kPerLine);
      sources[is_line].push_back(from[i]);
      targets[is_line].push_back(to[i]);
      if (2 * sources[0].size() > i + kLongRun) return false;
      i += is_line ? kPerLine : 1;
    }
    return 2 * sources[0].size() <= count;
  };
  const bool has_lists = !from.list.empty() || !to.list.empty();
  if (!has_lists || count < kPerLine || from.row == to.row || !sort_out())
    return push(action, 1, from, to, count);
  for (const bool is_line : {true, false})
    push(action, is_line ? kPerLine : 1, {from.row, 0, sources[is_line]},
         {to.row, 0, targets[is_line]}, sources[is_line].size());
}

void Moves::add(Action action, Selection from, Selection to, std::size_t count) {
  std::size_t done = 0;
  const auto add_up_to = [&](std::size_t end) {
    if (end > done) add_listed(action, from.after(done), to.after(done), end - done);
    done = end;
  };
  const bool has_lists = !from.list.empty() || !to.list.empty();
  for (std::size_t i = 1, run = 0; has_lists && i <= count; ++i) {
    if (i < count && from[i] == from[i - 1] + 1 && to[i] == to[i - 1] + 1) continue;
    if (i - run >= kLongRun) {
      add_up_to(run);
      push(action, 1, {from.row, from[run]}, {to.row, to[run]}, i - run);
      done = i;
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
  const Operand operand = keep({row, first}, count, 1);
  moves_.insert(moves_.begin() + first_move, {Action::zero, 1, count, operand, operand});
}

std::span<const Moves::Move> Moves::of_group(std::size_t group) const {
  if (group >= starts_.size()) return {};
  const std::size_t end = group + 1 < starts_.size() ? starts_[group + 1] : moves_.size();
  return std::span(moves_).subspan(starts_[group], end - starts_[group]);
}

void Moves::run(std::size_t group, const Combiner& combiner, char* const* rows,
                char* subject) const {
  thread_local Buffer scratch;
  const std::size_t bytes = combiner.element_bytes;
  // The gap keeps equal indices of different registers out of one cache set.
  const std::size_t stride = (register_elements_ * bytes / kLine + 5) * kLine;
  scratch.reserve(scratch_registers_ * stride);
  const auto find = [&](const Operand& operand) -> Items {
    char* const row = operand.row >= 0 ? rows[operand.row]
                      : operand.row == register_row(0)
                          ? subject
                          : scratch.data() + (~operand.row - 1) * stride;
    if (operand.is_listed) return {row, &lists_[operand.first], bytes};
    return {row + operand.first * bytes};
  };
  for (const auto& [action, width, count, from, to] : of_group(group)) {
    if (action == Action::copy) {
      copy(find(to), find(from), count, width * bytes);
    } else if (action == Action::zero) {
      std::memset(find(to).start, 0, count * bytes);
    } else if (combiner.real_bytes == sizeof(double)) {
      add_items<double>(find(to), find(from), count, width * bytes);
    } else if (combiner.real_bytes == sizeof(float)) {
      add_items<float>(find(to), find(from), count, width * bytes);
    } else {
      append_in_batches(combiner, find(to), find(from), count, width, to.row == from.row);
    }
  }
}

}  // namespace tessel::scatter
