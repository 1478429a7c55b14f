#include "front/interpret/rehearsal.h"

#include <algorithm>
#include <bit>
#include <filesystem>
#include <unordered_map>

#include "base/errors.h"
#include "base/files/reader.h"
#include "base/overloaded.h"
#include "base/types/values.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

using namespace tree;

constexpr std::int64_t kWork = 2'000'000;
constexpr std::int64_t kWorkForIndex = 30;  // A guess, to leave alone what could not be finished.
constexpr std::int64_t kWorkForException = 500;
constexpr std::int64_t kWholeSample = 4096, kStretches = 8, kStretch = 128, kMostVainSamples = 2;

/// Gives the element at a position, or throws `Unknown`.
using Contents = std::function<Bytes(std::int64_t)>;
using SharedContents = std::shared_ptr<const Contents>;

SharedContents share(Contents contents) { return std::make_shared<Contents>(std::move(contents)); }

/// Its `elements` are empty.
struct LazyArray : Array {
  SharedContents contents;  // None if they are unknown.
};

Bytes element_of(const SharedContents& contents, std::int64_t position) {
  if (!contents) throw Unknown();
  return (*contents)(position);
}

std::int64_t volume_of(const Region& region) {
  double volume = 1;
  for (const kernel::Range& range : region) volume *= double(range.count);
  if (volume > 1e18) throw Unknown();
  return files::volume(shape_of(region));
}

bool stores_at_own_index(const Parallel& stmt) {
  return std::ranges::equal(
      stmt.subscripts, stmt.domain.indices,
      [](const Expr& at, VariableId id) { return at.op == Op::variable && at.id == id.value; });
}

/// Whether it can `return`, or `break` or `continue` a loop around it.
bool can_leave(const Stmt& stmt, bool in_loop = false) {
  const auto any = [](const Block& block, bool inside) {
    return std::ranges::any_of(block, [&](const Stmt& inner) { return can_leave(inner, inside); });
  };
  if (const auto* branch = std::get_if<If>(&stmt.node))
    return any(branch->then, in_loop) || any(branch->otherwise, in_loop);
  if (const auto* loop = std::get_if<Loop>(&stmt.node)) return any(loop->body, true);
  const bool jumps =
      std::holds_alternative<Break>(stmt.node) || std::holds_alternative<Continue>(stmt.node);
  return std::holds_alternative<Return>(stmt.node) || (jumps && !in_loop);
}

/// What a statement may declare or change, also in the functions that it calls.
struct Changes {
  Changes& add(const Program& program, const Stmt& outer) {
    for_each_statement(outer, [&](const Stmt& stmt) {
      std::visit(
          [&]<class Node>(const Node& node) {
            if constexpr (requires { node.variable; }) variables.insert(node.variable);
            if constexpr (std::is_same_v<Node, Assign>) variables.emplace(whole_of(node.target).id);
            if constexpr (std::is_same_v<Node, DeclareArray>) declared.insert(node.array);
            if constexpr (std::is_same_v<Node, Parallel> || std::is_same_v<Node, Read> ||
                          std::is_same_v<Node, Transform> || std::is_same_v<Node, Assemble>)
              arrays.insert(node.array);
            if constexpr (std::is_same_v<Node, Call>) add(program, node);
            writes |= std::is_same_v<Node, Write>;
          },
          stmt.node);
    });
    return *this;
  }

  void add(const Program& program, const Call& call) {
    const Function& function = program.functions[call.function];
    if (call.result) variables.insert(*call.result);
    if (call.result_array) declared.insert(*call.result_array);
    if (functions.insert(call.function).second) {
      for (const Stmt& stmt : function.body) add(program, stmt);
      finished.insert(call.function);
    }
    for (std::size_t i = 0; i < call.arrays.size(); ++i)
      if (!finished.contains(call.function) || arrays.contains(function.array_parameters[i]))
        arrays.insert(call.arrays[i]);
  }

  std::set<VariableId> variables;
  std::set<ArrayId> arrays, declared;
  std::set<FunctionId> functions, finished;
  bool writes = false;
};

/// A variable that is unknown holds no bytes, and an array whose region is unknown is null.
class Rehearsal : public Metered {
 public:
  Rehearsal(const Program& program, const Settings& settings, Inputs inputs, Unknowns unknowns,
            const std::set<ReductionId>& wanted, const Audience& audience)
      : Metered(program, settings, Externs::not_loaded),
        has_files_(inputs == Inputs::in_files),
        has_stand_ins_(unknowns == Unknowns::have_stand_ins),
        wanted_(wanted),
        audience_(audience) {}

  Rehearsed run_main() && try {
    // Another value of a tunable may bring other elements.
    rehearsed_.is_whole = std::ranges::none_of(program_.parameters, &Parameter::is_tunable);
    std::int64_t rest = kWork;
    for (const Stmt& stmt : program_.main) {
      // A statement that takes all that it is given leaves something for the others.
      const std::int64_t given = rest / 2;
      allow(given);
      execute(stmt);
      rest -= given - std::max<std::int64_t>(left(), 0);
    }
    return std::move(rehearsed_);
  } catch (const UserError&) {
    rehearsed_.is_whole = false;  // The job reports it.
    return std::move(rehearsed_);
  }

  using Metered::execute;
  Flow execute(const Stmt& stmt) override {
    if (in_expression_) return execute_plainly(stmt);
    try {
      spend(1);
      frame().reduced.clear();
      look_in(stmt);
      return std::visit([&](const auto& node) { return rehearse(node, stmt); }, stmt.node);
    } catch (const Unknown&) {
      allow(left() - kWorkForException);
      forget(stmt);
      if (frames_.size() + loops_ > 1 && (left() < 0 || can_leave(stmt))) throw;
      return Flow::next;
    }
  }

  Bytes evaluate(const Expr& expr) override {
    const Counted inside(in_expression_);
    require_known(whole_of(expr));
    if (expr.op == Op::element) return lazy_element(expr);
    if (expr.op == Op::region_of) lazy(ArrayId(expr.id));
    if (expr.op == Op::reduce && !is_reduced(expr.reduce[0])) require_small(expr.reduce[0].domain);
    return Metered::evaluate(expr);
  }

  /// The audience's steps are like expressions.
  void show(const Reduce& use, const Reducer& reducer, const Stretches& stretches) {
    const Counted inside(in_expression_);
    const std::int64_t before = left();
    audience_(*this, origin_of(use), reducer, stretches);
    allow(before);
  }

 private:
  struct Counted {
    explicit Counted(int& counter) : count(++counter) {}
    ~Counted() { --count; }
    int& count;
  };

  Flow execute_plainly(const Stmt& stmt) {
    if (const auto* assign = std::get_if<Assign>(&stmt.node))
      require_known(whole_of(assign->target));
    return Metered::execute(stmt);
  }

  void require_known(const Expr& expr) {
    if (expr.op == Op::variable && variable(VariableId(expr.id)).empty()) throw Unknown();
  }
  void require_small(const Domain& domain) {
    if (volume_of(to_region(evaluate(domain.region))) > left() / kWorkForIndex) throw Unknown();
  }
  bool is_reduced(const Reduce& use) {
    const auto found = frame().reduced.lower_bound({&use, {}});
    return found != frame().reduced.end() && found->first.first == &use;
  }

  LazyArray& lazy(ArrayId id) {
    if (!array(id)) throw Unknown();
    return static_cast<LazyArray&>(*array(id));
  }

  Bytes lazy_element(const Expr& expr) {
    const ArrayId id(expr.id);
    const Index index = integers(expr.operands);
    const LazyArray& source = lazy(id);
    spend(4);
    if (const auto position = source.position_read(index))
      return element_of(source.contents, *position);
    if (source.border != Border::constant) fail_outside(expr.span, id, index, /*reads=*/true);
    return source.border_value;
  }

  /// No bytes if it has none. Integers may be sizes or subscripts, which would not fit the rest.
  Bytes stand_in(const Type& type) {
    if (!has_stand_ins_ || !std::ranges::all_of(leaves_of(type), &Leaf::is_float)) return {};
    return sampler_.values(type, Family::mixed, 1, {})[0];
  }

  SharedContents stand_ins(const Type& type) {
    if (stand_in(type).empty()) return nullptr;
    const auto drawn = std::make_shared<std::unordered_map<std::int64_t, Bytes>>();
    return share([this, &type, drawn](std::int64_t position) {
      spend(std::int64_t(size_of(type)));
      return drawn->try_emplace(position, stand_in(type)).first->second;
    });
  }

  void forget(const Stmt& stmt) {
    frame().indices.clear();
    Changes changes;
    changes.add(program_, stmt);
    for (const VariableId id : changes.variables) {
      const bool is_mains = frames_.front().variables.contains(id);
      (is_mains ? frames_.front() : frame()).variables[id] = stand_in(program_.variables[id].type);
    }
    for (Frame* owner : {&frames_.front(), &frame()})
      for (const auto& [id, held] : owner->arrays)
        if (held && changes.arrays.contains(id))
          static_cast<LazyArray&>(*held).contents = stand_ins(program_.arrays[id].element);
    for (const ArrayId id : changes.declared) frame().arrays[id] = nullptr;
    has_written_ |= changes.writes;
    const bool is_compound =
        std::holds_alternative<If>(stmt.node) || std::holds_alternative<Loop>(stmt.node);
    if (((is_compound || left() < 0) && wants(stmt)) || calls_wanted(changes))
      rehearsed_.is_whole = false;
  }

  // Statements.

  template <class Node>
  Flow rehearse(const Node&, const Stmt& stmt) {
    return execute_plainly(stmt);
  }
  Flow rehearse(const Print&, const Stmt&) { return Flow::next; }
  Flow rehearse(const Write&, const Stmt&) { throw Unknown(); }
  Flow rehearse(const Ask&, const Stmt&) { throw Unknown(); }
  Flow rehearse(const Transform&, const Stmt&) { throw Unknown(); }
  Flow rehearse(const Assemble&, const Stmt&) { throw Unknown(); }

  Flow rehearse(const Loop& loop, const Stmt& stmt) {
    if (has_stand_ins_ && !wants(stmt) && !calls_wanted(Changes().add(program_, stmt)))
      throw Unknown();
    const Counted inside(loops_);
    if (!loop.members) return run(loop, stmt.span);
    // Members do not read their totals, so they can run as plain trips.
    const auto [plain, is_new] = plain_loops_.try_emplace(&loop, loop);
    plain->second.members.reset();
    return run(plain->second, stmt.span);
  }

  Flow rehearse(const DeclareArray& stmt, const Stmt&) {
    const tree::Array& declared = program_.arrays[stmt.array];
    const Bytes zero(size_of(declared.element));
    frame().arrays[stmt.array] = std::make_shared<LazyArray>(
        LazyArray{{.region = to_region(evaluate(stmt.region)),
                   .element_bytes = zero.size(),
                   .storage = declared.storage,
                   .border = stmt.border,
                   .border_value = stmt.border_value ? evaluate(*stmt.border_value) : zero},
                  share([zero](std::int64_t) { return zero; })});
    return Flow::next;
  }

  Flow rehearse(const Parallel& stmt, const Stmt&) {
    LazyArray& target = lazy(stmt.array);
    volume_of(target.region);
    target.contents = stores_at_own_index(stmt) ? defer(stmt, target) : scatter(stmt, target);
    return Flow::next;
  }

  SharedContents scatter(const Parallel& stmt, const LazyArray& target) {
    require_small(stmt.domain);
    std::unordered_map<std::int64_t, Bytes> stored;
    for_each_index(stmt.domain, [&](const Index&) {
      const auto position = position_in(target.region, integers(stmt.subscripts));
      if (!position) throw Unknown();
      stored[*position] = evaluate(stmt.value);
    });
    return share([this, stored, before = target.contents](std::int64_t position) {
      spend(1);
      const auto found = stored.find(position);
      return found == stored.end() ? element_of(before, position) : found->second;
    });
  }

  /// The variables and arrays that are in sight, as they are now.
  std::deque<Frame> snapshot() {
    std::deque<Frame> copy = {frames_.front()};
    if (frames_.size() > 1) copy.push_back(frame());
    for (Frame& owner : copy) {
      for (const auto& [id, value] : owner.variables) spend_on_bytes(value.size());
      spend(3 * std::ssize(owner.arrays));
      for (auto& [id, held] : owner.arrays)
        if (held) held = std::make_shared<LazyArray>(static_cast<LazyArray&>(*held));
    }
    return copy;
  }

  SharedContents defer(const Parallel& stmt, const LazyArray& target) {
    struct Store {
      Region domain, region;
      SharedContents before;
      std::deque<Frame> frames;
      std::unordered_map<std::int64_t, Bytes> known;
    };
    const auto store = std::make_shared<Store>(
        Store{to_region(evaluate(stmt.domain.region)), target.region, target.contents, snapshot()});
    return share([this, &stmt, store](std::int64_t position) {
      if (const auto found = store->known.find(position); found != store->known.end())
        return found->second;
      spend(10);
      const Index index = index_at(store->region, position);
      std::optional<Bytes> value;
      if (position_in(store->domain, index)) {
        const Swapped then(frames_, store->frames);
        frame().indices.clear();
        if (enter(stmt.domain, index)) value = evaluate(stmt.value);
      }
      return store->known[position] = value ? *value : element_of(store->before, position);
    });
  }

  struct Swapped {
    Swapped(std::deque<Frame>& one, std::deque<Frame>& other) : a(one), b(other) { a.swap(b); }
    ~Swapped() { a.swap(b); }
    std::deque<Frame>&a, &b;
  };

  /// Binds the domain's indices, until the caller takes them off. Says whether its mask holds.
  bool enter(const Domain& domain, const Index& index) {
    for (std::size_t d = 0; d < index.size(); ++d) {
      declare(domain.indices[d], to_bytes(index[d]));
      frame().indices.push_back(domain.indices[d]);
    }
    return domain.mask.empty() || holds(domain.mask[0]);
  }

  // Files.

  /// Whoever runs the job reports what is wrong with a file.
  template <class Use>
  auto using_file(const Use& use) try {
    return use();
  } catch (const std::runtime_error&) {
    rehearsed_.lacks_file = true;
    throw Unknown();
  }

  files::Location locate_input(const File& file) {
    if (!has_files_ || (file.name.empty() && has_written_)) throw Unknown();
    spend(2000);
    const files::Location location = using_file([&] {
      const files::Location found = file_to_read(file).location;
      if (!std::filesystem::is_regular_file(found.path)) throw UserError("no such file");
      return found;
    });
    rehearsed_.files.push_back(location.path);
    return location;
  }

  Flow rehearse(const Measure& measure, const Stmt& stmt) {
    locate_input(measure.file);
    return using_file([&] { return run(measure, stmt.span); });
  }

  Flow rehearse(const Read& stmt, const Stmt&) {
    LazyArray& target = lazy(stmt.array);
    files::Location location = locate_input(stmt.file);
    for (const TextPiece& position : stmt.file.start)
      location.start.push_back(integer(*position.value));
    const auto file = std::make_shared<InputFile>(
        InputFile{std::move(location), describe(stmt.array, shape_of(target.region)),
                  volume_of(target.region), std::int64_t(target.element_bytes)});
    target.contents = share([this, file](std::int64_t position) {
      return using_file([&] { return element_in(*file, position); });
    });
    return Flow::next;
  }

  struct InputFile {
    files::Location location;
    files::Declared array;
    std::int64_t count, element_bytes;
    std::optional<files::Reader> reader;
    std::map<std::int64_t, Bytes> blocks;
  };

  /// A file in which no element can be found without reading all is one block, if it is small.
  Bytes element_in(InputFile& file, std::int64_t position) {
    using enum files::Format;
    constexpr std::int64_t kBlock = 1024, kBytesForWork = 16;
    const files::Format format = files::format_of(file.location);
    const bool is_direct = format == npy || format == raw || format == hdf5 || format == segy;
    const auto afford = [&](std::int64_t work) {
      if (work > left()) throw Unknown();
      spend(work);
    };
    if (!file.reader) {
      if (!is_direct) afford(std::filesystem::file_size(file.location.path) / kBytesForWork);
      file.reader.emplace(file.location, file.array);
    }
    const std::int64_t block = is_direct && !file.reader->listed_entries() ? kBlock : file.count;
    const std::int64_t first = position / block * block,
                       count = std::min(block, file.count - first);
    if (!file.blocks.contains(first)) {
      afford((format == npy ? 500 : 20'000) + count / kBytesForWork * file.element_bytes / 4);
      Bytes elements(count * file.element_bytes);
      file.reader->read_run(first, count, elements.data());
      file.blocks[first] = std::move(elements);
    }
    const auto begin = file.blocks[first].begin() + (position - first) * file.element_bytes;
    return {begin, begin + file.element_bytes};
  }

  // The uses of the wanted reductions.

  bool is_wanted(const Expr& expr) const {
    return expr.op == Op::reduce && wanted_.contains(origin_of(expr.reduce[0])) &&
           !program_.reductions[expr.reduce[0].reduction].takes_states;
  }
  ReductionId origin_of(const Reduce& use) const {
    return program_.reductions[use.reduction].origin.value_or(use.reduction);
  }
  bool holds_wanted(const Expr& expr) const {
    return find_expr(expr, [&](const Expr& part) { return is_wanted(part); });
  }

  template <class Code>
  bool wants(const Code& code) const {
    return any_expr(code, [&](const Expr& expr) { return is_wanted(expr); });
  }
  bool calls_wanted(const Changes& changes) const {
    return std::ranges::any_of(changes.functions,
                               [&](FunctionId id) { return wants(program_.functions[id].body); });
  }

  void look_in(const Stmt& stmt) {
    bool has_wanted = false;
    for_each_expression(stmt, [&](const Expr& expr) { has_wanted |= holds_wanted(expr); });
    if (!has_wanted) return;
    // A loop's condition is not yet in force, and a long loop is seen at ever fewer trips.
    if (std::holds_alternative<Loop>(stmt.node) || !std::has_single_bit(++visits_[&stmt])) {
      rehearsed_.is_whole = false;
      return;
    }
    if (const auto* parallel = std::get_if<Parallel>(&stmt.node))
      trying([&] { look_under(parallel->domain, {&parallel->value, 1}, parallel->subscripts); });
    else if (const auto* assemble = std::get_if<Assemble>(&stmt.node))
      trying([&] { look_under(assemble->domain, {&assemble->row, 1}, {}); });
    else
      for_each_expression(stmt, [&](const Expr& expr) { trying([&] { look_in(expr); }); });
  }

  template <class Look>
  void trying(const Look& look) {
    const std::size_t bound = frame().indices.size();
    try {
      look();
    } catch (const Unknown&) {
      allow(left() - kWorkForException);
      rehearsed_.is_whole = false;
    }
    frame().indices.resize(bound);
  }

  /// At a few indices of the domain.
  void look_under(const Domain& domain, std::span<const Expr> values,
                  std::span<const Expr> places) {
    look_in(domain.region);
    look_under(domain, values);
    look_under(domain, places);
  }

  void look_under(const Domain& domain, std::span<const Expr> exprs) {
    const auto has_wanted = [&](const Expr& expr) { return holds_wanted(expr); };
    if (std::ranges::none_of(exprs, has_wanted) && std::ranges::none_of(domain.mask, has_wanted))
      return;
    const Region region = to_region(evaluate(domain.region));
    const std::int64_t count = volume_of(region), taken = std::min(count, kStretches);
    for (std::int64_t k = 0; k < taken; ++k)
      trying([&] {
        const Index index = index_at(region, count / taken * k + count / taken / 2);
        enter({domain.indices}, index);
        for (const Expr& mask : domain.mask) look_in(mask);
        if (!domain.mask.empty() && !holds(domain.mask[0])) return;
        for (const Expr& expr : exprs) look_in(expr);
      });
    // The indices that were passed over have the same elements, unless the use depends on them.
    const auto depends = [&](const Expr& use) {
      return is_wanted(use) && std::ranges::any_of(domain.indices, [&](VariableId index) {
               return pass_uses(use.reduce[0], index);
             });
    };
    const auto is_unseen = [&](const Expr& expr) {
      return find_expr(expr, depends) || (holds_wanted(expr) && expr.op != Op::reduce);
    };
    if (taken < count && (!domain.mask.empty() || std::ranges::any_of(exprs, is_unseen)))
      rehearsed_.is_whole = false;
  }

  void look_in(const Expr& expr) {
    if (!holds_wanted(expr)) return;
    if (expr.op == Op::reduce) {
      const Reduce& use = expr.reduce[0];
      if (is_wanted(expr)) trying([&] { sample(expr); });
      for (const auto* list : {&use.parameters, &use.key_region, &use.at})
        for (const Expr& outside : *list) look_in(outside);
      look_under(use.domain, use.inputs, use.keys);
    } else if (expr.op == Op::select) {
      look_in(expr.operands[0]);
      look_in(expr.operands[holds(expr.operands[0]) ? 1 : 2]);
    } else if (expr.op == Op::logical_and || expr.op == Op::logical_or) {
      look_in(expr.operands[0]);
      if (holds(expr.operands[0]) == (expr.op == Op::logical_and)) look_in(expr.operands[1]);
    } else {
      for (const Expr& operand : expr.operands) trying([&] { look_in(operand); });
    }
  }

  void sample(const Expr& expr) {
    const Reduce& use = expr.reduce[0];
    Index outer;
    for (const VariableId id : frame().indices)
      if (pass_uses(use, id)) outer.push_back(from_bytes<std::int64_t>(variable(id).data()));
    if (!frame().reduced.try_emplace({&sampled_[&use], outer}).second) return;
    const Reducer reducer{program_.reductions[origin_of(use)], evaluate_all(use.parameters),
                          expr.span};
    const Region region = to_region(evaluate(use.domain.region));
    const std::int64_t count = volume_of(region);
    const bool takes_all = count <= (outer.empty() ? kWholeSample : kStretches * kStretch);
    rehearsed_.is_whole &= takes_all;
    Stretches stretches;
    std::map<Index, Elements> by_key;
    for (std::int64_t k = 0; k < (takes_all ? 1 : kStretches); ++k) {
      const std::int64_t first = (count - kStretch) / (kStretches - 1) * k;
      const std::int64_t span = takes_all ? count : std::min(count / kStretches, 16 * kStretch);
      trying([&] { take(use, region, first, std::min(count, first + span), takes_all, by_key); });
      // The parts of a commutative reduction need not be neighbours.
      if (reducer.steps.commutative && !takes_all && k + 1 < kStretches) continue;
      for (auto& [key, elements] : std::exchange(by_key, {}))
        stretches.push_back(std::move(elements));
    }
    show(use, reducer, stretches);
    // A solver's loop would take all the work that is left, and give nothing.
    if (stretches.empty() && !rehearsed_.is_whole && ++vain_samples_[&use] > kMostVainSamples)
      allow(-1);
  }

  void take(const Reduce& use, const Region& region, std::int64_t first, std::int64_t end,
            bool takes_all, std::map<Index, Elements>& by_key) {
    const std::size_t bound = frame().indices.size();
    std::int64_t wanted = takes_all || !use.keys.empty() ? end - first : kStretch;
    for (std::int64_t position = first; position < end && wanted > 0; ++position) {
      spend(4);
      frame().indices.resize(bound);
      if (!enter(use.domain, index_at(region, position))) continue;
      Element element = evaluate_all(use.inputs);
      by_key[integers(use.keys)].push_back(std::move(element));
      --wanted;
    }
  }

  const bool has_files_, has_stand_ins_;
  Sampler sampler_;
  const std::set<ReductionId>& wanted_;
  const Audience& audience_;
  Rehearsed rehearsed_;
  int in_expression_ = 0, loops_ = 0;
  bool has_written_ = false;
  std::map<const Stmt*, std::uint64_t> visits_;
  std::map<const Reduce*, Reduce> sampled_;  // Their addresses mark what a statement has sampled.
  std::map<const Reduce*, std::int64_t> vain_samples_;
  std::map<const Loop*, Loop> plain_loops_;
};

}  // namespace

Rehearsed rehearse(const Program& program, const Settings& settings, Inputs inputs,
                   Unknowns unknowns, const std::set<ReductionId>& wanted,
                   const Audience& audience) {
  return Rehearsal(program, settings, inputs, unknowns, wanted, audience).run_main();
}

}  // namespace tessel::interpret
