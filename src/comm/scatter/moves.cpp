#include "comm/scatter/moves.h"

#include <algorithm>
#include <cstring>
#include <limits>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "base/buffer.h"
#include "base/copying.h"
#include "base/errors.h"
#include "base/processor.h"

namespace tessel::scatter {
namespace {

constexpr std::size_t kLongRun = 64, kLine = 64;

constexpr auto takes_from_a_row = [](const auto& move) {
  return (move.action == Moves::Action::append || move.action == Moves::Action::copy) &&
         move.from.row >= 0;
};

}  // namespace

/// Elements in memory: those from `start` on, or if there is a list, those that it names.
struct Elements {
  char* start;
  const Index* list;
  const ShortIndex* short_list;

  bool is_run() const { return !list && !short_list; }
  Elements after(std::size_t count, std::size_t bytes) const {
    if (list) return {start, list + count};
    if (short_list) return {start, nullptr, short_list + count};
    return {start + count * bytes};
  }
  char* first(std::size_t bytes) const {
    return start + (list ? *list : short_list ? *short_list : 0) * bytes;
  }
  /// Calls `work` with a function from i to the address of the i-th element.
  void with_addresses(auto bytes, auto work) const {
    char* const base = start;
    if (list) return work([=, at = list](std::size_t i) { return base + at[i] * bytes; });
    if (short_list)
      return work([=, at = short_list](std::size_t i) { return base + at[i] * bytes; });
    work([=](std::size_t i) { return base + i * bytes; });
  }
};

namespace {

/// Calls `act(to, from, bytes)` for each pair in turn. It reads several places of the lists before
/// it stores, because on some processors a load waits for the address of every earlier store.
template <class Size>
void for_each_pair(Elements to, Elements from, std::size_t count, Size bytes, auto act) {
  constexpr std::size_t kAbreast = 8;
  to.with_addresses(bytes, [=](auto target) {
    from.with_addresses(bytes, [=](auto source) {
      std::size_t i = 0;
      for (; i + kAbreast <= count; i += kAbreast) {
        char *targets[kAbreast], *sources[kAbreast];
#pragma GCC unroll 8
        for (std::size_t k = 0; k < kAbreast; ++k) {
          targets[k] = target(i + k);
          sources[k] = source(i + k);
        }
#pragma GCC unroll 8
        for (std::size_t k = 0; k < kAbreast; ++k) act(targets[k], sources[k], bytes);
      }
      for (; i < count; ++i) act(target(i), source(i), bytes);
    });
  });
}

void copy(Elements to, Elements from, std::size_t count, std::size_t bytes) {
  if (to.is_run() && from.is_run()) return void(std::memcpy(to.start, from.start, count * bytes));
  with_size(bytes, [&](auto size) {
    for_each_pair(to, from, count, size,
                  [](char* left, const char* right, auto n) { std::memcpy(left, right, n); });
  });
}

/// An ordinary store would first fetch its line, from memory or from the last reader's cache.
/// Returns whether the stores need a fence.
bool stream(Elements to, Elements from, std::size_t count, std::size_t bytes) {
#ifdef __x86_64__
  if (!from.is_run() && to.is_run() && count >= kLongRun) {
    if (bytes == 8) {
      for_each_pair(to, from, count, std::integral_constant<std::size_t, 8>(),
                    [](char* left, const char* right, auto) {
                      _mm_stream_si64(reinterpret_cast<long long*>(left),
                                      *reinterpret_cast<const long long*>(right));
                    });
      return true;
    }
    if (bytes == 16) {
      for_each_pair(to, from, count, std::integral_constant<std::size_t, 16>(),
                    [](char* left, const char* right, auto) {
                      _mm_stream_si128(reinterpret_cast<__m128i*>(left),
                                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(right)));
                    });
      return true;
    }
  }
#endif
  copy(to, from, count, bytes);
  return false;
}

/// Each line is a miss to another core's cache, so this asks for them well ahead.
void gather(Elements to, Elements from, std::size_t count, std::size_t bytes) {
  constexpr std::size_t kAhead = 96, kAbreast = 4;
  std::size_t done = 0;
  if (to.is_run() && !from.is_run())
    with_size(bytes, [&](auto size) {
      from.with_addresses(size, [&, target = to.start, count](auto source) {
        std::size_t i = 0;
        for (; i + kAhead + kAbreast <= count; i += kAbreast) {
          const char* sources[kAbreast];
#pragma GCC unroll 4
          for (std::size_t k = 0; k < kAbreast; ++k) {
            __builtin_prefetch(source(i + kAhead + k));
            sources[k] = source(i + k);
          }
#pragma GCC unroll 4
          for (std::size_t k = 0; k < kAbreast; ++k)
            std::memcpy(target + (i + k) * size, sources[k], size);
        }
        done = i;
      });
    });
  copy(to.after(done, bytes), from.after(done, bytes), count - done, bytes);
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
TESSEL_WIDEST_VECTORS void add_runs(char* left, const char* right, std::size_t bytes) {
  typedef Real Lanes __attribute__((vector_size(32), aligned(1), may_alias));
  std::size_t at = 0;
#pragma GCC unroll 4
  for (; at + sizeof(Lanes) <= bytes; at += sizeof(Lanes))
    *reinterpret_cast<Lanes*>(left + at) += *reinterpret_cast<const Lanes*>(right + at);
  add_reals<Real>(left + at, right + at, bytes - at);
}

template <class Real>
void add(Elements to, Elements from, std::size_t count, std::size_t bytes) {
  if (to.is_run() && from.is_run()) return add_runs<Real>(to.start, from.start, count * bytes);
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
  if (to.is_run() && from.is_run()) return combiner.append(to.start, from.start, count);
  const std::size_t bytes = combiner.element_bytes;
  const std::size_t batch = may_repeat ? 1 : kBatchBytes / (bytes + 1) + 1;
  const auto as_run = [&](Elements all, std::size_t done, std::size_t size, Buffer& spare) {
    all = all.after(done, bytes);
    if (all.is_run() || size == 1) return all.first(bytes);
    spare.reserve(batch * bytes);
    copy({spare.data()}, all, size, bytes);
    return spare.data();
  };
  for (std::size_t done = 0; done < count; done += batch) {
    const std::size_t size = std::min(batch, count - done);
    char* const left = as_run(to, done, size, lefts);
    combiner.append(left, as_run(from, done, size, rights), size);
    if (left == lefts.data()) copy(to.after(done, bytes), {left}, size, bytes);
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
  Index last = selection[count - 1], least = selection[0];
  for (std::size_t i = 0; i < count && !selection.list.empty(); ++i) {
    is_run &= selection.list[i] == selection.list[0] + i;
    least = std::min(least, selection[i]);
    last = std::max(last, selection[i]);
  }
  if (selection.row < register_row(0)) {
    scratch_registers_ = std::max(scratch_registers_, ~selection.row);
    register_elements_ = std::max(register_elements_, last + 1);
  }
  if (is_run) return {selection.row, least, 0, Operand::Form::run};
  const auto list_in = [&](auto& lists, Operand::Form form) -> Operand {
    const std::size_t at = lists.size();
    if (at + count > UINT32_MAX)
      throw UserError(
          "one process has over 4 billion indexed elements to move; use more processes");
    lists.resize(at + count);
    for (std::size_t i = 0; i < count; ++i) lists[at + i] = selection[i] - least;
    return {selection.row, least, Index(at), form};
  };
  if (last - least <= std::numeric_limits<ShortIndex>::max())
    return list_in(short_lists_, Operand::Form::short_list);
  return list_in(lists_, Operand::Form::list);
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

void Moves::prefetch_after(const Move& move, char* const* rows, std::size_t element_bytes) const {
  constexpr std::size_t kMostElements = 512, kMostBytes = 4096;
  const Move* const end = moves_.data() + moves_.size();
  const Move* const next = std::find_if(&move + 1, end, takes_from_a_row);
  if (next == end || next->from.form != Operand::Form::run) return;
  const auto prefetch = [](const void* start, std::size_t bytes) {
    for (std::size_t at = 0; at < bytes; at += kLine)
      __builtin_prefetch(static_cast<const char*>(start) + at, 0, 2);
  };
  const std::size_t count = std::min<std::size_t>(next->count, kMostElements);
  prefetch(rows[next->from.row] + next->from.first * element_bytes,
           std::min(count * element_bytes, kMostBytes));
  if (next->to.form == Operand::Form::short_list)
    prefetch(&short_lists_[next->to.at], count * sizeof(ShortIndex));
}

void Moves::run(std::size_t group, const Combiner& combiner, char* const* rows,
                char* subject) const {
  Mover mover(combiner, rows, subject, scratch_registers_, register_elements_);
  for (const Move& move : of_group(group)) {
    if (takes_from_a_row(move)) prefetch_after(move, rows, combiner.element_bytes);
    const auto find = [&](const Operand& operand) {
      Elements elements = mover.find(operand.row, operand.first);
      if (operand.form == Operand::Form::list) elements.list = &lists_[operand.at];
      if (operand.form == Operand::Form::short_list)
        elements.short_list = &short_lists_[operand.at];
      return elements;
    };
    mover.move(move.action, find(move.from), find(move.to), move.count,
               move.from.row == move.to.row);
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

Mover::~Mover() {
#ifdef __x86_64__
  if (has_streamed_) _mm_sfence();
#endif
}

Elements Mover::find(RowId row, std::int64_t first) const {
  char* const start = row >= 0                 ? rows_[row]
                      : row == register_row(0) ? subject_
                                               : scratch_ + (~row - 1) * stride_;
  return {start + first * combiner_.element_bytes};
}

void Mover::add(Moves::Action action, const Selection& from, const Selection& to,
                std::size_t count) {
  const auto elements_of = [&](const Selection& selection) {
    Elements elements = find(selection.row, selection.first);
    if (!selection.list.empty()) elements.list = selection.list.data();
    return elements;
  };
  if (count > 0) move(action, elements_of(from), elements_of(to), count, from.row == to.row);
}

void Mover::move(Moves::Action action, const Elements& from, const Elements& to, std::size_t count,
                 bool may_repeat) {
  using enum Moves::Action;
  const std::size_t bytes = combiner_.element_bytes;
  if (action == copy) scatter::copy(to, from, count, bytes);
  if (action == stream) has_streamed_ |= scatter::stream(to, from, count, bytes);
  if (action == gather) scatter::gather(to, from, count, bytes);
  if (action == append) scatter::append(combiner_, to, from, count, may_repeat);
  if (action == zero) std::memset(to.start, 0, count * bytes);
}

}  // namespace tessel::scatter
