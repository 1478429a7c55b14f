#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

namespace tessel::launch {

/// What `work` returns in a child process, which has no standard streams. Nothing if it throws,
/// dies or takes too long. It is then left to itself, since a process that waits for a disk cannot
/// be ended.
std::optional<std::string> answer_of_child(const std::function<std::string()>& work,
                                           std::chrono::seconds patience);

/// The machines may be well while the job's directory hangs, and must still be asked and told.
/// So this does a `write` there in a child, and throws a WorldError if that fails or takes long.
void write_in_time(const std::string& directory, const std::function<void()>& write);

}  // namespace tessel::launch
