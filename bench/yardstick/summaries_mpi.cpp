// The twin of ../summaries.tsl: four reductions of a matrix whose rows are dealt out in blocks.
// Each is taken whole, for each row, for each column and by skewed keys, alone and with the others.
// A case ends with the sum of a digest of each result, which all processes learn.

#include <tuple>

#include "reductions.h"
#include "timing.h"

namespace {

constexpr int64_t kColumns = 500, kKeys = 200, kBins = 64;

struct Counts {
  int32_t counts[kBins] = {};

  static int32_t bin_of(double x) {
    return int32_t(std::min(std::max((x + 1) * (kBins / 2), 0.0), kBins - 1.0));
  }
  void add(Values x, int64_t) {
    int32_t bins[kBlock];
    for (size_t i = 0; i < x.size(); i += 8) prefetch(&x[i] + kAhead);
    for (size_t i = 0; i < x.size(); ++i) bins[i] = bin_of(x[i]);
    for (size_t i = 0; i < x.size(); ++i) ++counts[bins[i]];
  }
  void merge(const Counts& right) {
    for (int b = 0; b < kBins; ++b) counts[b] += right.counts[b];
  }
};

void insert(Largest& largest, double size, int64_t index) {
  size_t at = largest.top.size() - 1;
  for (; at > 0 && size > largest.top[at - 1].value; --at) largest.top[at] = largest.top[at - 1];
  largest.top[at] = {size, index};
}

double digest(const Counts& s) { return s.counts[3] + 2 * s.counts[40]; }
double digest(const Largest& s) { return std::max(s.top[15].value, 0.0) + s.top[0].index; }
double digest(const Moments& s) { return s.mean + s.variance(); }
double digest(const LongestRun& s) { return s.length + s.start; }

/// Combines each result's states at its owner, and gives the sum of this process's digests.
template <class State>
double digest_at_owners(std::vector<State>& states) {
  const World world;
  std::vector<int> shares;
  for (World other = world; (other.rank = shares.size()) < world.size;)
    shares.push_back(equal_block(states.size(), other).size());
  if constexpr (std::is_same_v<State, Counts>) {
    for (int& share : shares) share *= kBins;
    MPI_Reduce_scatter(MPI_IN_PLACE, states.data(), shares.data(), MPI_INT32_T, MPI_SUM,
                       MPI_COMM_WORLD);
  } else {
    MPI_Reduce_scatter(MPI_IN_PLACE, states.data(), shares.data(), bytes_of<State>(),
                       merge_of<State>(), MPI_COMM_WORLD);
  }
  double total = 0;
  for (int64_t i = 0; i < equal_block(states.size(), world).size(); ++i) total += digest(states[i]);
  return total;
}

/// A state for each column. What every element touches lies field by field, and a row goes across
/// it in vectors.
template <class State>
struct Columns;

template <>
struct Columns<Counts> {
  std::vector<Counts> states{kColumns};

  void add_rows(const double* x, int64_t rows, int64_t) {
    constexpr int64_t kStrip = 50;  // Whose counts stay in the L1 cache.
    for (int64_t first = 0; first < kColumns; first += kStrip)
      for (const double* row = x + first; row < x + rows * kColumns; row += kColumns) {
        int32_t bins[kStrip];
        for (int64_t j = 0; j < kStrip; j += 8) prefetch(row + rows * kColumns + j);
        for (int64_t j = 0; j < kStrip; ++j) bins[j] = Counts::bin_of(row[j]);
        for (int64_t j = 0; j < kStrip; ++j) ++states[first + j].counts[bins[j]];
      }
  }
  std::vector<Counts> finish() { return std::move(states); }
};

template <>
struct Columns<Largest> {
  std::vector<Largest> states{kColumns};
  std::vector<double> bars = std::vector(kColumns, -1.0);

  void add_rows(const double* x, int64_t rows, int64_t first) {
    for (int64_t i = 0; i < rows; ++i, x += kColumns) {
      const auto one_by_one = [&](int64_t begin, int64_t end) {
        for (int64_t j = begin; j < end; ++j) {
          if (std::abs(x[j]) <= bars[j]) continue;
          insert(states[j], std::abs(x[j]), first + i);
          bars[j] = states[j].top.back().value;
        }
      };
      size_t j = 0;
      for (; j + kLanes <= kColumns; j += kLanes)
        if (any_of(abs(stream(x + j)) > load(&bars[j]))) [[unlikely]]
          one_by_one(j, j + kLanes);
      one_by_one(j, kColumns);
    }
  }
  std::vector<Largest> finish() { return std::move(states); }
};

/// Welford's update. All columns have one count, so a row needs one division.
template <>
struct Columns<Moments> {
  double count = 0;
  alignas(64) double means[kColumns] = {};
  alignas(64) double spreads[kColumns] = {};

  void add_rows(const double* __restrict x, int64_t rows, int64_t) {
    for (int64_t i = 0; i < rows; ++i, x += kColumns) {
      const double share = 1 / ++count;
      for (int64_t j = 0; j < kColumns; j += 8) prefetch(x + j + kAhead);
      for (int64_t j = 0; j < kColumns; ++j) {
        const double step = x[j] - means[j];
        means[j] += step * share;
        spreads[j] += step * (x[j] - means[j]);
      }
    }
  }
  std::vector<Moments> finish() {
    std::vector<Moments> states(kColumns);
    for (int64_t j = 0; j < kColumns; ++j) states[j] = {count, means[j], spreads[j]};
    return states;
  }
};

template <>
struct Columns<LongestRun> {
  int64_t first_row = 0, count = 0;
  alignas(64) int64_t heads[kColumns] = {}, tails[kColumns] = {};
  alignas(64) int64_t lengths[kColumns] = {}, stops[kColumns] = {};

  void add_rows(const double* __restrict x, int64_t rows, int64_t first) {
    if (count == 0) first_row = first;
    for (int64_t i = 0; i < rows; ++i, x += kColumns) {
      const int64_t seen = ++count;
      for (int64_t j = 0; j < kColumns; j += 8) prefetch(x + j + kAhead);
      for (int64_t j = 0; j < kColumns; ++j) {
        const int64_t tail = tails[j] = x[j] > 0 ? tails[j] + 1 : 0;
        heads[j] = tail == seen ? tail : heads[j];
        stops[j] = tail > lengths[j] ? seen : stops[j];
        lengths[j] = std::max(lengths[j], tail);
      }
    }
  }
  std::vector<LongestRun> finish() {
    std::vector<LongestRun> states(kColumns);
    for (int64_t j = 0; j < kColumns; ++j)
      states[j] = {first_row, count,      heads[j],
                   tails[j],  lengths[j], lengths[j] > 0 ? first_row + stops[j] - lengths[j] : -1};
    return states;
  }
};

/// A run among the elements of one key, whose places count from that key's first.
struct KeyedRun {
  int64_t seen = 0, head = 0, tail = 0, length = 0, stop = 0;

  void merge(const KeyedRun& right) {
    if (tail + right.head > length) length = tail + right.head, stop = seen + right.head;
    if (right.length > length) length = right.length, stop = seen + right.stop;
    if (head == seen) head += right.head;
    tail = right.tail == right.seen ? tail + right.seen : right.tail;
    seen += right.seen;
  }
  friend double digest(const KeyedRun& s) { return s.length > 0 ? s.stop : -1; }
};

void add_by_key(Counts* states, Values x, const int32_t* keys, int64_t) {
  int32_t places[kBlock];
  for (size_t i = 0; i < x.size(); ++i) places[i] = keys[i] * kBins + Counts::bin_of(x[i]);
  for (size_t i = 0; i < x.size(); ++i) ++reinterpret_cast<int32_t*>(states)[places[i]];
}

void add_by_key(Largest* states, Values x, const int32_t* keys, int64_t first) {
  for (size_t i = 0; i < x.size(); ++i)
    if (Largest& state = states[keys[i]]; std::abs(x[i]) > state.top.back().value) [[unlikely]]
      insert(state, std::abs(x[i]), first + i);
}

void add_by_key(Moments* states, Values x, const int32_t* keys, int64_t) {
  for (size_t i = 0; i < x.size(); ++i) {
    Moments& state = states[keys[i]];
    const double step = x[i] - state.mean;
    state.mean += step * (1 / ++state.count);
    state.spread += step * (x[i] - state.mean);
  }
}

void add_by_key(KeyedRun* states, Values x, const int32_t* keys, int64_t) {
  for (size_t i = 0; i < x.size(); ++i) {
    KeyedRun& state = states[keys[i]];
    const int64_t tail = state.tail = (state.tail + 1) & -int64_t(x[i] > 0);
    if (tail == ++state.seen) state.head = tail;
    if (tail > state.length) state.length = tail, state.stop = state.seen;
  }
}

double global_sum(double x) {
  MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return x;
}

/// This process's rows.
struct Matrix {
  Array<double> x;
  Array<int32_t> keys;
  int64_t first_row, rows;
};

template <class... States>
struct Together : States... {
  void add(Values x, int64_t first) {
    for_each_block(x.size(), [&](size_t at, size_t count) {
      (States::add(x.subspan(at, count), first + at), ...);
    });
  }
  void merge(const Together& right) { (States::merge(right), ...); }
  double digests() const { return (digest(static_cast<const States&>(*this)) + ...); }
};

template <class... States>
double whole(const Matrix& m) {
  Together<States...> all;
  all.add(m.x, m.first_row * kColumns);
  allreduce(all);
  return all.digests();
}

template <class... States>
double rows(const Matrix& m) {
  double total = 0;
  for (int64_t i = 0; i < m.rows; ++i) {
    Together<States...> all;
    all.add(Values(m.x).subspan(i * kColumns, kColumns), 0);
    total += all.digests();
  }
  return global_sum(total);
}

template <class... States>
double columns(const Matrix& m) {
  constexpr int64_t kRows = 16;  // They stay in the L2 cache from one reduction to the next.
  std::tuple<Columns<States>...> all;
  for (int64_t i = 0; i < m.rows; i += kRows)
    (std::get<Columns<States>>(all).add_rows(&m.x[i * kColumns], std::min(kRows, m.rows - i),
                                             m.first_row + i),
     ...);
  double total = 0;
  const auto add = [&](auto states) { total += digest_at_owners(states); };
  (add(std::get<Columns<States>>(all).finish()), ...);
  return global_sum(total);
}

template <class State>
using Keyed = std::vector<std::conditional_t<std::is_same_v<State, LongestRun>, KeyedRun, State>>;

template <class... States>
double keys(const Matrix& m) {
  std::tuple all{Keyed<States>(kKeys)...};
  for_each_block(m.x.size(), [&](size_t at, size_t count) {
    for (size_t i = 0; i < count; i += 8) prefetch(&m.x[at + i] + kAhead, &m.keys[at + i] + kAhead);
    (add_by_key(std::get<Keyed<States>>(all).data(), Values(m.x).subspan(at, count), &m.keys[at],
                m.first_row * kColumns + at),
     ...);
  });
  double total = 0;
  ((total += digest_at_owners(std::get<Keyed<States>>(all))), ...);
  return global_sum(total);
}

template <class... States>
void time_forms(const std::string& name, const Matrix& m, int64_t repeats) {
  const auto one = [&](const char* form, double (*work)(const Matrix&)) {
    time((name + form).c_str(), m.x.size(), repeats, [&] { return work(m); },
         [](double total) { return list(total); });
  };
  one("/whole", whole<States...>);
  one("/rows", rows<States...>);
  one("/columns", columns<States...>);
  one("/keys", keys<States...>);
}

void run(Options options) {
  const int64_t seed = options.count("--seed", 1), repeats = options.count("--repeats", 20);
  const int64_t n = std::stoll(options.operands(1, "summaries_mpi N [--repeats R] [--seed S]")[0]);
  Matrix m{.x = {}, .keys = {}, .first_row = n / kColumns * World().rank, .rows = n / kColumns};
  for (int64_t i = m.first_row * kColumns; i < (m.first_row + m.rows) * kColumns; ++i) {
    const double square = input_value(seed + 1, i) * input_value(seed + 1, i);
    m.x.push_back(input_value(seed, i));
    m.keys.push_back(std::min<int32_t>(square * square * kKeys, kKeys - 1));
  }
  time_forms<Counts>("histogram", m, repeats);
  time_forms<Largest>("top16", m, repeats);
  time_forms<Moments>("moments", m, repeats);
  time_forms<LongestRun>("longest_run", m, repeats);
  time_forms<Counts, Largest, Moments, LongestRun>("together", m, repeats);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  run(Options(argc, argv));
  finalize();
}
