#include "launch/reception.h"

#include <fstream>

#include "node/job_directory.h"

namespace tessel::launch {

namespace fs = std::filesystem;

net::PortRange lasting_port(const Request& request, const std::string& purpose) {
  const std::string host = net::own_host(request.machines.interface);
  const net::PortRange allowed = net::PortRange::parse(request.machines.ports);
  const fs::path file = request.job_directory / (purpose + ".port");
  std::uint16_t port = 0;
  std::ifstream(file) >> port;
  const bool is_allowed = allowed.first == 0 || (allowed.first <= port && port <= allowed.last);
  if (port == 0 || !is_allowed || !net::is_free({host, port})) {
    port = net::free_port(host, allowed);
    write_file_atomically(file, std::to_string(port));
  }
  return {port, port};
}

Reception::Reception(const Request& request) {
  if (request.machines.launcher == Launcher::simulated) return;
  const node::JobDirectory directory(request.job_directory);
  receiver_.emplace(directory.credentials(), net::own_host(request.machines.interface),
                    lasting_port(request, "output"));
  submitter_ = {.address = receiver_->address().text(),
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
