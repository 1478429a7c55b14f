// The commands that start a job's nodes. To add a launcher, add a case here and an option in cli.
#pragma once

#include "base/process.h"
#include "cluster/launch/request.h"

namespace tessel::launch {

/// A command that lasts as long as the node or nodes that it starts.
struct NodeCommand {
  std::string name;  // For messages, and for its log.
  Command command;
};

/// Call it once the job's directory has its keys and the client's address.
std::vector<NodeCommand> node_commands(const Request& request);
/// Those that start only the machines with these names.
std::vector<NodeCommand> node_commands(const Request& request, const std::set<std::string>& names);

/// What a user would type on each machine.
std::string join_command(const Request& request);

/// The switches above this machine, such as "core.leaf7", if Slurm started it and knows them.
std::string slurm_switches();

/// As a user would type them.
std::string shell_line(std::vector<std::string> words);

}  // namespace tessel::launch
