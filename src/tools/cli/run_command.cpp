// `tessel run`: from its options to a request for the launcher.
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "base/address.h"
#include "base/hash.h"
#include "base/text.h"
#include "cluster/launch/allocation.h"
#include "cluster/launch/batch_job.h"
#include "cluster/launch/display.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/launchers.h"
#include "cluster/launch/ledger_writer.h"
#include "cluster/launch/run.h"
#include "compiler/compiler.h"
#include "front/interpret/interpret.h"
#include "tools/cli/file_checks.h"
#include "tools/cli/forecast.h"
#include "tools/cli/glob_check.h"
#include "tools/cli/law_check.h"
#include "tools/cli/limits_of_loops.h"
#include "tools/cli/program.h"
#include "tools/cli/watching_externs.h"
#include "tools/report/profile.h"

namespace tessel::cli {
namespace {

using launch::Launcher;

/// A list with commas, or @FILE with a host on each line and comments after #.
std::vector<std::string> read_hosts(std::string text) {
  if (text.starts_with('@')) {
    std::ifstream file(text.substr(1));
    if (!file) throw UserError("cannot read the list of hosts " + text.substr(1));
    text.clear();
    std::string saved;
    std::getline(file, saved, '\0');
    std::istringstream lines(with_line_feeds(std::string(without_byte_order_mark(saved))));
    for (std::string line; std::getline(lines, line);) text += line.substr(0, line.find('#')) + ",";
  }
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

void choose_machines(RunOptions& options) {
  launch::Machines& machines = options.request.machines;
  job::Job& job = options.request.job;
  const auto choose = [&](Launcher launcher, int count) {
    machines.launcher = launcher;
    machines.count = count;
    if (count < 1) throw UserError("every machine would be a spare; lower --spares");
  };
  launch::drop_foreign_slurm_settings();
  if (options.simulated_machines > 0) {
    choose(Launcher::simulated, options.simulated_machines);
    machines.simulated = true;
  } else if (options.joining_machines > 0) {
    choose(Launcher::user, options.joining_machines);
  } else if (!options.hosts.empty()) {
    machines.hosts = read_hosts(options.hosts);
    choose(Launcher::ssh, std::ssize(machines.hosts) - machines.spares);
  } else if (const int nodes = int(launch::slurm_allocation().size())) {
    const bool is_here = nodes == 1 && launch::is_on_allocated_node();
    choose(is_here ? Launcher::none : Launcher::slurm, nodes - machines.spares);
    options.request.default_processes = launch::processes_that_fit(machines.count, job.threads);
    if (job.processes == 0 && launch::slurm_allocation()[0].is_hidden)
      fmt::print(stderr,
                 "tessel: `sinfo` will not say whether Slurm's CPUs are cores or hardware threads, "
                 "so a new job gets {} processes. Give -n to choose\n",
                 options.request.default_processes);
  } else if (!launch::join_batch_job(options.request) && machines.spares > 0) {
    throw UserError("--spares needs --simulate-machines, --hosts, --machines or Slurm");
  }
  if (machines.launcher == Launcher::simulated && machines.count + machines.spares == 1) {
    machines.launcher = Launcher::none;
  }
  if (machines.launcher == Launcher::simulated && machines.interface.empty()) {
    machines.interface = net::kLoopback;
  }
  net::PortRange::parse(machines.ports);
}

void complete_request(RunOptions& options, const LoadedProgram& program) {
  launch::Request& request = options.request;
  request.program = options.program.path;
  for (const SourceFile& source : program.tree.sources) {
    if (source.library) continue;
    request.program_hash = hash_text(source.text, request.program_hash);
    request.sources.push_back(source);
  }
  for (const tree::Parameter& parameter : program.tree.parameters)
    if (parameter.is_tunable)
      request.tunables.insert(program.tree.variables[parameter.variable].name);
  for (const auto& [name, value] : program.parameters)
    if (request.tunables.contains(name)) request.tuned[name] = value;
  request.limits = limits_of_loops(program.tree);
  request.tunables_in_trips = tunables_in_trips(program.tree);
  request.traps_nan = options.program.trap_nan;
  request.fuses = !options.program.no_fusion;
  request.flushes_subnormals = program.tree.subnormals != Subnormals::kept;
  request.expected_iterations = forecast_iterations(program);
  fill_in(request.job, program);
  request.job_directory = full_path(request.job_directory);
  request.events = full_path(request.events);
  request.archive = full_path(request.archive);
  for (std::string& scratch : request.machines.scratch) scratch = full_path(scratch);
  if (!options.checkpoint.empty()) request.checkpoints = options.checkpoint == "on";
  request.pause_limit = std::chrono::seconds(std::llround(std::ceil(options.pause_limit_s)));
  request.save_period = std::chrono::seconds(options.save_period_s);
  request.job.first_period_s = options.save_period_s;
  request.archive_period = std::chrono::seconds(options.archive_period_s);
}

launch::Outcome interpret_program(launch::Request request, const tree::Program& program) {
  request.job_directory.clear();
  launch::LedgerWriter writer(request);
  launch::Display display(request);
  writer.event(launch::to_event(
      {.kind = protocol::Event::Kind::started, .processes = 1, .machines = 1}, /*tiles=*/1));
  const job::Job& job = request.job;
  const interpret::Outcome outcome = interpret::run(
      program, {job.parameters, job.input_directory, job.output_directory, job.bindings},
      [&](std::string_view line) { display.print(std::string(line) + "\n"); });
  const launch::Outcome ending{
      .summary = {.iterations = outcome.iterations, .outputs = outcome.outputs}};
  writer.end(ending);
  return ending;
}

launch::Outcome compile_and_run(RunOptions& options, const LoadedProgram& program) {
  choose_machines(options);
  launch::Request& request = options.request;
  launch::keep_changes_if_requeued(request);
  const Launcher launcher = request.machines.launcher;
  const bool here = launcher == Launcher::none || launcher == Launcher::simulated;
  compiler::Options how = compiler_options(options.program, program, launch::tiles_if_new(request));
  request.read_whole = how.formats.read_whole;
  request.start_sparse = how.sizes.start_sparse;
  request.have_vast_side = how.sizes.have_vast_side;
  launch::recall_formats(request);
  how.sizes = {request.start_sparse, request.have_vast_side};
  how.formats.read_whole = request.read_whole;
  request.output_places =
      known_output_places(program.tree, request.job.output_directory, program.bindings);
  if (!here) request.job.guests = guests_of_files(program.tree, request.job);
  request.job.executable = compiler::compile_and_build(
      program.tree, how, here ? compiler::Processors::this_machine : compiler::Processors::any);
  if (request.saves()) request.variable_table = compiler::cached_variable_table(program.tree, how);
  return launch::run(request);
}

}  // namespace

ExitStatus run_program(RunOptions options) {
  const LoadedProgram program = load(options.program, LoadFor::run);
  require_directory("--output", options.request.job.output_directory);
  require_lawful_reductions(program, interpret::Inputs::in_files);
  complete_request(options, program);
  require_writable_outputs(program.tree, options.request.job.output_directory, program.bindings);
  const job::Job& job = options.request.job;
  options.request.require_sound_files = [&program, job] {
    require_outputs_apart_from_patterns(program.tree, job, Outputs::to_files);
    require_replaceable_outputs(program.tree, job);
  };
  // A job that has begun may be past those writes, so it is checked only if another takes its
  // place.
  const std::filesystem::path& directory = options.request.job_directory;
  if (directory.empty() || !launch::Ledger::is_in(directory)) options.request.require_sound_files();
  if (!options.interpret) return conclude(compile_and_run(options, program), job);
  return watching_externs(program.tree, [&] {
    return conclude(interpret_program(options.request, program.tree), job);
  });
}

ExitStatus conclude(const launch::Outcome& ending, const job::Job& job) {
  if (ending.status != ExitStatus::done) complain(ending.status, ending.message);
  if (job.profile && !ending.summary.steps.empty())
    fmt::print(stderr, "{}{}", report::profile_table(ending.summary, launch::terminal_width()),
               ending.status == ExitStatus::done
                   ? ""
                   : "The job did not finish, so these are the figures of process 0 alone.\n");
  return ending.status;
}

}  // namespace tessel::cli
