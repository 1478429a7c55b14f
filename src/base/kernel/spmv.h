// How a tile's nonzeros lie in memory, and the loops of a sparse matrix-vector product (SpMV) over
// them. A program instantiates the loops with its own types and its own reduction.
//
// A line is the part of one row, or of one column, that a tile holds. Its `major` index says which
// row or column that is, and each of its nonzeros has a `minor` index along it. Both are local:
// they count elements of the short vectors that the loops are given. A panel is some lines with
// majors near one another, in five formats, in this order:
//
//   CSR    a long line. It may begin with pairs of nonzeros whose minors are consecutive, and of
//          which only the first is stored.
//   DIA    8 lines with consecutive majors, each the last one shifted by one, as in a stencil. They
//          are stored a step (one nonzero of each line) at a time, with one index a step.
//   SELL   8 short lines of one length, a step at a time.
//   dense  a run of a long line whose minors are consecutive. Only the first is stored.
//   COO    all other nonzeros, or points, each with both of its indices.
//
// The loops are plain C++, and fix the order in which each state takes its terms. So the bits are
// the same on every processor.
#pragma once

#include <stddef.h>

#include "base/kernel/abi.h"

namespace tessel::kernel {

struct DiaBand {
  uint32_t length, major;
};

struct SellSlice {
  uint16_t majors[kLanes];
  uint32_t length;
};

struct CsrLine {
  uint32_t length;
  uint16_t major;
  uint16_t paired_steps = 0;  // Of 8 nonzeros each.
};

struct Panel {
  /// The lines, bands, slices and runs, COO's majors (16 bits, an even number), and all the minors.
  const char* structure = nullptr;
  const char* values = nullptr;
  uint32_t lines = 0, bands = 0, slices = 0, runs = 0, points = 0;
  uint32_t first_major = 0, first_minor = 0;  // Added to every index.
  uint32_t majors = 0;                        // From the first to the last.
  bool wide = false;                          // Minors have 32 bits rather than 16.
};

/// A block of a vector that lies in an array with gaps between its rows, or in a pair of such.
struct VectorInPlace {
  const uint16_t* places;  // Of each element, from the first.
  const char* parts[2];
};

/// Stands for a pointer to its elements.
template <class Vector, int kParts>
struct InPlace : VectorInPlace {
  Vector operator[](size_t i) const {
    constexpr size_t kBytes = sizeof(Vector) / kParts;
    Vector element;
    for (int part = 0; part < kParts; ++part)
      __builtin_memcpy(reinterpret_cast<char*>(&element) + part * kBytes,
                       parts[part] + places[i] * kBytes, kBytes);
    return element;
  }
  void operator+=(size_t count) { places += count; }
};

/// One call's share of a product (plan::Product).
struct ProductCall {
  const Panel* panels;
  size_t count;
  const char* vector;
  char* states;
  const char* const* operands;  // Indexed as the states are.
  /// In a fused normal product, room for the transposed product's vector, and its states.
  char *back_vector = nullptr, *back_states = nullptr;
  /// The nonzeros will have left the caches before the next product, so they should push nothing
  /// else out. Loops `across` ignore it: they often come second, and then only pay for the test.
  bool is_streamed = false;
};
using ProductKernel = void (*)(const Context*, const ProductCall*);

/// The parts of a panel. `minors` and `values` move on as the loops take nonzeros.
template <class Index, class Value>
struct PanelReader {
  explicit PanelReader(const Panel& panel)
      : lines(reinterpret_cast<const CsrLine*>(panel.structure)),
        bands(reinterpret_cast<const DiaBand*>(lines + panel.lines)),
        slices(reinterpret_cast<const SellSlice*>(bands + panel.bands)),
        runs(reinterpret_cast<const CsrLine*>(slices + panel.slices)),
        points(reinterpret_cast<const uint16_t*>(runs + panel.runs)),
        minors(reinterpret_cast<const Index*>(points + panel.points + panel.points % 2)),
        values(reinterpret_cast<const Value*>(panel.values)) {}

  const CsrLine* const lines;
  const DiaBand* const bands;
  const SellSlice* const slices;
  const CsrLine* const runs;
  const uint16_t* const points;
  const Index* minors;
  const Value* values;
};

#define TESSEL_EACH_LANE(k, count) _Pragma("GCC unroll 8") for (int k = 0; k < count; ++k)
/// For lanes that are adjacent in memory, where the vectoriser needs to see a loop.
#define TESSEL_IN_VECTOR(k, count) \
  _Pragma("GCC ivdep") _Pragma("GCC unroll 1") for (int k = 0; k < count; ++k)

/// Keeps a loop from the vectoriser. GCC 12 mixes up the fields of a complex number that is read
/// under a condition, if its address is known outside that condition, as a moving pointer's is (bug
/// 114375).
inline void stay_scalar() { __asm__ volatile(""); }

/// Whether a product's `add` is known to be `state += value * element`, for three doubles. The
/// vectoriser leaves indexed loops alone, so those that multiply then do so four at a time by
/// themselves. That changes no bit.
enum class Terms { any, products_of_doubles };

/// The loops over one panel. `Steps` has the types Value, Vector and State, its `kTerms`, and the
/// functions identity(state), combine(state, right) and add(state, value, element, the state's
/// index).
template <class Steps, class Index>
class PanelLoops {
  using Value = typename Steps::Value;
  using Vector = typename Steps::Vector;
  using State = typename Steps::State;

 public:
  PanelLoops(const Steps& steps, const Panel& panel, bool is_streamed = false)
      : steps_(steps), panel_(panel), at_(panel), is_streamed_(is_streamed) {}

  /// The lines' heads and the first minors, which no prefetch of `advance` has reached.
  void prefetch_heads() const {
    const char* const end = reinterpret_cast<const char*>(at_.minors) + kBytesAhead / 2;
    for (const char* head = panel_.structure; head && head < end; head += 64)
      __builtin_prefetch(head);
  }

  /// Each line's state takes its nonzeros, with the vector's elements at their minors.
  void along(const Vector* __restrict vector, State* __restrict states) {
    vector = offset(vector, panel_.first_minor);
    for (uint32_t l = 0; l < panel_.lines; ++l) along_line(at_.lines[l], vector, states);
    along_rest(vector, states);
  }

  /// The state at each nonzero's minor takes it, with its line's element of the vector.
  void across(const Vector* __restrict vector, State* __restrict states) {
    across_all(vector, states);
  }
  /// The same for a panel without bands.
  template <int kParts>
  void across(InPlace<Vector, kParts> vector, State* __restrict states) {
    across_all(vector, states);
  }

  /// `along`, and then the loops of `back` across, fed with `between(major)`. It takes the terms in
  /// the same order as they do, but a long line is read again while it is still in the L1 cache.
  template <class Back>
  void there_and_back(const Back& back_steps, auto between, const ProductCall& call) {
    const Vector* const vector =
        offset(reinterpret_cast<const Vector*>(call.vector), panel_.first_minor);
    auto* const states = reinterpret_cast<State*>(call.states);
    auto* const back_states = reinterpret_cast<typename Back::State*>(call.back_states);
    PanelLoops<Back, Index> back(back_steps, panel_);
    for (uint32_t l = 0; l < panel_.lines; ++l) {
      along_line(at_.lines[l], vector, states);
      back.template across_line<false>(
          at_.lines[l], between(size_t(panel_.first_major) + at_.lines[l].major), back_states);
    }
    if (panel_.bands + panel_.slices + panel_.runs + panel_.points == 0) return;
    along_rest(vector, states);
    auto* const fed = reinterpret_cast<typename Back::Vector*>(call.back_vector);
    for (size_t i = 0, major = panel_.first_major; i < panel_.majors; ++i, ++major)
      fed[major] = between(major);
    back.across_rest(fed, back_states);
  }

 private:
  template <class, class>
  friend class PanelLoops;

  static constexpr size_t kBytesAhead = 2048;
  static constexpr int kNonTemporal = 0, kToAllCaches = 3;  // As __builtin_prefetch has them.
  static constexpr bool kInFours = Steps::kTerms == Terms::products_of_doubles;
  typedef double Four __attribute__((vector_size(32), aligned(8), may_alias));
  typedef double Two __attribute__((vector_size(16), aligned(8), may_alias));
  typedef double One __attribute__((may_alias));

  /// Of the next nonzeros, from the one at `first`.
  const Four& four_values(int first) const {
    return *reinterpret_cast<const Four*>(at_.values + first);
  }
  void add_four_terms(Four& sums, const Vector* vector, int first) const {
    const One* const x = reinterpret_cast<const One*>(vector);
    const Index* const at = at_.minors + first;
    sums += four_values(first) * Four{x[at[0]], x[at[1]], x[at[2]], x[at[3]]};
  }

  void along_rest(const Vector* __restrict vector, State* __restrict states) {
    const size_t first = panel_.first_major;
    for (uint32_t b = 0; b < panel_.bands; ++b) {
      const size_t major = first + at_.bands[b].major;
      State lanes[kLanes];
      __builtin_memcpy(lanes, states + major, sizeof lanes);
      for (uint32_t left = at_.bands[b].length; left > 0; --left, advance(1, kLanes)) {
        const Vector* const elements = vector + *at_.minors;
        TESSEL_IN_VECTOR(k, kLanes) steps_.add(lanes[k], at_.values[k], elements[k], major + k);
      }
      __builtin_memcpy(states + major, lanes, sizeof lanes);
    }
    for (uint32_t s = 0; s < panel_.slices; ++s) along_slice(at_.slices[s], vector, states);
    for (uint32_t r = 0; r < panel_.runs; ++r) {
      const size_t major = first + at_.runs[r].major;
      along_dense(at_.runs[r].length, vector + *at_.minors++, states[major], major);
    }
    const uint16_t* majors = at_.points;
    in_steps(panel_.points, [&]<int kCount>() {
      scatter<kCount>(majors, first, states,
                      [&](int k) -> const Vector& { return vector[at_.minors[k]]; });
      majors += kCount;
    });
  }

  void across_all(auto vector, State* states) {
    for (uint32_t l = 0; l < panel_.lines; ++l)
      across_line(at_.lines[l], vector[panel_.first_major + at_.lines[l].major], states);
    across_rest(vector, states);
  }

  void across_rest(auto vector, State* __restrict states) {
    vector += panel_.first_major;
    const size_t first = panel_.first_minor;
    if constexpr (requires { *vector; }) across_bands(vector, states);
    for (uint32_t s = 0; s < panel_.slices; ++s) {
      Vector elements[kLanes];
      TESSEL_EACH_LANE(k, kLanes) elements[k] = vector[at_.slices[s].majors[k]];
      for (uint32_t left = at_.slices[s].length; left > 0; --left, advance(kLanes, kLanes))
        scatter<kLanes>(at_.minors, first, states,
                        [&](int k) -> const Vector& { return elements[k]; });
    }
    for (uint32_t r = 0; r < panel_.runs; ++r)
      across_dense(at_.runs[r].length, vector[at_.runs[r].major], states, first + *at_.minors++);
    const uint16_t* majors = at_.points;
    in_steps(panel_.points, [&]<int kCount>() {
      scatter<kCount>(at_.minors, first, states,
                      [&](int k) -> decltype(auto) { return vector[majors[k]]; });
      majors += kCount;
    });
  }

  /// The hardware's own prefetching falls behind among so many gathers.
  template <bool kPrefetches = true>
  void advance(size_t indices, size_t nonzeros) {
    at_.minors += indices;
    at_.values += nonzeros;
    if (!kPrefetches) return;
    if (is_streamed_)
      prefetch_ahead<kNonTemporal>(indices, nonzeros);
    else
      prefetch_ahead<kToAllCaches>(indices, nonzeros);
  }

  template <int kLocality>
  [[gnu::always_inline]] void prefetch_ahead(size_t indices, size_t nonzeros) const {
    if (indices > 1)
      __builtin_prefetch(reinterpret_cast<const char*>(at_.minors) + kBytesAhead / 2, 0, kLocality);
    for (size_t at = 0; at < nonzeros * sizeof(Value); at += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(at_.values) + kBytesAhead + at, 0,
                         kLocality);
  }

  /// Otherwise GCC adds the offset to every index, which is a third more instructions.
  template <class T>
  static T* offset(T* pointer, size_t by) {
    pointer += by;
    __asm__("" : "+r"(pointer));
    return pointer;
  }

  /// A long line is dealt to a few states, so that no addition waits for the last.
  static constexpr int kWays = sizeof(State) <= 16 ? 4 : 2;

  /// Takes as many of its lines at once as have room for their states in registers.
  void along_slice(const SellSlice& slice, const Vector* vector, State* states) {
    if constexpr (kInFours) return along_slice_in_fours(slice, vector, states);
    constexpr int kAbreast = sizeof(State) <= 16 ? kLanes : sizeof(State) <= 64 ? 4 : 2;
    const Index* const minors = at_.minors;
    const Value* const values = at_.values;
#pragma GCC unroll 1
    for (int line = 0; line < kLanes; line += kAbreast) {
      const auto major = [&](int k) { return size_t(panel_.first_major) + slice.majors[line + k]; };
      State lanes[kAbreast];
      TESSEL_EACH_LANE(k, kAbreast) lanes[k] = states[major(k)];
      at_.minors = minors;
      at_.values = values;
      for (uint32_t left = slice.length; left > 0; --left, advance(kLanes, kLanes))
        TESSEL_EACH_LANE(k, kAbreast)
      steps_.add(lanes[k], at_.values[line + k], vector[at_.minors[line + k]], major(k));
      TESSEL_EACH_LANE(k, kAbreast) states[major(k)] = lanes[k];
    }
  }

  void along_slice_in_fours(const SellSlice& slice, const Vector* vector, State* states) {
    One* const sums = reinterpret_cast<One*>(states) + panel_.first_major;
    const uint16_t* const at = slice.majors;
    Four low{sums[at[0]], sums[at[1]], sums[at[2]], sums[at[3]]};
    Four high{sums[at[4]], sums[at[5]], sums[at[6]], sums[at[7]]};
    for (uint32_t left = slice.length; left > 0; --left, advance(kLanes, kLanes)) {
      add_four_terms(low, vector, 0);
      add_four_terms(high, vector, 4);
    }
    TESSEL_EACH_LANE(k, 4) {
      sums[at[k]] = low[k];
      sums[at[k + 4]] = high[k];
    }
  }

  void along_line_in_fours(const CsrLine& line, const Vector* vector, One& sum) {
    Four ways{sum};
    const uint32_t length = in_pairs(line, [&] {
      TESSEL_EACH_LANE(k, 2) {
        const Two low = *reinterpret_cast<const Two*>(vector + at_.minors[2 * k]);
        const Two high = *reinterpret_cast<const Two*>(vector + at_.minors[2 * k + 1]);
        ways += four_values(4 * k) * Four{low[0], low[1], high[0], high[1]};
      }
    });
    in_steps(length / 4 * 4, [&]<int kCount>() {
      TESSEL_EACH_LANE(k, kCount / 4) add_four_terms(ways, vector, 4 * k);
    });
    double first = ways[0];
    in_steps(length % 4, [&]<int>() {
      first += *at_.values * reinterpret_cast<const One*>(vector)[*at_.minors];
    });
    sum = first + ways[1] + ways[2] + ways[3];
  }

  void along_line(const CsrLine& line, const Vector* vector, State* states) {
    const size_t major = size_t(panel_.first_major) + line.major;
    if constexpr (kInFours)
      return along_line_in_fours(line, vector, reinterpret_cast<One&>(states[major]));
    State ways[kWays];
    ways[0] = states[major];
    TESSEL_EACH_LANE(k, kWays - 1) steps_.identity(ways[k + 1]);
    const uint32_t length = in_pairs(line, [&] {
      TESSEL_EACH_LANE(k, kLanes)
      steps_.add(ways[k % kWays], at_.values[k], vector[at_.minors[k / 2] + size_t(k % 2)], major);
    });
    in_steps(length, [&]<int kCount>() {
      TESSEL_EACH_LANE(k, kCount)
      steps_.add(ways[k % kWays], at_.values[k], vector[at_.minors[k]], major);
    });
    TESSEL_EACH_LANE(k, kWays - 1) steps_.combine(ways[0], ways[k + 1]);
    states[major] = ways[0];
  }

  template <bool kPrefetches = true>
  void across_line(const CsrLine& line, const Vector element, State* states) {
    const uint32_t length = in_pairs<kPrefetches>(line, [&] { scatter_pairs(element, states); });
    in_steps<kPrefetches>(length, [&]<int kCount>() {
      if constexpr (kInFours && kCount >= 4)
        scatter_in_fours<kCount>(reinterpret_cast<const One&>(element), states);
      else
        scatter<kCount>(at_.minors, panel_.first_minor, states,
                        [&](int) -> const Vector& { return element; });
    });
  }

  void scatter_pairs(const Vector& element, State* states) {
    size_t at[kLanes];
    TESSEL_EACH_LANE(k, kLanes) at[k] = at_.minors[k / 2] + size_t(k % 2);
    if constexpr (kInFours) {
      State* const sums = offset(states, panel_.first_minor);
      TESSEL_EACH_LANE(k, kLanes / 2)
      *reinterpret_cast<Two*>(sums + at[2 * k]) +=
          *reinterpret_cast<const Two*>(at_.values + 2 * k) * reinterpret_cast<const One&>(element);
    } else {
      scatter<kLanes>(at, panel_.first_minor, states,
                      [&](int) -> const Vector& { return element; });
    }
  }

  /// Takes a line's pairs 4 at a time, and returns how many nonzeros are left.
  template <bool kPrefetches = true>
  uint32_t in_pairs(const CsrLine& line, auto step) {
#pragma GCC unroll 1
    for (uint32_t left = line.paired_steps; left > 0;
         --left, advance<kPrefetches>(kLanes / 2, kLanes))
      step();
    return line.length - line.paired_steps * uint32_t(kLanes);
  }

  template <int kCount>
  void scatter_in_fours(double element, State* states) {
    size_t at[kCount];
    TESSEL_EACH_LANE(k, kCount) at[k] = at_.minors[k];
    One* const sums = reinterpret_cast<One*>(offset(states, panel_.first_minor));
    TESSEL_EACH_LANE(four, kCount / 4) {
      const Four terms = four_values(4 * four) * element;
      TESSEL_EACH_LANE(k, 4) sums[at[4 * four + k]] += terms[k];
    }
  }

  /// Takes the next `count` nonzeros 8 at a time, and the last few by the bits of their number.
  template <bool kPrefetches = true>
  void in_steps(uint32_t count, auto step) {
    for (; count >= kLanes; count -= kLanes, advance<kPrefetches>(kLanes, kLanes))
      step.template operator()<kLanes>();
    if (count & 4) {
      step.template operator()<4>();
      advance<kPrefetches>(4, 4);
    }
#pragma GCC unroll 1
    for (count &= 3; count > 0; --count, advance<false>(1, 1)) {
      stay_scalar();
      step.template operator()<1>();
    }
  }

  void along_dense(uint32_t left, const Vector* vector, State& state, size_t major) {
    State lanes[kLanes], total = state;
    TESSEL_IN_VECTOR(k, kLanes) steps_.identity(lanes[k]);
    for (; left >= kLanes; left -= kLanes, vector += kLanes, advance(0, kLanes))
      TESSEL_IN_VECTOR(k, kLanes) steps_.add(lanes[k], at_.values[k], vector[k], major);
#pragma GCC unroll 1
    for (; left > 0; --left) {
      stay_scalar();
      steps_.add(total, *at_.values++, *vector++, major);
    }
    for (int half = kLanes / 2; half > 0; half /= 2)
      TESSEL_EACH_LANE(k, half) steps_.combine(lanes[k], lanes[k + half]);
    steps_.combine(total, lanes[0]);
    state = total;
  }

  /// A band's steps often overlap, and a load of part of a recent store stalls. So this takes a
  /// step of each of several equally long bands before their next steps.
  void across_bands(const Vector* vector, State* states) {
    constexpr size_t kMostAbreast = 16;
    for (const DiaBand *band = at_.bands, *end = band + panel_.bands; band != end;) {
      const size_t length = band->length;
      size_t count = 1;
      while (count < kMostAbreast && band + count != end && band[count].length == length) ++count;
      for (size_t step = 0; step < length; ++step)
        for (size_t b = 0; b < count; ++b) {
          __builtin_prefetch(at_.values + (count * (length + step) + b) * kLanes);
          const size_t i = b * length + step, minor = panel_.first_minor + at_.minors[i];
          const Vector* const elements = vector + band[b].major;
          TESSEL_IN_VECTOR(k, kLanes)
          steps_.add(states[minor + k], at_.values[i * kLanes + k], elements[k], minor + k);
        }
      band += count;
      at_.minors += count * length;
      at_.values += count * length * kLanes;
    }
  }

  void across_dense(uint32_t left, const Vector& element, State* states, size_t minor) {
    for (; left >= kLanes; left -= kLanes, minor += kLanes, advance(0, kLanes))
      TESSEL_IN_VECTOR(k, kLanes) steps_.add(states[minor + k], at_.values[k], element, minor + k);
#pragma GCC unroll 1
    for (; left > 0; --left, ++minor) {
      stay_scalar();
      steps_.add(states[minor], *at_.values++, element, minor);
    }
  }

  /// Loads all the places before it stores, because on some processors a load waits for the address
  /// of every earlier store.
  template <int kCount, class Place>
  void scatter(const Place* places, size_t first, State* states, auto element) {
    size_t at[kCount];
    TESSEL_EACH_LANE(k, kCount) at[k] = places[k];
    State* const from_first = offset(states, first);
    TESSEL_EACH_LANE(k, kCount)
    steps_.add(from_first[at[k]], at_.values[k], element(k), first + at[k]);
  }

  const Steps steps_;
  const Panel panel_;
  PanelReader<Index, Value> at_;
  const bool is_streamed_;
};

/// Calls `run` with the loops over each of the call's panels.
template <class Steps>
inline void for_each_panel(const Steps& steps, const ProductCall& call, bool is_streamed,
                           auto run) {
  const auto fetch_and_run = [&](auto loops) {
    loops.prefetch_heads();
    run(loops);
  };
  for (const Panel *panel = call.panels, *end = panel + call.count; panel != end; ++panel) {
    if (panel->wide)
      fetch_and_run(PanelLoops<Steps, uint32_t>(steps, *panel, is_streamed));
    else
      fetch_and_run(PanelLoops<Steps, uint16_t>(steps, *panel, is_streamed));
  }
}

enum class Direction { along, across };

template <Direction kDirection, class Steps>
inline void multiply_panels(const Steps& steps, const ProductCall& call) {
  const auto* vector = reinterpret_cast<const typename Steps::Vector*>(call.vector);
  auto* states = reinterpret_cast<typename Steps::State*>(call.states);
  for_each_panel(steps, call, kDirection == Direction::along && call.is_streamed, [&](auto loops) {
    if constexpr (kDirection == Direction::along)
      loops.along(vector, states);
    else
      loops.across(vector, states);
  });
}

template <int kParts, class Steps>
inline void multiply_in_place(const Steps& steps, const ProductCall& call) {
  const InPlace<typename Steps::Vector, kParts> vector{
      *reinterpret_cast<const VectorInPlace*>(call.vector)};
  auto* states = reinterpret_cast<typename Steps::State*>(call.states);
  for_each_panel(steps, call, /*is_streamed=*/false,
                 [&](auto loops) { loops.across(vector, states); });
}

/// A fused normal product, such as A'(b - A x), in one reading of panels whose lines are whole
/// rows.
inline void multiply_there_and_back(const auto& steps, auto between, const auto& back_steps,
                                    const ProductCall& call) {
  for_each_panel(steps, call, call.is_streamed,
                 [&](auto loops) { loops.there_and_back(back_steps, between, call); });
}

/// Steps made of three functions.
template <class TheValue, class TheVector, class TheState, Terms kTheTerms, class Identity,
          class Combine, class Add>
struct ProductSteps {
  using Value = TheValue;
  using Vector = TheVector;
  using State = TheState;
  static constexpr Terms kTerms = kTheTerms;
  Identity identity;
  Combine combine;
  Add add;
};

template <class Value, class Vector, class State, Terms kTerms = Terms::any>
inline auto product_steps(auto identity, auto combine, auto add) {
  return ProductSteps<Value, Vector, State, kTerms, decltype(identity), decltype(combine),
                      decltype(add)>{identity, combine, add};
}

}  // namespace tessel::kernel
