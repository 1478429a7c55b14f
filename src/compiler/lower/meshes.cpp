#include "compiler/lower/meshes.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/thresholds.h"
#include "compiler/ir/expressions.h"
#include "compiler/lower/mesh_sides.h"
#include "compiler/lower/unrolling.h"

namespace tessel::lower {
namespace {

using namespace tree;
using ir::integer;
using Arrays = std::set<ArrayId>;
using Renumber = plan::RenumberOf<ArrayId>;
using Kind = Renumber::Kind;

struct Mesh {
  Expr elements, nodes;  // Ranges.
  bool has_one_side() const { return ir::same(elements, nodes); }
};

/// What some statements do to arrays.
struct ArrayUses {
  void add(const Stmt& outer) {
    for_each_statement(outer, [&](const Stmt& stmt) {
      match(
          stmt.node, [](const Measure&) {}, [](const Return&) {},
          [&](const DeclareArray& s) { declared.insert(s.array); },
          [&](const Write& s) { read.insert(s.array); },
          [&](const Transform& s) {
            add_whole({s.source, s.array});
          },
          [&](const Call& s) { add_whole(s.arrays); },
          [&](const auto& s) {
            if constexpr (requires { s.array; }) written.insert(s.array);
          });
      for_each_expression(stmt, [&](const Expr& expr) {
        ir::walk(expr, [&](const Expr& part) {
          if (part.op == Op::element) read.emplace(part.id);
        });
      });
    });
  }
  void add_whole(const std::vector<ArrayId>& arrays) {
    for (Arrays* uses : {&read, &written, &taken_whole}) uses->insert(arrays.begin(), arrays.end());
  }
  bool names(ArrayId array) const { return read.contains(array) || written.contains(array); }

  Arrays declared, read, written, taken_whole;
};

/// The variable or element that a subscript takes its number from.
template <class AnyExpr>
AnyExpr& source_of(AnyExpr& subscript) {
  return passes_on_number(subscript) ? source_of(subscript.operands[0]) : subscript;
}

/// The pairs of ranges that the loop goes between both ways, by tables of indices: those that it
/// links most often first. A table from a range to itself goes both ways at once.
std::vector<Mesh> meshes_in(const Stmt& loop, const NamedRanges& ranges) {
  std::vector<std::pair<Mesh, int>> links;
  const auto note = [&](const Expr& subscript, const std::optional<Expr>& to) {
    const Expr& table = source_of(subscript);
    for (int d = 0; to && table.op == Op::element && d < std::ssize(table.operands); ++d) {
      const std::optional<Expr> from = ranges.of(ArrayId(table.id), d);
      const bool is_short = from && from->op == Op::range &&
                            ir::constant_of(from->operands[1]).value_or(INT64_MAX) <= kMostUnrolled;
      if (!from || is_short) continue;
      auto known = std::ranges::find_if(links, [&](const auto& link) {
        const auto& [elements, nodes] = link.first;
        return ir::same({elements, nodes}, std::vector{*from, *to}) ||
               ir::same({nodes, elements}, std::vector{*from, *to});
      });
      if (known == links.end()) known = links.insert(known, {{*from, *to}, 0});
      known->second += known->first.has_one_side() ? 2 : 1;
      return;
    }
  };
  ir::walk(Block{loop}, [&](const Expr& part) {
    for (int d = 0; part.op == Op::element && d < std::ssize(part.operands); ++d)
      note(part.operands[d], ranges.of(ArrayId(part.id), d));
    for (const Reduce& reduce : part.reduce)
      for (int d = 0; !reduce.key_region.empty() && d < std::ssize(reduce.keys); ++d)
        note(reduce.keys[d], ranges.of(reduce.key_region[0], d));
  });
  // A function that is given all of an array may go the other way.
  ir::walk(Block{loop}, [&](const Expr& part) {
    for (int d = 0; is_table(part) && d < std::ssize(part.operands); ++d)
      if (const std::optional<Expr> range = ranges.of(ArrayId(part.id), d))
        for (auto& [mesh, count] : links) count += ir::same(mesh.nodes, *range);
  });
  std::ranges::stable_sort(links, std::greater(), &std::pair<Mesh, int>::second);
  std::vector<Mesh> meshes;
  for (const auto& [mesh, count] : links)
    if (count > 1) meshes.push_back(mesh);
  return meshes;
}

/// One try at running one of main's statements in another numbering of one mesh.
class Renumbering {
 public:
  Renumbering(Program& program, const NamedRanges& ranges, Mesh mesh, std::size_t place)
      : program_(program),
        ranges_(ranges),
        mesh_(std::move(mesh)),
        loop_(program.main[place]),
        span_(loop_.span) {
    for (std::size_t i = 0; i < program.main.size(); ++i)
      (i < place ? before_ : i == place ? inside_ : after_).add(program.main[i]);
    for (const Function& function : program.functions)
      for (const Stmt& stmt : function.body)
        if (!function.pure) in_functions_.add(stmt);
    for (const Stmt& stmt : std::span(program.main).first(place)) {
      if (const auto* declare = std::get_if<Declare>(&stmt.node)) known_.insert(declare->variable);
      if (const auto* measure = std::get_if<Measure>(&stmt.node)) known_.insert(measure->variable);
    }
  }

  /// What takes the statement's place, which will be `first`.
  std::optional<Block> run(const Arrays& may_be_sparse, std::size_t first, MeshSteps& steps) {
    if (!is_known_before(mesh_.elements) || !is_known_before(mesh_.nodes)) return std::nullopt;
    const Type pair = Type::small(Type::integer(), 2);
    nodes_ = declare({"", pair, 1, {1}}, mesh_.nodes);
    elements_ = mesh_.has_one_side() ? nodes_ : declare({"", pair, 1, {1}}, mesh_.elements);
    Stmt loop = loop_;
    translate(loop);

    Renumber begin = step(Kind::begin), move = step(Kind::move), back = step(Kind::move_back);
    for (const ArrayId array : program_.arrays.ids()) {
      if (!inside_.names(array) || !has_side(sides_of(array))) continue;
      const Border border = ranges_.border_of(array);
      require(!may_be_sparse.contains(array) && !inside_.taken_whole.contains(array) &&
              !(calls_ && in_functions_.names(array)) &&
              (border == Border::none || border == Border::constant));
      if (!still_named_.contains(array)) continue;
      add_sides(array, begin.in_new_order);
      if (inside_.declared.contains(array)) continue;
      if (before_.names(array) || in_functions_.names(array)) add_sides(array, move.arrays);
      if (after_.names(array) || in_functions_.names(array)) add_sides(array, back.arrays);
    }
    for (const auto& [own, sides] : own_sides_) add_sides(own, move.arrays);
    begin.arrays = lists_of_nodes();
    if (!is_possible_ || begin.arrays.empty()) return std::nullopt;

    Renumber translation = step(Kind::translate);
    translation.arrays = translated_;
    steps[first + set_up_.size()] = {
        {begin, span_, repays_ordering()}, {translation, span_}, {move, span_}};
    set_up_.insert(set_up_.end(), scalar_reads_.begin(), scalar_reads_.end());
    set_up_.push_back(std::move(loop));
    steps[first + set_up_.size()] = {{back, span_}, {step(Kind::end), span_}};
    return set_up_;
  }

 private:
  void require(bool condition) { is_possible_ &= condition; }
  Renumber step(Kind kind) const { return {kind, elements_, nodes_}; }
  Expr read(VariableId id) const {
    return {.op = Op::variable, .type = program_.variables[id].type, .span = span_, .id = id.value};
  }
  Expr element(ArrayId id, Expr subscript) const {
    return {Op::element, program_.arrays[id].element, span_, {std::move(subscript)}, id.value};
  }

  /// One worker orders the mesh, in about the time that a shuffled one loses in so many trips.
  Expr repays_ordering() const {
    const std::int64_t kTrips = threshold<std::int64_t>(64, 2),
                       kTripsPerTile = threshold<std::int64_t>(4, 0);
    const std::optional<Loop::Counter>& counter = std::get<Loop>(loop_.node).counter;
    if (!counter || !is_known_before(counter->range)) return ir::boolean(true);
    const Expr tiles = ir::builtin(Builtin::tile_count, Type::integer(), {});
    return ir::apply(Op::less_equal, Type::boolean(),
                     {ir::add(integer(kTrips), ir::multiply(integer(kTripsPerTile), tiles)),
                      ir::builtin(Builtin::range_count, Type::integer(), {counter->range})});
  }

  /// Whether it has the same value before the loop, and can be evaluated there.
  bool is_known_before(const Expr& expr) const {
    return !ir::contains(expr, [&](const Expr& part) {
      if (part.op == Op::variable)
        return !known_.contains(VariableId(part.id)) || ranges_.is_assigned(VariableId(part.id));
      return part.op != Op::literal && part.op != Op::add && part.op != Op::subtract &&
             part.op != Op::multiply && part.op != Op::divide && part.op != Op::range &&
             part.op != Op::axis && part.op != Op::builtin && !passes_on_number(part);
    });
  }

  MeshSide side_of(const std::optional<Expr>& range) const {
    if (range && ir::same(*range, mesh_.nodes)) return MeshSide::nodes;
    return range && ir::same(*range, mesh_.elements) ? MeshSide::elements : MeshSide::none;
  }
  MeshSide side_of_index(const Expr& expr) const {
    const auto found = indices_.find(VariableId(expr.id));
    return expr.op == Op::variable && found != indices_.end() ? found->second : MeshSide::none;
  }
  MeshSides sides_of(ArrayId array) const {
    if (own_sides_.contains(array)) return own_sides_.at(array);
    MeshSides sides(program_.arrays[array].rank);
    for (int d = 0; MeshSide & side : sides) side = side_of(ranges_.of(array, d++));
    return sides;
  }
  void add_sides(ArrayId array, std::vector<Renumber::Along>& list) const {
    for (int d = 0; const MeshSide side : sides_of(array)) {
      if (side != MeshSide::none) list.push_back({array, d, side == MeshSide::nodes});
      ++d;
    }
  }

  std::vector<Renumber::Along> lists_of_nodes() const {
    std::vector<Renumber::Along> lists;
    for (const auto& [key, copy] : copies_)
      if (key.second == MeshSide::nodes) add_sides(copy, lists);
    std::erase_if(lists,
                  [&](const auto& list) { return list.is_of_nodes != mesh_.has_one_side(); });
    return lists;
  }

  ArrayId declare(Array array, Expr region) {
    array.span = span_;
    const ArrayId id = program_.arrays.add(std::move(array));
    set_up_.push_back({DeclareArray{id, std::move(region)}, span_});
    return id;
  }

  /// Declares an array before the loop, and gives it `value(its indices)`.
  ArrayId define(const Array& array, const Expr& region, const auto& value) {
    Domain domain{{}, region};
    for (int d = 0; d < array.rank; ++d)
      domain.indices.push_back(program_.variables.add({"", Type::integer(), span_}));
    const ArrayId id = declare(array, region);
    set_up_.push_back({Parallel{domain, id, indices_of(domain), value(indices_of(domain))}, span_});
    return id;
  }

  /// A copy of a table of indices, which holds the new ones.
  ArrayId translated_copy(const Expr& named, MeshSide side) {
    const ArrayId table(named.id);
    if (copies_.contains({table, side})) return copies_.at({table, side});
    Array copy = program_.arrays[table];
    std::vector<std::int64_t> shape;
    require(unfold(copy.element, shape).is_integer() && before_.declared.contains(table) &&
            !inside_.written.contains(table) &&
            !(calls_ && in_functions_.written.contains(table)) &&
            ranges_.border_of(table) == Border::none && copy.storage != Storage::sparse);
    const Expr region{.op = Op::region_of, .type = Type::region(copy.rank), .id = table.value};
    const ArrayId id = define(copy, region, [&](std::vector<Expr> indices) {
      return Expr{Op::element, copy.element, span_, std::move(indices), table.value};
    });
    own_sides_[id] = sides_of(table);
    translated_.push_back({id, 0, side == MeshSide::nodes});
    return copies_[{table, side}] = id;
  }

  /// The new index for one that is known before the loop.
  Expr translated_scalar(const Expr& index, MeshSide side) {
    for (const auto& [written, its_side, variable] : scalars_)
      if (its_side == side && ir::same(written, index)) return read(variable);
    const Expr one = ir::apply(Op::range, Type::region(1), {integer(0), integer(1)});
    const ArrayId id = define({"", index.type, 1, {1}}, one, [&](const auto&) { return index; });
    translated_.push_back({id, 0, side == MeshSide::nodes});
    const VariableId variable = program_.variables.add({"", index.type, span_});
    scalar_reads_.push_back({Declare{variable, element(id, integer(0))}, span_});
    scalars_.emplace_back(index, side, variable);
    return read(variable);
  }

  /// The program's own number for each new index.
  ArrayId own_numbers(MeshSide side) {
    if (own_numbers_.contains(side)) return own_numbers_.at(side);
    const ArrayId id = define({"", Type::integer(), 1, {1}},
                              side == MeshSide::nodes ? mesh_.nodes : mesh_.elements,
                              [](const std::vector<Expr>& indices) { return indices[0]; });
    own_sides_[id] = {side};
    return own_numbers_[side] = id;
  }

  void translate(Block& block) {
    for (Stmt& stmt : block) translate(stmt);
  }

  void translate(Stmt& stmt) {
    if (auto* store = std::get_if<Parallel>(&stmt.node)) return translate(*store);
    for_each_expression(stmt, [&](Expr& expr) { translate(expr); });
    match(
        stmt.node,
        [&](If& s) {
          translate(s.then);
          translate(s.otherwise);
        },
        [&](Loop& s) {
          require(!s.members);
          translate(s.prelude);
          translate(s.body);
        },
        [&](Call&) { calls_ = true; }, [&](Write& s) { still_named_.insert(s.array); },
        [&](Read& s) { require(!has_side(sides_of(s.array))); }, [&](Assemble&) { require(false); },
        [&](Return&) { require(false); }, [](auto&) {});
  }

  /// Returns its indices that run over a side.
  std::vector<VariableId> translate(Domain& domain) {
    std::vector<VariableId> of_sides;
    for (int d = 0; const VariableId index : domain.indices) {
      indices_[index] = side_of(ranges_.of(domain.region, d++));
      if (indices_[index] != MeshSide::none) of_sides.push_back(index);
    }
    translate(domain.region);
    for (Expr& mask : domain.mask) translate(mask);
    return of_sides;
  }

  void translate(Parallel& store) {
    // Of stores that collide the last wins, so none may whose order changes.
    for (const VariableId index : translate(store.domain))
      require(std::ranges::any_of(store.subscripts,
                                  [&](const Expr& e) { return ir::is_variable(e, index); }));
    translate_subscripts(store.array, store.subscripts);
    translate(store.value);
  }

  void translate(Reduce& reduce) {
    const Reduction& reduction = program_.reductions[reduce.reduction];
    const bool is_keyed = reduce.form == Reduce::Form::keyed;
    require(translate(reduce.domain).empty() || (reduction.commutative && !reduction.sees_index &&
                                                 (is_keyed || reduce.form == Reduce::Form::fold)));
    for (std::size_t d = 0; d < reduce.at.size(); ++d) {
      const MeshSide side = is_keyed ? side_of_index(reduce.at[d]) : MeshSide::none;
      translate_subscript(reduce.at[d], side);
      if (is_keyed) translate_subscript(reduce.keys[d], side);
    }
    for (std::vector<Expr>* list : {&reduce.parameters, &reduce.inputs, &reduce.key_region})
      for (Expr& expr : *list) translate(expr);
  }

  void translate(Expr& expr) {
    if (const MeshSide side = side_of_index(expr); side != MeshSide::none) {
      require(!is_in_subscript_);  // It would make a gather, even if nothing moved.
      expr = element(own_numbers(side), expr);
    } else if (expr.op == Op::element) {
      require(!is_table(expr) || !has_side(sides_of(ArrayId(expr.id))));
      translate_subscripts(ArrayId(expr.id), expr.operands);
    } else if (expr.op == Op::call && !program_.functions[FunctionId(expr.id)].tables.empty()) {
      translate_call(expr);
    } else {
      for (Reduce& reduce : expr.reduce) translate(reduce);
      for (Expr& operand : expr.operands) translate(operand);
    }
  }

  void translate_subscripts(ArrayId array, std::vector<Expr>& subscripts) {
    still_named_.insert(array);
    for (std::size_t d = 0; const MeshSide side : sides_of(array))
      translate_subscript(subscripts[d++], side);
  }

  void translate_subscript(Expr& subscript, MeshSide side) {
    if (side == MeshSide::none) {
      const bool outer = std::exchange(is_in_subscript_, true);
      translate(subscript);
      is_in_subscript_ = outer;
    } else if (is_known_before(subscript) && subscript.type.is_integer()) {
      subscript = translated_scalar(subscript, side);
    } else if (passes_on_number(subscript)) {
      for (Expr& operand : subscript.operands)
        translate_subscript(operand, std::exchange(side, MeshSide::none));
    } else if (subscript.op == Op::element) {
      subscript.id = translated_copy(subscript, side).value;
      translate_subscripts(ArrayId(subscript.id), subscript.operands);
    } else {
      require(side_of_index(subscript) == side);
    }
  }

  void translate_call(Expr& call) {
    const Function& callee = program_.functions[FunctionId(call.id)];
    const auto tables = std::span(call.operands).subspan(callee.parameters.size());
    std::vector<MeshSides> sides;
    for (const Expr& table : tables) sides.push_back(sides_of(ArrayId(table.id)));
    std::optional<IndicesTaken> taken = indices_taken(program_, FunctionId(call.id), sides);
    if (!taken) return require(false);
    for (std::size_t i = 0; i < callee.parameters.size(); ++i) {
      if (const MeshSide side = taken->variables[callee.parameters[i]]; side != MeshSide::none)
        translate_subscript(call.operands[i], side);
      else
        translate(call.operands[i]);
    }
    for (std::size_t i = 0; i < tables.size(); ++i) {
      if (const MeshSide side = taken->tables[callee.tables[i]]; side != MeshSide::none)
        tables[i].id = translated_copy(tables[i], side).value;
      still_named_.emplace(tables[i].id);
    }
  }

  Program& program_;
  const NamedRanges& ranges_;
  Mesh mesh_;
  Stmt loop_;
  Span span_;
  ArrayUses before_, inside_, after_, in_functions_;
  std::set<VariableId> known_;  // Declared before the loop.

  Block set_up_, scalar_reads_;
  ArrayId elements_, nodes_;  // The numberings.
  std::map<std::pair<ArrayId, MeshSide>, ArrayId> copies_;
  std::vector<std::tuple<Expr, MeshSide, VariableId>> scalars_;
  std::map<MeshSide, ArrayId> own_numbers_;
  std::map<ArrayId, MeshSides> own_sides_;  // Of those arrays.
  std::vector<Renumber::Along> translated_;

  std::map<VariableId, MeshSide> indices_;
  Arrays still_named_;  // Not the tables of which it reads only the copies.
  bool is_in_subscript_ = false, calls_ = false, is_possible_ = true;
};

}  // namespace

MeshSteps renumber_meshes(Program& program, const Arrays& may_be_sparse) {
  const NamedRanges ranges(program);
  Block main;
  MeshSteps steps;
  for (std::size_t place = 0; place < program.main.size(); ++place) {
    std::optional<Block> renumbered;
    if (std::holds_alternative<Loop>(program.main[place].node)) {
      for (const Mesh& mesh : meshes_in(program.main[place], ranges)) {
        const std::size_t arrays = program.arrays.size();
        renumbered =
            Renumbering(program, ranges, mesh, place).run(may_be_sparse, main.size(), steps);
        if (renumbered) break;
        program.arrays.items.resize(arrays);
      }
    }
    std::ranges::copy(renumbered.value_or(Block{program.main[place]}), std::back_inserter(main));
  }
  program.main = std::move(main);
  return steps;
}

}  // namespace tessel::lower
