#include "launch/reception.h"

#include <fstream>

#include "node/job_directory.h"

namespace tessel::launch {

namespace fs = std::filesystem;

namespace {

/// The first of a range if possible, since nodes leave those alone.
std::uint16_t new_port(const std::string& host, net::PortRange allowed) {
  for (std::uint16_t port = allowed.first; port < ports_for_nodes(allowed).first; ++port) {
    if (net::is_free({host, port})) return port;
  }
  return net::free_port(host, allowed);
}

}  // namespace

net::PortRange ports_for_nodes(net::PortRange allowed) {
  constexpr int kept = 2, too_few = 8;
  if (allowed.last - allowed.first >= too_few) allowed.first += kept;
  return allowed;
}

net::PortRange lasting_port(const Request& request, const std::string& purpose) {
  const std::string host = net::own_host(request.machines.interface);
  const net::PortRange allowed = net::PortRange::parse(request.machines.ports);
  const fs::path file = request.job_directory / (purpose + ".port");
  std::uint16_t port = 0;
  std::ifstream(file) >> port;
  const bool is_allowed = allowed.first == 0 || (allowed.first <= port && port <= allowed.last);
  if (port == 0 || !is_allowed || !net::is_free({host, port})) {
    port = new_port(host, allowed);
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
