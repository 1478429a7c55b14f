#include "cluster/launch/launchers.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/file.h"
#include "base/kept_build.h"
#include "cluster/launch/allocation.h"
#include "cluster/node/job_directory.h"

namespace tessel::launch {
namespace {

using Words = std::vector<std::string>;

std::string for_shell(const std::string& word) {
  constexpr char kPlain[] =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789%+,-./:=_";
  if (!word.empty() && word.find_first_not_of(kPlain) == std::string::npos) return word;
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

/// All of a node's options but `--join`.
Words node_options(const Request& request, const std::string& name,
                   const std::string& domain = "") {
  const Machines& machines = request.machines;
  Words words;
  const auto add = [&](const char* option, const std::string& value) {
    if (!value.empty()) words.insert(words.end(), {option, value});
  };
  // Simulated machines are on this host, where the job's directory is as good a disk as any.
  if (machines.scratch.empty() && machines.simulated)
    add("--scratch", request.job_directory / "scratch/%n");
  for (const std::string& scratch : machines.scratch)
    add("--scratch", machines.simulated ? scratch + "/%n" : scratch);
  add("--name", name);
  add("--failure-domain", domain);
  add("--interface", machines.interface);
  add("--ports", machines.ports);
  add("--patience", std::to_string(std::max<std::int64_t>(request.pause_limit.count(), 60)));
  if (machines.simulated) words.push_back("--simulated");
  if (machines.allow_memory_scratch) words.push_back("--allow-memory-scratch");
  return words;
}

Words node_words(const Request& request, const std::string& name) {
  const bool is_local = request.machines.launcher == Launcher::simulated;
  Words words = {is_local ? command_for_local_node() : command_of_this_build(), "node", "--join",
                 request.job_directory};
  std::ranges::copy(node_options(request, name), std::back_inserter(words));
  return words;
}

/// A script that joins the job from a host that may not share its directory. It travels on standard
/// input, because other users can read a command line.
std::string remote_script(const Request& request, const Words& options) {
  const OwnFolder keys = request.job_folder->make_folder("keys");
  std::string script = fmt::format(
      "job={}\nif [ ! -O \"$job\" ] ||\n"
      "[ \"$(cat \"$job/keys/job.pem\" 2>/dev/null)\" != \"$(printf %s {})\" ]; then\n"
      "job=$(mktemp -d) && mkdir -m 700 \"$job/keys\" \"$job/addresses\" || exit 75\n"
      "trap 'rm -rf \"$job\"' EXIT\n: > \"$job/keys/borrowed\"\n",
      for_shell(request.job_directory), for_shell(keys.read("job.pem").value_or("")));
  script.insert(0, fmt::format("export {}={}\n", node::JobDirectory::kClosingsVariable,
                               node::JobDirectory(request.job_folder).closings()));
  for (const char* part : {"keys", "addresses"}) {
    const OwnFolder folder = request.job_folder->make_folder(part);
    for (const std::string& name : part == std::string("keys") ? folder.names() : Words{"client"}) {
      script += fmt::format("printf %s {} > \"$job\"/{}/{}\n",
                            for_shell(folder.read(name).value_or("")), part, for_shell(name));
    }
  }
  return script +
         fmt::format(
             "fi\ntessel={} kept={}\n[ -x \"$tessel\" ] || [ ! -O \"$kept\" ] || tessel=$kept\n"
             "\"$tessel\" node --join \"$job\" {} < /dev/null\n",
             for_shell(command_of_this_build()), kept_command_in_shell(), shell_line(options));
}

NodeCommand ssh_command(const Request& request, std::size_t index) {
  const Machines& machines = request.machines;
  const std::string& entry = machines.hosts[index];
  const auto host_of = [](const std::string& text) { return text.substr(0, text.find('=')); };
  const std::string host = host_of(entry),
                    domain = entry.substr(std::min(host.size() + 1, entry.size()));
  std::string name = host.substr(host.find('@') + 1);
  if (std::ranges::count(machines.hosts, host, host_of) > 1) name += fmt::format("-{}", index);
  const std::string line = fmt::format(
      "exec {} -T -o BatchMode=yes -o ConnectTimeout=20 -o ServerAliveInterval=30 "
      "-o ServerAliveCountMax=120 -- {} sh",
      machines.ssh_command, for_shell(host));
  return {name,
          {.words = {"sh", "-c", line},
           .input = remote_script(request, node_options(request, name, domain))}};
}

/// For all the machines of one part of the allocation, unless `name` is given.
NodeCommand srun_command(const Request& request, int part, const std::string& name = "") {
  const auto nodes =
      name.empty() ? std::ranges::count(slurm_allocation(), part, &AllocatedNode::part) : 1;
  Words words = {"srun", fmt::format("--nodes={}", nodes), fmt::format("--ntasks={}", nodes),
                 "--ntasks-per-node=1",
                 // The node shares out the machine's cores itself.
                 "--whole", "--overlap", "--cpu-bind=none", "--mpi=none", "--export=ALL",
                 // Tessel, not Slurm, decides what a lost machine means.
                 "--no-kill", "--kill-on-bad-exit=0", "--wait=0"};
  std::map<std::string, std::string> environment{
      {kRoomVariable, list_of_room(request.job.threads)}};
  if (slurm_allocation().back().part > 0) {
    words.push_back(fmt::format("--het-group={}", part));
    environment["TESSEL_HET_GROUP"] = std::to_string(part);  // For runtime/memory_limit.cpp.
  }
  if (!name.empty()) words.insert(words.end(), {"--nodelist=" + name, "--immediate=20"});
  std::ranges::copy(node_words(request, ""), std::back_inserter(words));
  const std::string whole = part == 0 ? "srun" : fmt::format("srun-{}", part);
  return {name.empty() ? whole : name, {.words = words, .environment = environment}};
}

}  // namespace

std::string shell_line(Words words) {
  for (std::string& word : words) word = for_shell(word);
  return fmt::format("{}", fmt::join(words, " "));
}

std::vector<NodeCommand> node_commands(const Request& request) {
  const Machines& machines = request.machines;
  std::vector<NodeCommand> commands;
  if (machines.launcher == Launcher::slurm)
    for (int part = 0; part <= slurm_allocation().back().part; ++part)
      commands.push_back(srun_command(request, part));
  for (int index = 0; index < machines.count + machines.spares; ++index) {
    if (machines.launcher == Launcher::ssh) commands.push_back(ssh_command(request, index));
    if (machines.launcher == Launcher::simulated) {
      const std::string name = fmt::format("machine{}", index);
      commands.push_back({name, {.words = node_words(request, name)}});
    }
  }
  return commands;
}

std::vector<NodeCommand> node_commands(const Request& request, const std::set<std::string>& names) {
  std::vector<NodeCommand> commands = node_commands(request);
  std::erase_if(commands, [&](const NodeCommand& each) { return !names.contains(each.name); });
  if (request.machines.launcher != Launcher::slurm) return commands;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(slurm_allocation(), name, &AllocatedNode::name);
    commands.push_back(
        srun_command(request, node == slurm_allocation().end() ? 0 : node->part, name));
  }
  return commands;
}

std::string join_command(const Request& request) {
  return shell_line({"tessel", "node", "--join", request.job_directory, "--scratch", "DIR"});
}

std::string slurm_switches() {
  const char* found = std::getenv("SLURM_TOPOLOGY_ADDR");  // Such as "core.leaf7.node212".
  const std::string address = found ? found : "";
  // It ends in the machine's name, which may have dots too. Without a topology it is only that.
  const char* pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  const char* name = std::getenv("SLURMD_NODENAME");
  if (pattern && pattern == std::string_view("node")) return "";
  const std::string own = fmt::format(".{}", name ? name : "");
  const std::size_t end = address.ends_with(own) ? address.size() - own.size() : address.rfind('.');
  return end == std::string::npos ? "" : address.substr(0, end);
}

}  // namespace tessel::launch
