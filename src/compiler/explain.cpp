// `tessel explain`: the optimised IR in words.
#include <fmt/format.h>

#include <set>

#include "base/overloaded.h"
#include "base/wording.h"
#include "compiler/compiler.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/bands.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/large_tables.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/feeds.h"
#include "compiler/save_costs.h"
#include "compiler/slow_paths.h"
#include "compiler/trip_cost.h"

namespace tessel::compiler {
namespace {

using namespace ir;

class Explainer {
 public:
  Explainer(const Compiled& compiled, Detail detail)
      : program_(compiled.program), bodies_(compiled.bodies), is_brief_(detail == Detail::brief) {}

  std::string run(const std::vector<SaveCost>& saves, const std::vector<Warning>& warnings) && {
    text_ += "Arrays\n";
    for (const Procedure& procedure : program_.procedures) describe_arrays(procedure.body);
    for (ProcedureId id : program_.procedures.ids()) {
      text_ += id == kMain ? "\nSteps\n"
                           : fmt::format("\nSteps of `{}`\n", program_.procedures[id].name);
      describe(program_.procedures[id].body);
    }
    if (!saves.empty()) text_ += "\nSaves of dense arrays, at a rough guess\n";
    for (const auto& [span, text] : saves) say(span, text);
    if (!warnings.empty()) text_ += "\nWarnings\n";
    for (const Warning& warning : warnings) {
      say(warning.span, warning.problem);
      text_ += fmt::format("{:12}help: {}\n", "", warning.cure);
    }
    if (hid_dense_versions_)
      text_ += "\nThis is for data that is mostly zeros. `--all` adds what runs if it is not.\n";
    return std::move(text_);
  }

 private:
  void say(Span span, const std::string& what, int deeper = 0) {
    const Sources& sources = program_.source.sources;
    const std::string file = span.file == FileId() ? "line " : sources[span.file].name + ":";
    text_ += fmt::format("  {:<9} {:{}}{}\n", file + std::to_string(line_of(sources, span)), "",
                         2 * (depth_ + deeper), what);
  }

  std::string name(ArrayId id) const { return quoted(program_.arrays[id].info); }
  /// Of the first array's region that has these axes and a name. Empty if there is none.
  std::string name_of_axes(const auto& axes) const {
    for (const Array& array : program_.arrays) {
      const std::string& given = program_.source.variables[array.region.variable].name;
      if (std::ranges::equal(array.region.axes, axes) && !given.empty()) return given;
    }
    return "";
  }
  std::string name(const Region& region) const {
    const std::span axes(region.axes);
    for (const std::string& given :
         {name_of_axes(axes), program_.source.variables[region.variable].name})
      if (!given.empty()) return given;
    for (std::size_t cut = 1; cut < axes.size(); ++cut) {
      const std::string rows = name_of_axes(axes.first(cut)),
                        rest = name_of_axes(axes.subspan(cut));
      if (!rows.empty() && !rest.empty()) return fmt::format("[{}, {}]", rows, rest);
    }
    return fmt::format("a region of rank {}", region.rank());
  }
  const tree::Reduction& declaration(ReductionId id) const {
    return program_.source.reductions[program_.reductions[id].declaration];
  }
  std::string name(ProductId id) const {
    const plan::Product& product = program_.products[id].info;
    return (product.transposed ? "the transpose of " : "") + name(product.matrix);
  }
  std::string names(const std::vector<ReductionId>& reductions) const {
    std::vector<std::string> all;
    std::set<std::pair<Span, std::string>> seen;  // One reduction may have several versions.
    for (ReductionId id : reductions)
      if (seen.emplace(program_.reductions[id].span, declaration(id).name).second ||
          program_.reductions[id].picks_element)
        all.push_back(declaration(id).name);
    return fmt::format("{}", fmt::join(all, ", "));
  }

  void describe_arrays(const Block& block) {
    for (const Statement& statement : block) {
      const std::size_t before = text_.size();
      if (const auto* declare = statement.as<Declare>()) describe(program_.arrays[declare->array]);
      if (!arrays_seen_.insert(text_.substr(before)).second) text_.resize(before);
      for (const Block* inner : blocks_of(statement)) describe_arrays(*inner);
    }
  }

  void describe(const Array& array) {
    if (is_brief_ && array.info.is_temporary) return;
    const plan::Array& info = array.info;
    std::string how = info.is_operator
                          ? "an operator: placed and stored by the counts of its nonzeros"
                          : "in tiles of " + name(array.region);
    if (info.has_near_shifts())
      how += fmt::format(", with ghosts ({}) below and ({}) above", fmt::join(info.below, ", "),
                         fmt::join(info.above, ", "));
    if (!array.far_shifts.empty()) how += ", with ghosts that are sized at launch";
    say(info.span, fmt::format("{}: {}, {}", info.name, to_string(info.element), how));
  }

  std::string method(ReductionId id) const {
    const tree::Reduction& reduction = declaration(id);
    if (runs_in_lanes(program_, id)) return "in lanes, inside the loop";
    if (sifting_test(reduction)) return "skipping vectors that fail its test";
    return has_flat_state(program_.source, reduction) ? "in lanes that keep index order"
                                                      : "one element at a time";
  }

  std::string describe(const Pattern& pattern) const {
    if (pattern.kind == Pattern::Kind::nonzero) return name(array_of(pattern.leaf)) + " is nonzero";
    std::vector<std::string> parts;
    for (const Pattern& part : pattern.parts) parts.push_back(describe(part));
    if (parts.empty()) return "nothing is";
    return fmt::format("({})",
                       fmt::join(parts, pattern.kind == Pattern::Kind::both ? " and " : " or "));
  }

  std::string describe(const Task& task) const {
    return match(
        task.work,
        [&](const Store& s) {
          return (s.kept ? "store " : "keep in registers ") + name(array_of(s.target));
        },
        [&](const Fold& s) {
          return names({s.reduction}) + ", " + method(s.reduction) +
                 (program_.reductions[s.reduction].strands.empty()
                      ? ""
                      : "; its state is combined in slices, and everyone gets the result");
        },
        [&](const Group& s) {
          if (program_.reductions[s.reduction].at_owners)
            return names({s.reduction}) + " by key, sending the elements themselves";
          if (!program_.reductions[s.reduction].strands.empty())
            return names({s.reduction}) + ", whose result stays spread over the tiles";
          return names({s.reduction}) + " by key";
        },
        [&](const Lines& s) {
          std::vector<ReductionId> inners;
          for (const Lines::Inner& inner : s.inners) inners.push_back(inner.reduction);
          if (!inners.empty())
            return names({s.reduction}) + " along dimensions, of " + names(inners) +
                   " block by block";
          return program_.reductions[s.reduction].is_scan()
                     ? "a scan of " + names({s.reduction}) +
                           ", with a ROUND and a pass more if tiles cut its lines"
                     : names({s.reduction}) + " along dimensions";
        },
        [&](const Append& s) {
          if (s.position)
            return "list stores to " + name(s.array) + ", which are sorted in when it is read";
          return "keep only the nonzeros of " + name(s.array) +
                 (s.if_few ? ", if they are few" : "");
        },
        [&](const Feed& s) {
          const plan::Product& product = program_.products[s.product].info;
          return "feed the product with " + name(s.product) +
                 (product.fusion
                      ? " (and its transpose, in one reading if its rows are placed in clusters)"
                      : "") +
                 factors_of(s.product);
        });
  }

  std::string factors_of(ProductId product) const {
    if (program_.products[product].info.factors == 1) return "";
    const std::optional<ArrayId> weights = loops::weights_of(program_, product);
    return weights ? "; while " + name(*weights) + " is steady, a copy of the matrix may hold it"
                   : "; two factors travel, where `A * (w * x)` would send one";
  }

  /// What the sweep reads that its own tile may not hold.
  std::set<std::string> needs_of(const Sweep& sweep) const {
    std::set<ArrayId> stored;
    std::set<std::string> needs;
    for (const Task& task : sweep.tasks) {
      for (const Expr* read : elements_read(task)) {
        const Array& array = program_.arrays[array_of(*read)];
        const bool is_anchor = sweep.anchor ? same(*read, *sweep.anchor)
                                            : sweep.sharing == Sharing::by_layout &&
                                                  is_aligned(program_, *read, sweep.region);
        if (array.product)
          needs.insert("takes the product with " + name(*array.product) + " block by block");
        else if (std::ranges::count(extents_of(*read), TableExtent::picks) > 0)
          continue;
        else if (std::ranges::count(extents_of(*read), TableExtent::picked) > 0)
          needs.insert("fetches just what it looks up in " + name(array_of(*read)));
        else if (may_be_searched(program_, *read))
          needs.insert("looks up in " + name(array_of(*read)) +
                       ": a machine shares one copy, or fetches just what is read");
        else if (sweep.sharing == Sharing::replicated ||
                 (is_table(*read) && !std::ranges::count(extents_of(*read), TableExtent::followed)))
          needs.insert("each tile holds a whole copy of " + name(array_of(*read)));
        else if (sweep.sharing == Sharing::in_order)
          needs.insert("an extra exchange deals " + name(array_of(*read)) + " out in index order");
        else if (stored.contains(array_of(*read)))
          continue;
        else if (skew_of(sweep, task).on_ghosts)
          needs.insert("needs the halo of " + name(array_of(*read)));
        else if (is_anchor)
          continue;
        else if (shift_of(program_, *read, sweep.region.rank()))
          needs.insert("needs the halo of " + name(array_of(*read)) + ", unless it is fresh");
        else
          needs.insert("fetches from other tiles what it needs of " + name(array_of(*read)));
      }
      if (target_of(task)) stored.insert(array_of(*target_of(task)));
    }
    return needs;
  }

  void describe(const Sweep& sweep, Span span) {
    say(span, (in_bands_ ? "over " : "one pass over ") + name(sweep.region));
    std::set<Span> deferred;
    for (const Task& task : sweep.tasks) {
      const plan::Skew skew = skew_of(sweep, task);
      if (task.when) {
        if (deferred.insert(task.span).second)
          say(task.span, describe(task) + "; on every second trip, for both", 1);
        continue;
      }
      say(task.span,
          describe(task) + (skew.on_ghosts    ? ", and its ghosts, so that they need no exchange"
                            : skew.has_seam() ? "; at the tile's edges, after the halo has come"
                                              : ""),
          1);
    }
    for (const ArrayId array : sweep.fleeting)
      say(span,
          "(" + name(array) +
              " passes between stages in a window, if it would not stay in cache whole)",
          1);
    std::string replayed;
    for (const ArrayId array : sweep.replayed)
      replayed += (replayed.empty() ? "" : ", ") + name(array);
    if (!replayed.empty())
      say(span,
          "(where memory is the limit, some trips leave " + replayed +
              " for the next to compute again)",
          1);
    if (sweep.may_be_put_off)
      say(span, "(large arrays go through several trips at once, block by block)", 1);
    for (const std::string& need : needs_of(sweep)) say(span, "(" + need + ")", 1);
  }

  void describe(const Block& block) {
    for (const Statement& statement : block) describe(statement);
  }

  void describe(const Bands& bands, Span span) {
    const BandMember first = members_of(bands).front();
    const std::string axis =
        name_of_axes(std::span(first.sweep->region.axes).subspan(first.dimension, 1));
    in_bands_ = true;
    nested(span,
           fmt::format("one pass, a band of {} at a time, as far as each tile has what it needs",
                       axis.empty() ? fmt::format("dimension {}", first.dimension) : axis),
           bands.body);
    in_bands_ = false;
    for (const ArrayId array : bands.shrunk)
      say(span, "(" + name(array) + " is only one band long)", 1);
  }

  void nested(Span span, const std::string& heading, const Block& block) {
    const std::size_t before = text_.size();
    say(span, heading);
    const std::size_t after_heading = text_.size();
    ++depth_;
    describe(block);
    --depth_;
    if (text_.size() == after_heading) text_.resize(before);
  }

  void describe(const If& branch, Span span) {
    if (branch.asks == If::Asks::if_inside) return;
    if (branch.asks == If::Asks::if_deferred) {
      if (is_brief_) return describe(branch.otherwise);
      nested(span, "if an update has been put off", branch.then);
      return nested(span, "unless this trip puts an update off", branch.otherwise);
    }
    if (is_brief_ && branch.asks == If::Asks::if_listable) {
      hid_dense_versions_ = true;
      for (const Statement& statement : branch.then)
        if (!statement.as<Sweep>() && !statement.as<Swap>()) describe(statement);
      return;
    }
    static const std::map<If::Asks, std::pair<const char*, const char*>> kHeadings = {
        {If::Asks::the_program, {"if", "else"}},
        {If::Asks::if_listable,
         {"if its operands are stored sparsely", "else, visiting the zeros too"}},
        {If::Asks::if_less_moves, {"if this way moves fewer bytes", "else"}},
        {If::Asks::if_inner_results_are_many,
         {"if the inner results would outgrow their data", "else"}},
        {If::Asks::if_updates_are_few, {"if the updates are few beside their target", "else"}},
        {If::Asks::if_rows_are_long, {"if the rows are long enough to store their bounds", "else"}},
        {If::Asks::if_rows_are_at_hand,
         {"", "or, if moving its arrays would cost too much, or it is too long to go unsaved"}},
        {If::Asks::if_first_trip, {"on the first trip only", ""}}};
    nested(span, kHeadings.at(branch.asks).first, branch.then);
    nested(span, kHeadings.at(branch.asks).second, branch.otherwise);
  }

  void describe(const Boundary& boundary, Span span) {
    static const std::map<Combine, const char*> kTotals = {{Combine::add, "sum"},
                                                           {Combine::multiply, "product"},
                                                           {Combine::min, "minimum"},
                                                           {Combine::max, "maximum"}};
    const auto total = [&](Combine combine, const std::string& what) {
      say(span, fmt::format("(a member makes its own {} for {}, and these are combined in order)",
                            kTotals.at(combine), what));
    };
    for (const auto& [id, use] : boundary.arrays) {
      if (use.combine != Combine::none)
        total(use.combine, name(id));
      else if (use.own_dimension)
        say(span, fmt::format("(a member fetches its own row of {}{})", name(id),
                              use.is_stored ? ", and sends it back" : ""));
      else
        say(span, "(each process gets a whole copy of " + name(id) + ", unless it has one)");
    }
    for (const auto& [id, combine] : boundary.variables)
      if (combine != Combine::none) total(combine, "`" + program_.source.variables[id].name + "`");
  }

  void describe(const PrivateLoop& loop, Span span) {
    const bool is_alone = loop.is_serial();
    const bool is_store = !tree::has_statement<tree::Loop>(loop.code);
    say(span, loop.recurrence ? "recurrence: the tiles run it as a wavefront, unless its reads "
                                "point both ways along a dimension"
              : is_store      ? "one pass, in which each index stores to its own rows"
              : is_alone      ? "private loop: one process runs it from start to end"
              : loop.strip == 1
                  ? "private loop: each index runs it from start to end"
                  : fmt::format("private loop: {} indices at a time run it from start to end",
                                loop.strip));
    for (const PrivateLoop::Rows& rows : loop.operands)
      say(span,
          rows.writes
              ? "store " + name(rows.array) +
                    (loop.recurrence     ? " in place"
                     : loop.legs.empty() ? " in place, or move it there and back"
                                         : " in place, as a wavefront if tiles cut its rows")
          : is_alone || rows.count_followed() > 0
              ? "read " + name(rows.array) + " in place, or fetch it"
              : "read " + name(rows.array) + ", of which each process gets a copy",
          1);
  }

  void describe(const Members& members, Span span) {
    say(span, members.tiles
                  ? "each: members are dealt to teams of processes as they come free"
                  : "each: members are dealt to processes as they come free, and send no messages");
    Explainer body(bodies_[members.body], is_brief_ ? Detail::brief : Detail::all);
    body.depth_ = depth_ + 1;
    body.describe(*body.program_.boundary, span);
    for (const Procedure& procedure : body.program_.procedures) body.describe(procedure.body);
    text_ += body.text_;
    hid_dense_versions_ |= body.hid_dense_versions_;
  }

  void describe(const Statement& statement) {
    auto tell = [&](const std::string& what) { say(statement.span, what); };
    const std::string why = statement.remark.empty() ? "" : "; it ends because " + statement.remark;
    match(
        statement.node, [&](const Sweep& s) { describe(s, statement.span); },
        [&](const PrivateLoop& s) { describe(s, statement.span); },
        [&](const Scope& s) { describe(s.body); },
        [&](const Bands& s) { describe(s, statement.span); },
        [&](const If& s) { describe(s, statement.span); },
        [&](const Members& s) { describe(s, statement.span); },
        [&](const Repeat& s) {
          if (std::ranges::any_of(s.body, [](const Statement& one) { return one.as<Members>(); }))
            return describe(s.body);
          const TripCost cost = cost_of(program_, s);
          nested(statement.span,
                 !s.iterate ? "loop"
                            : fmt::format("iterate: {} and {} an iteration",
                                          counted(cost.rounds, "round", "rounds"),
                                          counted(cost.passes, "pass", "passes")),
                 s.body);
        },
        [&](const Round& s) { tell("ROUND of " + names(s.reductions) + why); },
        [&](const Deliver& s) {
          tell("ROUND that takes " + names(s.reductions) +
               " to the results' owners, unless each was reduced there");
        },
        [&](const StartHalo& s) { tell("start the halo exchange of " + name(s.array)); },
        [&](const Multiply& s) {
          tell("start the exchange for the product with " + name(s.product));
        },
        [&](const Assemble& s) {
          tell("assemble " + name(s.target) + ": sort its entries among the tiles");
        },
        [&](const Fourier& s) {
          tell(fmt::format("{} of {} along dimension {}: {}, if tiles cut that dimension",
                           fourier::name_of(s.kind), name(s.source), s.dimension,
                           program_.arrays[s.target].info.stays_transposed
                               ? "the result stays transposed"
                               : "two transposes"));
        },
        [&](const Sort& s) { tell("sort " + name(s.source) + ": one exchange of its elements"); },
        [&](const Renumber& s) {
          if (s.kind == Renumber::Kind::begin)
            tell("renumber the mesh of " + name(s.arrays[0].array) + ", if it is in no order");
          if (s.kind == Renumber::Kind::move_back) tell("return to the mesh's own numbering");
        },
        [&](const Scatter& s) {
          tell((s.adds ? "add at their subscripts to " : "scatter to ") + name(s.target) +
               ": one exchange");
        },
        [&](const Swap& s) {
          tell("swap the storage of " + name(s.first) + " and " + name(s.second));
        },
        [&](const Call& s) { tell("call `" + program_.procedures[s.procedure].name + "`"); },
        [&](const Traversal& s) {
          const std::string work = s.reduction ? "reduce " + names({*s.reduction})
                                               : "store " + name(array_of(*s.target));
          tell(work + ", visiting where " + describe(s.pattern) +
               ", with exchanges planned once for each pattern" +
               (statement.remark.empty() ? "" : "; " + statement.remark));
        },
        [&](const MultiplyMatrices& s) {
          tell("multiply two sparse matrices, row by row" +
               (s.wanted ? ", only where " + name(*s.wanted) + " is nonzero" : ""));
        },
        [&](const ListPattern& s) {
          tell("list, for visiting where " + describe(s.pattern) +
               (statement.remark.empty() ? "" : "; " + statement.remark));
        },
        [&](const Read& s) { tell("read " + name(s.array)); },
        [&](const Write& s) { tell("write " + name(s.array)); },
        [&](const Iteration& s) {
          if (s.marks == Iteration::Marks::outer_trip_start) return;
          if (s.marks == Iteration::Marks::other_trip && s.is_barred)
            return tell("a long iteration is not split here, since no tunable could change here");
          std::vector<std::string> live;
          for (ArrayId array : s.live) live.push_back(name(array));
          tell(fmt::format("{}a checkpoint here holds the scalars{}{}",
                           s.marks == Iteration::Marks::other_trip ? "in a long iteration, " : "",
                           live.empty() ? "" : ", and what changed of ", fmt::join(live, ", ")));
        },
        [](const auto&) {});
  }

  const Program& program_;
  const std::vector<Compiled>& bodies_;
  const bool is_brief_;
  bool hid_dense_versions_ = false;
  bool in_bands_ = false;
  std::set<std::string> arrays_seen_;  // Each version of a statement declares its own arrays.
  std::string text_;
  int depth_ = 0;
};

}  // namespace

std::string explain(const Compiled& compiled, Detail detail, const Settings& settings) {
  return Explainer(compiled, detail)
      .run(describe_save_costs(compiled.program, settings),
           find_slow_paths(compiled.program, settings));
}

}  // namespace tessel::compiler
