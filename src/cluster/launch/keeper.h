#pragma once

#include "base/file.h"
#include "cluster/launch/events.h"

namespace tessel::launch {

/// Forks the keeper of a job on several machines: the process that starts its nodes, hands them the
/// job, and writes its log and events. It has no terminal, so killing or hanging up on `tessel run`
/// only detaches. The job does not need it either, and keeps its lines for the next one. But nobody
/// could find a job without a name, so the keeper ends that once the returned socket is closed.
///
/// The keeper takes over `lock`. Returns, once it has written state.json, a socket that is closed
/// when it has gone.
///
/// `earlier` is the description that the request has replaced. It is put back if the job turns out
/// to be running by that.
FileDescriptor start_keeper(const Request& request, const std::optional<Json>& earlier,
                            FileDescriptor lock);

}  // namespace tessel::launch
