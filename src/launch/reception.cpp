#include "launch/reception.h"

#include <fstream>

#include "node/job_directory.h"

namespace tessel::launch {

namespace fs = std::filesystem;

Reception::Reception(const Request& request, bool attaching) {
  const Machines& machines = request.machines;
  if (machines.launcher == Launcher::simulated) return;

  const node::JobDirectory directory(request.job_directory);
  const std::string host = net::own_host(machines.interface);
  const fs::path port_file = request.job_directory / "output.port";
  std::uint16_t port = 0;
  if (attaching && std::ifstream(port_file) >> port) {
    try {
      receiver_.emplace(directory.credentials(), host, net::PortRange{port, port});
    } catch (const WorldError&) {
      // It is taken. If the job needs it, the job will say so.
    }
  } else {
    const net::PortRange allowed = net::PortRange::parse(machines.ports);
    port = net::free_port(host, allowed);
    receiver_.emplace(directory.credentials(), host, net::PortRange{port, port});
    write_file_atomically(port_file, std::to_string(port), Durability::cached);
  }
  submitter_ = {.address = net::Address{host, port}.text(),
                .sign = request.job.output_directory + "/.tessel-" + directory.job_name()};
  std::error_code ignored;  // A program that writes nothing needs no directory to write in.
  fs::create_directories(request.job.output_directory, ignored);
  std::ofstream{submitter_.sign};
}

Reception::~Reception() {
  std::error_code ignored;
  if (!submitter_.sign.empty()) fs::remove(submitter_.sign, ignored);
}

}  // namespace tessel::launch
