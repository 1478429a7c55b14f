// The interpreter's state, and the functions that walk the tree. They are defined in
// expressions.cpp, statements.cpp and reductions.cpp.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "base/files/footprint.h"
#include "base/files/lists.h"
#include "base/files/shapes.h"
#include "base/files/write_array.h"
#include "front/interpret/array.h"
#include "front/interpret/externs.h"
#include "front/interpret/interpret.h"

namespace tessel::interpret {

/// A reduction with values for its parameters.
struct Reducer {
  const tree::Reduction& steps;
  std::vector<Bytes> parameters;
  Span use;
};

/// Whether a pass over the reduction's domain reads the variable. That leaves out `at`, which only
/// picks among the states that a pass leaves.
bool pass_uses(const tree::Reduce& use, tree::VariableId variable);

class Interpreter {
 public:
  enum class Externs { called, not_loaded };
  Interpreter(const tree::Program& program, const Settings& settings, Printer print,
              Externs externs = Externs::called);
  virtual ~Interpreter() = default;

  enum class Flow { next, broke, continued, returned };
  Flow execute(const tree::Block& block);
  virtual Flow execute(const tree::Stmt& stmt);
  virtual Bytes evaluate(const tree::Expr& expr);

  void declare(tree::VariableId variable, Bytes value);
  void replace_inputs() { held_.publish(); }
  const Outcome& outcome() const { return outcome_; }

  Bytes identity(const Reducer& reducer);
  Bytes accumulate(const Reducer& reducer, Bytes state, std::span<const Bytes> inputs);
  Bytes accumulate_run(const Reducer& reducer, Bytes state, std::span<const Bytes> inputs,
                       std::int64_t length);
  Bytes combine(const Reducer& reducer, Bytes left, Bytes right);
  Bytes finalize(const Reducer& reducer, Bytes state);

 protected:
  /// What one pass over a reduction's domain leaves: a state for each key, for each index of a
  /// scan, or for the empty index of a fold.
  using States = std::map<Index, Bytes>;

  /// Main's, or that of one call of a function or of a reduction's step.
  struct Frame {
    std::map<tree::VariableId, Bytes> variables;
    std::map<tree::ArrayId, std::shared_ptr<Array>> arrays;
    Span caller;
    Bytes result;
    std::shared_ptr<Array> result_array;

    /// The indices of the domains being visited, outermost first.
    std::vector<tree::VariableId> indices;
    /// A statement writes nothing until it has read everything, so until then a reduction gives
    /// the same states whenever the outer indices that it uses are the same.
    std::map<std::pair<const tree::Reduce*, Index>, States> reduced;
  };

  /// Keeps a frame on the stack for as long as it lives.
  class Activation {
   public:
    Activation(Interpreter& interpreter, Span caller);
    ~Activation() { interpreter_.frames_.pop_back(); }

   private:
    Interpreter& interpreter_;
  };

  // expressions.cpp
  std::vector<Bytes> evaluate_all(const std::vector<tree::Expr>& exprs);
  bool holds(const tree::Expr& condition);
  std::int64_t integer(const tree::Expr& expr);
  Index integers(const std::vector<tree::Expr>& exprs);
  std::byte* locate(const tree::Expr& expr);
  std::size_t offset_of_part(const tree::Expr& part);
  /// A subscript is out of range although the checker has proved that it cannot be.
  virtual void break_proof(Span span);
  Bytes part_of(const tree::Expr& expr);
  Bytes assemble(const tree::Expr& expr);
  Bytes arithmetic(const tree::Expr& expr);
  Bytes checked(const tree::Expr& expr);
  Bytes element(const tree::Expr& expr);
  std::vector<Bytes> arguments_of(const tree::Expr& call);
  Bytes call(const tree::Expr& expr);
  bool is_sparse(const tree::Expr& factor);

  // reductions.cpp
  void for_each_index(const tree::Domain& domain, const std::function<void(const Index&)>& visit);
  /// Makes the passes of the statement's scans and reductions by key. Those take all of their
  /// elements, and can fail, even if the statement wants few of their results or none.
  void reduce_ahead(const tree::Parallel& stmt);
  void reduce_ahead(const tree::Expr& expr, const tree::Domain& domain);
  bool may_be(bool wanted, const tree::Expr& condition, const tree::Domain& domain);
  Reducer reducer_of(const tree::Expr& expr);
  const States& states_of(const Reducer& reducer, const tree::Reduce& use);
  Bytes reduce(const tree::Expr& expr);
  States fold(const Reducer& reducer, const tree::Reduce& use);
  Index key_of(const tree::Reduce& use);
  void enter_step(const Reducer& reducer, Bytes state, std::span<const Bytes> inputs = {});
  Bytes run_step(const Reducer& reducer, const tree::Block& step);

  // statements.cpp
  Flow run(const tree::Declare& stmt, Span span);
  Flow run(const tree::Assign& stmt, Span span);
  Flow run(const tree::DeclareArray& stmt, Span span);
  Flow run(const tree::Parallel& stmt, Span span);
  Flow run(const tree::If& stmt, Span span);
  Flow run(const tree::Loop& stmt, Span span);
  Flow run(const tree::Break&, Span) { return Flow::broke; }
  Flow run(const tree::Continue&, Span) { return Flow::continued; }
  Flow run(const tree::Call& stmt, Span span);
  Flow run(const tree::Return& stmt, Span span);
  Flow run(const tree::Print& stmt, Span span);
  Flow run(const tree::Fail& stmt, Span span);
  Flow run(const tree::Measure& stmt, Span span);
  /// If the array is declared `sparse`.
  void drop_signs_of_zeros(tree::ArrayId id, const std::vector<std::int64_t>& positions);
  Flow run(const tree::Assemble& stmt, Span span);
  Flow run(const tree::Transform& stmt, Span span);
  Flow run(const tree::Read& stmt, Span span);
  Flow run(const tree::Write& stmt, Span span);
  std::string show(const tree::Text& text);
  files::WriteTable::Meant file_to_read(const tree::File& file);
  files::Declared describe(tree::ArrayId id, files::Shape shape) const;

  // texts.cpp
  Flow run(const tree::Ask& stmt, Span span);
  files::Found search(const files::Search& search);
  files::Lists::Folder folder();

  // each.cpp
  void run_members(const tree::Loop& loop);
  void note_write(const files::Location& location, files::Shape pending);
  void refuse_other_members_file(const files::Location& location) const;

  // interpreter.cpp
  Frame& frame() { return frames_.back(); }
  Bytes& variable(tree::VariableId id);
  const std::shared_ptr<Array>& array(tree::ArrayId id);
  Index current_index();  // Of the parallel statements and reductions that are under way.
  [[noreturn]] void fail(Span span, std::string message, std::string help = "");
  [[noreturn]] void fail_outside(Span span, tree::ArrayId id, const Index& index, bool reads);

  const tree::Program& program_;
  const Settings& settings_;
  Printer print_;
  std::map<tree::VariableId, Bytes> parameters_;  // Those set at launch.
  std::vector<ExternAddress> externs_;
  std::deque<Frame> frames_;          // The first is main's.
  std::intptr_t outermost_call_ = 0;  // Where it lies on the machine's stack.
  Outcome outcome_;
  /// Those that run over 0..1, as in a statement on a single element. Errors do not mention them.
  std::set<tree::VariableId> lone_indices_;

  /// Writes are numbered. For each `each` that is under way: those of earlier members.
  struct Writes {
    std::int64_t first = 0, end = 0;
  };
  std::vector<Writes> members_writes_;
  files::WriteTable table_;
  files::HeldWrites held_;  // Those that replace inputs.
  std::map<std::string, std::string>
      matrices_;  // The array in each .npz file, by `files::entry_of`.
  std::int64_t writes_ = 0;

  files::Footprint footprint_{settings_.input_directory, settings_.output_directory};
  std::map<std::string, files::Names> listings_, lines_;  // By pattern, and by path.
  files::Lists lists_{folder()};
};

}  // namespace tessel::interpret
