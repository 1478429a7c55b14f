#include "cluster/node/copier.h"

#include <sys/socket.h>

#include <list>
#include <thread>

#include "base/errors.h"
#include "cluster/checkpoint/planner.h"
#include "cluster/checkpoint/reclaim.h"
#include "cluster/checkpoint/write_queue.h"

namespace tessel::node {
namespace {

namespace bulk = checkpoint::bulk;
using checkpoint::Write;
using Kind = protocol::Fault::Kind;

struct Copy {
  Copy(const Copier::Setting& setting, checkpoint::CopyName name,
       std::function<void(std::int64_t)> reclaim)
      : name(name), writer(setting.store / name.file_name(), setting.other_disks, reclaim) {}
  checkpoint::CopyName name;
  checkpoint::WriteQueue queue;
  checkpoint::CopyWriter writer;
};

}  // namespace

class Copier::Shared : public std::enable_shared_from_this<Shared> {
 public:
  Shared(net::Loop& loop, Setting setting, Handlers handlers)
      : setting_(std::move(setting)),
        handlers_(std::move(handlers)),
        own_(setting_, setting_.own, std::bind_front(&Shared::reclaim, this)),
        guarded_(setting_, setting_.guarded, std::bind_front(&Shared::reclaim, this)),
        loop_(&loop) {}

  void begin(const checkpoint::CheckpointId& from) {
    from_ = from;
    if (!guarded_.name.tiles.empty()) start_writers(guarded_);
  }

  void serve(std::shared_ptr<Board> board, const protocol::DockAddress& partner) {
    board_ = std::move(board);
    planner_.emplace(own_.name, board_->workers());
    staging_.resize(board_->workers());
    start_writers(own_);
    for (int lane = 0; lane < board_->lanes(); ++lane) {
      start_thread([=, this, &socket = sockets_.emplace_back(bulk::make_socket())] {
        bulk::call(socket, partner, bulk::Purpose::deliver, own_.name);
        send_parcels(lane, socket);
      });
    }
  }

  void receive(const checkpoint::CopyName& copy, FileDescriptor connection) {
    if (copy != guarded_.name) return;
    start_thread([this, &socket = sockets_.emplace_back(std::move(connection))] {
      while (true) guarded_.queue.push(bulk::receive_write(socket, window_));
    });
  }

  void look_at_copies() {
    if (is_looking_.exchange(true)) return;
    start_thread([this] {
      try {
        lacks_copies = own_.writer.is_removed() || guarded_.writer.is_removed();
        own_.writer.mend();
        guarded_.writer.mend();
        lacks_copies = false;
      } catch (const WorldError&) {
        // The next look tries again, and the next save reports it.
      }
      is_looking_ = false;
    });
  }
  std::atomic<bool> lacks_copies = false;

  void close() {
    own_.writer.retire();
    guarded_.writer.retire();
    {
      std::lock_guard lock(mutex_);
      loop_ = nullptr;
    }
    if (board_) board_->close_lanes();
    own_.queue.close();
    guarded_.queue.close();
    for (const FileDescriptor& socket : sockets_) ::shutdown(socket.get(), SHUT_RDWR);
  }

 private:
  void start_thread(std::function<void()> work, Kind failure = Kind::trouble) {
    std::thread([this, self = shared_from_this(), work = std::move(work), failure] {
      try {
        work();
      } catch (const WorldError& error) {
        const Kind kind =
            dynamic_cast<const bulk::Unreachable*>(&error) ? Kind::unreachable : failure;
        tell([this, kind, text = std::string(error.what())] { handlers_.on_failure(kind, text); });
      }
    }).detach();
  }

  void send_parcels(int lane, const FileDescriptor& socket) {
    bulk::Sender sender(socket);
    while (const std::optional<int> worker = board_->await_parcel(lane)) {
      const std::vector<Write> writes = plan(*worker, board_->take_parcel(*worker));
      for (const Write& write : writes) own_.queue.push(write);
      for (const Write& write : writes) {
        sender.send(write);
        Activity::Scope progress(*setting_.activity);
      }
    }
  }

  std::vector<Write> plan(int worker, const Staged& staged) {
    std::shared_ptr<checkpoint::SharedMapping>& memory = staging_[worker];
    if (!memory || memory->bytes().size() < staged.parcel.bytes) {
      memory = std::make_shared<checkpoint::SharedMapping>(
          board_->descriptor(), Board::staging_offset(worker), staged.parcel.bytes);
    }
    std::lock_guard lock(planning_);
    if (worker == 0) pace_ = staged.pace;
    return planner_->add(staged.parcel, memory->bytes(), memory);
  }

  void start_writers(Copy& copy) {
    for (std::size_t disk = 0; disk <= setting_.other_disks.size(); ++disk)
      start_thread([this, &copy] { store(copy); }, Kind::disk);
  }

  void store(Copy& copy) {
    while (true) {
      const std::vector<Write> run = copy.queue.pop();
      if (run.empty()) return;
      Activity::Scope busy(*setting_.activity);
      for (const Write& write : run) setting_.activity->bytes += write.bytes.size();
      if (!copy.writer.write(run)) continue;
      std::lock_guard lock(planning_);
      tell([this, &copy, at = run.front().iteration, pace = pace_] {
        handlers_.on_synced(copy.name.tiles, at, pace);
      });
    }
  }

  /// No worker passes the iteration that it began from until that has been saved again.
  void reclaim(std::int64_t writing) {
    checkpoint::reclaim(setting_.store, setting_.other_disks, setting_.own.epoch,
                        writing > from_.iteration ? checkpoint::CheckpointId() : from_);
  }

  void tell(net::Callback news) {
    std::lock_guard lock(mutex_);
    if (!loop_) return;
    loop_->post([self = shared_from_this(), news = std::move(news)] {
      if (self->loop_) news();
    });
  }

  const Setting setting_;
  const Handlers handlers_;
  checkpoint::CheckpointId from_;
  checkpoint::ReceiveWindow window_;
  Copy own_, guarded_;

  std::shared_ptr<Board> board_;
  std::vector<std::shared_ptr<checkpoint::SharedMapping>>
      staging_;  // By worker; only its lane uses each.
  std::mutex planning_;
  std::optional<checkpoint::Planner> planner_;
  protocol::Pace pace_;

  std::list<FileDescriptor> sockets_;  // Changed only on the loop.
  std::atomic<bool> is_looking_ = false;
  std::mutex mutex_;
  net::Loop* loop_;  // Null once closed.
};

Copier::Copier(net::Loop& loop, Setting setting, Handlers handlers)
    : shared_(std::make_shared<Shared>(loop, std::move(setting), std::move(handlers))) {}

Copier::~Copier() { shared_->close(); }

void Copier::begin(const checkpoint::CheckpointId& from) { shared_->begin(from); }

void Copier::serve(std::shared_ptr<Board> board, const protocol::DockAddress& partner) {
  shared_->serve(std::move(board), partner);
}

void Copier::look_at_copies() { shared_->look_at_copies(); }

bool Copier::lacks_copies() const { return shared_->lacks_copies; }

void Copier::receive(const checkpoint::CopyName& copy, FileDescriptor socket) {
  shared_->receive(copy, std::move(socket));
}

}  // namespace tessel::node
