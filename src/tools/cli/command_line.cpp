#include "tools/cli/command_line.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/files/publishing/finisher.h"
#include "base/process.h"
#include "base/version.h"
#include "cluster/node/node.h"
#include "tools/cli/commands.h"

namespace tessel::cli {
namespace {

constexpr char kExamples[] = R"(Examples:
  tessel run solver.tsl -n 8 --input data --output results --set steps=100
  tessel run solver.tsl -n 8 --simulate-machines 2 --spares 1 --job job1
  tessel explain solver.tsl

`tessel COMMAND --help` tells more. Exit status: 0 done; 1 a mistake in the program, its inputs or
the options; 75 stopped, refused or paused for too long; 70 a bug in Tessel.)";

constexpr char kRunExamples[] = R"(Examples:
  tessel run solver.tsl -n 8 --input data --params data/params.json --output results
  tessel run solver.tsl -n 64 --hosts a,b,c --spares 1 --job job1     over ssh
  tessel run solver.tsl --spares 1 --job job1                         in a Slurm allocation
  tessel run solver.tsl -n 64 --machines 2 --job job1                 waits for `tessel node`

The same command with the same --job attaches to the job if it is running, and otherwise resumes it.
Results depend on the program, its inputs and the number of tiles, and on nothing else.)";

constexpr char kExplainExamples[] = R"(Examples:
  tessel explain solver.tsl                       passes, exchanges and rounds
  tessel explain solver.tsl -n 8 --input data     also how the inputs are stored)";

const CLI::Range positive(1, 100'000'000, "POSITIVE"), natural(0, 100'000'000, "NATURAL");

/// CLI11 would read `010`, as `seq -w` writes ten, in octal.
std::string as_whole_number(std::string number) {
  if (number.find('.') != number.npos)
    throw CLI::ValidationError(number + " is not a whole number");
  const std::size_t first = std::min(number.find_first_not_of(" \t+-"), number.size());
  while (number[first] == '0' && std::isdigit(static_cast<unsigned char>(number[first + 1])))
    number.erase(first, 1);
  return number;
}

/// Gives each option's value a name in the help, in place of its C++ type.
template <class Value>
CLI::Option* option(CLI::App& command, const char* name, const char* value_name, Value& value,
                    const char* help) {
  CLI::Option* added = command.add_option(name, value, help)
                           ->option_text(value_name)
                           ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
  if constexpr (std::is_integral_v<Value> || requires {
                  requires std::is_integral_v<std::remove_cvref_t<decltype(value.value())>>;
                })
    added->transform(as_whole_number);
  return added;
}

void repeated(CLI::App& command, const char* name, const char* value_name,
              std::vector<std::string>& values, const char* help) {
  command.add_option(name, values, help)->option_text(value_name)->allow_extra_args(false);
}

void add_program(CLI::App& command, ProgramOptions& program) {
  option(command, "PROGRAM", " ", program.path, "The .tsl file")->required();
  option(command, "--params", "FILE.json", program.parameter_file,
         "Parameters, as one JSON object");
  command.add_flag("--shared-params", program.shared_parameter_file,
                   "Ignore its names that the program does not declare");
  repeated(command, "--set", "NAME=VALUE", program.settings, "A parameter; overrules --params");
}

void add_inputs(CLI::App& command, ProgramOptions& program) {
  option(command, "--input", "DIR", program.input_directory, "`input A` is DIR/A.*");
  repeated(command, "--bind", "NAME=PATH", program.bindings,
           "The file of one input or output; PATH may end in :dataset");
  // Tells a fault of fusion from any other, and gains no speed. Off, since the main job would take
  // nine rounds an iteration instead of two. For hunting a compiler bug. See journal/fusion.md.
  command.add_flag("--no-fusion", program.no_fusion, "Fuse nothing; results are the same");
  // Spares Intel's processors a slow path: without it, `spreading_pulse` took 3.9 times as long as
  // its flushing twin on a Xeon. Off, since tiny results would differ from NumPy's. Turn it on for
  // waves and diffusion into a field of zeros. See journal/subnormals.md.
  command.add_flag("--flush-subnormals", program.flush_subnormals,
                   "As if the program said `flush subnormals`");
  // Names the statement and index of the first NaN. Off, since every formula is computed twice and
  // costs a round. Turn it on when a result is NaN. See journal/finding-bad-values.md.
  command.add_flag("--trap-nan", program.trap_nan,
                   "Stop at the first statement that computes a NaN");
}

void add_machines(CLI::App& command, RunOptions& run) {
  launch::Machines& machines = run.request.machines;
  command.option_defaults()->group("Several machines");
  auto* simulate = option(command, "--simulate-machines", "M", run.simulated_machines,
                          "Run M simulated machines on this one");
  auto* hosts = option(command, "--hosts", "A,B,...|@FILE", run.hosts,
                       "Start nodes through ssh; A=RACK names a failure domain");
  option(command, "--machines", "M", run.joining_machines, "Wait for M of `tessel node --join`")
      ->check(positive)
      ->excludes(simulate->check(positive)->excludes(hosts), hosts);
  // A spare lets the job go on without a pause when a machine is lost; the time saved was not
  // measured. None by default, since it is a machine that computes nothing. Ask for one or more for
  // any long job. See journal/spares-and-saves.md.
  option(command, "--spares", "S", machines.spares, "Idle machines that replace lost ones")
      ->check(natural);
  option(command, "--ssh", "COMMAND", machines.ssh_command, "The ssh command, with its options");
  option(command, "--scratch", "DIR", machines.scratch,
         "A local disk on each machine; repeat it for more")
      ->allow_extra_args(false);
  option(command, "--interface", "NAME|SUBNET", machines.interface, "The network to use");
  option(command, "--ports", "FIRST-LAST", machines.ports, "Listen only on these ports");
  // Lets one host rehearse a cluster; there is no gain to measure. Off, since both copies of a
  // checkpoint could then be lost with that host. Only for tests and rehearsals. See
  // journal/separate-machines.md for what such machines hide.
  command.add_flag("--simulated", machines.simulated, "Count nodes on one host as machines");
}

void add_checkpoints(CLI::App& command, RunOptions& run) {
  launch::Request& request = run.request;
  command.option_defaults()->group("Checkpoints");
  option(command, "--checkpoint", "on|off", run.checkpoint, "On by default with several machines")
      ->check(CLI::IsMember({"on", "off"}));
  option(command, "--keep-inputs", "on|off", request.job.keeps_inputs,
         "In scratch, so that a recovery need not read them (on)")
      ->check(CLI::IsMember({"on", "off"}));
  option(command, "--save-period", "SECONDS", run.save_period_s,
         "Save this often even if iterations are few (60)")
      ->check(natural);
  option(command, "--pause-limit", "SECONDS", run.pause_limit_s, "Give up a pause after (600)")
      ->check(CLI::Range(0.0, 1e9));
  // Resumes on the machines that are left, with the same bits, instead of waiting for more; the
  // time saved was not measured. Off, since a job must never shrink unasked. Turn it on when the
  // old number of processes is not to be had. See journal/recovery-protocol.md.
  command.add_flag("--allow-resize", request.allow_resize,
                   "Resume with another -n, and go on with fewer if no spare is left");
  // Ends a pause for a checkpoint that no machine within reach has; there is no gain to measure.
  // Off, since it gives up work that was called saved. Turn it on only when the machines that the
  // pause names will not come back. See journal/checking-the-promises.md.
  command.add_flag("--accept-older", request.consent.given,
                   "Give up the checkpoint that a pause names, and resume from an older");
  // Lets a job outlive all its machines' disks; neither that gain nor its cost was measured. Off,
  // since it needs a shared directory, and loads its server. Turn it on when the next allocation
  // may have other machines. See journal/bugs/archive_is_taken_for_the_latest_save.md.
  option(command, "--archive", "DIR", request.archive,
         "Also copy checkpoints to this shared directory, to resume on other machines");
  option(command, "--archive-period", "SECONDS", run.archive_period_s, "How often (600)")
      ->check(natural);
  // Lets machines without disks save; any gain in speed was not measured. Off, since a power cut
  // would lose checkpoints that were called saved. Turn it on only for such machines, with an
  // archive. See journal/the-disk.md.
  command.add_flag("--allow-memory-scratch", request.machines.allow_memory_scratch,
                   "Accept scratch that a power cut would lose");
}

void add_job(CLI::App& command, ProgramOptions& program, job::Job& job) {
  add_program(command, program);
  option(command, "-n,--processes", "N", job.processes,
         "By default one a machine, or under Slurm one a core")
      ->check(positive);
  option(command, "--tiles", "T", job.tiles, "By default one a process")->check(positive);
  // Threads even out cores of unequal speed: on `grid`, 2 processes of 16 took 3.3-3.6 s where 32
  // of one took 4.0-4.1 s, on one shared Xeon. One by default, since some sweeps keep a tile on one
  // thread. Try more where cores are uneven. See journal/lending-cores.md and
  // journal/blocks-and-slabs.md.
  option(command, "--threads", "K", job.threads, "In each process (1)")->check(positive);
  add_inputs(command, program);
  option(command, "--output", "DIR", job.output_directory, "`output m` is DIR/m.npy");
  // Says which lines take the time and send the messages. Off, since it times every step and adds a
  // table to the output; that cost was not measured, and it gains no speed itself. Turn it on when
  // a program is slower than expected. See journal/the-main-job.md.
  command.add_flag("--profile", job.profile, "Show time and messages by source line");
}

void add_options(CLI::App& command, ServeOptions& serve) {
  add_job(command, serve.program, serve.job);
  command.group("");  // Only the library starts it.
}

void add_options(CLI::App& command, RunOptions& run) {
  launch::Request& request = run.request;
  add_job(command, run.program, request.job);
  option(command, "--job", "DIR", request.job_directory, "Holds the job's log, state and keys");
  option(command, "--events", "FILE", request.events, "Append what happens, as JSON lines");
  command.add_flag("-q,--quiet", request.quiet, "Show no progress");
  // Gives the program's meaning without the optimiser or a C++ compiler; any gain in time to start
  // was not measured. Off, since it is slow, runs on one process and saves nothing. Turn it on to
  // check a doubtful result on small inputs. See journal/testing-the-language.md.
  command.add_flag("--interpret", run.interpret, "Use the slow reference interpreter");
  // 512 MB from three simulated machines with their own directories took 0.28 s instead of 2.1-3.7
  // s. Off, since on a shared directory it gained nothing, and one file is easier to keep. Turn it
  // on for vast outputs where no directory is shared. See journal/outputs-in-pieces.md.
  command
      .add_flag("--pieces", request.job.pieces,
                "`output m` is m.h5, whose values stay on the machines in pieces")
      ->excludes("--interpret");
  add_machines(command, run);
  add_checkpoints(command, run);
  command.footer(kRunExamples);
}

void add_options(CLI::App& command, CheckOptions& check) {
  add_program(command, check.program);
  // Finds a reduction whose answer would depend on the tiles, as it did in a new user's trial; how
  // often was not measured. Off, since it runs the program's code, which a plain check never does.
  // Turn it on after writing or changing a reduction. See journal/a-new-users-trial.md.
  command.add_flag("--laws", check.laws, "Try each reduction's laws on random inputs");
  command.add_flag("--names", check.names)->group("");  // For the Python package.
  command.footer("Example:\n  tessel check solver.tsl --laws");
}

void add_options(CLI::App& command, ExplainOptions& explain) {
  add_program(command, explain.program);
  add_inputs(command, explain.program);
  option(command, "-n,--processes", "N", explain.processes, "As in `run`")->check(positive);
  option(command, "--tiles", "T", explain.tiles, "As in `run`")->check(positive);
  // These four only choose what is shown, and gain nothing else. They are off to keep the answer
  // short enough for a person, and are for tools and for work on the compiler. See
  // journal/loop-ir.md and journal/kernels-and-plan.md.
  command.add_flag("--all", explain.all, "Also temporaries, and the versions for dense data");
  command.add_flag("--json", explain.json, "For programs to read");
  command
      .add_flag("--vectors", explain.vectors, "Compile, to find every loop that is not in vectors")
      ->excludes("--json");
  command.add_flag("--dump-ir", explain.dump_ir, "Show the IR after each pass, and the loop nests");
  command.add_flag("--kernels", explain.kernels, "Show the generated C++");
  command.footer(kExplainExamples);
}

void add_options(CLI::App& command, NodeOptions& node) {
  option(command, "--join", "JOB_DIR", node.job_directory, "Or a copy of its keys and addresses")
      ->required();
  option(command, "--scratch", "DIR", node.scratch,
         "On a local disk; %n is the node's name. Repeat it for more")
      ->allow_extra_args(false);
  option(command, "--name", "NAME", node.name, "By default the host's");
  option(command, "--interface", "NAME|SUBNET", node.interface, "The network to use");
  option(command, "--ports", "FIRST-LAST", node.ports, "Listen only on these ports");
  option(command, "--failure-domain", "LABEL", node.domain, "Its rack; by default Slurm's switch");
  // Lets the job go on without a spare; the time saved was not measured. Off, since the extra
  // workers need memory and cores that only the operator knows of. Turn it on for a machine with
  // room left. See journal/checking-the-promises.md.
  option(command, "--slots", "N", node.slots, "Take up to N workers when another machine is lost")
      ->check(natural);
  option(command, "--patience", "SECONDS", node.patience_s, "Leave a silent job after (600)")
      ->check(natural);
  // Both are off by default for the reasons given at the same options of `run`, above.
  command.add_flag("--simulated", node.simulated, "Count as a machine although the host is shared");
  command.add_flag("--allow-memory-scratch", node.allow_memory_scratch,
                   "Accept scratch that a power cut would lose");
}

void add_options(CLI::App& command, DirectoryOptions& options) {
  option(command, "DIRECTORY", " ", options.directory, "")->required();
  if (command.get_name() != "stop")
    command.add_flag("--json", options.json, "For programs to read");
  if (command.get_name() != "status") return;
  command
      .add_option(
          "--field", options.fields,
          "For scripts: only state, iteration, saved, later_saves or checkpoints, on a line "
          "of its own. Repeat it for more")
      ->option_text("NAME")
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"state", "iteration", "saved", "later_saves", "checkpoints"}))
      ->excludes("--json");
}

void add_options(CLI::App& command, CleanOptions& options) {
  option(command, "JOB", " ", options.jobs,
         "Also remove those of this job, whose directory is gone: its old path, or its name");
  option(command, "--scratch", "DIR", options.scratch,
         "By default /var/tmp/tessel-UID. Repeat it for more")
      ->allow_extra_args(false);
  command.add_flag("--dry-run", options.dry_run, "Only list them");
}

void add_options(CLI::App& command, ExportOptions& options) {
  option(command, "DIRECTORY", " ", options.directory, "The job's")->required();
  option(command, "NAME", " ", options.names, "A variable; by default all that are saved");
  option(command, "--output", "DIR", options.output, "Where to write them; without it, only list");
  option(command, "--format", "ENDING", options.format, "Such as h5; by default npy")
      ->needs("--output");
  option(command, "-n,--processes", "N", options.processes, "On this machine; by default up to 8")
      ->check(positive);
  option(command, "--scratch", "DIR", options.scratch, "Also look here. Repeat it for more")
      ->allow_extra_args(false);
  option(command, "--archive", "DIR", options.archive, "Also look in this archive");
  // Gives something when the last save is out of reach. Off, since older values could be taken for
  // the latest. Turn it on when only the archive is left. See journal/exporting-a-checkpoint.md.
  command.add_flag("--accept-older", options.accept_older,
                   "If the last checkpoint is out of reach, take an earlier one");
  command.footer("Examples:\n  tessel export job1\n  tessel export job1 m history --output now");
}

void add_options(CLI::App& command, ReportOptions& options) {
  option(command, "DIRECTORY", " ", options.directory, "The job's")->required();
  option(command, "-o,--output", "FILE", options.page, "By default DIRECTORY/report.html");
  command.footer(
      "Example:\n  tessel run solver.tsl -n 8 --job job1 --profile && tessel report job1");
}

void add_options(CLI::App& command, DemoOptions& options) {
  option(command, "FOLDER", " ", options.directory, "A new one for its files (tessel-demo)");
}

template <class Options>
void add_command(CLI::App& app, ExitStatus& status, const char* name, const char* help,
                 ExitStatus (*action)(Options), std::decay_t<Options> preset = {}) {
  const auto options = std::make_shared<std::decay_t<Options>>(std::move(preset));
  CLI::App& command = *app.add_subcommand(name, help)->footer("");
  add_options(command, *options);
  command.callback([options, action, &status] { status = action(*options); });
}

/// Of a command line that could not be parsed: what its writer is likely to have meant.
std::string describe_misuse(const CLI::App& app, const CLI::ParseError& error) {
  const auto chosen = app.get_subcommands();
  const std::vector<std::string> extras = app.remaining(/*recurse=*/true);
  const std::string first = extras.empty() ? "" : extras[0];
  if (chosen.empty() && first.ends_with(".tsl"))
    return fmt::format("a command comes first, as in `tessel run {}`", first);
  if (chosen.empty())
    return fmt::format(
        "{}\nSee `tessel --help`.",
        first.empty() ? error.what() : fmt::format("there is no command `{}`", first));
  std::string problem = error.what();
  if (dynamic_cast<const CLI::ExtrasError*>(&error) && !first.empty()) {
    problem = first.starts_with('-') ? fmt::format("there is no option {}", first)
                                     : fmt::format("`{}` was not expected", first);
    if (chosen[0]->get_option_no_throw("--set"))
      problem += ". A program's parameter is given as `--set NAME=VALUE`";
  }
  return fmt::format("{}\nSee `tessel {} --help`.", problem, chosen[0]->get_name());
}

/// Takes mpirun's `-np` for `-n`, and `tessel help run` for `tessel run --help`.
std::vector<const char*> usual_spelling(int count, char** words) {
  std::vector<const char*> arguments(words, words + count);
  std::ranges::replace(arguments, std::string_view("-np"), "-n");
  if (count > 1 && words[1] == std::string_view("help")) {
    arguments.erase(arguments.begin() + 1);
    arguments.push_back("--help");
  }
  return arguments;
}

ExitStatus parse_and_run(int count, char** words) {
  CLI::App app("Tessel runs array programs on many processes and machines.", "tessel");
  app.set_version_flag("--version", fmt::format("tessel {}, commit {}", version(), commit()));
  app.require_subcommand(0, 1)->footer(kExamples);
  app.get_formatter()->column_width(32);
  ExitStatus status = ExitStatus::mistake;
  RunOptions run;
  run.request.command.assign(words + 1, words + count);
  add_command(app, status, "run", "Run a program, or attach to or resume its job", run_program,
              run);
  add_command(app, status, "demo", "Make a small tomography problem, and solve it", run_demo);
  add_command(app, status, "serve", "Be a resident job", serve_program);
  add_command(app, status, "check", "Find a program's mistakes", check_program);
  add_command(app, status, "explain", "Show what is fused, stored and sent", explain_program);
  add_command(app, status, "status", "Show how a job is doing, given its directory", show_status);
  add_command(app, status, "stop", "Save and stop a job, given its directory", stop_job);
  add_command(app, status, "export", "Write the variables of a job's last checkpoint", export_job);
  add_command(app, status, "report", "Make a web page of a job's results", write_report);
  add_command(app, status, "node", "Lend this machine to a job", run_node);
  add_command(app, status, "verify", "Check the checkpoints in a scratch directory",
              verify_scratch);
  add_command(app, status, "clean",
              "List this machine's checkpoints, and remove those of finished jobs", clean_scratch);
  try {
    app.parse(count, usual_spelling(count, words).data());
  } catch (const CLI::Success& request) {
    app.exit(request);
    return ExitStatus::done;
  } catch (const CLI::ParseError& error) {
    throw UserError(describe_misuse(app, error));
  }
  if (app.get_subcommands().empty()) fmt::print(stderr, "{}", app.help());
  return status;
}

ExitStatus failure(ExitStatus status, const std::string& message) {
  complain(status, message);
  return status;
}

}  // namespace

void complain(ExitStatus status, std::string message) {
  if (!message.ends_with('\n')) message += '\n';
  if (!message.starts_with("error")) {
    message.insert(0, status == ExitStatus::mistake ? "error: " : "tessel: ");
  }
  std::fflush(stdout);
  std::fputs(message.c_str(), stderr);
}

ExitStatus run(int count, char** words) {
  if (count == 3 && std::string_view(words[1]) == node::kZygoteWord) node::run_as_zygote(words[2]);
  if (count == 4 && std::string_view(words[1]) == files::kFinisherWord) {
    files::run_as_finisher(words[2], words[3]);
    return ExitStatus::done;
  }
  if (count > 1 && std::string_view(words[1]) == "run") exit_when_interrupted();
  anchor_search_paths();
  // A bundle is started through the loader, whose name `ps` would show.
  if (std::getenv(kLauncherVariable)) ::prctl(PR_SET_NAME, "tessel");
  // If a standard stream is closed, some file of ours would take its place and be printed into.
  while (::fcntl(STDIN_FILENO, F_GETFD) < 0 || ::fcntl(STDOUT_FILENO, F_GETFD) < 0 ||
         ::fcntl(STDERR_FILENO, F_GETFD) < 0) {
    if (::open("/dev/null", O_RDWR) < 0) break;
  }
  // The C library gives up at a full pipe that does not block.
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    ::fcntl(stream, F_SETFL, ::fcntl(stream, F_GETFL) & ~O_NONBLOCK);
  try {
    const ExitStatus status = parse_and_run(count, words);
    if (status == ExitStatus::done && (std::fflush(stdout) != 0 || std::ferror(stdout))) {
      throw WorldError("not all of the standard output could be written; is its disk full?");
    }
    return status;
  } catch (const UserError& error) {
    return failure(ExitStatus::mistake, error.what());
  } catch (const WorldError& error) {
    return failure(ExitStatus::try_later, error.what());
  } catch (const std::system_error& error) {
    return failure(ExitStatus::try_later, error.what());
  } catch (const std::bad_alloc&) {
    return failure(ExitStatus::try_later, "out of memory");
  } catch (const std::exception& error) {
    return failure(ExitStatus::bug, fmt::format("this is a bug in Tessel: {}", error.what()));
  }
}

}  // namespace tessel::cli
