#include "tools/cli/law_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/hash.h"
#include "base/version.h"
#include "compiler/kernel_cache.h"

namespace tessel::cli {
namespace {

struct CachedVerdict {
  std::string refusal, warning;
  std::map<std::string, std::uint64_t> stamps;  // Of the inputs whose elements were tried.
  TESSEL_FIELDS(refusal, warning, stamps)

  bool holds() const {
    return std::ranges::all_of(
        stamps, [](const auto& file) { return files::stamp_of(file.first).value == file.second; });
  }
};

/// For the program's text, with whatever else the entry depends on.
std::string cache_name(const tree::Program& program, std::vector<std::string> parts) {
  using encoding::encode;
  parts.insert(parts.end(),
               {program_id(), encode(program.fixed_settings), encode(program.subnormals)});
  for (const SourceFile& file : program.sources)
    if (!file.library) parts.insert(parts.end(), {file.name, file.text});
  const std::string all = encode(parts);
  return fmt::format("{:016x}{:016x}.laws", hash_text(all, 0), hash_text(all, 1));
}

CachedVerdict verdict_on(const LoadedProgram& program, interpret::Inputs inputs) {
  const compiler::KernelCache cache;
  const std::string name = cache_name(
      program.tree, {encoding::encode(program.parameters), encoding::encode(program.bindings),
                     program.input_directory, encoding::encode(inputs)});
  if (auto cached = encoding::decode<CachedVerdict>(cache.read(name).value_or(""));
      cached && cached->holds())
    return std::move(*cached);

  const interpret::Acquittals acquittals{
      [&](const std::string& values) {
        return cache.read(cache_name(program.tree, {values})).has_value();
      },
      [&](const std::string& values) { cache.write(cache_name(program.tree, {values}), "kept"); }};
  const interpret::Verdict verdict = interpret::judge_laws(
      program.tree, {program.parameters, program.input_directory, "", program.bindings}, inputs,
      acquittals);
  CachedVerdict entry{verdict.refusal, verdict.warning};
  for (const std::string& path : verdict.files) entry.stamps[path] = files::stamp_of(path).value;
  if (verdict.is_lasting) cache.write(name, encoding::encode(entry));
  return entry;
}

}  // namespace

void require_lawful_reductions(const LoadedProgram& program, interpret::Inputs inputs) {
  if (interpret::reductions_to_try(program.tree).empty()) return;
  const CachedVerdict verdict = verdict_on(program, inputs);
  if (!verdict.refusal.empty()) throw UserError(verdict.refusal);
  fmt::print(stderr, "{}", verdict.warning);
}

}  // namespace tessel::cli
