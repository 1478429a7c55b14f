#pragma once

#include <cstdint>
#include <set>
#include "compiler/ir/program.h"

namespace tessel::lower {

/// What is known of the program's files before it runs, by tree::ArrayId. It guides storage, and
/// changes no meaning.
struct FileFormats {
  std::set<std::uint32_t> unknown;     // Arguments of a resident job, which may come either way.
  std::set<std::uint32_t> read_whole;  // From a file that has every element.
  std::set<std::uint32_t> written_as_entries;  // Only to files that list nonzeros.
};

/// What the sizes that are known at launch say of storage, by tree::ArrayId (see storage.h).
struct SizeChoices {
  std::set<std::uint32_t> start_sparse;
  std::set<std::uint32_t> have_vast_side;  // Matrices whose vectors no product could sweep.
};

/// Turns a checked program into IR that is right but slow: calls are inlined unless they recurse,
/// each parallel statement is a sweep of its own, and each reduction has a round of its own.
///
/// This is where it is decided which tile runs which index, and so in what order each reduction
/// takes its elements. The passes keep those decisions, which is why they change no bit.
[[nodiscard]] ir::Program lower(tree::Program program, const FileFormats& formats,
                                const SizeChoices& sizes);

}  // namespace tessel::lower
