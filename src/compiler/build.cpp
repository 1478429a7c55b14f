// Builds kernels into a shared object for each processor level. Each is cached by all that went
// into it, and so is each translation unit of a program that has several.

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cereal/types/set.hpp>
#include <cstring>
#include <filesystem>
#include <future>
#include <sstream>

#include "base/embedded.h"
#include "base/encoding.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/own_folder.h"
#include "base/process.h"
#include "base/processor.h"
#include "base/thresholds.h"
#include "base/version.h"
#include "compiler/arithmetic_probe.h"
#include "compiler/compiler.h"
#include "compiler/kernel_cache.h"
#include "compiler/miscompilations.h"
#include "compiler/units.h"

namespace tessel {
std::span<const EmbeddedFile> kernel_headers();
}

namespace tessel::compiler {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

/// None of these lets the compiler round differently. Those about traps and errno let it vectorise.
const Words kFlags = {"-std=c++2a",
                      "-O3",
                      "-fno-fast-math",
                      "-ffp-contract=off",
                      "-fno-math-errno",
                      "-fno-trapping-math",
                      "-fwrapv",
                      "-fopenmp-simd",
                      "-fno-exceptions",
                      "-fno-rtti",
                      "-fPIC",
                      "-fno-plt",
                      "-w"};

/// Flags that not every compiler has, and that those without them do not need.
const Words kOptionalFlags = {"-fno-loop-unroll-and-jam",
                              "-fno-tree-pre",
                              "-fno-tree-sink",
                              "-fno-tree-loop-distribution",
                              "-mmove-max=512",
                              "-mstore-max=512",
                              "-fdump-tree-vect",
                              "-fopt-info-vec",
                              "-fno-ipa-icf",
                              "-Rpass",
                              "--param",
                              "-dP",
                              "-fno-thread-jumps",
                              "-fstack-reuse=none",
                              "-mtune-ctrl="};

/// The cures of miscompilations.h.
const std::string kKeepBranches = "-fno-tree-loop-if-convert";
const std::string kShorterVectors = "-mprefer-vector-width=256";

const std::string kUnalignedMoves = "-Wa,-muse-unaligned-vector-move";

Words levels_for([[maybe_unused]] Processors processors) {
#ifdef __x86_64__
  if (processors == Processors::any) return {"x86-64-v4", "x86-64-v3", "x86-64"};
#endif
  return {processor_levels().front()};
}

Words flags_for(const emit::KernelSource& source, const std::string& level) {
  Words flags = kFlags;
  // Otherwise the compiler would work out 1e-300 * 1e-10 itself, and keep the subnormal result.
  if (source.subnormals == Subnormals::flushed)
    flags.insert(flags.end(), {"-frounding-math", "-DTESSEL_FLUSH_SUBNORMALS"});
  // The first processor of each level, since GCC knows the levels' own names only from version 11.
  static const std::map<std::string, std::string> kProcessors = {
      {"x86-64-v2", "nehalem"}, {"x86-64-v3", "haswell"}, {"x86-64-v4", "skylake-avx512"}};
  if (level != "generic")
    flags.push_back("-march=" + (kProcessors.contains(level) ? kProcessors.at(level) : level));
  // Jamming two trips of an outer loop together keeps a reduction's lanes out of registers.
  flags.push_back("-fno-loop-unroll-and-jam");
  // This would move a reduction's step into the branches of a clamp, where it cannot be vectorised.
  flags.push_back("-fno-tree-pre");
  // Without that pass, cheap work on a bool that never changes would stay in a loop, and spoil it.
  flags.push_back("--param=lim-expensive=1");
  // So do branches that have been threaded through one another, as those of `bin_of` would be.
  flags.push_back("-fno-thread-jumps");
  // This would move a call of `sin` into the branch that uses its result. But it speeds up wide
  // stencils.
  if (source.calls_library) flags.push_back("-fno-tree-sink");
  // The mark that ends the life of a local tuple or small array keeps a branch around it a branch.
  flags.push_back("-fstack-reuse=none");
  // This gives each reduction of a loop a loop of its own, and computes what they share in each.
  flags.push_back("-fno-tree-loop-distribution");
  // A vector that is loaded just after it was copied in halves waits for them to reach the cache.
  if (level == "x86-64-v4")
    flags.insert(flags.end(), {"-mprefer-vector-width=512", "-mmove-max=512", "-mstore-max=512"});
  if (level == "x86-64-v4") flags.push_back("-dP");  // For `has_wrong_shuffle`.
  // GCC's bug 108599, in 12.1 and 12.2, copies a constant such as {1, 1, 1, 0} as {1, 1, 1, 1}. Any
  // pass may do that, and leaves no sure sign, so the second flag turns that broadcast off for all.
  if (level == "x86-64-v4" || level == "x86-64-v3")
    flags.insert(flags.end(), {"-mtune=skylake-avx512", "-mtune-ctrl=^inter_unit_moves_to_vec"});
  return flags;
}

/// The compiler is no part of the key: nothing is cached unless its compiler has passed the probe
/// of its arithmetic, and then kernels give the same bits whichever one built them.
std::string cache_name(const Words& flags, std::string_view code) {
  std::string name;
  for (std::uint64_t seed : {0, 1}) {
    Hasher hasher(seed);
    for (const EmbeddedFile& header : kernel_headers()) hasher.add(header.text);
    for (const std::string& flag : flags) hasher.add(flag);
    hasher.add(kUnalignedMoves);
    hasher.add(code);
    name += fmt::format("{:016x}", hasher.value());
  }
  return name;
}

std::string library_name(const Compiled& compiled, const std::string& level) {
  return cache_name(flags_for(compiled.source, level), dump_kernels(compiled)) + ".so";
}

/// A cached plan. Its kernels are cached apart, since many builds of Tessel may share them.
struct CachedPlan {
  std::string plan;
  std::map<std::string, std::string> kernel_files;  // By level.
  TESSEL_FIELDS(plan, kernel_files)
};

std::string plan_name(const tree::Program& program, Options options, const Words& levels) {
  Words parts = levels;
  parts.insert(parts.end(),
               {program_id(), encoding::encode(options), encoding::encode(program.fixed_settings),
                encoding::encode(program.subnormals), encoding::encode(has_low_thresholds())});
  for (const SourceFile& file : program.sources) parts.insert(parts.end(), {file.name, file.text});
  // The plan holds their whole paths, which depend on the directory that the job starts in.
  for (const tree::Extern& function : program.externs) parts.push_back(function.library);
  const std::string all = encoding::encode(parts);
  return fmt::format("{:016x}{:016x}.plan", hash_text(all, 0), hash_text(all, 1));
}

std::optional<job::Executable> read_cached_plan(const KernelCache& cache, const std::string& name) {
  const auto cached = encoding::decode<CachedPlan>(cache.read(name).value_or(""));
  if (!cached) return std::nullopt;
  job::Executable executable{cached->plan};
  for (const auto& [level, file] : cached->kernel_files) {
    auto object = cache.read(file);
    if (!object) return std::nullopt;
    executable.kernels[level] = std::move(*object);
  }
  return executable;
}

/// The objects that a program was last linked from, and the pieces in each.
struct Objects {
  struct Object {
    std::string name;
    std::map<std::string, std::uint64_t> lines;  // By symbol.
    TESSEL_FIELDS(name, lines)
  };
  std::vector<Object> all;
  TESSEL_FIELDS(all)
};

/// Another user who could rename it could swap what is compiled in it.
fs::path make_private_folder() {
  std::string trouble;
  for (const char* place :
       std::initializer_list<const char*>{std::getenv("TMPDIR"), "/tmp", std::getenv("HOME")}) {
    if (!place) continue;
    try {
      std::string path = open_safe_folder(place).name() + "/tessel-XXXXXX";
      if (!mkdtemp(path.data())) throw_errno(fmt::format("cannot make a folder in {}", place));
      return path;
    } catch (const std::runtime_error& error) {
      if (trouble.empty()) trouble = error.what();
    }
  }
  throw UserError(fmt::format(
      "there is no safe place to build the kernels: {}. Set TMPDIR to a private folder", trouble));
}

[[noreturn]] void refuse_compiler(const std::string& why) {
  throw UserError(
      fmt::format("error: {}\n  = help: install g++ 10 or later, or clang++ 14 or later, and name "
                  "it in TESSEL_CXX\n",
                  why));
}

bool is_gcc_or_clang(Words words) {
  if (!find_program(words[0])) return true;  // That gets its own message.
  words.insert(words.end(), {"-dM", "-E", "-x", "c++", "/dev/null"});
  const std::string macros = run_command({.words = words}).output;
  const auto has = [&](const char* name) { return macros.find(name) != std::string::npos; };
  return has("__GNUC__") && !has("__INTEL_") && !has("__NVCOMPILER") && !has("__cray") &&
         !has("__FAST_MATH__");
}

/// As for make, $CXX may have several words, as in `ccache g++`. Its options are left out, since
/// one such as -ffast-math would change results.
Words find_compiler() {
  Words words;
  const char* general = std::getenv("CXX");
  std::istringstream all(general ? general : "");
  for (std::string word; all >> word && !word.starts_with('-');) words.push_back(word);
  // A site's modules often name Intel's or Cray's there, whose defaults round differently.
  if (!words.empty() && !is_gcc_or_clang(words)) words.clear();
  if (const char* own = std::getenv("TESSEL_CXX")) words = {own};
  if (words.empty()) words = {"g++"};
  const auto found = find_program(words[0]);
  if (!found)
    refuse_compiler("no C++ compiler was found to build the program's kernels: there is no " +
                    words[0]);
  words[0] = *found;
  return words;
}

/// The line of a compiler's report that blames the machine, and not the code. It has the same exit
/// status for both.
std::optional<std::string> trouble_of_machine(const std::string& report) {
  Words signs = {"out of memory", "memory exhausted", "Killed",
                 "Terminated",    "limit exceeded",   "failed to map segment"};
  for (const int error : {ENOSPC, EDQUOT, EFBIG, EIO, ESTALE, EROFS, ENOMEM, EAGAIN, EMFILE})
    signs.emplace_back(std::strerror(error));
  std::istringstream lines(report);
  for (std::string line; std::getline(lines, line);)
    for (const std::string& sign : signs)
      if (!line.starts_with(' ') && line.find(sign) != std::string::npos) return line;
  return std::nullopt;
}

/// A folder that holds the kernel headers, and is removed with all that is built in it.
class BuildFolder {
 public:
  BuildFolder() {
    folder_ = make_private_folder();
    fs::create_directories(folder_ / "base/kernel");
    for (const EmbeddedFile& header : kernel_headers())
      write_file_atomically(folder_ / header.name, header.text, Durability::cached);
  }
  ~BuildFolder() {
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  /// A site's wrapper may add options after ours, and another maker's compiler may ignore them.
  void require_exact_arithmetic() const {
    const std::string stem = folder_ / "probe";
    write_file_atomically(stem + ".cc", kArithmeticProbe, Durability::cached);
    Words words = flags_for({}, processor_levels().front());
    words.insert(words.end(), {"-shared", "-nostdlib", stem + ".cc", "-o", stem + ".so"});
    run(words);
    if (const auto fault = fault_of_arithmetic(read_file(stem + ".so")))
      refuse_compiler(fmt::format("{} would change the program's results, since it {}",
                                  compiler_.back(), *fault));
  }

  std::string compiler() const { return fmt::format("{}", fmt::join(compiler_, " ")); }

  /// Returns whether the cache has that object file.
  bool fetch_object(const std::string& name, const KernelCache& cache) const {
    const auto cached = cache.read(name + ".o");
    if (cached) write_file_atomically(folder_ / (name + ".o"), *cached, Durability::cached);
    return cached.has_value();
  }

  /// Gives the object file's name.
  std::string make_object(const std::string& unit, const Words& flags,
                          const KernelCache& cache) const {
    const std::string name = cache_name(flags, unit), stem = folder_ / name;
    if (fetch_object(name, cache)) return name;
    write_file_atomically(stem + ".cpp", unit, Durability::cached);
    compile(stem, flags);
    probe_.get();
    cache.write(name + ".o", read_file(stem + ".o"));
    return name;
  }

  /// It is only data, so it is the same for all processors.
  std::string make_glue(const std::string& glue) const {
    const std::string stem = folder_ / "glue";
    write_file_atomically(stem + ".cc", glue, Durability::cached);
    run({"-fPIC", "-c", stem + ".cc", "-o", stem + ".o"});
    return "glue";
  }

  /// What the compiler says of the loops that it has vectorised.
  std::string remarks_on(const std::string& unit, Words words) const {
    const std::string stem = folder_ / cache_name(words, unit);
    write_file_atomically(stem + ".cpp", unit, Durability::cached);
    words.insert(words.end(), {"-fopt-info-vec", "-fno-ipa-icf", "-Rpass=loop-vectorize", "-I",
                               folder_, "-S", stem + ".cpp", "-o", stem + ".s"});
    return run(words);
  }

  std::string link(Words objects, const std::string& level) const {
    const fs::path library = folder_ / (level + ".so");
    for (std::string& name : objects) name = folder_ / (name + ".o");
    // The worker itself supplies libc and SLEEF.
    objects.insert(objects.end(), {"-shared", "-nostdlib", "-s", "-o", library, "-lgcc"});
    run(objects);
    return read_file(library);
  }

 private:
  void compile(const std::string& stem, Words flags) const {
    while (const auto cure = translate(stem, flags)) {
      TESSEL_CHECK(std::ranges::count(flags, *cure) == 0,
                   "the C++ compiler keeps making wrong code");
      flags.push_back(*cure);
    }
    // GCC 12 may store vectors to a large temporary as if it were aligned for them. An assembler
    // that has this option makes that harmless.
    const Words assemble = {"-c", stem + ".s", "-o", stem + ".o"};
    Words tolerant = assemble;
    tolerant.push_back(kUnalignedMoves);
    if (!attempt(tolerant).end.succeeded()) run(assemble);
  }

  /// Writes a unit's assembly. If that may be wrong, gives the flag that avoids the bug.
  std::optional<std::string> translate(const std::string& stem, Words words) const {
    const bool keeps_branches = std::ranges::count(words, kKeepBranches) > 0;
    words.insert(words.end(), {"-I", folder_, "-S", stem + ".cpp", "-o", stem + ".s"});
    const auto report = [&](const std::string& kind) {
      const std::string path = stem + ".report";
      Words reporting = words;
      reporting.push_back(kind + "=" + path);
      run(reporting);
      return fs::exists(path) ? read_file(path) : "";
    };
    // The detailed report is ten times as long, and few units have any masked load.
    if (has_masked_load(report("-fdump-tree-vect")) && !keeps_branches &&
        has_grouped_masked_load(report("-fdump-tree-vect-details")))
      return kKeepBranches;
    if (has_wrong_shuffle(read_file(stem + ".s"))) return kShorterVectors;
    return std::nullopt;
  }

  /// Gives the compiler's words. If it fails they go to a file: they would mean nothing to a user.
  std::string run(Words words) const {
    const CommandResult result = attempt(words);
    if (result.end.succeeded()) return result.output;
    if (result.end.signal != 0) throw WorldError("the C++ compiler " + result.end.describe());
    if (const auto trouble = trouble_of_machine(result.output))
      throw WorldError(fmt::format("cannot build the kernels in {}: {}",
                                   folder_.parent_path().string(), *trouble));
    // Some of them guard against wrong code, and a report may quote flags that it has nothing
    // against.
    const auto is_unknown = [&](const std::string& word) {
      const auto is_like = [&](const std::string& flag) { return word.starts_with(flag); };
      return std::ranges::any_of(kOptionalFlags, is_like) &&
             result.output.find(word) != std::string::npos &&
             !attempt({word, "-fsyntax-only", "-x", "c++", "/dev/null"}).end.succeeded();
    };
    if (std::erase_if(words, is_unknown) > 0) return run(words);
    if (!knows_concepts())
      refuse_compiler(compiler_.back() + " cannot compile C++20, which the program's kernels are");
    if (std::ranges::count(words, "-S") == 0) expect_assembler_and_linker();
    const std::string log = folder_.string() + ".log";
    write_file_atomically(log, result.output, Durability::cached, 0600);  // It quotes the program.
    throw std::logic_error(
        fmt::format("{} could not build the kernels; its report is in {}", compiler_.back(), log));
  }

  bool knows_concepts() const {
    const std::string source = folder_ / (unique_suffix() + ".cpp");
    write_file_atomically(source, "template <class> concept Any = true;", Durability::cached);
    return attempt({kFlags[0], "-fsyntax-only", source}).end.succeeded();
  }

  void expect_assembler_and_linker() const {
    const std::string stem = folder_ / unique_suffix();
    write_file_atomically(stem + ".cpp", "int any;", Durability::cached);
    const CommandResult result =
        attempt({"-shared", "-nostdlib", stem + ".cpp", "-o", stem + ".so", "-lgcc"});
    if (!result.end.succeeded())
      throw UserError(
          fmt::format("error: {} cannot assemble and link even an empty program: {}\n  = help: "
                      "install binutils, or put `as` and `ld` on PATH\n",
                      compiler_.back(), result.output.substr(0, result.output.find('\n'))));
  }

  CommandResult attempt(Words words) const {
    words.insert(words.begin(), compiler_.begin(), compiler_.end());
    return run_command({.words = words, .environment = {{"LC_ALL", "C"}}});
  }

  fs::path folder_;
  Words compiler_ = find_compiler();
  const std::shared_future<void> probe_ =
      std::async(std::launch::deferred, &BuildFolder::require_exact_arithmetic, this);
};

/// Does the jobs 0..count, starting them in that order.
void in_parallel(std::size_t count, std::size_t threads,
                 const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> helpers(std::min(count, threads));
  for (std::future<void>& helper : helpers)
    helper = std::async(std::launch::async, [&] {
      for (std::size_t job; (job = next++) < count;) work(job);
    });
  for (std::future<void>& helper : helpers) helper.get();
}

/// The kernels for one kind of processor. Those pieces that the program had when it was last built
/// are not compiled again.
class Library {
 public:
  /// `program` says which it is, and stays the same when it is edited.
  Library(const BuildFolder& folder, const KernelCache& cache, const Pieces& pieces, Words flags,
          const std::string& program, std::size_t cores)
      : folder_(folder),
        cache_(cache),
        flags_(std::move(flags)),
        list_(cache_name(flags_, folder.compiler() + "\n" + program) + ".objects") {
    std::map<std::string, const Piece*> missing;
    for (const Piece& piece : pieces.all) missing[piece.symbol] = &piece;
    for (Objects::Object& object :
         encoding::decode<Objects>(cache.read(list_).value_or("")).value_or(Objects()).all) {
      std::uint64_t wanted = 0, all = 0;
      for (const auto& [symbol, lines] : object.lines) {
        all += lines;
        wanted += missing.contains(symbol) ? lines : 0;
      }
      if (2 * wanted <= all || !folder.fetch_object(object.name, cache)) continue;
      for (const auto& [symbol, lines] : object.lines) missing.erase(symbol);
      objects_.all.push_back(std::move(object));
    }
    std::vector<const Piece*> to_build;
    for (const Piece& piece : pieces.all)
      if (missing.contains(piece.symbol)) to_build.push_back(&piece);
    units_ = make_units(pieces.prelude, std::move(to_build), cores);
    objects_.all.insert(objects_.all.begin(), units_.size(), {});
  }

  std::size_t count_units() const { return units_.size(); }

  /// Different units may be built side by side.
  void build(std::size_t unit) {
    Objects::Object& object = objects_.all[unit];
    object.name = folder_.make_object(units_[unit].code, flags_, cache_);
    for (const Piece* piece : units_[unit].pieces) object.lines[piece->symbol] = piece->lines;
  }

  std::string link(const std::string& glue, const std::string& level) const {
    Words names{glue};
    for (const Objects::Object& object : objects_.all) names.push_back(object.name);
    cache_.write(list_, encoding::encode(objects_));
    return folder_.link(std::move(names), level);
  }

 private:
  const BuildFolder& folder_;
  const KernelCache& cache_;
  Words flags_;
  std::string list_;  // The name of `objects_` in the cache.
  Objects objects_;   // Those of the units come first.
  std::vector<Unit> units_;
};

job::Executable build_own(const Compiled& compiled, Processors processors,
                          const std::string& program, const KernelCache& cache) {
  job::Executable executable{plan::encode(compiled.plan)};
  Words missing;
  for (const std::string& level : levels_for(processors)) {
    auto cached = cache.read(library_name(compiled, level));
    if (cached)
      executable.kernels[level] = std::move(*cached);
    else
      missing.push_back(level);
  }
  if (missing.empty()) return executable;

  const BuildFolder folder;
  const std::size_t cores = usable_cores();
  const Pieces pieces = make_pieces(compiled.source);
  std::vector<Library> libraries;
  libraries.reserve(missing.size());
  std::vector<std::pair<std::size_t, std::size_t>> jobs;  // A unit, and its library.
  for (const std::string& level : missing) {
    libraries.emplace_back(folder, cache, pieces, flags_for(compiled.source, level), program,
                           std::max<std::size_t>(1, cores / missing.size()));
    for (std::size_t unit = 0; unit < libraries.back().count_units(); ++unit)
      jobs.emplace_back(unit, libraries.size() - 1);
  }
  std::ranges::sort(jobs);
  std::string glue;
  in_parallel(jobs.size() + 1, cores, [&](std::size_t job) {
    if (job == jobs.size())
      glue = folder.make_glue(pieces.glue);
    else
      libraries[jobs[job].second].build(jobs[job].first);
  });
  for (std::size_t i = 0; i < missing.size(); ++i)
    cache.write(library_name(compiled, missing[i]),
                executable.kernels[missing[i]] = libraries[i].link(glue, missing[i]));
  return executable;
}

job::Executable build(const Compiled& compiled, Processors processors, const std::string& program,
                      const KernelCache& cache) {
  std::vector<job::Executable> parts(compiled.bodies.size() + 1);
  if (compiled.bodies.empty()) return build_own(compiled, processors, program, cache);
  in_parallel(parts.size(), 2, [&](std::size_t i) {
    parts[i] = i == 0 ? build_own(compiled, processors, program, cache)
                      : build(compiled.bodies[i - 1], processors,
                              program + plan::prefix_of_body(i - 1), cache);
  });
  for (std::size_t i = 1; i < parts.size(); ++i)
    for (auto& [level, object] : parts[i].kernels)
      parts[0].kernels[plan::prefix_of_body(i - 1) + level] = std::move(object);
  return std::move(parts[0]);
}

job::Executable build(const Compiled& compiled, Processors processors, const KernelCache& cache) {
  std::string program;
  for (const SourceFile& file : compiled.program.source.sources)
    if (!file.library) program += fs::absolute(file.name).string() + "\n";
  return build(compiled, processors, program, cache);
}

void list_kernel_files(const Compiled& compiled, const Words& levels, const std::string& prefix,
                       CachedPlan& entry) {
  for (const std::string& level : levels)
    entry.kernel_files[prefix + level] = library_name(compiled, level);
  for (std::size_t i = 0; i < compiled.bodies.size(); ++i)
    list_kernel_files(compiled.bodies[i], levels, prefix + plan::prefix_of_body(i), entry);
}

}  // namespace

job::Executable build(const Compiled& compiled, Processors processors) {
  return build(compiled, processors, KernelCache());
}

std::string remarks_on_vectors(const emit::KernelSource& source) {
  const BuildFolder folder;
  const Pieces pieces = make_pieces(source);
  std::vector<const Piece*> all;
  all.reserve(pieces.all.size());
  for (const Piece& piece : pieces.all) all.push_back(&piece);
  const std::vector<Unit> units = make_units(pieces.prelude, std::move(all), usable_cores());
  Words texts(units.size());
  in_parallel(texts.size(), usable_cores(), [&](std::size_t i) {
    texts[i] = folder.remarks_on(units[i].code, flags_for(source, processor_levels().front()));
  });
  return fmt::format("{}", fmt::join(texts, ""));
}

job::Executable compile_and_build(const tree::Program& program, Options options,
                                  Processors processors) {
  const KernelCache cache;
  const Words levels = levels_for(processors);
  const std::string name = plan_name(program, options, levels);
  if (auto cached = read_cached_plan(cache, name)) return std::move(*cached);

  const Compiled compiled = compile(program, options);
  job::Executable executable = build(compiled, processors, cache);
  CachedPlan entry{executable.plan};
  list_kernel_files(compiled, levels, "", entry);
  cache.write(name, encoding::encode(entry));
  return executable;
}

std::string cached_variable_table(const tree::Program& program, const Options& options) {
  const KernelCache cache;
  const std::string name = plan_name(program, options, {}) + ".variables";
  if (auto cached = cache.read(name)) return std::move(*cached);
  std::string table = variable_table(program, options);
  cache.write(name, table);
  return table;
}

}  // namespace tessel::compiler
