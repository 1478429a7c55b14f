#include "cluster/node/crew.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/files/publishing/stage.h"
#include "base/files/publishing/temporary.h"
#include "base/overloaded.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"
#include "cluster/protocol/timing.h"
#include "comm/transport/shared_memory.h"

namespace tessel::node {

namespace {

FileDescriptor duplicate(int descriptor) {
  FileDescriptor copy(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!copy) throw_errno("cannot share memory with the workers");
  return copy;
}

FileDescriptor file_with(const std::string& text) {
  FileDescriptor file(::memfd_create("tessel-order", MFD_CLOEXEC), "the workers' order");
  if (!file) throw_errno("cannot share memory with the workers");
  file.write(text);
  return file;
}

std::string doubt_about_keys(const NodeOptions& options) try {
  std::optional<OwnFolder> folder = OwnFolder::find(options.job_directory);
  if (folder && folder->has("keys"))
    const JobDirectory directory(std::make_shared<const OwnFolder>(std::move(*folder)),
                                 options.restarts);
  return {};
} catch (const UserError& error) {
  return error.what();
} catch (const std::runtime_error&) {
  return {};  // It is out of reach, and the recovery does not need it.
}

}  // namespace

using Kind = protocol::Fault::Kind;

void Crew::open(const protocol::Roster& roster, int seat, const protocol::JobTerms& job) {
  epoch_.emplace(EpochState{roster, seat, job, Gauges(*setting_.activity, job.threads)});
  if (job.saves && ranks().size() == 0) stand_by();
  look_around_each_second();
  const bool holds = job.saves && !roster.is_spare(seat);
  const protocol::BulkAddress partner =
      holds ? roster.seats.at(roster.partner_of(seat)).server : protocol::BulkAddress{};
  if (std::exchange(last_partner_, partner.token) != partner.token)
    idle_links_ = std::make_shared<std::vector<FileDescriptor>>();
  if (!holds) return;
  open_copier({roster.seats.at(roster.seats.at(seat).ward), roster.guarded_by(seat)}, partner);
}

void Crew::guard(const protocol::Guard& guard) { open_copier(guard, {}); }

void Crew::send_copies_to(const protocol::Seat& partner) {
  epoch_->copier->send_to(partner.server);
}

void Crew::open_copier(const protocol::Guard& guard, const protocol::BulkAddress& partner) {
  const protocol::Roster& roster = epoch_->roster;
  epoch_->copier = std::make_unique<Copier>(
      loop_,
      Copier::Setting{.store = copy_store_,
                      .own = {roster.epoch, roster.tiles_of(epoch_->seat)},
                      .guarded = {roster.epoch, guard.tiles},
                      .partner = partner,
                      .ward = guard.ward.server,
                      .idle_links = idle_links_},
      Copier::Handlers{
          .on_synced =
              [this](const auto&... copy) {
                flush_lines();  // So that the news of members' inputs is ahead of the save.
                member_->copy_synced(copy...);
              },
          .on_failure = [this](Kind kind, std::string text) { fail(kind, std::move(text)); }});
}

/// A spare starts as many workers as the first seat has, so that none must be forked in a recovery.
void Crew::stand_by() try {
  const std::string& job = epoch_->job.payload;
  const int count = epoch_->roster.ranks_of(0).size();
  if (workers_ && epochs_from_there_ == 0 && workers_->suits(job, count)) return;
  epochs_from_there_ = 0;
  workers_.emplace(loop_, zygote_, job, count).warm_up();
} catch (const WorldError&) {
  dismiss();  // It tries again if it is called on.
}

void Crew::close() {
  if (epoch_ && epoch_->board) epoch_->board->post_end();
  if (workers_) workers_->end();
  epoch_.reset();
}

void Crew::take_delivery(const checkpoint::CopyName& copy, FileDescriptor socket, KeepLink keep) {
  if (epoch_ && epoch_->copier) epoch_->copier->receive(copy, std::move(socket), std::move(keep));
}

void Crew::begin_copies(const checkpoint::CheckpointId& from, const protocol::Begin& begin) {
  const protocol::JobTerms& job = epoch_->job;
  std::vector<protocol::CopySource> others = begin.sources;
  std::erase_if(others, [&](const protocol::CopySource& source) {
    return source.peer == epoch_->roster.seats.at(epoch_->seat).peer;
  });
  epoch_->copier->begin({from, std::move(others), job.archive, job.tiles, job.has_archived(from)});
}

void Crew::start(const checkpoint::CheckpointId& from, const protocol::Begin& begin) {
  try {
    if (rank_of(0) == 0 && !from.is_start()) check_keys();
    start_workers(from, begin);
    if (epoch_->copier) epoch_->copier->serve(epoch_->board);
  } catch (const WorldError& error) {
    epoch_->coming_failure =
        loop_.after({}, [this, text = std::string(error.what())] { fail(Kind::trouble, text); });
  }
}

/// Whoever has the keys can change the answer. Nothing waits for this, since the server may hang,
/// and the directory is examined again before any file is used.
void Crew::check_keys() {
  if (!key_checker_) key_checker_.emplace(loop_);
  key_checker_->run([this, epoch = epoch_->roster.epoch]() -> net::Callback {
    return [this, epoch, doubt = doubt_about_keys(setting_.options)] {
      if (doubt.empty() || !epoch_ || epoch_->roster.epoch != epoch || !epoch_->has_workers) return;
      epoch_->board->post_end();
      workers_->end();
      fail(Kind::trouble, doubt);
    };
  });
}

WorkerOrder Crew::order_for(const checkpoint::CheckpointId& from,
                            const protocol::Begin& begin) const {
  const protocol::Roster& roster = epoch_->roster;
  // RDMA should shorten messages between machines, but no gain was measured: Tessel has never run
  // on such a fabric. It is off for that reason, and because it trusts all who can reach the
  // fabric. Try it on a private InfiniBand or RoCE network. See journal/strangers-at-the-port.md.
  const char* rdma = std::getenv("TESSEL_RDMA");
  WorkerOrder order{
      .job_name = setting_.job_name,
      .machine = setting_.machine,
      .draft_mark = draft_mark_,
      .rows = roster.rows,
      .first_rank = ranks().begin,
      .workers = ranks().size(),
      .host = net::Address::parse(roster.seats.at(epoch_->seat).server.address).host,
      .rdma = rdma ? rdma : "",
      .ports = setting_.options.ports,
      // The token is new with each node, so a job that starts afresh has new secrets too.
      .secret = fmt::format("{} {} {} {}", setting_.job_key, roster.seats.at(0).server.token,
                            roster.epoch.number, roster.epoch.tag),
      .saves = epoch_->job.saves,
      .accept_older = begin.accept_older,
      .from = from,
      .epoch = roster.epoch,
      .copy = setting_.store /
              checkpoint::CopyName{roster.epoch, roster.tiles_of(epoch_->seat)}.file_name(),
      .workers_on_host = setting_.options.simulated ? roster.processes : ranks().size()};
  for (const protocol::CopySource& source : begin.sources) {
    if (source.peer != roster.seats.at(epoch_->seat).peer &&
        source.tiles.overlaps(roster.tiles_of(epoch_->seat)))
      order.sources.push_back(source);
  }
  order.cores = epoch_->cores.cores;
  order.closings = setting_.closings;
  order.iterations = epoch_->job.iterations;
  order.changes = epoch_->job.changes;
  order.restarts = setting_.options.restarts;
  order.job_directory = setting_.options.job_directory;
  return order;
}

void Crew::start_workers(const checkpoint::CheckpointId& from, const protocol::Begin& begin) {
  const protocol::JobTerms& job = epoch_->job;
  const int count = ranks().size(), processes = epoch_->roster.processes;
  const bool simulated = setting_.options.simulated;
  epoch_->cores =
      claim_cores({count, job.threads, simulated ? processes : 0, simulated ? rank_of(0) : 0});
  epoch_->board = std::make_shared<Board>(count, processes, !epoch_->cores.cores.empty());
  Board& board = *epoch_->board;
  board.post_gate(begin.gate);
  board.post_reception(reception_);
  renew_lease();
  for (int index = 0; index < count; ++index) board.vitals(index).iteration = from.iteration;

  auto memory =
      transport::SharedMemory::create(count, (simulated ? processes : count) * job.threads);
  WorkerPool::Call call{.first_rank = rank_of(0), .on_message = std::bind_front(&Crew::hear, this)};
  call.shared.push_back(file_with(encoding::encode(order_for(from, begin))));
  call.shared.push_back(duplicate(board.descriptor()));
  call.shared.push_back(duplicate(memory.descriptor()));
  keep_or_renew_workers(from.point());
  workers_->begin(std::move(call));
  epoch_->has_workers = true;
}

/// If a job keeps failing without getting on, something that its workers keep may be the cause.
void Crew::keep_or_renew_workers(job::Point origin) {
  constexpr int kMostEpochsFromOnePoint = 2;
  if (std::exchange(last_origin_, origin) != origin) epochs_from_there_ = 0;
  if (++epochs_from_there_ <= kMostEpochsFromOnePoint && workers_ &&
      workers_->suits(epoch_->job.payload, ranks().size()))
    return;
  epochs_from_there_ = 1;
  workers_.emplace(loop_, zygote_, epoch_->job.payload, ranks().size());
}

void Crew::hear(int index, WorkerMessage message) {
  match(
      message,
      [&](says::Listening& listening) {
        auto& all = epoch_->listening;
        const int pid = workers_->pids()[index];
        epoch_->gauges.add_worker(pid, epoch_->board->vitals(index));
        all.push_back({rank_of(index), pid, std::move(listening.address)});
        if (std::ssize(all) == count()) member_->workers_listening(std::move(all));
      },
      [&](says::Seeking& seeking) { member_->locate(seeking.rank); },
      [&](says::Running&) {
        flush_lines();  // So the news of the checkpoint's files comes before any error.
        if (++epoch_->running == count()) member_->workers_running();
      },
      [&](says::Read& read) {
        // So the keeper can tell which lines rest on an input.
        if (!epoch_->lines.lines.empty()) flush_lines();
        std::ranges::move(read.inputs, std::back_inserter(epoch_->lines.inputs));
      },
      [&](says::Drafting& drafting) { piece_folders_[epoch_->roster.epoch] = drafting.folder; },
      [&](says::Wrote& wrote) {
        std::ranges::move(wrote.writes, std::back_inserter(epoch_->lines.outputs));
        flush_lines();  // So that the news is ahead of the save that covers it.
      },
      [&](says::Holding& holding) { member_->printed({.held = holding.writes}); },
      [&](says::Line& line) { take_line(std::move(line)); },
      [&](says::Applied& applied) {
        protocol::PrintedLines news{.changes = epoch_->job.changes};
        news.changes.at(applied.change).applied = applied.iteration;
        member_->printed(std::move(news));
      },
      [&](says::Recalled& made) { member_->printed({.recalled = std::move(made.changes)}); },
      [&](says::Closing& closing) { member_->printed({.closing = closing.lines}); },
      [&](says::Profiled& profiled) { member_->printed({.profile = std::move(profiled.so_far)}); },
      [&](says::Finished& finished) {
        flush_lines();
        member_->finished(std::move(finished.summary));
      },
      [&](says::Failed& failed) {
        if (failed.kind == Kind::bug) {
          epoch_->board->vitals(index).note_end();
          flush_lines();
          return member_->crashed(std::move(failed.text), failed.after_line);
        }
        if (failed.kind != Kind::mistake || failed.after_line < 0)
          return fail(failed.kind, std::move(failed.text));
        if (!epoch_->mistake) epoch_->mistake = std::move(failed);
      },
      [](says::Reached&) {}, [](says::Stored&) {}, [](says::StandingBy&) {});
}

void Crew::release(const protocol::Gate& gate) {
  if (epoch_->board) epoch_->board->post_gate(gate);
  if (epoch_->copier) epoch_->copier->note_saved(gate.saved_point());
}

std::int64_t Crew::hold() { return epoch_->board ? epoch_->board->close_gate() : 0; }

/// Lines go on in batches, at the latest with the next tick.
void Crew::take_line(says::Line line) {
  constexpr std::size_t kBatchLines = 256, kLongLine = 4096;
  protocol::PrintedLines& batch = epoch_->lines;
  if (line.number != batch.first + std::ssize(batch.lines)) flush_lines();
  if (batch.lines.empty()) batch.first = line.number;
  batch.lines.push_back(std::move(line.text));
  if (batch.lines.size() == kBatchLines || batch.lines.back().size() > kLongLine) flush_lines();
}

void Crew::flush_lines() {
  const protocol::PrintedLines& batch = epoch_->lines;
  if (batch.lines.empty() && batch.inputs.empty() && batch.outputs.empty()) return;
  member_->printed(std::exchange(epoch_->lines, {}));
}

void Crew::introduce(const protocol::Listing& listing) {
  if (!epoch_->board) return;
  epoch_->board->post_addresses(epoch_->roster.ranks_of(listing.number).begin, listing.addresses);
}

void Crew::forget_lines(std::int64_t logged) {
  if (epoch_->board) epoch_->board->post_logged_lines(logged);
}

void Crew::note_lines_out(std::int64_t count) {
  if (!epoch_ || !epoch_->mistake || epoch_->mistake->after_line >= count) return;
  epoch_->coming_failure = loop_.after({}, [this] { fail(Kind::mistake, epoch_->mistake->text); });
}

void Crew::note_reception(const protocol::Recipient& recipient) try {
  if (recipient == reception_) return;
  if (epoch_ && epoch_->board) epoch_->board->post_reception(recipient);
  reception_ = recipient;
} catch (const WorldError&) {
  // The next heartbeat has them too.
}

void Crew::disband(const protocol::JobTerms& job) {
  close();
  dismiss();
  zygote_.wait_until_gone();
  for (const auto& [epoch, folder] : piece_folders_)
    files::Temporary::remove_marked(folder, draft_mark_);
  try {
    const OutputPlaces places(open_job_folder(setting_.options.job_directory));
    for (const std::string& place :
         places.all(encoding::decode<job::Job>(job.payload).value_or(job::Job{}))) {
      files::Temporary::remove_marked(place, draft_mark_);
      files::remove_staged_drafts(place, setting_.job_name, draft_mark_);
    }
  } catch (const std::runtime_error&) {
    // Its directory is gone, and the submitter tidies up what it can see.
  }
}

void Crew::fail(Kind kind, std::string text) {
  flush_lines();
  member_->failed(kind, std::move(text));
}

void Crew::tick() {
  if (!epoch_) return;
  renew_lease();
  flush_lines();
  epoch_->gauges.tick(epoch_->board && epoch_->job.saves &&
                      epoch_->board->gate().holds(iteration()));
  watch_disk();
  if (epoch_) watch_archive();
}

/// A node that has slept looks at the job's directory within a second, and then knows of any stop.
void Crew::renew_lease() {
  namespace ticks = protocol::ticks;
  const auto now = std::chrono::steady_clock::now();
  constexpr auto kLease = ticks::sleep * protocol::kTickLength;
  if (now - std::exchange(epoch_->last_tick, now) >= kLease)
    epoch_->ticks_to_wake = ticks::second + ticks::heartbeat;
  if (epoch_->ticks_to_wake > 0)
    --epoch_->ticks_to_wake;
  else if (epoch_->board)
    epoch_->board->post_lease(now + kLease);
}

/// This takes a core from some worker for about a millisecond, and all workers wait for that one.
/// So all nodes do it together, at each whole second of their clocks. Nothing else rests on those
/// agreeing.
void Crew::look_around_each_second() {
  using namespace std::chrono_literals;
  const auto now = std::chrono::system_clock::now();
  const auto wait = std::chrono::ceil<std::chrono::seconds>(now + 1ms) - now;
  epoch_->next_look = loop_.after(wait, [this, wait] {
    look_around_each_second();
    if (epoch_->copier) epoch_->copier->look_at_copies();
    if (wait < 500ms)
      return;  // The epoch is new, or the node stood still. Too little has happened.
    ++epoch_->looks;
    epoch_->gauges.take_sample();
    watch_workers();
    watch_for_stalls();
  });
}

/// None comes twice, since a second message would make TCP mend the loss of the first at once.
std::set<protocol::Peer> Crew::next_to_time() {
  if (!epoch_) return {};
  // Trips are late while a large job starts, and each late one would bring a dozen more.
  if (epoch_->roster.holders > epoch_->roster.fan_out && epoch_->running < count()) return {};
  const std::vector<int> seats = epoch_->roster.acquaintances_of(epoch_->seat);
  std::set<protocol::Peer> peers;
  for (int due = epoch_->gauges.round_trips_due(); due > 0; --due) {
    const int seat = seats[round_trips_++ % seats.size()];
    if (seat != epoch_->seat) peers.insert(epoch_->roster.seats.at(seat).peer);
  }
  return peers;
}

void Crew::note_round_trip(const protocol::Peer& other, std::chrono::nanoseconds time) {
  if (epoch_) epoch_->gauges.note_round_trip(other, time);
}

void Crew::watch_workers() {
  constexpr int kSecondsPerLook = 5;
  if (!epoch_->has_workers || epoch_->looks % kSecondsPerLook != 0) return;
  const std::int64_t reached = iteration();
  const bool gets_on = std::exchange(epoch_->iteration_at_look, reached) != reached;
  std::vector<int> pids, awaited;
  std::map<int, std::vector<int>> members;
  for (int index = 0; index < count() && !gets_on; ++index) {
    pids.push_back(workers_->pids()[index]);
    const Board::Vitals& vitals = epoch_->board->vitals(index);
    for (const auto& thread : vitals.whereabouts.member_threads)
      if (const int id = thread; id != 0) members[pids.back()].push_back(id);
    if (members.contains(pids.back()) || !vitals.is_waiting()) awaited.push_back(pids.back());
  }
  epoch_->blocked_s =
      kSecondsPerLook *
      std::max(epoch_->blockage.look(pids), epoch_->blockage.look_for_idlers(awaited, members));
}

void Crew::watch_for_stalls() {
  if (!epoch_->has_workers) return;
  epoch_->stalls = epoch_->stall_watch.look(
      rank_of(0), {&epoch_->board->vitals(0), std::size_t(count())}, workers_->pids(),
      [this] { return encoding::decode<job::Job>(epoch_->job.payload).value().executable.plan; });
}

void Crew::watch_disk() {
  constexpr int kPatienceSeconds = 120;
  const Activity& activity = *setting_.activity;
  std::uint64_t ended = activity.ended;
  bool stuck = std::exchange(operations_at_tick_, ended) == ended && activity.begun > ended;
  disk_silence_ = stuck ? disk_silence_ + 1 : 0;
  if (disk_silence_ < kPatienceSeconds * protocol::ticks::second) return;
  disk_silence_ = 0;
  fail(Kind::disk, fmt::format("the disk of {} has not answered for {} s", setting_.store.string(),
                               kPatienceSeconds));
}

void Crew::watch_archive() {
  namespace ticks = protocol::ticks;
  const std::uint64_t reads = epoch_->copier ? epoch_->copier->archive_reads() : 0;
  const bool stuck = std::exchange(epoch_->archive_reads, reads) == reads && reads > 0;
  epoch_->archive_silence = stuck ? epoch_->archive_silence + 1 : 0;
  const auto limit = std::clamp<std::int64_t>(epoch_->job.pause_limit_s * ticks::second,
                                              ticks::stall, ticks::archive);
  if (epoch_->archive_silence != limit) return;
  fail(Kind::trouble, fmt::format("the archive {} has not answered for {} s", epoch_->job.archive,
                                  limit / ticks::second));
}

std::int64_t Crew::iteration() {
  std::optional<std::int64_t> least;
  for (int index = 0; index < count(); ++index) {
    std::int64_t reached = epoch_->board->vitals(index).iteration;
    least = std::min(least.value_or(reached), reached);
  }
  return least.value_or(0);
}

job::MembersProgress Crew::members() {
  job::MembersProgress progress;
  for (int index = 0; index < count(); ++index)
    progress.add(epoch_->board->vitals(index).whereabouts.members_progress());
  return progress;
}

job::SourceSpot Crew::spot() {
  return count() > 0 && rank_of(0) == 0 ? epoch_->board->vitals(0).whereabouts.spot.load()
                                        : job::SourceSpot{};
}

std::optional<protocol::Health> Crew::health() {
  std::optional<protocol::Health> health = epoch_->gauges.health();
  if (health) health->stuck_s = float(disk_silence_) / protocol::ticks::second;
  return health;
}

protocol::Needs Crew::needs() {
  protocol::Needs needs{epoch_->copier->scratch_bytes()};
  for (int index = 0; index < count(); ++index)
    needs.memory_bytes += epoch_->board->vitals(index).peak_memory_bytes;
  return needs;
}

bool Crew::was_idle() {
  const Activity& activity = *setting_.activity;
  bool idle = std::exchange(operations_at_heartbeat_, activity.ended) == activity.begun;
  idle = idle && !(epoch_->copier && epoch_->copier->is_restoring());
  for (int index = 0; index < count(); ++index) {
    idle = idle && epoch_->board->vitals(index).is_waiting();
  }
  return idle;
}

std::vector<int> Crew::awaited_ranks() {
  std::vector<int> ranks;
  for (int index = 0; index < count(); ++index) {
    const Board::Vitals& vitals = epoch_->board->vitals(index);
    if (int rank = vitals.awaited_rank; rank >= 0 && vitals.is_waiting()) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace tessel::node
