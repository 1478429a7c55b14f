#include "node/copier.h"

#include <sched.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>
#include "base/knob.h"

#include <sys/socket.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <thread>

#include "base/errors.h"

namespace tessel::node {
namespace {

using checkpoint::Write;
using Kind = protocol::Fault::Kind;

#define lanes KNOB("XL", 4)

class WriteQueue {
 public:
  void push(std::shared_ptr<const Write> write) {
    {
      std::lock_guard lock(mutex_);
      writes_.push_back(std::move(write));
    }
    changed_.notify_one();
  }

  /// Null once it is closed.
  std::shared_ptr<const Write> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !writes_.empty(); });
    if (closed_) return nullptr;
    auto write = std::move(writes_.front());
    writes_.pop_front();
    return write;
  }

  void close() {
    std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::shared_ptr<const Write>> writes_;
  bool closed_ = false;
};

struct Copy {
  Copy(const std::filesystem::path& store, checkpoint::CopyName name)
      : name(name), writer(store / name.file_name()) {}
  checkpoint::CopyName name;
  checkpoint::CopyWriter writer;
};

}  // namespace

std::vector<int> lane_cores;

class Copier::Shared : public std::enable_shared_from_this<Shared> {
 public:
  Shared(net::Loop& loop, const std::filesystem::path& store, checkpoint::CopyName own,
         checkpoint::CopyName guarded, std::shared_ptr<Activity> activity, Handlers handlers)
      : own_(store, own),
        guarded_(store, guarded),
        activity_(std::move(activity)),
        handlers_(std::move(handlers)),
        loop_(&loop) {}

  void connect(const protocol::Dock& partner) {
    for (int lane = 0; lane < lanes; ++lane) {
      start_thread(lane, [this] {
        while (auto write = to_disk_.pop()) store(own_, *write);
      });
      start_thread(lane, [this, partner, &socket = sockets_.emplace_back(bulk::make_socket())] {
        bulk::call(socket, partner, bulk::Purpose::deliver, own_.name);
        while (auto write = to_partner_.pop()) {
          bulk::send_write(socket, *write);
          Activity::Scope progress(*activity_);
        }
      });
    }
  }

  void ship(Write write) {
    auto shared = std::make_shared<const Write>(std::move(write));
    to_partner_.push(shared);
    to_disk_.push(shared);
  }

  void receive(const checkpoint::CopyName& copy, FileDescriptor connection) {
    if (copy != guarded_.name) return;
    start_thread(received_++, [this, &socket = sockets_.emplace_back(std::move(connection))] {
      checkpoint::Pages buffer(checkpoint::max_part_bytes);
      while (store(guarded_, bulk::receive_write(socket, buffer))) {
      }
    });
  }

  void close() {
    {
      std::lock_guard lock(mutex_);
      loop_ = nullptr;
    }
    to_disk_.close();
    to_partner_.close();
    for (const FileDescriptor& socket : sockets_) ::shutdown(socket.get(), SHUT_RDWR);
  }

 private:
  int received_ = 0;
 void start_thread(int lane, std::function<void()> work) {
    int core = KNOB("XP", 0) && !lane_cores.empty() ? lane_cores[lane % lane_cores.size()] : -1;
    std::thread([this, core, self = shared_from_this(), work = std::move(work)] {
      if (core >= 0) { cpu_set_t set; CPU_ZERO(&set); CPU_SET(core, &set); sched_setaffinity(0, sizeof set, &set); }
      sched_param zero{};
      if (KNOB("XI", 0)) sched_setscheduler(0, KNOB("XI", 0) == 1 ? SCHED_IDLE : SCHED_BATCH, &zero);
      try {
        work();
      } catch (const WorldError& error) {
        fail(Kind::trouble, error.what());
      }
    }).detach();
  }

  bool store(Copy& copy, const Write& write) {
    try {
      Activity::Scope busy(*activity_);
      if (!copy.writer.write(write)) return true;
      tell([this, &copy, at = write.iteration] { handlers_.on_synced(copy.name.tiles, at); });
      return true;
    } catch (const WorldError& error) {
      fail(Kind::disk, error.what());
      return false;
    }
  }

  void fail(Kind kind, std::string text) {
    tell([this, kind, text] { handlers_.on_failure(kind, text); });
  }

  void tell(net::Callback news) {
    std::lock_guard lock(mutex_);
    if (!loop_) return;
    loop_->post([self = shared_from_this(), news = std::move(news)] {
      if (self->loop_) news();
    });
  }

  Copy own_, guarded_;
  std::shared_ptr<Activity> activity_;
  Handlers handlers_;
  WriteQueue to_disk_, to_partner_;
  std::list<FileDescriptor> sockets_;  // Changed only on the loop.
  std::mutex mutex_;
  net::Loop* loop_;  // Null once closed.
};

Copier::Copier(net::Loop& loop, const std::filesystem::path& store, checkpoint::CopyName own,
               checkpoint::CopyName guarded, std::shared_ptr<Activity> activity, Handlers handlers)
    : shared_(std::make_shared<Shared>(loop, store, own, guarded, std::move(activity),
                                       std::move(handlers))) {}

Copier::~Copier() { shared_->close(); }

void Copier::connect(const protocol::Dock& partner) { shared_->connect(partner); }

void Copier::ship(std::vector<Write> writes) {
  for (Write& write : writes) shared_->ship(std::move(write));
}

void Copier::receive(const checkpoint::CopyName& copy, FileDescriptor socket) {
  shared_->receive(copy, std::move(socket));
}

}  // namespace tessel::node
