#include "cluster/node/copier.h"

#include <thread>

#include "base/errors.h"
#include "cluster/checkpoint/archive.h"
#include "cluster/checkpoint/folders.h"

namespace tessel::node {
namespace {

namespace bulk = checkpoint::bulk;
using bulk::origin_at;
using checkpoint::Origin;
using Kind = protocol::Fault::Kind;

Kind kind_of(const WorldError& error) {
  if (dynamic_cast<const DiskTrouble*>(&error)) return Kind::disk;
  if (dynamic_cast<const checkpoint::Damaged*>(&error)) return Kind::unreadable;
  return dynamic_cast<const bulk::Unreachable*>(&error) ? Kind::unreachable : Kind::trouble;
}

}  // namespace

class Copier::Shared : public std::enable_shared_from_this<Shared> {
 public:
  Shared(net::Loop& loop, Setting setting, Handlers handlers)
      : setting_(std::move(setting)),
        handlers_(std::move(handlers)),
        own_(setting_.store, setting_.own),
        guarded_(setting_.store, setting_.guarded),
        loop_(&loop) {
    own_.share_disks_with(guarded_);
    guarded_.share_disks_with(own_);
  }

  void begin(Whereabouts whereabouts) {
    whereabouts_ = std::move(whereabouts);
    if (guarded_.name().tiles.empty()) return;
    start_writers(guarded_);
    start_thread([this] {
      guarded_.begin(whereabouts_.from, {sources(), [this] { return wards_copy(); }},
                     HeldCopy::Use::later, [] {});
    });
  }

  void serve(std::shared_ptr<Board> board) {
    board_ = std::move(board);
    staging_.resize(board_->workers());
    start_writers(own_);
    is_restoring = true;
    start_thread([this] {
      own_.begin(whereabouts_.from, {sources(), [this] { return archived_copies(); }},
                 HeldCopy::Use::soon, [this] { archive_reads += archive_reads > 0; });
      archive_reads = 0;
      is_restoring = false;
      board_->post_copy_is_ready();
    });
    std::vector<FileDescriptor> kept = std::exchange(*setting_.idle_links, {});
    const KeepLink keep = [idle = setting_.idle_links](FileDescriptor socket) {
      idle->push_back(std::move(socket));
    };
    for (int lane = 0; lane < board_->lanes(); ++lane) {
      const bool is_kept = lane < std::ssize(kept);
      CopyLinks::Link& link =
          links_.add(is_kept ? std::move(kept[lane]) : bulk::make_socket(), keep);
      start_thread([=, this, &link] {
        links_.use(link, [&] { call_partner(link, is_kept); });
        send_parcels(lane, link);
      });
    }
  }

  void receive(const checkpoint::CopyName& copy, FileDescriptor socket, KeepLink keep) {
    if (copy != guarded_.name()) return;
    start_thread([this, &link = links_.add(std::move(socket), std::move(keep))] {
      while (true) {
        bulk::Delivery delivery;
        links_.await_bytes(link);
        links_.use(link, [&] { delivery = bulk::receive(link.socket(), window_); });
        const auto& [parcel, bytes, owner] = delivery;
        end_wait_for_ward();
        guarded_.add(parcel, bytes, owner);
      }
    });
  }

  void send_to(const protocol::BulkAddress& stand_in) {
    const std::scoped_lock lock(mutex_);
    stand_in_ = stand_in;
  }

  void stop_guarding() { guards_ = false; }

  /// The guarded copy has the last save until the stand-in has another.
  void note_saved(job::Point point) {
    if (guards_) return;
    if (!handed_over_at_) handed_over_at_ = point;
    if (point == handed_over_at_ || std::exchange(is_discarded_, true)) return;
    start_thread([this] { guarded_.discard(); });
  }

  void look_at_copies() {
    if (is_looking_.exchange(true)) return;
    start_thread([this] {
      try {
        lacks_copies = own_.writer().is_removed() || (guards_ && guarded_.writer().is_removed());
        own_.writer().mend();
        guarded_.writer().mend();
        lacks_copies = false;
      } catch (const WorldError&) {
        // The next look tries again, and the next save reports it.
      }
      is_looking_ = false;
    });
  }
  std::atomic<bool> lacks_copies = false;

  void close() {
    {
      std::lock_guard lock(mutex_);
      loop_ = nullptr;
    }
    if (board_) board_->close_lanes();
    own_.close();
    guarded_.close();
    end_wait_for_ward();
    links_.close();
  }

  std::uint64_t scratch_bytes() const { return own_.claimed_bytes() + guarded_.claimed_bytes(); }

  std::atomic<bool> is_restoring = false;
  std::atomic<std::uint64_t> archive_reads = 0;

 private:
  void start_thread(std::function<void()> work) {
    std::thread([this, self = shared_from_this(), work = std::move(work)] {
      try {
        work();
      } catch (const WorldError& error) {
        tell([this, kind = kind_of(error), text = std::string(error.what())] {
          handlers_.on_failure(kind, text);
        });
      }
    }).detach();
  }

  std::vector<Origin> sources() const {
    std::vector<Origin> origins;
    for (const protocol::CopySource& source : whereabouts_.sources)
      origins.push_back(origin_at(source.server, {whereabouts_.from.epoch, source.tiles}));
    return origins;
  }

  std::vector<Origin> archived_copies() {
    const auto& [from, sources, archive, all_tiles, is_archived] = whereabouts_;
    if (archive.empty()) return {};
    ++archive_reads;
    // That is this machine's trouble, and no reason to give the checkpoint up.
    if (is_archived && !checkpoint::find_folder(archive))
      throw WorldError("it does not see the archive " + archive);
    return checkpoint::origins_in(checkpoint::Archive(archive, all_tiles).directory_of(from),
                                  from.epoch);
  }

  /// So the archive is read only once. The ward has its copy by the time it sends a parcel, and if
  /// none is to be had, it is the one that says so.
  std::vector<Origin> wards_copy() {
    awaits_ward_.wait(true);
    const Origin origin = origin_at(setting_.ward, guarded_.name());
    const auto lost = []() -> std::unique_ptr<checkpoint::CopyReader> {
      throw WorldError("the copy of its ward cannot be read");
    };
    return {origin, {origin.tiles, lost}};
  }

  void end_wait_for_ward() {
    if (awaits_ward_.exchange(false)) awaits_ward_.notify_all();
  }

  void call_partner(CopyLinks::Link& link, bool is_kept) {
    if (is_kept && bulk::call_again(link.socket(), setting_.partner, own_.name())) return;
    if (is_kept) links_.replace(link, bulk::make_socket());
    bulk::call(link.socket(), setting_.partner, bulk::Purpose::deliver, own_.name());
  }

  std::optional<protocol::BulkAddress> stand_in() {
    const std::scoped_lock lock(mutex_);
    return stand_in_;
  }

  /// The link to the partner stays open, or that would take its end for a failure.
  void send_parcels_to_stand_in(int lane) {
    CopyLinks::Link& link = links_.add(bulk::make_socket(), [](FileDescriptor) {});
    links_.use(link, [&] {
      bulk::call(link.socket(), stand_in().value(), bulk::Purpose::deliver, own_.name());
    });
    send_parcels(lane, link, /*is_to_stand_in=*/true);
  }

  void send_parcels(int lane, CopyLinks::Link& link, bool is_to_stand_in = false) {
    bulk::Sender sender(link.socket());
    while (const std::optional<int> worker = board_->await_parcel(lane)) {
      if (!is_to_stand_in && stand_in()) return send_parcels_to_stand_in(lane);
      const auto [parcel, shelf, pace] = board_->take_parcel(*worker);
      if (*worker == 0) {
        std::lock_guard lock(mutex_);
        pace_ = pace;
      }
      const std::shared_ptr<const checkpoint::SharedMapping> memory = borrow(*worker, shelf);
      const auto bytes = memory->bytes().subspan(shelf.offset, parcel.bytes);
      own_.add(parcel, bytes, memory);
      const auto lifetime = shelf.slot < 0 ? bulk::Lifetime::until_saved : bulk::Lifetime::call;
      links_.use(link, [&, &parcel = parcel] { sender.send(parcel, bytes, lifetime); });
      Activity::Scope progress(*setting_.store->activity);
    }
  }

  /// A slot of a ring goes back to its worker with the last copy of the result.
  std::shared_ptr<const checkpoint::SharedMapping> borrow(int worker,
                                                          const checkpoint::Shelf& shelf) {
    std::shared_ptr<checkpoint::SharedMapping>& memory = staging_[worker];
    if (!memory || memory->bytes().size() < shelf.memory_bytes) {
      memory = std::make_shared<checkpoint::SharedMapping>(
          board_->descriptor(), board_->staging_offset(worker), shelf.memory_bytes);
    }
    if (shelf.slot < 0) return memory;
    return {memory.get(), [memory, board = board_, worker, slot = shelf.slot](const void*) {
              board->return_slot(worker, slot);
            }};
  }

  void start_writers(HeldCopy& copy) {
    for (std::size_t disk = 0; disk <= setting_.store->other_disks.size(); ++disk) {
      start_thread([this, &copy] {
        while (const std::optional<job::Point> synced = copy.write_until_synced()) {
          note_synced(*synced);
          if (copy.is_first_save()) start_thread([&copy] { copy.fetch_the_rest(); });
        }
      });
    }
  }

  /// The loop is woken once for both copies.
  void note_synced(job::Point point) {
    std::vector<checkpoint::TileRun> copies{own_.name().tiles};
    if (guards_) copies.push_back(guarded_.name().tiles);
    std::erase_if(copies, std::mem_fn(&checkpoint::TileRun::empty));
    std::unique_lock lock(mutex_);
    if (++synced_copies_ < copies.size()) return;
    synced_copies_ = 0;
    const protocol::Pace pace = pace_;
    lock.unlock();
    tell([=, this] {
      for (const checkpoint::TileRun tiles : copies) handlers_.on_synced(tiles, point, pace);
    });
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
  Whereabouts whereabouts_;
  checkpoint::ReceiveWindow window_;
  HeldCopy own_, guarded_;
  std::atomic<bool> awaits_ward_ = true, guards_ = true;
  std::optional<job::Point> handed_over_at_;
  bool is_discarded_ = false;

  std::shared_ptr<Board> board_;
  /// By worker; only its lane uses each.
  std::vector<std::shared_ptr<checkpoint::SharedMapping>> staging_;

  CopyLinks links_;
  std::atomic<bool> is_looking_ = false;
  std::mutex mutex_;
  protocol::Pace pace_;
  std::optional<protocol::BulkAddress> stand_in_;
  std::size_t synced_copies_ = 0;  // Of the save under way.
  net::Loop* loop_;                // Null once closed.
};

Copier::Copier(net::Loop& loop, Setting setting, Handlers handlers)
    : shared_(std::make_shared<Shared>(loop, std::move(setting), std::move(handlers))) {}

Copier::~Copier() { shared_->close(); }

void Copier::begin(Whereabouts whereabouts) { shared_->begin(std::move(whereabouts)); }

void Copier::serve(std::shared_ptr<Board> board) { shared_->serve(std::move(board)); }

void Copier::send_to(const protocol::BulkAddress& stand_in) { shared_->send_to(stand_in); }

void Copier::stop_guarding() { shared_->stop_guarding(); }

void Copier::note_saved(job::Point point) { shared_->note_saved(point); }

bool Copier::is_restoring() const { return shared_->is_restoring; }

std::uint64_t Copier::scratch_bytes() const { return shared_->scratch_bytes(); }

std::uint64_t Copier::archive_reads() const { return shared_->archive_reads; }

void Copier::look_at_copies() { shared_->look_at_copies(); }

bool Copier::lacks_copies() const { return shared_->lacks_copies; }

void Copier::receive(const checkpoint::CopyName& copy, FileDescriptor socket, KeepLink keep) {
  shared_->receive(copy, std::move(socket), std::move(keep));
}

}  // namespace tessel::node
