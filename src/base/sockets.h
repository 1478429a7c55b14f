// The plumbing of TCP sockets.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "base/address.h"
#include "base/file.h"

namespace tessel::net {

sockaddr_in socket_address(const Address& address);

/// A TCP socket that does not block. Throws a WorldError.
FileDescriptor tcp_socket();

/// A socket that listens on some port of the range. Throws a WorldError if none is free.
FileDescriptor listen_on(const std::string& host, PortRange ports);

/// Keeps some port of the range open until this process calls `listen_on` for just that port, so
/// that it can first be written down. Nothing if none is free.
std::optional<std::uint16_t> reserve_port(const std::string& host, PortRange ports);

std::uint16_t port_of(const FileDescriptor& socket);

/// Sends small frames at once, and notices in the end if the peer's machine has vanished.
void tune(const FileDescriptor& socket);

/// Also breaks the connection if what was sent goes unacknowledged for ten seconds. Otherwise TCP
/// waits ever longer between attempts, and a link would stay dead for minutes after it was mended.
/// Until then it retries at an even pace. If the waits doubled, five lost packets in a row would
/// silence a machine for long enough to be given up.
void tune_for_control(const FileDescriptor& socket);

}  // namespace tessel::net
