// Starting workers, for a node and for a local run alike.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/file.h"
#include "cluster/net/loop.h"

namespace tessel::node {

/// What a new worker process is given.
struct WorkerStart {
  int index = 0;                       // Among those started together.
  std::string order;                   // The same for all of them.
  std::vector<FileDescriptor> shared;  // Likewise, such as memory that they share.
  FileDescriptor channel;              // To its starter; see net/frames.h.
  /// For the number of the last printed line that it has passed. This outlasts a crash.
  volatile std::int64_t* last_line = nullptr;
};

struct SpawnedWorker {
  pid_t pid = 0;
  FileDescriptor channel;  // For net::adopt.
};

/// How a worker ended.
struct WorkerEnd {
  enum class Kind {
    done,     // Its main function returned.
    mistake,  // It threw a UserError.
    trouble,  // It threw a WorldError, or ran out of memory.
    killed,   // By a signal from outside.
    bug,      // It crashed, broke an invariant or threw anything else.
  };
  int index = 0;
  pid_t pid = 0;
  Kind kind = Kind::done;
  std::string message;  // What was thrown, or such words as "was killed by SIGKILL".
  std::int64_t last_line = -1;
};

/// A small process with one thread, of which workers are forks. A fork costs a fraction of a
/// millisecond where loading Tessel's libraries costs ten, and forks share those libraries' pages.
///
/// Make it early, on the main thread, before the process grows or starts threads. It and its
/// workers die when that thread does. They ignore SIGINT and SIGHUP: their starter decides.
class Zygote {
 public:
  using Main = std::function<void(WorkerStart)>;
  using OnEnd = std::function<void(const WorkerEnd&)>;

  /// A zygote that dies must be replaced when its starter may have threads, and a fork would
  /// inherit their locks. So if there is a `word`, this program is run again with that as its only
  /// argument, and must then call `become_zygote`.
  explicit Zygote(Main main, const char* word = nullptr);
  /// Kills the workers and waits until they are gone.
  ~Zygote();

  struct Batch {
    int count = 1;
    std::string order;
    std::vector<int> shared;              // At most 200 descriptors.
    std::vector<std::vector<int>> cores;  // For each worker, or empty; see cores.h.
  };

  /// Kills any earlier batch and starts this one. `on_end` is called on the loop for each worker
  /// that ends, perhaps before the last frames on its channel have been read.
  std::vector<SpawnedWorker> start(net::Loop& loop, const Batch& batch, OnEnd on_end);

  /// Kills one worker of that batch, unless it has ended, and starts another in its place. The old
  /// one's end is not reported.
  SpawnedWorker replace(int index, const Batch& batch);
  /// Whether the process that has started the batch is still there.
  bool is_alive() const;

  /// Sends SIGKILL to all workers, frozen ones too. Their ends are not reported. Call this before
  /// the loop is destroyed.
  void kill_workers();
  /// Returns once all workers that were killed are gone. A later batch gets a new zygote.
  void wait_until_gone();

 private:
  void fork_zygote(const char* word);
  SpawnedWorker await_worker();
  void read_end();

  Main main_;
  const char* word_;
  pid_t pid_ = -1;
  int batch_number_ = 0;
  bool ends_closed_ = false;
  FileDescriptor control_, ends_;
  std::vector<pid_t> workers_;  // By index; 0 once ended.
  OnEnd on_end_;
  net::Wait wait_;
};

[[noreturn]] void become_zygote(const Zygote::Main& main);

}  // namespace tessel::node
