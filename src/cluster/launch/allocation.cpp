#include "cluster/launch/allocation.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <sstream>

#include "base/process.h"
#include "base/scanner.h"

namespace tessel::launch {
namespace {

std::string variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value ? value : "";
}

int number_in(std::string_view text) {
  int number = 0;
  Scanner{text}.take_number(number);
  return number;
}

std::istringstream ask_slurm(std::vector<std::string> words) {
  if (!find_program(words[0])) return {};
  return std::istringstream(answer_of({.words = std::move(words)}).value_or(""));
}

/// From a list such as "32(x7),16".
std::vector<int> cpus_of_nodes(const std::string& list) {
  std::vector<int> all;
  Scanner in{list};
  for (int cpus = 0; in.take_number(cpus); in.take(",")) {
    int times = 1;
    if (in.take("(x") && in.take_number(times)) in.take(")");
    all.insert(all.end(), std::max(0, times), cpus);
  }
  return all;
}

/// By node. A site decides whether Slurm's "CPU" is a core or a hardware thread.
std::map<std::string, int> cpus_in_a_core(const std::string& node_list) {
  std::map<std::string, int> all;
  std::istringstream lines = ask_slurm({"sinfo", "-ahN", "-n", node_list, "-o", "%N %c %X %Y"});
  std::string name;
  for (int cpus = 0, sockets = 0, cores = 0; lines >> name >> cpus >> sockets >> cores;)
    all[name] = cpus / std::max(1, sockets * cores);
  return all;
}

/// Where Slurm has given more CPUs on this machine than that has cores, they must be threads.
int cpus_in_a_core_here() {
  int threads = 0;
  for (const char digit : read_or_nothing("/sys/devices/system/cpu/cpu0/topology/thread_siblings"))
    if (std::isxdigit(digit))
      threads += std::popcount(std::stoul(std::string(1, digit), nullptr, 16));
  const bool are_threads =
      number_in(variable("SLURM_CPUS_ON_NODE")) * threads > ::sysconf(_SC_NPROCESSORS_ONLN);
  return are_threads ? threads : 1;
}

void add_part(std::vector<AllocatedNode>& nodes, int part, const std::string& suffix) {
  const std::string list = variable("SLURM_JOB_NODELIST" + suffix);
  std::vector<int> cpus = cpus_of_nodes(variable("SLURM_JOB_CPUS_PER_NODE" + suffix));
  cpus.resize(std::max(0, number_in(variable("SLURM_JOB_NUM_NODES" + suffix))),
              cpus.empty() ? 1 : cpus.back());
  std::istringstream names;
  std::map<std::string, int> widths;
  if (!list.empty()) {
    names = ask_slurm({"scontrol", "show", "hostnames", list});
    widths = cpus_in_a_core(list);
  }
  const int asked = number_in(variable("SLURM_THREADS_PER_CORE" + suffix));
  const int width_here = cpus_in_a_core_here();
  for (const int own : cpus) {
    std::string name;
    names >> name;
    const bool is_hidden = !name.empty() && !widths.contains(name);
    const int width =
        std::clamp(is_hidden ? width_here : widths[name], 1, asked > 0 ? asked : INT32_MAX);
    nodes.push_back({name, std::max(1, own / width), part, is_hidden});
  }
}

/// Slurm sets only the variable of the option that this job has, and leaves the others as they
/// were.
void drop_foreign_memory(const std::string& suffix) {
  std::string job;
  for (const auto& [name, field] : {std::pair("SLURM_MEM_PER_NODE", " MinMemoryNode="),
                                    {"SLURM_MEM_PER_CPU", " MinMemoryCPU="},
                                    {"SLURM_MEM_PER_GPU", " MemPerTres="}}) {
    if (variable(name + suffix).empty()) continue;
    if (job.empty())
      job = ask_slurm({"scontrol", "-o", "show", "job", variable("SLURM_JOB_ID" + suffix)}).str();
    const bool has_it =
        job.find(field) != job.npos && job.find(std::string(field) + "0 ") == job.npos;
    if (!job.empty() && !has_it) ::unsetenv((name + suffix).c_str());
  }
}

bool can_be_told_apart() {
  return std::ranges::count(slurm_allocation(), "", &AllocatedNode::name) == 0;
}

int room_on(const AllocatedNode& node, int threads) { return std::max(1, node.cores / threads); }

}  // namespace

const std::vector<AllocatedNode>& slurm_allocation() {
  static const std::vector<AllocatedNode> kNodes = [] {
    std::vector<AllocatedNode> nodes;
    if (variable("SLURM_JOB_ID").empty()) return nodes;
    for (int part = 0; part < number_in(variable("SLURM_HET_SIZE")); ++part)
      add_part(nodes, part, fmt::format("_HET_GROUP_{}", part));
    if (nodes.empty()) add_part(nodes, 0, "");
    return nodes;
  }();
  return kNodes;
}

bool is_on_allocated_node() {
  return !variable("SLURMD_NODENAME").empty() || variable("SLURM_JOB_NODELIST").empty();
}

void drop_foreign_slurm_settings() {
  if (variable("SLURM_JOB_ID").empty()) return;
  for (const char* name : {"SLURM_EXACT", "SRUN_CPUS_PER_TASK"}) ::unsetenv(name);
  drop_foreign_memory("");
  for (int part = 0; part < number_in(variable("SLURM_HET_SIZE")); ++part)
    drop_foreign_memory(fmt::format("_HET_GROUP_{}", part));
}

int processes_that_fit(int count, int threads) {
  std::vector<int> rooms;
  for (const AllocatedNode& node : slurm_allocation()) rooms.push_back(room_on(node, threads));
  std::ranges::sort(rooms);
  return can_be_told_apart() ? std::reduce(rooms.begin(), rooms.begin() + count) : count * rooms[0];
}

std::string list_of_room(int threads) {
  std::string list;
  bool differs = false;
  for (const AllocatedNode& node : slurm_allocation()) {
    list += fmt::format("{}{}={}", list.empty() ? "" : ",", node.name, room_on(node, threads));
    differs |= node.cores != slurm_allocation()[0].cores;
  }
  return differs && can_be_told_apart() ? list : "";
}

int room_of(const std::string& node) {
  const std::string list = "," + variable(kRoomVariable), key = "," + node + "=";
  const std::size_t at = list.find(key);
  return at == std::string::npos ? 0 : number_in(list.substr(at + key.size()));
}

}  // namespace tessel::launch
