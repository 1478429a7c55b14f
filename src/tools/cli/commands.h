// Each subcommand: its options, and the function that does it. command_line.cpp fills them in.
#pragma once

#include <string>
#include <vector>

#include "cluster/launch/request.h"

namespace tessel::cli {

struct ProgramOptions {
  std::string path, parameter_file;
  std::vector<std::string> settings, bindings;  // Each is NAME=VALUE.
  std::string input_directory;
  bool no_fusion = false, flush_subnormals = false, trap_nan = false;
  bool shared_parameter_file = false;
};

struct RunOptions {
  ProgramOptions program;
  launch::Request request{.job = {.output_directory = ".", .processes = 0, .tiles = 0}};
  int simulated_machines = 0, joining_machines = 0;
  std::string hosts, checkpoint;
  double pause_limit_s = 600;
  int save_period_s = 60, archive_period_s = 600;
  bool interpret = false;
};
ExitStatus run_program(RunOptions options);

struct ServeOptions {
  ProgramOptions program;
  job::Job job{.output_directory = ".", .processes = 0, .tiles = 0};
};
ExitStatus serve_program(ServeOptions options);

struct CheckOptions {
  ProgramOptions program;
  bool laws = false, names = false;
};
ExitStatus check_program(const CheckOptions& options);

struct ExplainOptions {
  ProgramOptions program;
  int tiles = 0, processes = 1;
  bool all = false, json = false, kernels = false, dump_ir = false, vectors = false;
};
ExitStatus explain_program(const ExplainOptions& options);

struct NodeOptions {
  std::vector<std::string> scratch;
  std::string job_directory, name, domain, interface, ports;
  int slots = 0, patience_s = 600;
  bool simulated = false, allow_memory_scratch = false;
};
ExitStatus run_node(const NodeOptions& options);

struct DirectoryOptions {
  std::string directory;
  bool json = false;
  std::vector<std::string> fields;  // Of the status.
};
ExitStatus show_status(const DirectoryOptions& options);
ExitStatus stop_job(const DirectoryOptions& options);
ExitStatus verify_scratch(const DirectoryOptions& options);

/// A directory of this user's own on a disk that is local on most machines. Slurm's $TMPDIR would
/// vanish with the allocation, and /tmp at a reboot.
std::string default_scratch();
/// The same, without making it.
std::string default_scratch_path();

struct ExportOptions {
  std::string directory, output, format, archive;
  std::vector<std::string> names, scratch;
  int processes = 0;
  bool accept_older = false;
  bool is_for_report = false;  // It prints nothing, and refuses a large checkpoint.
};
/// The summary has the iteration.
launch::Outcome export_variables(const ExportOptions& options);
ExitStatus export_job(const ExportOptions& options);

struct CleanOptions {
  std::vector<std::string> jobs, scratch;
  bool dry_run = false;
};
ExitStatus clean_scratch(const CleanOptions& options);

struct DemoOptions {
  std::string directory = "tessel-demo";
};
ExitStatus run_demo(const DemoOptions& options);

struct ReportOptions {
  std::string directory, page;
};
ExitStatus write_report(const ReportOptions& options);

/// Tells the user how a job ended, with its profile if that was asked for.
ExitStatus conclude(const launch::Outcome& ending, const job::Job& job);

/// Writes to standard error. A diagnostic with a source position speaks for itself; any other
/// message is marked as Tessel's.
void complain(ExitStatus status, std::string message);

}  // namespace tessel::cli
