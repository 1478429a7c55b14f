#include "compiler/slow_paths.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/operations.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/loops.h"

namespace tessel::compiler {
namespace {

using namespace ir;

// Prices, in nanoseconds on one core. They need only be right within a factor of two.
constexpr double kVectorOperation = 0.02, kScalarOperation = 0.1;
constexpr double kCachedByte = 0.005, kMemoryByte = 0.04, kCacheBytes = 8 << 20;
constexpr double kFreshMemory = 5;     // So many passes, to have the system hand over its pages.
constexpr double kFarElement = 2;      // One that has a cache line to itself.
constexpr double kSortedElement = 20;  // One that is listed and sorted, or asked of its owner.
constexpr double kSentByte = 0.5;      // Between processes.
constexpr double kStep = 500;          // Setting up a sweep or an exchange, however small.
constexpr double kNonzeros = 1e5;      // A guess, for any pattern.
constexpr double kLeastShare = 0.22, kLeastWaste = 2e6;

class Pricer {
 public:
  Pricer(const Program& program, const Settings& settings)
      : program_(program), sizes_(program, settings) {}

  std::vector<Warning> run() && {
    for (const Procedure& procedure : program_.procedures) price(procedure.body);
    std::vector<Warning> warnings;
    for (const auto& [warning, price] : wastes_)
      if (price >= std::max(kLeastWaste, kLeastShare * total_)) warnings.push_back(warning);
    return warnings;
  }

  std::vector<LoopPrice> price_loops() && {
    for (const Procedure& procedure : program_.procedures) price(procedure.body);
    return std::move(loops_);
  }

 private:
  void pay(double price) { total_ += times_ * price; }

  void waste(double price, Span span, std::string problem, std::string cure) {
    pay(price);
    auto known = std::ranges::find_if(
        wastes_, [&](const auto& w) { return w.first.span == span && w.first.cure == cure; });
    if (known == wastes_.end())
      known = wastes_.insert(known, {{span, std::move(problem), std::move(cure)}, 0});
    known->second += times_ * price;
  }

  void price(const Block& block, double times = 1) {
    const double outer = std::exchange(times_, times_ * times);
    for (const Statement& statement : block) {
      std::visit([&](const auto& node) { price(node, statement.span); }, statement.node);
      if (blocks_of(statement).empty()) note_stores(statement);
    }
    times_ = outer;
  }

  void note_stores(const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    const Effects effects = effects_.of(statement);
    for (const ArrayId id : effects.arrays.written) {
      const Array& stored = program_.arrays[id];
      stored_bytes_[id] += times_ * sizes_.size(sweep ? sweep->region : stored.region) *
                           double(size_of(stored.info.element));
    }
  }

  void price(const auto&, Span) {}
  void price(const Scope& scope, Span) { price(scope.body); }
  void price(const Bands& bands, Span) {
    shrunk_ = bands.shrunk;
    price(bands.body);
    shrunk_.clear();
  }

  void price(const Repeat& loop, Span span) {
    const std::optional<Span> outer = std::exchange(loop_, span);
    Effects changing = std::exchange(changing_, EffectAnalysis(program_).of(Statement{loop}));
    const std::size_t own = loops_.size();
    loops_.push_back({&loop, span, times_ * sizes_.trips(loop.range), -total_});
    const auto earlier_bytes = std::exchange(stored_bytes_, {});
    price(loop.body, sizes_.trips(loop.range));
    loops_[own].time_ns += total_;
    loops_[own].stored_bytes = stored_bytes_;
    for (const auto& [id, bytes] : earlier_bytes) stored_bytes_[id] += bytes;
    changing_ = std::move(changing);
    loop_ = outer;
  }

  /// Of two branches that mean the same, only the likelier counts.
  void price(const If& branch, Span) {
    using enum If::Asks;
    if (branch.asks == if_first_trip) return;
    if (branch.asks == the_program) return price(branch.then, 0.5), price(branch.otherwise, 0.5);
    const bool is_other = branch.asks == if_less_moves && has_many_keyed_rows(branch.then);
    const bool outer = std::exchange(in_query_, in_query_ || branch.asks == if_listable);
    price(is_other ? branch.otherwise : branch.then);
    in_query_ = outer;
  }

  static const Sweep* first_sweep(const Block& block) {
    for (const Statement& statement : block)
      if (const auto* sweep = statement.as<Sweep>())
        return sweep;
      else if (const auto* bands = statement.as<Bands>())
        return first_sweep(bands->body);
    return nullptr;
  }

  /// Whether it would keep a state for each row and key, in more bytes than there are elements.
  bool has_many_keyed_rows(const Block& block) const {
    const Sweep* sweep = first_sweep(block);
    const auto* group = sweep ? std::get_if<Group>(&sweep->tasks[0].work) : nullptr;
    if (!group) return false;
    const Reduction& use = program_.reductions[group->reduction];
    return !use.at_owners && bytes(program_.arrays[use.target]) > sizes_.size(sweep->region);
  }

  void price_step() {
    if (!loop_) return;
    waste(kStep, *loop_, "a trip does so little that starting its steps takes much of its time",
          "more processes will not help; do the work of several trips in one statement, or move "
          "the loop into a function that each index calls");
  }

  void price(const Round&, Span) { price_step(); }

  void price(const Scalar& scalar, Span span) {
    const double price = kScalarOperation * operations({scalar.code});
    if (price < 100 * kStep) return pay(price);
    waste(price, span, "this is scalar code, which every process runs in full",
          "write it as a parallel statement or a reduction over a region");
  }

  void price(const Declare& declare, Span span) {
    const Array& made = program_.arrays[declare.array];
    if (!loop_ || declare.overwritten || made.starts_sparse || made.info.is_queried) return;
    waste(3 * traffic(made), span,
          "each trip fills " + quoted(made.info) + " with zeros, stores some of it, and reads all",
          "give every element its value in one statement, or compute it where it is used");
  }

  void price(const Scatter& scatter, Span) {
    price_step();
    pay(kFarElement * sizes_.size(program_.arrays[scatter.values].region));
  }

  void price(const Traversal&, Span) { pay(kFarElement * kNonzeros); }

  void price(const ListPattern& list, Span span) {
    const Effects needs = EffectAnalysis(program_).of(Statement{list});
    const auto changes = [](const auto& read, const auto& written) {
      return std::ranges::any_of(read, [&](auto id) { return written.contains(id); });
    };
    if (!changes(needs.arrays.read, changing_.arrays.written) &&
        !changes(needs.variables.read, changing_.variables.written))
      return;  // The list is kept.
    waste(kSortedElement * kNonzeros, span,
          "the nonzeros are listed afresh on each trip, for ten to a hundred products' time",
          "keep computed subscripts, borders and checks out of this statement, or move it out of "
          "the loop");
  }

  void price(const Multiply& multiply, Span) {
    constexpr double kEntriesInALine = 20;
    price_step();
    pay(kEntriesInALine *
        sizes_.size(program_.arrays[program_.products[multiply.product].result].region));
  }

  void price(const Fourier& transform, Span) {
    pay(kSortedElement * sizes_.size(program_.arrays[transform.source].region));
  }

  void price(const Sort& sort, Span) {
    pay(kSortedElement * sizes_.size(program_.arrays[sort.source].region));
  }

  void price(const PrivateLoop& loop, Span) {
    price_step();
    for (const PrivateLoop::Rows& rows : loop.operands) pay(traffic(program_.arrays[rows.array]));
  }

  void price(const Sweep& sweep, Span) {
    price_step();
    price_rows(sweep);
    std::set<ArrayId> seen;
    for (const Task& task : sweep.tasks) {
      double work = 0;
      for (const Expr* value : values_of(task)) work += operations(*value);
      pay(work * kVectorOperation * sizes_.size(sweep.region));
      price_mask(sweep, task, work * kVectorOperation);
      std::vector<const Expr*> elements = elements_read(task);
      if (const auto* store = std::get_if<Store>(&task.work); store && store->kept)
        elements.push_back(&store->target);
      for (const Expr* element : elements)
        if (seen.insert(array_of(*element)).second) price_access(sweep, task, *element);
      price_zeros(sweep, task);
      std::visit([&](const auto& kind) { price(kind, sweep, task.span); }, task.work);
    }
  }

  /// Rows shorter than a vector are run as one if they lie end to end, and side by side if each is
  /// reduced. Otherwise each pays for starting a loop. A whole reduction also stalls where any row
  /// ends in part of a vector.
  void price_rows(const Sweep& sweep) {
    constexpr double kRow = 4, kShortRow = 32;
    const int last = sweep.region.rank() - 1;
    const double length = sizes_.extent(sweep.region, last);
    if (last == 0 || length < 1 || length > kShortRow || int(length) % kernel::kLanes == 0) return;
    const bool is_literal = program_.known_count(sweep.region.axes[last]).has_value();
    for (const Task& task : sweep.tasks) {
      if (is_literal && target_of(task)) continue;  // See loops/short_rows.cpp.
      if (length > kernel::kLanes && !std::holds_alternative<Fold>(task.work)) continue;
      const auto* lines = std::get_if<Lines>(&task.work);
      const auto is_apart = [&](const Expr* read) {
        const Array& named = array(*read);
        return !shift_of(program_, *read, last + 1) ||
               named.region.axes.back() != sweep.region.axes.back() ||
               named.info.below.back() + named.info.above.back() > 0;
      };
      if (lines ? std::ranges::count(lines->kept, last) > 0
                : !target_of(task) || is_apart(target_of(task)) ||
                      std::ranges::any_of(elements_read(task), is_apart))
        return waste(kRow * sizes_.size(sweep.region) / length, task.span,
                     "its rows are short, and do not fill whole vectors",
                     target_of(task) ? "give their length as a number and not a `param`, or "
                                       "declare the short dimension first"
                                     : "declare the short dimension first, or make it part of the "
                                       "element, as in `f64[3]`");
    }
  }

  /// Prices a reduction that reads every element of a sparse array, or counts its zeros one by one.
  void price_zeros(const Sweep& sweep, const Task& task) {
    if (!std::holds_alternative<Fold>(task.work) && !std::holds_alternative<Group>(task.work) &&
        !std::holds_alternative<Lines>(task.work))
      return;
    const double count = sizes_.size(sweep.region);
    constexpr double kLeastCounted = 100 * kNonzeros;
    bool only_counts = in_query_ && sweep.region.rank() > 1 && count > kLeastCounted;
    for (const Expr* element : elements_read(task)) {
      const Array& named = array(*element);
      only_counts &= named.region.rank() == 1;
      if (named.starts_sparse && !named.product && !is_table(*element))
        waste(count, task.span, "this reduction visits the zeros of " + quoted(named.info),
              "if they need not count, reduce over `nonzero(...)`");
    }
    if (only_counts)
      waste(count, task.span, "the mask or the key is evaluated at every index, to count the zeros",
            "if they need not count, reduce over `nonzero(...)`");
  }

  /// A mask that reads no array could have been the region's bounds. Half is taken to be false.
  void price_mask(const Sweep& sweep, const Task& task, double each) {
    const auto* lines = std::get_if<Lines>(&task.work);
    const Expr* mask = task.mask              ? &*task.mask
                       : lines && lines->mask ? &lines->inputs[*lines->mask]
                                              : nullptr;
    if (!mask || in_query_ || mask->op == Op::not_equal || names_array(*mask) ||
        !uses(*mask, program_.indices))
      return;
    const double half = each * sizes_.size(sweep.region) / 2;
    pay(-half);
    for (const loops::Stage& stage : loops::pipeline_for(program_, sweep).stages)
      if (!stage.nests.back().limits.empty()) return;
    waste(half, task.span, "every index is visited, also where the mask is false",
          "leave those indices out of the region, or compare the last index with bounds");
  }

  void price_access(const Sweep& sweep, const Task& task, const Expr& element) {
    const Array& named = array(element);
    const double count = sizes_.size(sweep.region);
    if (named.product || is_table(element)) return;
    pay(traffic(named) * std::min(1.0, count / std::max(1.0, sizes_.size(named.region))));
    const std::vector<Affine> subscripts = subscripts_of(program_, element, sweep.region.rank());
    const bool steps_over_rows =
        std::any_of(subscripts.begin(), subscripts.end() - 1,
                    [](const Affine& subscript) { return !subscript.factors.back().is(0); });
    if (steps_over_rows && bytes(named) > kCacheBytes / 8 &&
        sizes_.extent(named.region, named.region.rank() - 1) >= 8)
      waste(
          kFarElement * count, task.span,
          "this goes down the columns of " + quoted(named.info) + ", whose elements lie far apart",
          "put the dimension that varies fastest last; or, in a loop along rows that do not read "
          "one another, leave only plain parallel statements, and put that loop inside an "
          "`iterate`");
    if (named.region.axes == sweep.region.axes && is_copied_shift(named, subscripts))
      waste(
          2 * traffic(named), task.span,
          "the shift of " + quoted(named.info) +
              " is long or is not known beforehand, so a tile may copy all that it reads",
          "make it a number, or a `let` of one, of at most 16; or, if the array is read at no such "
          "shift, a `param` that is small beside the array");
    if (std::ssize(sweep.ordered) == sweep.region.rank() &&
        std::holds_alternative<Group>(task.work))
      waste(kSentByte * bytes(named), task.span,
            "the reduction takes its elements in order, which may need them dealt out anew",
            "declare it `commutative`, if it is, or give each row few keys");
  }

  /// Whether the subscripts are a shift that the array's ghosts do not cover.
  bool is_copied_shift(const Array& named, const std::vector<Affine>& subscripts) const {
    bool is_covered = true;
    for (int d = 0; d < std::ssize(subscripts); ++d) {
      if (subscripts[d].dimensions() != std::vector{d} || !subscripts[d].factors[d].is(1))
        return false;
      const auto distance = constant_of(sizes_.resolved(subscripts[d].offset.expr()));
      is_covered &= subscripts[d].offset.is_near() ||
                    (distance && !named.far_shifts.empty() &&
                     plan::is_worth_ghosts(*distance, sizes_.extent(named.region, d)));
    }
    return !is_covered;
  }

  void price(const auto&, const Sweep&, Span) {}

  void price(const Fold& fold, const Sweep& sweep, Span span) {
    const Reduction& use = program_.reductions[fold.reduction];
    const tree::Reduction& steps = program_.source.reductions[use.declaration];
    const double work = operations(steps.accumulate) * sizes_.size(sweep.region);
    if (sifting_test(steps)) return;
    if (has_flat_state(program_.source, steps) || updates_densely(program_.source, steps) ||
        !use.strands.empty() || program_.source.sources[steps.span.file].library)
      return pay(kVectorOperation * work);
    waste(kScalarOperation * work, span, "`" + steps.name + "` takes one element at a time",
          "keep its state to 16 numbers, or guard all of `accumulate` by one cheap `if`");
  }

  void price(const Group&, const Sweep& sweep, Span) { pay(sizes_.size(sweep.region)); }

  void price(const Lines& lines, const Sweep& sweep, Span span) {
    const Reduction& use = program_.reductions[lines.reduction];
    const tree::Reduction& steps = program_.source.reductions[use.declaration];
    const Array& results = program_.arrays[use.target];
    const double count = sizes_.size(sweep.region), lines_count = sizes_.size(results.region);
    pay(kVectorOperation * operations(steps.accumulate) * count);
    const int last = sweep.region.rank() - 1;
    if (const double length = sizes_.extent(sweep.region, last);
        !std::ranges::count(lines.kept, last) && length >= 8 && length < 32)
      waste(kFarElement / 8 * count, span,
            "its lines are short rows, so vectors must go across them",
            "declare the array with the reduced dimension first");
    const double state = size_of(program_.source.variables[steps.state].type);
    if (!use.is_scan())
      waste(lines_count * (state * kCachedByte + operations(steps.finalize) * kVectorOperation),
            span, "starting and finishing each line's state costs more than its elements",
            "take the row as a small array, as in `f(x[i, Time])`, or make the state smaller");
    if (use.is_scan() && !lines.kept.empty() && loop_ && results.info.is_temporary &&
        !shrunk_.contains(use.target))
      waste(2 * traffic(results), span,
            "this scan's results are stored, and read back by another pass",
            "use them in the statements that follow, only in their own line, and with no whole "
            "reduction's result");
    if (results.info.is_temporary && !use.is_scan() && !shrunk_.contains(use.target))
      waste((loop_ ? 1 : kFreshMemory) * traffic(results), span,
            fmt::format("all {:.3g} results of `{}` are stored, and read back by another pass",
                        lines_count, steps.name),
            "use each in the next statement, only at its own first index; or write both as one "
            "function with a loop");
  }

  void price(const Append& append, const Sweep& sweep, Span span) {
    const double price = kSortedElement * sizes_.size(sweep.region);
    if (!loop_ || !append.position) return pay(append.position ? price : 0);
    waste(price, span,
          "the stores to " + quoted(program_.arrays[append.array].info) + " are listed and sorted",
          "build it once, outside the loop, or apply it without storing it");
  }

  double operations(const Expr& expr) { return operations_.of(expr); }
  double operations(const tree::Block& code) { return operations_.of(code); }

  const Array& array(const Expr& element) const { return program_.arrays[array_of(element)]; }
  double bytes(const Array& of) const { return sizes_.size(of.region) * size_of(of.info.element); }
  /// The price of one pass over the array.
  double traffic(const Array& of) const {
    return bytes(of) * (bytes(of) > kCacheBytes ? kMemoryByte : kCachedByte);
  }

  const Program& program_;
  const Sizes sizes_;
  OperationCounter operations_{program_, [this](const auto& range) { return sizes_.trips(range); }};
  std::optional<Span> loop_;  // The innermost around what is being priced,
  double times_ = 1;          // and how often that runs.
  Effects changing_;          // What that loop does.
  bool in_query_ = false;     // Whether it is to visit only nonzeros.
  std::set<ArrayId> shrunk_;  // To a band, by the loop around it.
  double total_ = 0;
  EffectAnalysis effects_{program_};
  std::map<ArrayId, double> stored_bytes_;  // By that loop.
  std::vector<LoopPrice> loops_;
  std::vector<std::pair<Warning, double>> wastes_;
};

}  // namespace

std::vector<Warning> find_slow_paths(const Program& program, const Settings& settings) {
  return Pricer(program, settings).run();
}

std::vector<LoopPrice> price_loops(const Program& program, const Settings& settings) {
  return Pricer(program, settings).price_loops();
}

}  // namespace tessel::compiler
