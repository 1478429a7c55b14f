// `tessel export`: compiles a job's own sources again, and runs their epilogue on its checkpoint.
#include <fmt/format.h>
#include <unistd.h>

#include "base/files/location.h"
#include "base/process.h"
#include "base/processor.h"
#include "base/version.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/local_run.h"
#include "cluster/launch/saved_copies.h"
#include "cluster/life/changes.h"
#include "cluster/node/original.h"
#include "cluster/node/output_places.h"
#include "comm/collectives/tiles.h"
#include "compiler/plan/variable_table.h"
#include "front/check/check.h"
#include "runtime/export.h"
#include "tools/cli/file_checks.h"
#include "tools/cli/program.h"

namespace tessel::cli {
namespace {

namespace fs = std::filesystem;
using launch::Json;
using Assignments = std::map<std::string, std::string>;

Json description_of(const launch::Ledger& ledger) {
  const std::optional<Json> job = ledger.description();
  if (!job)
    throw UserError(ledger.directory().string() +
                    " is only a node's copy; give the directory that was named by --job");
  if (!job->value("checkpoints", false))
    throw UserError("the job has no checkpoints, which need two machines or more");
  return *job;
}

tree::Program kept_program(const launch::Ledger& ledger, const Json& job) {
  const std::vector<SourceFile> sources = ledger.kept_sources(job);
  auto settings = job.at("parameters").get<Assignments>();
  if (job.value("trap_nan", false)) settings.emplace(check::kTrapNan, "");
  return check::check_kept_program(
      sources, settings,
      job.at("flush_subnormals").get<bool>() ? Subnormals::flushed : Subnormals::kept);
}

/// Where the job has read or written, as it knew those folders then.
std::set<fs::path> folders_used(const launch::Ledger& ledger) {
  std::set<fs::path> folders;
  std::error_code ignored;
  for (const auto& [name, input] : ledger.inputs().read()) {
    if (input.kind == job::Input::Kind::listing) continue;
    for (const fs::path& path : {fs::path(input.path), fs::weakly_canonical(input.path, ignored)})
      folders.insert(path.parent_path());
  }
  for (const std::string& place : node::OutputPlaces(ledger.folder()).all({}))
    folders.insert(place);
  const job::Summary summary = ledger.summary().value_or(job::Summary{});
  for (const std::string& path : summary.outputs) folders.insert(fs::path(path).parent_path());
  return folders;
}

/// Where it may yet do so, as far as its command and its text tell.
std::set<fs::path> folders_named(const launch::Ledger& ledger, const Json& stored,
                                 const Json& job) {
  const job::Job terms{.parameters = job.at("parameters"),
                       .input_directory = job.at("input"),
                       .output_directory = job.at("output"),
                       .bindings = job.at("bindings")};
  std::set<fs::path> folders{terms.input_directory, terms.output_directory};
  for (const auto& [name, path] : terms.bindings)
    folders.insert(fs::path(files::locate(path).path).parent_path());
  try {
    const tree::Program program = kept_program(ledger, stored);
    std::error_code ignored;
    for (const std::string& path : known_input_paths(program, terms)) {
      if (fs::is_directory(path, ignored))
        folders.insert(path);
      else
        folders.insert(
            {fs::path(path).parent_path(), fs::weakly_canonical(path, ignored).parent_path()});
    }
    for (const std::string& place :
         known_output_places(program, terms.output_directory, terms.bindings))
      folders.insert(place);
  } catch (const UserError&) {
    // Another build's program may not pass this one's checker, and can be exported all the same.
  }
  return folders;
}

/// A variable may have the name of an input or an output.
void require_own_directory(const launch::Ledger& ledger, const Json& stored, const Json& job,
                           const fs::path& output) {
  std::set<fs::path> taken = folders_named(ledger, stored, job);
  for (const fs::path& folder : folders_used(ledger)) taken.insert(folder);
  for (const fs::path& folder : std::set(taken))
    taken.insert(launch::moved_along(ledger.directory(), stored, folder));
  std::error_code ignored;
  const fs::path resolved = fs::weakly_canonical(output, ignored);
  for (const fs::path& folder : taken)
    if (fs::weakly_canonical(folder, ignored) / "" == resolved / "" ||
        fs::equivalent(folder, resolved, ignored))
      throw UserError(
          fmt::format("the job has inputs or outputs in {}, which an export could replace; give "
                      "--output a folder of its own",
                      output.string()));
}

compiler::Exporter compile_as_the_job_did(const tree::Program& program, const Json& job) {
  compiler::Options how{
      .fuse = job.at("fusion"),
      .formats = formats_of_files(program, job.at("input"), job.at("bindings").get<Assignments>())};
  job.at("read_whole").get_to(how.formats.read_whole);
  job.at("start_sparse").get_to(how.sizes.start_sparse);
  job.at("have_vast_side").get_to(how.sizes.have_vast_side);
  compiler::Exporter exporter = compiler::build_exporter(program, how);
  TESSEL_CHECK(launch::is_plan_of(job, exporter.jobs_plan), "a job's sources gave another plan");
  return exporter;
}

/// For a job whose own build is gone. Without its kernels, no update that was put off can be made.
compiler::Exporter outline_of(const launch::Ledger& ledger, const Json& job) {
  const char* const name = launch::Ledger::kVariables;
  auto outline = plan::read_variable_table(ledger.folder()->read(name).value_or(""));
  if (!outline)
    throw launch::Refusal(
        fmt::format("{} is missing or damaged, so export the job with a build of commit {}",
                    ledger.folder()->path(name), job.value("commit", "unknown")));
  return {.executable = {plan::encode(outline->plan)}, .epilogues = std::move(outline->epilogues)};
}

/// A backup's machines and old places have the original's later saves.
launch::CopySearch search_for(const ExportOptions& options, const launch::Ledger& ledger,
                              const Json& job, bool is_backup) {
  launch::CopySearch search{.tiles = job.at("tiles"),
                            .scratch = {fs::path(options.directory) / "scratch"},
                            .accepts_older = options.accept_older};
  if (options.is_for_report) search.most_bytes = 1'000'000'000;
  search.asks_nodes = !is_backup;
  if (!is_backup) search.scratch.push_back(default_scratch_path());
  const auto add = [&](std::vector<fs::path>& places, const std::string& path) {
    if (path.empty()) return;
    const std::string moved = launch::moved_along(ledger.directory(), job, path);
    if (moved != path) places.emplace_back(full_path(moved));
    if (!is_backup) places.emplace_back(full_path(path));
  };
  for (const std::string& path : options.scratch) search.scratch.emplace_back(full_path(path));
  for (const std::string& path : job.at("scratch").get<std::vector<std::string>>())
    add(search.scratch, path);
  for (fs::path& path : search.scratch)
    if (path.filename().string().find("%n") != std::string::npos) path = path.parent_path();
  if (!options.archive.empty()) search.archives.emplace_back(full_path(options.archive));
  add(search.archives, job.value("archive", ""));
  return search;
}

launch::SavedCopies last_save_of(const ExportOptions& options, const launch::Ledger& ledger,
                                 const Json& job) {
  const std::string last_place = job.value("job", "");
  const bool is_backup = node::is_copy_of(*ledger.folder(), last_place);
  // It may also be the backup of a job that has been moved, so what it has with it comes first.
  if (std::error_code ignored; !is_backup && !last_place.empty() &&
                               !fs::equivalent(ledger.directory(), last_place, ignored)) {
    launch::CopySearch own = search_for(options, ledger, job, /*is_backup=*/true);
    own.accepts_older = false;
    try {
      return launch::read_last_save(ledger, own);
    } catch (const launch::Refusal&) {
      // Its machines may have the rest.
    }
  }
  return launch::read_last_save(ledger, search_for(options, ledger, job, is_backup));
}

}  // namespace

launch::Outcome export_variables(const ExportOptions& options) {
  const launch::Ledger ledger = launch::Ledger::find(full_path(options.directory));
  const Json stored = description_of(ledger);
  const Json job = launch::as_moved_to(ledger.directory(), stored);
  runtime::Export what{.names = options.names,
                       .only_lists = options.output.empty(),
                       .is_silent = options.is_for_report,
                       .changes = life::changes_in(ledger.book())};
  if (!options.format.empty()) {
    what.ending = (options.format.starts_with('.') ? "" : ".") + options.format;
    files::format_of({.path = "NAME" + what.ending});
  }
  if (!what.only_lists) {
    require_directory("--output", options.output);
    require_own_directory(ledger, stored, job, full_path(options.output));
  }

  allow_many_descriptors();
  const launch::SavedCopies saved = last_save_of(options, ledger, stored);
  const int tiles = stored.at("tiles");
  const bool is_own = stored.at("version") == version();
  compiler::Exporter exporter = is_own
                                    ? compile_as_the_job_did(kept_program(ledger, stored), stored)
                                    : outline_of(ledger, stored);
  what.epilogues = std::move(exporter.epilogues);

  constexpr int kUsualProcesses = 8;  // More would only wait for the disk.
  const int processes =
      options.processes > 0 ? options.processes : std::min(kUsualProcesses, usable_cores());
  // An outline declares none. Their values are in the checkpoint.
  const auto parameters = is_own ? job.at("parameters").get<Assignments>() : Assignments();
  const launch::Request request{.job = {.executable = std::move(exporter.executable),
                                        .parameters = parameters,
                                        .input_directory = job.at("input"),
                                        .output_directory = full_path(options.output),
                                        .bindings = job.at("bindings"),
                                        .processes = std::min(processes, tiles),
                                        .tiles = tiles,
                                        .terms = launch::fixed_terms_hash(stored)},
                                .quiet = true};
  const auto work = [&](const job::Job& local, transport::Endpoint& endpoint, job::Host& host) {
    const auto own = collectives::Ownership(local.tiles, endpoint.size()).tiles_of(endpoint.rank());
    runtime::export_checkpoint(local, what, saved.images_of({own.begin, own.end}), endpoint, host);
  };
  launch::Outcome outcome = launch::run_locally(request, work);
  outcome.summary.iterations = saved.checkpoint.iteration;
  return outcome;
}

ExitStatus export_job(const ExportOptions& options) {
  return conclude(export_variables(options), {});
}

}  // namespace tessel::cli
