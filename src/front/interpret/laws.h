// Tries the laws that let Tessel cut a reduction up; trials.h lists them. The same program and
// inputs always get the same trials.
//
// Made-up elements find nearly every fault, but also fault a reduction whose inputs have a
// precondition. So before a job they only raise a suspicion, and the job's own elements decide.
// Those also show faults that need a NaN or a date, which nobody would make up:
//
//                                             The job's own elements
//     Made-up elements keep the laws     break them    keep them    cannot be had
//     in every family                    refused       runs         runs
//     in some family                     refused       runs         runs, with a warning
//     in none                            refused       runs (*)     refused (**)
//
// (*) With a warning, unless all of them were seen. Elements count as keeping the laws only if
// their results vary: a count of sign changes is right for positive numbers, whatever its
// `combine`.
// (**) It runs with a warning if stand-ins for them (rehearsal.h) keep the laws.
//
// journal/laws-by-default.md has the other designs, and what each misses.
#pragma once

#include <string>

#include "front/interpret/rehearsal.h"

namespace tessel::interpret {

/// Those that a job must try: the user's own that it may cut up, unless they are `approximate`.
std::set<tree::ReductionId> reductions_to_try(const tree::Program& program);

struct Verdict {
  std::string refusal, warning;
  /// Apart from these files, it follows from the program and the settings, if it is `lasting`.
  std::vector<std::string> files;
  bool is_lasting = true;
};

/// Remembers the values, of their parameters and of all else that their steps read, with which a
/// program's reductions have kept their laws on made-up elements. Most settings change none.
struct Acquittals {
  std::function<bool(const std::string& values)> has = [](const std::string&) { return false; };
  std::function<void(const std::string& values)> add = [](const std::string&) {};
};

/// An error in a step is no reason to refuse, since the job would report it. A reduction that calls
/// an extern function is not tried.
Verdict judge_laws(const tree::Program& program, const Settings& settings, Inputs inputs,
                   const Acquittals& acquittals = {});

/// `tessel check --laws`: every reduction must keep its laws on all made-up elements that it takes,
/// and must not fail only when they come in parts. Returns a line for each reduction, or throws a
/// UserError with a small counter-example to each law that is broken.
std::string check_laws(const tree::Program& program, const Settings& settings = {});

}  // namespace tessel::interpret
