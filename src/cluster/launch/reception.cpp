#include "cluster/launch/reception.h"

#include <algorithm>
#include <sstream>

#include "base/encoding.h"
#include "base/files/audience.h"
#include "base/files/publishing/stage.h"
#include "base/files/publishing/temporary.h"
#include "base/sockets.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/submitter/sample.h"

namespace tessel::launch {

namespace {

/// The first of a range if possible, since nodes leave those alone.
std::uint16_t new_port(const std::string& host, net::PortRange allowed) {
  for (std::uint16_t port = allowed.first; port < ports_for_nodes(allowed).first; ++port) {
    if (net::reserve_port(host, {port, port})) return port;
  }
  // While no keeper has it, the kernel must not give it to an outgoing connection.
  constexpr net::PortRange kBelowEphemeral{10000, 32000};
  if (allowed.first == 0) allowed = kBelowEphemeral;
  if (const auto port = net::reserve_port(host, allowed)) return *port;
  return net::port_of(net::listen_on(host, allowed));  // That says that none is free.
}

/// Every other port from `first`, since the next may be for another purpose.
std::vector<std::uint16_t> ports_from(int first, net::PortRange allowed) {
  constexpr int kCount = 4;
  const int last = std::min<int>(first + 2 * (kCount - 1), allowed.first ? allowed.last : 65535);
  std::vector<std::uint16_t> ports;
  for (int port = first; port <= last; port += 2) ports.push_back(port);
  return ports;
}

}  // namespace

net::PortRange ports_for_nodes(net::PortRange allowed) {
  constexpr int kKept = 2, kTooFew = 8;
  if (allowed.last - allowed.first >= kTooFew) allowed.first += kKept;
  return allowed;
}

std::vector<std::uint16_t> lasting_ports(const Request& request, const std::string& purpose) {
  const std::string host = net::own_host(request.machines.interface);
  const net::PortRange allowed = net::PortRange::parse(request.machines.ports);
  const std::string file = purpose + ".port";
  std::uint16_t port = 0;
  std::istringstream(request.job_folder->read(file).value_or("")) >> port;
  const bool is_allowed = allowed.first == 0 || (allowed.first <= port && port <= allowed.last);
  if (port != 0 && is_allowed) {
    std::vector<std::uint16_t> ports = ports_from(port, allowed);
    const auto free = std::ranges::find_if(ports, [&](auto each) {
      return net::reserve_port(host, {each, each}).has_value();
    });
    if (free != ports.end()) {
      std::rotate(ports.begin(), free, ports.end());
      return ports;
    }
  }
  port = new_port(host, allowed);
  request.job_folder->replace(file, std::to_string(port));
  return ports_from(port, allowed);
}

Reception::Reception(const Request& request)
    : request_(request),
      places_(request.job_folder),
      name_(node::JobDirectory(request.job_folder).job_name()),
      signs_(name_) {
  if (request.machines.launcher == Launcher::simulated) return;
  const std::string host = net::own_host(request.machines.interface);
  const std::vector<std::uint16_t> ports = lasting_ports(request, "output");
  for (std::uint16_t port : ports) submitter_.addresses.push_back(net::Address{host, port}.text());
  submitter_.inputs = encoding::encode(node::InputSample::of(request.job));

  // A program that writes nothing needs no directory to write in, so this may fail.
  files::make_output_folder(request.job.output_directory);
  for (const std::string& place : request.output_places) places_.add(place);
  places_.add(request.job.output_directory);
  for (const std::string& place : places_.all({})) signs_.sign(place);
  signs_.sign(request.job_folder->path());
  files::Temporary::mark_all(name_);  // Whoever takes over must be able to remove its drafts.
  receiver_.emplace(request.job, node::JobDirectory(request.job_folder), host,
                    net::PortRange{ports.front(), ports.front()});
}

void Reception::leave() {
  receiver_.reset();
  if (std::exchange(leaves_signs_, true)) return;
  signs_.unsign(request_.job_folder->path());
  for (const std::string& place : places_.all({})) signs_.unsign(place);
}

void Reception::close() {
  leave();
  is_closed_ = true;
  remove_signs_and_drafts(request_.job_folder, name_, places_.all(request_.job));
}

void remove_signs_and_drafts(const node::JobFolder& folder, const std::string& job,
                             std::set<std::string> places) {
  files::Signs(job).unsign(folder->path());
  places.merge(node::OutputPlaces(folder).all({}));
  for (const std::string& place : places) {
    files::Signs(job).unsign(place);
    files::Temporary::remove_marked(place, job);
    files::remove_staged_drafts(place, job, job);
  }
}

}  // namespace tessel::launch
