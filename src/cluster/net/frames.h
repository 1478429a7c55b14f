// The frames of connection.h, for a process that has no loop and may block.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file.h"

namespace tessel::net {

/// Two connected local sockets.
std::pair<FileDescriptor, FileDescriptor> socket_pair();

/// Copies of `descriptors` go with the frame. Throws a WorldError if the peer is gone.
void write_frame(int socket, std::string_view frame, std::span<const int> descriptors = {});

/// Nothing if the peer is gone. Descriptors that came with the frame are added to `descriptors`.
std::optional<std::string> read_frame(int socket,
                                      std::vector<FileDescriptor>* descriptors = nullptr);

/// Waits up to `milliseconds` for `read_frame` to have something to say.
bool readable(int socket, int milliseconds = 0);

}  // namespace tessel::net
