// The tables of one binding that its tiles do not hold by themselves (table_reach.h says which).
//
// A machine shares one copy of each, or else they are searched. A search is an inspector, and its
// kernel is the sweep's own, in a form that reads through a kernel::Fetcher. That finds a worker's
// own elements where they lie, and others' among those that it has asked for before. Any other is a
// miss. Trials, which store nothing, go on until nobody misses any. So it takes a trial for each
// level of indirection the first time, and after that one, while the same elements are read.
//
// What it keeps only spares work: no bit depends on it. See journal/one-sweep-for-any-table.md.
#pragma once

#include <map>

#include "data/dense/shared_copy.h"
#include "runtime/found_elements.h"
#include "runtime/table_reach.h"

namespace tessel::runtime {

/// Calls that take no Workspace and are not const are collective.
class LargeTables {
 public:
  LargeTables(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {}

  /// For an operand whose subscripts have moved. Returns whether it is one of these now.
  bool bind(std::uint32_t operand, const Instance& array);
  bool has(std::uint32_t operand) const { return tables_.contains(operand); }
  bool empty() const { return tables_.empty(); }
  std::size_t copied_bytes() const;

  /// Around each run of the sweep. `views` has those of all operands, for one share after another.
  void open(std::span<Instance* const> arrays, std::span<kernel::View> views);
  void close();

  /// Whether this run needs the kernels of the plan::Search, and `search` before it runs any.
  bool is_searching() const { return is_searching_; }
  kernel::BlockKernel form_of(kernel::BlockKernel usual) const {
    return is_searching_ && forms_.contains(usual) ? forms_.at(usual) : usual;
  }
  /// Repeats `trial` until all that it reads of that stage's tables is at hand. Its traps are
  /// forgotten. It is told if it must start afresh, since what it found before may have gone.
  void search(std::uint32_t stage, const std::function<void(bool afresh)>& trial);

  // For a trial that goes block by block.
  /// Whether the thread has missed so much that it had better wait for the next trial.
  bool is_in_vain(const Workspace& workspace) const;
  /// Whether the thread has missed an element since it last asked.
  bool has_missed(Workspace& workspace);

 private:
  struct Table {
    TableReach reach;
    const Instance* array = nullptr;  // During a run.
    std::uint64_t version = 0;        // In the last.
    std::optional<dense::SharedCopy> copy;
    FoundElements found;

    bool is_searched() const { return reach.way == TableReach::Way::searched; }
  };
  /// One thread's.
  struct alignas(64) Searcher {
    kernel::Search search{};
    std::map<std::uint32_t, Finder> finders;  // By operand,
    std::vector<kernel::Fetcher*> fetchers;   // and the same for kernels.
    std::int64_t useful = 0, in_vain = 0;     // Look-ups.
  };

  void make_ready();
  void make_finders();
  void begin_trial(int pass);
  std::vector<std::int64_t> missed_of(std::uint32_t operand) const;
  void require_no_miss() const;
  double searched_elements() const;
  double cost_of_copies() const;
  bool are_copies_better(int pass, bool has_missed, std::int64_t wanted);

  Worker& worker_;
  const plan::Sweep& sweep_;
  std::map<std::uint32_t, Table> tables_;  // By operand.
  std::map<kernel::BlockKernel, kernel::BlockKernel> forms_;
  // In look-ups: by trials that missed, and by all since a table last changed.
  double wasted_ = 0, rent_ = 0;
  bool has_run_ = false;

  // Of the current run.
  bool is_searching_ = false, owes_copies_ = false;
  std::span<kernel::View> views_;
  std::vector<Searcher> searchers_;
  std::vector<kernel::Search*> outer_;  // The threads' before; a scan opens a second binding.
  double useful_ = 0;
};

}  // namespace tessel::runtime
