// One trial of one law of a reduction: some elements are cut into parts, which are taken to a
// result in two ways. The results must agree, apart from rounding.
#pragma once

#include <functional>

#include "front/interpret/metered.h"
#include "front/interpret/samples.h"

namespace tessel::interpret {

/// A value for each of a reduction's inputs, the index included.
using Element = std::vector<Bytes>;
using Elements = std::vector<Element>;

enum class Law {
  agreement,      // Combining two parts gives what accumulating them in turn does.
  identity,       // Combining with the identity, on either side, changes nothing.
  associativity,  // Of `combine`.
  commutativity,  // Interleaved parts may be combined.
  run,            // `accumulate_run` gives what repeated accumulation does.
  shuffling,      // Elements may be accumulated in any order.
  grouping,       // A combined state can be combined again, and can go on accumulating.
  empty_parts,    // All that holds when several parts are empty, as tiles and lanes often are.
};
std::vector<Law> laws_of(const tree::Reduction& steps);

class Trials {
 public:
  /// Whether results that are close are taken for equal, or only those that rounding explains.
  enum class Tolerance { usual, none };
  Trials(Metered& interpreter, const Reducer& reducer, Tolerance tolerance = Tolerance::usual);

  struct Outcome {
    enum class Kind {
      kept,
      broken,
      fails_in_parts,  // With an error, although the elements can be accumulated in turn.
      refused,         // They cannot: a bin is out of range, say.
    } kind = Kind::kept;
    Diagnostic counter_example;
    std::string error;
    /// If it was kept: a bit for each field of the result that differs from that of `earlier`.
    std::uint64_t varied = 0;
  };

  /// `earlier` is a result of another trial, or is empty and gets this one's. Throws `Unknown` if
  /// the interpreter does.
  Outcome attempt(Law law, const Elements& elements, Bytes& earlier);

  /// Later rounds have more elements, so the first to fail is a small one.
  std::int64_t length_for(Law law, int round);
  Elements make_up(Family family, std::int64_t length);
  std::int64_t below(std::int64_t count) { return sampler_.below(count); }

 private:
  /// Two ways to a state, each with its description.
  struct Claim {
    std::vector<std::pair<const char*, Elements>> parts;
    const char *one_way, *other_way;
    std::function<Bytes()> one, other;
  };
  Claim claim(Law law, const Elements& all);
  Claim claim_of_run(const Elements& all);
  /// `pattern` names the parts that have elements.
  Claim claim_of_parts(const Elements& all, std::string_view pattern);
  std::vector<Elements> cut(const Elements& all, std::size_t count);

  void begin_step();
  Bytes end_step(Bytes state);
  Bytes fold(const Elements& elements);
  Bytes fold(const Elements& elements, Bytes state);
  Bytes combine(Bytes left, Bytes right);
  Bytes result_of(const std::function<Bytes()>& way);

  std::vector<Leaf> differences(const Bytes& one, const Bytes& other);
  bool is_rounding(const Claim& claim, const Bytes& one, const Bytes& other);
  void find_scales();
  double largest_in(const Elements& elements) const;

  Diagnostic describe(Law law, const Claim& claim) const;
  std::string show(const Elements& elements) const;
  std::size_t value_count() const { return steps_.inputs.size() - steps_.sees_index; }
  const Type& type_of(tree::VariableId id) const;

  Metered& interpreter_;
  const Reducer& reducer_;
  const tree::Reduction& steps_;
  const std::vector<Leaf> leaves_;  // Of the result.
  const std::vector<double> marks_;
  const std::size_t state_bytes_;
  const bool is_tolerant_;
  const double tolerance_;
  double floor_ = 0;                        // Of the trial at hand.
  std::map<std::uint32_t, double> scales_;  // Of each field of the result, for ordinary elements.
  Sampler sampler_;
  bool rounds_at_random_ = false, has_overflowed_ = false, has_infinity_ = false;
  std::size_t empty_trials_ = 0;
};

}  // namespace tessel::interpret
