// Puts in the Settle and Prepare statements, whose order decides every layout.
#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Each goes as early as the statements that it needs allow.
void read_operators_first(const Program& program, Block& block) {
  EffectAnalysis analysis(program);
  std::vector<Effects> effects;
  for (const Statement& statement : block) effects.push_back(analysis.of(statement));
  std::vector<bool> is_early(block.size());
  for (std::size_t i = block.size(); i-- > 0;) {
    const auto* read = block[i].as<Read>();
    if (read && program.arrays[read->array].info.is_operator) is_early[i] = true;
    for (std::size_t j = 0; is_early[i] && j < i; ++j)
      is_early[j] = is_early[j] || conflict(effects[j], effects[i]);
  }
  Block sorted;
  for (bool early : {true, false})
    for (std::size_t i = 0; i < block.size(); ++i)
      if (is_early[i] == early) sorted.push_back(std::move(block[i]));
  block = std::move(sorted);
}

void for_each_sweep(const Program& program, const std::function<void(const Sweep&)>& visit) {
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* sweep = statement.as<Sweep>()) visit(*sweep);
  });
}

/// A stencil wants small surfaces, which outweighs the preferences below. For each region that has
/// any, this gives the first dimension along which one reaches.
std::map<Axes, int> regions_under_stencils(const Program& program) {
  std::map<Axes, int> shifted;
  for_each_sweep(program, [&](const Sweep& sweep) {
    const int rank = sweep.region.rank();
    for (const Task& task : sweep.tasks)
      for (const Expr* read : elements_read(task)) {
        const auto shift = shift_of(program, *read, rank).value_or(std::vector<std::int64_t>(rank));
        const int first = std::ranges::find_if(shift, std::identity()) - shift.begin();
        if (first == rank) continue;
        int& known =
            shifted.emplace(program.arrays[array_of(*read)].region.axes, first).first->second;
        known = std::min(known, first);
      }
  });
  return shifted;
}

/// The regions of arrays that are scanned or reduced along their last dimensions, with how many
/// come before those. Whole lines need no round, and can be used while they are in the cache.
std::map<Axes, int> regions_of_lines(const Program& program) {
  std::map<Axes, int> kept_ranks;
  for_each_sweep(program, [&](const Sweep& sweep) {
    const auto* lines = std::get_if<Lines>(&sweep.tasks[0].work);
    if (!lines || lines->kept.empty()) return;
    const int kept = int(lines->kept.size());
    // Each tile would need all of an operand that is the same in every line, as x is in A x.
    const auto is_common = [&](const Expr* read) {
      return !uses(*read, std::span(program.indices).first(kept)) && uses(*read, program.indices);
    };
    if (std::ranges::max(lines->kept) >= kept ||
        (!program.reductions[lines->reduction].is_scan() &&
         std::ranges::any_of(elements_read(sweep.tasks[0]), is_common)))
      return;
    int& known = kept_ranks.emplace(sweep.region.axes, kept).first->second;
    known = std::min(known, kept);
  });
  return kept_ranks;
}

/// The regions that are scanned along their first dimensions, with the rank of the rest. Such a
/// scan goes through them a layer at a time, and takes two passes if tiles lie one behind another.
std::map<Axes, int> regions_scanned_in_layers(const Program& program) {
  std::map<Axes, int> layer_ranks;
  for_each_sweep(program, [&](const Sweep& sweep) {
    const auto* lines = std::get_if<Lines>(&sweep.tasks[0].work);
    if (lines && program.reductions[lines->reduction].is_scan() && !lines->kept.empty() &&
        std::ranges::max(lines->reduced) < lines->kept.front())
      layer_ranks.emplace(sweep.region.axes, lines->kept.size());
  });
  return layer_ranks;
}

/// Whether the element is like `fine[2 * i, 2 * j + 1]` in a sweep over (i, j).
bool is_on_finer_level(const Program& program, const Expr& element, int rank) {
  if (std::ssize(element.operands) != rank) return false;
  bool is_finer = false;
  for (int d = 0; const Affine& subscript : subscripts_of(program, element, rank)) {
    if (subscript.dimensions() != std::vector{d}) return false;
    is_finer |= subscript.factors[d++].constant > 1;
  }
  return is_finer;
}

/// The regions to which a grid under a stencil is restricted. Which arrays share their layouts is
/// not known in a recursion, so no statement of that rank or more may do much for one element.
std::set<Axes> coarse_levels(const Program& program, const std::map<Axes, int>& under_stencils) {
  std::set<Axes> levels;
  std::size_t busy_rank = 0;  // And all below it.
  EffectAnalysis analysis(program);
  const auto has_loop = [&](const auto& self, const Expr& expr) -> bool {
    return contains(expr, [&](const Expr& part) {
      bool found = false;
      if (part.op == Op::call)
        for_each_statement(
            program.source.functions[tree::FunctionId(part.id)].body, [&](const tree::Stmt& stmt) {
              found |= std::holds_alternative<tree::Loop>(stmt.node);
              for_each_expression(stmt,
                                  [&](const Expr& inner) { found = found || self(self, inner); });
            });
      return found;
    });
  };
  const auto is_long = [&](const Expr* value) {
    return analysis.of(*value).may_do_harm() || has_loop(has_loop, *value);
  };
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* loop = statement.as<PrivateLoop>())
      busy_rank = std::max(busy_rank, loop->region.axes.size());
  });
  for_each_sweep(program, [&](const Sweep& sweep) {
    const Axes& axes = sweep.region.axes;
    const Task& task = sweep.tasks[0];
    busy_rank = std::max(busy_rank, axes.size() - std::ranges::none_of(values_of(task), is_long));
    for (const Expr* read : elements_read(task))
      if (is_on_finer_level(program, *read, sweep.region.rank())) levels.insert(axes);
  });
  std::erase_if(levels, [&](const Axes& axes) {
    return axes.size() <= busy_rank ||
           !std::ranges::count(under_stencils | std::views::keys, axes.size(), std::ranges::size);
  });
  return levels;
}

/// For each region of Fourier transforms, the dimensions that they run along.
std::map<Axes, std::set<int>> transformed_dimensions(const Program& program) {
  std::map<Axes, std::set<int>> dimensions;
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* transform = statement.as<Fourier>())
      for (const ArrayId array : {transform->source, transform->target})
        dimensions[program.arrays[array].region.axes].insert(transform->dimension);
  });
  return dimensions;
}

/// The regions that keyed reductions fill. These are best cut in row-major order: a key's owner
/// then follows from its position alone, and a histogram's busy middle is shared out.
std::set<Axes> regions_of_keys(const Program& program) {
  std::set<Axes> keyed;
  for_each_sweep(program, [&](const Sweep& sweep) {
    for (const Task& task : sweep.tasks)
      if (const auto* group = std::get_if<Group>(&task.work); group && group->key)
        keyed.insert(program.arrays[program.reductions[group->reduction].target].region.axes);
  });
  return keyed;
}

/// The regions whose rows private loops work on. These are best cut in row-major order, which keeps
/// each row whole, and on the same tile in every array.
std::set<Axes> regions_of_private_loops(const Program& program) {
  std::set<Axes> regions;
  for_each_statement(program, [&](const Statement& statement) {
    const auto* loop = statement.as<PrivateLoop>();
    if (!loop) return;
    for (const PrivateLoop::Rows& rows : loop->operands)
      if ((loop->recurrence && rows.writes) || rows.dimensions[0].picked_by ||
          (loop->is_serial() && rows.dimensions[0].is_walked) ||
          (rows.dimensions[0].follows == 0 &&
           (loop->region.rank() == 1 || rows.dimensions.back().follows < 0)))
        regions.insert(program.arrays[rows.array].region.axes);
  });
  return regions;
}

/// The regions that serial private loops store. They are best left on one tile, unless that would
/// slow other work down. A region may get the layout of any other of its rank, so no array of that
/// rank may be under parallel work, but for plain passes outside all loops.
std::set<Axes> regions_for_one_tile(const Program& program) {
  std::set<Axes> serial;
  std::set<std::size_t> busy_ranks;
  EffectAnalysis analysis(program);
  const auto is_light = [&](const Statement& statement, const Region& region, bool repeats) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep) return statement.as<Read>() || statement.as<Write>();
    const auto is_call = [](const Expr& part) {
      return part.op == Op::call || part.op == Op::extern_call;
    };
    for (const Task& task : sweep->tasks) {
      std::vector<const Expr*> named = elements_read(task);
      if (target_of(task)) named.push_back(target_of(task));
      const bool is_single =
          sweep->region.rank() == 1 &&
          std::ranges::none_of(named, [&](const Expr* one) { return uses(*one, program.indices); });
      const bool is_plain = !repeats && sweep->region.rank() <= region.rank() &&
                            std::ranges::none_of(values_of(task), [&](const Expr* one) {
                              return contains(*one, is_call);
                            });
      if ((!is_single && !is_plain) ||
          !(target_of(task) || std::holds_alternative<Fold>(task.work)))
        return false;
    }
    return true;
  };
  const auto search = [&](const auto& self, const Block& block, bool repeats) -> void {
    for (const Statement& statement : block) {
      const auto* branch = statement.as<If>();
      if (branch && branch->asks == If::Asks::if_rows_are_at_hand) continue;
      for (const Block* inner : blocks_of(statement))
        self(self, *inner, repeats || statement.as<Repeat>());
      if (!blocks_of(statement).empty()) continue;
      const auto* loop = statement.as<PrivateLoop>();
      const Touched<ArrayId> arrays = analysis.of(statement).arrays;
      if (loop && loop->is_serial() && !loop->recurrence && !loop->holds_recurrence) {
        for (const ArrayId array : arrays.written) serial.insert(program.arrays[array].region.axes);
        continue;
      }
      for (const Region& region : regions_laid_out(program, statement, arrays))
        if (!is_light(statement, region, repeats)) busy_ranks.insert(region.axes.size());
    }
  };
  for (const ProcedureId id : program.procedures.ids())
    search(search, program.procedures[id].body, id != kMain);
  // A sweep over a line that names single elements cannot be told from one over a single index.
  busy_ranks.insert(1);
  std::erase_if(serial, [&](const Axes& axes) { return busy_ranks.contains(axes.size()); });
  return serial;
}

/// Whether the element is like `history[t, i, j]` in a sweep over (i, j), with a `t` that changes.
bool is_in_moving_layer(const Program& program, const Expr& element, int rank,
                        const std::set<VariableId>& changing) {
  const int leading = std::ssize(element.operands) - rank;
  if (leading <= 0 || program.arrays[array_of(element)].info.is_operator) return false;
  const std::vector<Affine> subscripts = subscripts_of(program, element, rank);
  bool moves = false;
  for (int d = 0; d < leading + rank; ++d) {
    const auto wanted = d < leading ? std::vector<int>() : std::vector{d - leading};
    if (subscripts[d].dimensions() != wanted) return false;
    const std::optional<Expr>& rest = subscripts[d].offset.rest;
    moves |= d < leading && rest && changing.contains(VariableId(rest->id));
  }
  return moves;
}

/// The regions that a loop goes through a layer at a time, with the rank of a layer: a wavefield's
/// history, say, or a Krylov basis. Cut between layers, they would leave each trip to one tile.
std::map<Axes, int> regions_used_in_layers(const Program& program) {
  std::map<Axes, int> layered;
  EffectAnalysis effects(program);
  const auto search = [&](const auto& self, const Block& block,
                          const std::set<VariableId>& changing) -> void {
    for (const Statement& statement : block) {
      const bool is_outermost_loop = statement.as<Repeat>() && changing.empty();
      for (const Block* inner : blocks_of(statement))
        self(self, *inner, is_outermost_loop ? effects.of(statement).variables.written : changing);
      const auto* sweep = statement.as<Sweep>();
      if (!sweep) continue;
      std::vector<const Expr*> elements;
      if (sweep->anchor) elements.push_back(&*sweep->anchor);
      for (const Task& task : sweep->tasks)
        std::ranges::copy(elements_read(task), std::back_inserter(elements));
      for (const Expr* element : elements)
        if (is_in_moving_layer(program, *element, sweep->region.rank(), changing))
          layered.emplace(program.arrays[array_of(*element)].region.axes, sweep->region.rank());
    }
  };
  for (const Procedure& procedure : program.procedures) search(search, procedure.body, {});
  return layered;
}

std::optional<ArrayId> operator_fed(const Program& program, const Statement& statement) {
  const auto* sweep = statement.as<Sweep>();
  const auto* feed = sweep ? std::get_if<Feed>(&sweep->tasks[0].work) : nullptr;
  return feed ? std::optional(program.products[feed->product].info.matrix) : std::nullopt;
}

/// Lets a matrix that the program has built lay out its sides again, before its first product, if a
/// loop is going to multiply by it. That changes the order of sums, so nothing may move past the
/// step. It is therefore never put in a loop that has no other loop inside.
class RebuildFinder {
 public:
  using Matrices = std::set<ArrayId>;

  explicit RebuildFinder(const Program& program) : program_(program), effects_(program) {}

  /// `built` may have changed since they last had the chance. Returns the same for the block's end.
  Matrices visit(Block& block, Matrices built, const Matrices& reused) {
    const std::vector<bool> is_quiet = quiet_places(block);
    std::vector<std::pair<std::size_t, ArrayId>> steps;
    std::size_t place = 0;  // The last quiet one.
    Matrices since;         // Those written since.
    for (std::size_t i = 0; i < block.size(); ++i) {
      if (is_quiet[i]) {
        place = i;
        since.clear();
      }
      const Matrices written = effects_.of(block[i]).arrays.written;
      for (ArrayId matrix : only_multiplied_by(block[i]))
        if (built.erase(matrix) && reused.contains(matrix) && !since.contains(matrix))
          steps.emplace_back(place, matrix);
      since.insert(written.begin(), written.end());
      built = after(block[i], std::move(built), is_quiet[i] && is_quiet[i + 1], reused);
    }
    for (const auto& [before, matrix] : steps | std::views::reverse)
      block.insert(block.begin() + before, {Prepare{matrix, true}, block[before].span});
    return built;
  }

  /// Those that a loop in the block multiplies by, and does not change.
  Matrices reused_in(const Block& block) {
    Matrices reused;
    walk(block, [&](const Statement& statement) {
      if (statement.as<Repeat>()) reused.merge(only_multiplied_by(statement));
    });
    return reused;
  }

 private:
  /// Of a loop or a simple statement.
  Matrices only_multiplied_by(const Statement& statement) {
    Matrices matrices;
    const auto note = [&](const Statement& inner) {
      if (const auto matrix = operator_fed(program_, inner)) matrices.insert(*matrix);
    };
    note(statement);
    if (const auto* loop = statement.as<Repeat>()) walk(loop->body, note);
    if (matrices.empty()) return matrices;
    for (ArrayId array : effects_.of(statement).arrays.written) matrices.erase(array);
    return matrices;
  }

  Matrices after(Statement& statement, Matrices built, bool is_quiet, const Matrices& reused) {
    // A matrix that is read is placed at once.
    if (const auto* read = statement.as<Read>()) {
      built.erase(read->array);
      return built;
    }
    if (is_quiet && !statement.as<Repeat>() && !blocks_of(statement).empty()) {
      Matrices of_any;
      for (Block* inner : blocks_of(statement)) of_any.merge(visit(*inner, built, reused));
      return of_any;
    }
    const auto note = [&](const Statement& inner) {
      if (!inner.as<Read>() && !inner.as<Declare>() && blocks_of(inner).empty())
        built.merge(effects_.of(inner).arrays.written);
    };
    note(statement);
    for (const Block* inner : blocks_of(statement)) walk(*inner, note);
    if (auto* loop = statement.as<Repeat>(); loop && is_quiet)
      visit(loop->body, built, reused_in(loop->body));
    return built;
  }

  /// For each statement, and for the block's end, whether all earlier products and reductions have
  /// had their last use.
  std::vector<bool> quiet_places(const Block& block) {
    std::vector<bool> is_quiet(block.size() + 1, true);
    std::map<ProductId, std::size_t> products;
    std::map<ReductionId, std::size_t> reductions;
    for (std::size_t i = 0; i < block.size(); ++i) {
      const auto use = [&](auto& last_uses, auto id) {
        std::size_t& last = last_uses.try_emplace(id, i).first->second;
        while (last < i) is_quiet[++last] = false;
      };
      const Effects effects = effects_.of(block[i]);
      for (ReductionId id : effects.states.written) use(reductions, id);
      for (ProductId id : effects.vectors.written) use(products, id);
      for (ProductId id : effects.vectors.read) use(products, id);
      for (const std::set<ArrayId>* arrays : {&effects.arrays.read, &effects.arrays.written})
        for (ArrayId array : *arrays)
          if (const auto id = program_.arrays[array].product) use(products, *id);
    }
    return is_quiet;
  }

  const Program& program_;
  EffectAnalysis effects_;
};

class Settler {
 public:
  /// What has been done on every path to some statement.
  struct Done {
    std::set<Axes> regions;
    std::set<ArrayId> operators;
  };

  explicit Settler(const Program& program)
      : program_(program),
        effects_(program),
        in_order_(regions_of_keys(program)),
        on_one_tile_(regions_for_one_tile(program)),
        layer_ranks_(regions_used_in_layers(program)),
        free_ranks_(regions_under_stencils(program)) {
    in_order_.merge(regions_of_private_loops(program));
    coarse_levels_ = coarse_levels(program, free_ranks_);
    // Slabs need one transpose for all dimensions.
    for (const auto& [axes, dimensions] : transformed_dimensions(program)) {
      if (dimensions.size() > 1)
        in_order_.insert(axes);
      else if (axes.size() > 1)
        whole_dimensions_[axes] = *dimensions.begin();
    }
    for (const auto& [axes, free_rank] : free_ranks_) {
      whole_dimensions_.erase(axes);
      in_order_.erase(axes);
      layer_ranks_.erase(axes);
    }
    for (const auto& [axes, kept] : regions_of_lines(program))
      if (!whole_dimensions_.contains(axes) && !in_order_.contains(axes) &&
          !layer_ranks_.contains(axes))
        free_ranks_.emplace(axes, kept);
    for (const auto& [axes, rank] : regions_scanned_in_layers(program))
      if (!whole_dimensions_.contains(axes) && !in_order_.contains(axes) &&
          !free_ranks_.contains(axes))
        layer_ranks_.emplace(axes, rank);
  }

  Done settle(Block& block, Done done) {
    Block settled;
    for (Statement& statement : block) {
      if (auto* branch = statement.as<If>()) {
        const Done one = settle(branch->then, done), other = settle(branch->otherwise, done);
        std::ranges::set_intersection(one.regions, other.regions,
                                      std::inserter(done.regions, done.regions.end()));
      } else {
        for (Block* inner : blocks_of(statement)) settle(*inner, done);
      }
      if (statement.as<Repeat>()) hoist(statement, settled);
      if (blocks_of(statement).empty()) precede(statement, done, settled);
      settled.push_back(statement);  // A copy: the effects of a recursive call are read from here.
    }
    block = std::move(settled);
    return done;
  }

 private:
  void precede(const Statement& statement, Done& done, Block& block) {
    if (const auto matrix = operator_fed(program_, statement);
        matrix && done.operators.insert(*matrix).second)
      block.push_back({Prepare{*matrix}, statement.span});
    const Effects effects = effects_.of(statement);
    done.regions.insert(effects.layouts.written.begin(), effects.layouts.written.end());
    for (const Region& region : regions_laid_out(program_, statement, effects.arrays))
      if (done.regions.insert(region.axes).second)
        block.push_back(
            {Settle{region, in_order_.contains(region.axes), layer_ranks_[region.axes],
                    free_ranks_[region.axes], on_one_tile_.contains(region.axes),
                    coarse_levels_.contains(region.axes), whole_dimensions_[region.axes]},
             statement.span});
  }

  /// Takes out of a loop the first of its Settles, as far as they are the same on every trip.
  void hoist(Statement& loop, Block& block) {
    const std::set<VariableId> changing = effects_.of(loop).variables.written;
    Block& body = loop.as<Repeat>()->body;
    for (auto next = body.begin(); next != body.end();) {
      const auto* settle = next->as<Settle>();
      if (settle && !changing.contains(settle->region.variable)) {
        block.push_back(std::move(*next));
        next = body.erase(next);
      } else if (effects_.of(*next++).settles) {
        return;
      }
    }
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::set<Axes> in_order_, on_one_tile_, coarse_levels_;
  std::map<Axes, std::optional<int>> whole_dimensions_;
  std::map<Axes, int> layer_ranks_, free_ranks_;
};

}  // namespace

void choose_layouts(Program& program) {
  for_each_block(program, [&](Block& block) { read_operators_first(program, block); });
  RebuildFinder finder(program);
  Block& main = program.procedures[kMain].body;
  finder.visit(main, {}, finder.reused_in(main));
  Settler settler(program);
  for (Procedure& procedure : program.procedures) settler.settle(procedure.body, {});
}

}  // namespace tessel::passes
