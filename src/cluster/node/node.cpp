#include "cluster/node/node.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <random>
#include <thread>

#include "base/encoding.h"
#include "base/hash.h"
#include "base/kept_build.h"
#include "base/process.h"
#include "base/version.h"
#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/medium.h"
#include "cluster/checkpoint/stripes.h"
#include "cluster/node/beacons.h"
#include "cluster/node/bulk_server.h"
#include "cluster/node/crew.h"
#include "cluster/node/disk.h"
#include "cluster/node/litter.h"
#include "cluster/node/mesh.h"
#include "cluster/node/move_watch.h"
#include "cluster/node/original.h"
#include "cluster/node/workers/worker.h"
#include "cluster/protocol/machine.h"
#include "cluster/protocol/timing.h"
#include "comm/transport/ucx.h"
#include "runtime/memory_limit.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;

std::int64_t now_ns() { return net::Clock::now().time_since_epoch() / 1ns; }

/// What the user must be told about this scratch directory, if it can be used at all.
std::string judge_scratch(const NodeOptions& options) {
  std::vector all = options.more_scratch;
  all.push_back(options.scratch);
  std::string caveat;
  for (const std::filesystem::path& scratch : all) {
    const checkpoint::Medium medium = checkpoint::medium_of(scratch);
    if (medium == checkpoint::Medium::file_server && !options.simulated) {
      throw UserError(fmt::format(
          "the scratch directory {} is on a file server, so two copies there would be lost "
          "together; give --scratch a directory on this machine's own disk. If it has none, use "
          "--scratch /dev/shm --allow-memory-scratch, with --archive on the file server",
          scratch.string()));
    }
    if (medium == checkpoint::Medium::memory && !options.allow_memory_scratch) {
      throw UserError(fmt::format(
          "the scratch directory {} is only memory, so a power cut would lose its checkpoints; "
          "give --scratch a directory on a disk, or accept that with --allow-memory-scratch",
          scratch.string()));
    }
    if (medium == checkpoint::Medium::memory)
      caveat =
          "some machines keep their checkpoints only in memory, so a power cut would lose them";
    if (medium == checkpoint::Medium::unknown && caveat.empty()) {
      caveat =
          "some machines cannot see what lies under their scratch, as in a container; if it is "
          "memory or a file server, one failure could lose their checkpoints";
    }
  }
  return caveat;
}

std::vector<OwnFolder> occupy_stores(const NodeOptions& options, const JobDirectory& directory) {
  const std::string& job_name = directory.job_name();
  std::vector<OwnFolder> locks;
  locks.push_back(
      checkpoint::Store::occupy(checkpoint::Store::directory_of(options.scratch, job_name)));
  for (const std::filesystem::path& store : other_stores(options, job_name))
    locks.push_back(checkpoint::Store::occupy(store));
  if (directory.is_lost()) throw KeysReplaced();  // That may have taken a while.
  return locks;
}

std::string own_host(const NodeOptions& options, const JobDirectory& directory) {
  if (!options.interface.empty() || !is_loopback(net::own_host("")))
    return net::own_host(options.interface);
  // The client's is the latest, and the nodes' may be left from an earlier run.
  std::vector<protocol::Peer> peers = directory.addresses(1);
  if (peers.size() > 1) peers.pop_back();
  if (peers.empty()) peers = directory.addresses(SIZE_MAX);  // A power cut has emptied them.
  if (!std::ranges::all_of(peers, is_loopback))
    await_network(options.patience, [] { return false; });
  return net::own_host(options.interface);
}

constexpr char kStopFile[] = "stop";

/// These two do without a disk that fails: the other machines have the same note.
std::optional<protocol::UnheardStop> stop_in(const OwnFolder& store) try {
  return encoding::decode<protocol::UnheardStop>(store.read(kStopFile).value_or(""));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void keep_stop(const OwnFolder& store, const protocol::UnheardStop& stop) try {
  store.replace(kStopFile, encoding::encode(stop));
} catch (const std::runtime_error&) {
}

bool is_in_place(const OwnFolder& store) try {
  return store.is_at_its_path();
} catch (const WorldError&) {
  return false;
}

/// A thread that waits for a hung disk must not keep a node that has left for ever.
void exit_soon(ExitStatus status) {
  std::thread([status] {
    std::this_thread::sleep_for(30s);
    ::_exit(static_cast<int>(status));
  }).detach();
}

/// Joins the protocol to real sockets, disks and workers.
class Node {
 public:
  Node(const NodeOptions& options, Zygote& zygote)
      : options_(options),
        directory_(open_job_folder(options.job_directory), options.restarts),
        locks_(occupy_stores(options, directory_)),
        caveat_(judge_scratch(options)),
        store_(store_path()),
        host_(own_host(options, directory_)),
        mesh_(loop_, directory_, host_, options.ports,
              {.on_message = [this](auto& from, auto message) { hear(from, std::move(message)); },
               .on_lost =
                   [this](auto& peer) {
                     machine_.lost(peer);
                     leave_if_ended();
                   },
               .on_restart = [this](int restarts) { follow_restart(restarts); }},
              unique_suffix(), Mesh::Role::node),
        disk_(loop_, store_, copies_),
        bulk_server_(loop_, host_, options.ports, store_.directory(),
                     std::bind_front(&Crew::take_delivery, &crew_)),
        crew_(loop_, zygote,
              {options, directory_.job_name(), options.name, store_.directory(), activity_,
               directory_.closings(), directory_.credentials().key},
              copies_),
        networks_(open_faster_servers()),
        machine_({mesh_, disk_, crew_}, profile(), store_.hard_state(), stop_in(locks_.front()),
                 std::random_device()(), options.patience.count()),
        mark_reader_(loop_),
        noter_(loop_) {
    checkpoint::turn_links_to(other_stores(options, directory_.job_name()), store_.directory());
    disk_.open_earlier_copies();
    crew_.report_to(machine_.member());
    for (const OwnFolder& store : locks_) {
      if (sees_job_) require_no_original(*directory_.folder(), store.read("job").value_or(""));
      note_unfinished(store);
      remove_earlier_stores(store, directory_);
      if (sees_job_) note_job_directory(store, options.job_directory);
    }
  }

  ExitStatus run() {
    waits_.push_back(loop_.on_signal(SIGTERM, [this] { machine_.give_notice(); }));
    waits_.push_back(loop_.on_signal(SIGINT, [this] { leave(ExitStatus::try_later); }));
    waits_.push_back(loop_.on_signal(SIGUSR1, [this] { machine_.stop_job(); }));
    waits_.push_back(loop_.in_step(protocol::kTickLength, [this] { tick(); }));
    // A server makes one file at a time in a folder. Others need this one only if the coordinator
    // and the client are lost.
    has_published_ = !mesh_.is_of_a_large_job();
    if (has_published_) directory_.publish(address_name(), mesh_.self());
    // This machine may not share the submitter's home.
    build_.emplace(directory_.keys_name(), sees_job_ ? options_.job_directory : "");
    tick();
    loop_.run();
    crew_.close();
    crew_.dismiss();
    if (beats_) directory_.stop_beating();
    if (has_published_) directory_.withdraw(address_name(), mesh_.self());
    mesh_.withdraw_as_usher();
    if (has_advertised_) directory_.withdraw(JobDirectory::kCoordinatorName, mesh_.self());
    const auto& outcome = machine_.ended();
    const auto& job = machine_.member().job();
    if (job && (outcome || status_ == ExitStatus::done)) crew_.disband(*job);
    const bool is_spent = outcome && outcome->status == ExitStatus::done && outcome->heard &&
                          !outcome->summary.needs_checkpoint();
    if (is_spent) std::ranges::for_each(locks_, note_finished);
    const bool is_over = is_spent || (sees_job_ && is_removed(*directory_.folder()));
    if (is_over) copies_->open.let_go([](checkpoint::Epoch) { return true; });
    if (options_.tidy && is_over && (is_spent || move_watch_.rules_out_a_move())) {
      std::error_code ignored;
      std::filesystem::remove_all(store_.directory(), ignored);
    }
    if (status_ == ExitStatus::done &&
        std::max(directory_.restarts_now(), unwritten_restarts_) > directory_.restarts())
      throw KeysReplaced(unwritten_restarts_);
    exit_soon(*status_);
    for (const int number : {SIGTERM, SIGUSR1}) net::ignore_for_good(number);
    if (const auto stop = machine_.unheard_stop()) keep_stop(locks_.front(), *stop);
    if (!is_over) disk_.mend_before_leaving();
    build_->leave(is_spent ? BuildHold::Job::is_over : BuildHold::Job::may_resume);
    return *status_;
  }

 private:
  std::filesystem::path store_path() const {
    return checkpoint::Store::directory_of(options_.scratch, directory_.job_name());
  }

  std::string address_name() const {
    std::string name = options_.name;
    std::ranges::replace(name, '/', '-');
    return fmt::format("{}.{:04x}", name, hash_text(options_.scratch.string()) & 0xffff);
  }

  protocol::NodeProfile profile() const {
    return {
        .peer = mesh_.self(),
        .name = options_.name,
        .scratch = options_.scratch,
        .domain = options_.domain,
        .kernel = options_.simulated ? mesh_.self() : read_file("/proc/sys/kernel/random/boot_id"),
        .pid = ::getpid(),
        .slots = options_.slots,
        .room = options_.room,
        .server = bulk_server_.contact(),
        .caveat = caveat_,
        .shares_directory = sees_job_,
        .networks = networks_};
  }

  std::vector<protocol::NetworkOffer> open_faster_servers() {
    std::vector<protocol::NetworkOffer> offers;
    if (!options_.interface.empty()) return offers;
    for (const auto& [link, beacon] : links_to_beacons(directory_, net::links_faster_than(host_))) {
      const BulkServer& server =
          faster_servers_.emplace_back(loop_, link.host, options_.ports, store_.directory(),
                                       std::bind_front(&Crew::take_delivery, &crew_));
      offers.push_back({beacon, link.name, net::speed_of(link), server.contact()});
    }
    return offers;
  }

  void hear(const protocol::Peer& from, protocol::Message message) {
    if (status_) return;
    if (std::holds_alternative<protocol::StatusRequest>(message)) return tell_status(from);
    if (std::holds_alternative<protocol::StoreRequest>(message)) return list_store(from);
    if (const auto* ping = std::get_if<protocol::Ping>(&message);
        ping && ping->answer && ping->sent_ns) {
      const protocol::RoundTrip trip{now_ns() - ping->sent_ns};
      mesh_.send(from, trip);
      message = trip;
    }
    if (const auto* trip = std::get_if<protocol::RoundTrip>(&message))
      return crew_.note_round_trip(from, std::chrono::nanoseconds(trip->took_ns));
    machine_.receive(from, std::move(message));
    leave_if_ended();
  }

  /// Whoever runs the job again must not take a node of the last run for a live one. So it looks at
  /// the directory first, unless that hangs.
  void tell_status(const protocol::Peer& asker) {
    const auto answer = [this, asker] {
      look_at_clock();
      if (askers_.erase(asker) > 0 && !status_) machine_.receive(asker, protocol::StatusRequest{});
    };
    askers_[asker] = loop_.after(1s, answer);
    heed_directory(answer);
  }

  /// From the disk, as anybody else would read it, and on a thread that the job never waits for.
  void list_store(const protocol::Peer& asker) {
    if (!lister_) lister_.emplace(loop_);
    lister_->run([this, asker, path = store_.directory(),
                  server = bulk_server_.contact()]() -> net::Callback {
      protocol::StoreListing listing{server};
      try {
        const checkpoint::Store store(path);
        listing = {server, store.hard_state().record, store.holdings()};
      } catch (const std::runtime_error&) {
        // Every tile has another copy.
      }
      return [this, asker, listing] { mesh_.send(asker, listing); };
    });
  }

  void follow_restart(int restarts) {
    try {
      if (directory_.restarts_now() < restarts) directory_.set_restarts(restarts);
    } catch (const WorldError&) {
      unwritten_restarts_ = restarts;
    }
    leave(ExitStatus::done);
  }

  void time_round_trips() {
    const std::set<protocol::Peer> peers = crew_.next_to_time();
    if (peers.empty()) return;
    pings_ = loop_.after(delay_of_pings(std::chrono::system_clock::now()), [this, peers] {
      if (status_) return;
      for (const protocol::Peer& peer : peers)
        mesh_.send(peer, protocol::Ping{.sent_ns = now_ns()});
    });
  }

  void look_at_clock() {
    const net::Clock::time_point now = net::Clock::now();
    if (now - std::exchange(last_awake_, now) >= protocol::ticks::sleep * protocol::kTickLength)
      machine_.note_sleep();
  }

  void tick() {
    if (status_) return;
    look_at_clock();
    crew_.tick();
    time_round_trips();
    machine_.tick();
    leave_if_ended();
    if (const auto trouble = build_->new_trouble()) machine_.add_caveat(*trouble);
    note_unheard();
    advertise();
    if (!begins_a_second() || std::exchange(reading_mark_, true)) return;
    const bool leads = machine_.leads(), led = std::exchange(beats_, leads);
    mark_reader_.run([this, leads, led]() -> net::Callback {
      if (leads && !directory_.is_lost()) directory_.beat();
      if (led && !leads) directory_.stop_beating();
      return nullptr;
    });
    measure_room();
    const net::Callback then = [this] {
      reading_mark_ = false;
      if (!status_) disk_.mend();
    };
    const bool looks = is_its_turn_to_look();
    hold_stores(looks);
    if (looks && !std::exchange(has_published_, true))
      mark_reader_.run([this]() -> net::Callback {
        if (!directory_.is_lost()) directory_.publish(address_name(), mesh_.self());
        return nullptr;
      });
    if (looks) return heed_directory(then);
    mark_reader_.run([then] { return then; });
  }

  /// After the first, its seconds begin with the clock's. See `Loop::in_step`.
  bool begins_a_second() {
    const bool is_whole =
        std::chrono::system_clock::now().time_since_epoch() % 1s < protocol::kTickLength / 2;
    if (++ticks_of_second_ < protocol::ticks::second && !(is_whole && seconds_ > 0)) return false;
    ticks_of_second_ = 0;
    ++seconds_;
    return true;
  }

  /// A look at the job's directory is some 15 requests to a server that all the machines share. So
  /// in a large job they take turns, as long as they hear their coordinator, which always looks.
  bool is_its_turn_to_look() const {
    constexpr int kLooksASecond = 32;
    const std::uint64_t second = seconds_ + hash_text(mesh_.self());
    return second % (1 + machine_.company() / kLooksASecond) == 0;
  }

  void hold_stores(bool notes_job) {
    for (OwnFolder& lock : locks_)
      mark_reader_.run([this, &lock, notes_job]() -> net::Callback {
        if ((!notes_job && is_in_place(lock)) || directory_.is_lost()) return nullptr;
        auto fresh = occupy_again(lock, sees_job_ ? options_.job_directory : "");
        if (!fresh) return nullptr;
        return [&lock, held = std::make_shared<OwnFolder>(std::move(*fresh))] {
          lock = std::move(*held);
        };
      });
  }

  void measure_room() {
    const auto& job = machine_.member().job();
    if (!job || !job->saves) return;
    const int workers = (job->processes + job->machines - 1) / job->machines;
    mark_reader_.run([this, workers]() -> net::Callback {
      std::int64_t memory = runtime::memory_limit();
      if (const auto each = runtime::process_memory_limit())
        memory = std::min(memory / workers, *each) * workers;
      return [this, room = protocol::Needs{room_for_copies(*copies_), std::uint64_t(memory)}] {
        crew_.note_room(room);
      };
    });
  }

  /// The nodes of a large job find their coordinator so. Of two, the one that leads writes last.
  void advertise() {
    const int standing = machine_.coordinates() + machine_.leads();
    if (standing <= std::exchange(standing_, standing)) return;
    has_advertised_ = true;
    noter_.run([this]() -> net::Callback {
      if (!directory_.is_lost()) directory_.publish(JobDirectory::kCoordinatorName, mesh_.self());
      return nullptr;
    });
  }

  /// If the directory is shared, the next client can then expose disks that have been put back.
  void note_unheard() {
    const protocol::Coordinator* coordinator = machine_.coordinator();
    const auto news = coordinator ? coordinator->unheard() : std::nullopt;
    if (!news || news == noted_ || std::exchange(noting_, true)) return;
    noted_ = news;
    noter_.run([this, news]() -> net::Callback {
      directory_.leave(*news);
      return [this] { noting_ = false; };
    });
  }

  /// What the job's directory says of the end. Only a client's word needs no judging.
  void heed_directory(net::Callback then) {
    mark_reader_.run([this, then]() -> net::Callback {
      const bool ended = directory_.has_ended();  // First, since the dismissal is written first.
      return [this, then, ended, dismissal = directory_.new_dismissal()] {
        if (dismissal) machine_.saw_dismissal(*dismissal);
        if (ended) machine_.stop_lingering();
        leave_if_ended();
        if (ended) leave(ExitStatus::done);
        then();
      };
    });
  }

  void leave_if_ended() {
    if (status_) return;
    const protocol::Coordinator* coordinator = machine_.coordinator();
    const bool has_last_word = coordinator && coordinator->has_last_word();
    if (!std::exchange(has_left_word_, has_last_word) && has_last_word)
      directory_.leave(coordinator->last_word());
    const std::optional<protocol::Outcome>& outcome = machine_.ended();
    if (!outcome) return;
    if (coordinator && coordinator->ended() && outcome->is_final())
      directory_.leave_dismissal(*outcome);
    // Nobody may be told of a save that the job's directory has not recorded.
    std::string message = outcome->message;
    const std::string save = protocol::words_for_save(outcome->saved.point());
    if (const auto at = message.find(save); !outcome->heard && at != std::string::npos)
      message.erase(at, save.size());
    // This may fail: the submitter's disk may be full, or its `ssh` long gone.
    if (!message.empty()) std::fputs((message + "\n").c_str(), stderr);
    leave(outcome->status);
  }

  /// Gives the last messages a moment to get out.
  void leave(ExitStatus status) {
    if (status_) return;
    status_ = status;
    machine_.member().leave();
    waits_.push_back(loop_.every(1ms, [this, end = net::Clock::now() + 300ms] {
      if (mesh_.flushed() || net::Clock::now() > end) loop_.stop();
    }));
  }

  const NodeOptions& options_;
  JobDirectory directory_;
  const bool sees_job_ = is_job_directory(*directory_.folder());
  MoveWatch move_watch_ =
      sees_job_ && options_.tidy ? MoveWatch(*directory_.folder()) : MoveWatch();
  std::vector<OwnFolder> locks_;
  std::string caveat_;
  checkpoint::Store store_;
  std::string host_;
  std::shared_ptr<Activity> activity_ = std::make_shared<Activity>();
  std::shared_ptr<CopyStore> copies_{
      new CopyStore{store_.directory(), other_stores(options_, directory_.job_name()), activity_}};

  net::Loop loop_;
  Mesh mesh_;
  Disk disk_;
  BulkServer bulk_server_;  // The crew gives connections back to these as it ends.
  std::list<BulkServer> faster_servers_;
  Crew crew_;
  std::vector<protocol::NetworkOffer> networks_;
  protocol::Machine machine_;
  std::optional<net::BackgroundThread> lister_;
  std::optional<BuildHold> build_;

  net::BackgroundThread mark_reader_, noter_;
  std::optional<protocol::Unheard> noted_;
  bool noting_ = false, has_published_ = false, has_advertised_ = false;
  bool reading_mark_ = false, beats_ = false, has_left_word_ = false;
  std::int64_t ticks_of_second_ = 0, seconds_ = 0;
  net::Clock::time_point last_awake_ = net::Clock::now();
  int unwritten_restarts_ = 0, standing_ = 0;
  std::optional<ExitStatus> status_;
  std::vector<net::Wait> waits_;
  net::Wait pings_;
  std::map<protocol::Peer, net::Wait> askers_;  // For the status, until they are answered.
};

}  // namespace

std::vector<std::filesystem::path> other_stores(const NodeOptions& options,
                                                const std::string& job_name) {
  std::vector<std::filesystem::path> stores;
  for (const std::filesystem::path& scratch : options.more_scratch)
    stores.push_back(checkpoint::Store::directory_of(std::filesystem::absolute(scratch), job_name));
  return stores;
}

void run_as_zygote(const char* nodes_version) {
  if (nodes_version == version()) become_zygote(run_worker);
  fmt::print(stderr, "{} is no longer Tessel {}, which runs this job; put that back\n",
             own_program(), nodes_version);
  ::_exit(static_cast<int>(ExitStatus::try_later));
}

ExitStatus run(const NodeOptions& given) {
  NodeOptions options = given;
  options.scratch = std::filesystem::absolute(options.scratch);
  if (options.name.empty()) options.name = net::host_name();
  const std::filesystem::path job = std::filesystem::absolute(options.job_directory) / "";
  if (options.scratch.string().starts_with(job.string()) && status_if_present(job / "job.json"))
    checkpoint::make_folders_only_with(job / "job.json");
  allow_many_descriptors();
  for (int ignored : {SIGPIPE, SIGHUP, SIGXFSZ}) std::signal(ignored, SIG_IGN);
  if (const char* rdma = std::getenv("TESSEL_RDMA"); rdma && *rdma) transport::expect_fabric(rdma);
  Zygote zygote(run_worker, kZygoteWord);
  while (true) {
    try {
      return Node(options, zygote).run();
    } catch (const KeysReplaced& news) {
      // It has opened the old job's store, and must not bring that to the new one.
      options.restarts = news.restarts;
    }
  }
}

}  // namespace tessel::node
