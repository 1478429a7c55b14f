#include "runtime/members/post.h"

namespace tessel::runtime::members {
namespace {

constexpr Rank kDealer{0};
constexpr int kFanOut = 8;

/// A loop that resumes has just been saved. One that begins may follow iterations that are not.
SaveWatch::Work saved_at_start(const Worker& worker, const std::vector<Paused>& paused,
                               std::int64_t finished) {
  const job::Point now = worker.progress.point();
  SaveWatch::Work work{finished -
                       (now.iteration - worker.host.last_saved().value_or(now).iteration)};
  for (const Paused& one : paused) work.under_way[one.member] = one.point;
  return work;
}

}  // namespace

Post::Post(Worker& worker, Runner& runner, std::shared_ptr<const Terms> terms,
           std::optional<Dealer> dealer, const std::vector<Paused>& paused, std::int64_t finished)
    : worker_(worker),
      endpoint_(worker.team.endpoint()),
      tag_(endpoint_.new_tag()),
      runner_(runner),
      terms_(std::move(terms)),
      teams_(terms_->teams),
      leader_(teams_.is_left_over(endpoint_.rank())
                  ? Rank(-1)
                  : teams_.leader_of(teams_.team_of(endpoint_.rank()))),
      group_(terms_->group),
      saves_(saved_at_start(worker, paused, finished)),
      dealer_(std::move(dealer)),
      finished_when_asked_(saves_.saved().finished) {
  runner_.note_saved(saves_.saved().under_way);
  if (dealer_) {
    announced_before_ = dealer_->finished_before();
    announced_ = dealer_->finished();
  }
  limit_dealer();
  for (const Paused& one : paused) paused_[one.member] = one;
  endpoint_.share_core(&runner.is_computing());
  endpoint_.begin_errand(*this);
}

Post::~Post() {
  if (shown_ != nullptr) {
    shown_->members = shown_->finished_members = 0;
    shown_->member.spot = job::SourceSpot{};
  }
  endpoint_.end_errand(*this);
  endpoint_.share_core(nullptr);
  endpoint_.sleep_lightly(false);
}

Bulletin Post::await_bulletin() {
  endpoint_.wait_until([&] { return !bulletins_.empty(); },
                       Rank(dealer_ ? -1 : (endpoint_.rank() - 1) / kFanOut));
  Bulletin bulletin = std::move(bulletins_.front());
  bulletins_.pop_front();
  for (const auto& [member, reached] : bulletin.under_way)
    if (reached.leader == leader_ && teams_.size() > 1) adopt_state(reached);
  return bulletin;
}

/// The leader has told of it, so this worker is at least making its own part.
void Post::adopt_state(const Reached& reached) {
  const auto known = paused_.find(reached.member);
  if (known != paused_.end() && known->second.point >= reached.point) return;
  std::map<job::Point, Paused>& states = unannounced_[reached.member];
  endpoint_.wait_until([&] { return states.contains(reached.point); });
  paused_[reached.member] = std::move(states[reached.point]);
  states.erase(states.begin(), states.upper_bound(reached.point));
}

Parcels Post::await_parcels(const Report& report) {
  const std::int64_t first = report.batch.first;
  if (report.leader == leader_) {
    endpoint_.wait_until([&] { return handed_over_.contains(first); });
    handed_over_.erase(first);
    if (!report.has_failed()) paused_.erase(first);  // Or else a mended job goes on from it.
    unannounced_.erase(first);
  }
  const TileRun own = worker_.team.own_tiles();
  Parcels all;
  for (int i = 0; i < std::ssize(report.dispatches); ++i) {
    const Dispatch& dispatch = report.dispatches[i];
    if (dispatch.end_tile <= own.begin || dispatch.first_tile >= own.end) continue;
    const std::pair key(first, Rank(report.leader + i));
    endpoint_.wait_until([&] { return parcels_.contains(key); }, key.second);
    Parcels more = std::move(parcels_.extract(key).mapped());
    all.merge(more);  // Only the leader, who comes first, has files.
    for (const auto& [tile, parcel] : more) all[tile].changes += parcel.changes;
  }
  return all;
}

void Post::note_applied(std::int64_t members) {
  applied_ = members;
  if (dealer_) dealer_->note_applied(members);
  has_changed_ = true;
  endpoint_.progress();
}

void Post::note_snapshot(std::int64_t finished) {
  if (!worker_.host.saves()) return;
  SaveWatch::Work work{finished};
  for (const auto& [member, one] : paused_) work.under_way[member] = one.point;
  saves_.note_snapshot(worker_.progress.point(), std::move(work));
  endpoint_.sleep_lightly(true);
}

void Post::note_answer() { answer_ = worker_.progress.point(); }

void Post::await_save() {
  endpoint_.wait_until([&] { return !saves_.awaits_save(); });
}

bool Post::look_for_save() {
  if (!saves_.awaits_save() && !answer_) return false;
  // A restart point is made at once.
  const job::Point saved = worker_.host.last_saved().value_or(worker_.progress.point());
  const bool is_answered = answer_ && saved >= *answer_;
  if (is_answered) {
    answer_.reset();
    has_asked_ = false;
  }
  if (!saves_.note_saved(saved)) return is_answered;
  endpoint_.sleep_lightly(saves_.awaits_save());
  runner_.note_saved(saves_.saved().under_way);
  limit_dealer();
  return true;
}

void Post::limit_dealer() {
  if (dealer_ && worker_.host.saves())
    dealer_->set_most_dealt(saves_.saved().finished + terms_->allowance.at_risk);
}

std::size_t Post::send(Rank to, const Message& message) {
  const std::string bytes = encoding::encode(message);
  endpoint_.send(to, tag_, bytes_of(bytes));
  return bytes.size();
}

bool Post::advance() {
  bool has_moved = std::exchange(has_changed_, false);
  has_moved |= runner_.carry_messages();
  for (Runner::News& news : runner_.take_news()) {
    std::visit([&](auto& one) { this->on(std::move(one)); }, news);
    has_moved = true;
  }
  while (const std::optional<Rank> from = endpoint_.any_sender(tag_)) {
    const transport::Buffer bytes = endpoint_.try_receive(*from, tag_);
    auto message =
        encoding::decode<Message>({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    if (!message) throw WorldError("a message about the members of an `each` is garbled");
    std::visit([&](auto& one) { on(*from, std::move(one)); }, *message);
    has_moved = true;
  }
  has_moved |= answer_questions();
  has_moved |= look_for_save();
  if (shown_ != nullptr) show_progress();
  if (!has_moved && !should_ask_for_save()) return false;
  if (dealer_) deal();
  tell_of_progress();
  start_tasks();
  return true;
}

void Post::show_progress() {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  if (dealer_) {
    shown_->members.store(terms_->range.count, kRelaxed);
    shown_->finished_members.store(dealer_->finished(), kRelaxed);
  }
  if (leader_ != endpoint_.rank()) return;
  const job::Whereabouts& own = runner_.whereabouts();
  shown_->member.show(own.member.index, own.member.iteration);
  shown_->member.spot.store(own.spot, kRelaxed);
}

// A worker's side.

void Post::on(Rank /*from*/, Dealt dealt) {
  Task task{.terms = terms_, .batch = dealt.batch, .is_second = dealt.is_second};
  if (const auto own = paused_.find(dealt.batch.first); own != paused_.end())
    task.state = own->second.state;
  // A member with several tiles asks for its rows when it has laid them out.
  std::size_t parts = 0;
  for (std::size_t i = 0; i < terms_->arrays.size() && teams_.tiles() == 1; ++i)
    if (const Terms::Array& array = terms_->arrays[i]; array.goes_by_rows())
      parts += ask_for_rows(dealt.batch.first, i, terms_->rows_of(array, dealt.batch));
  pending_.push_back({std::move(task), parts});
}

void Post::on(RowsNeeded needed) {
  std::size_t parts = 0;
  for (const Rows& rows : needed.rows) parts += ask_for_rows(needed.member, rows.array, rows.box);
  pending_.push_front({{.batch = {needed.member, needed.member + 1}}, parts, /*has_begun=*/true});
}

std::size_t Post::ask_for_rows(std::int64_t first, std::size_t array, const dense::Box& box) {
  std::size_t parts = 0;
  terms_->arrays[array].layout->for_each_overlap(box, [&](TileId tile, const dense::Box& part) {
    send(worker_.team.owner_of(tile), RowsWanted{first, tile, {array, part}});
    ++parts;
  });
  return parts;
}

/// A row changes only when its own member is applied, so it is still as the loop found it.
void Post::on(Rank from, RowsWanted wanted) {
  Rows& rows = wanted.rows;
  const dense::Array& array = *worker_.instances[terms_->arrays.at(rows.array).id].dense;
  rows.bytes.resize(rows.box.size() * array.element_bytes());
  pack(array.tile(TileId(wanted.tile)).patch, rows.box, rows.bytes.data());
  send(from, RowsSent{wanted.first, std::move(rows)});
}

void Post::on(Rank /*from*/, RowsSent sent) {
  const auto owner = std::ranges::find(pending_, sent.first,
                                       [](const Pending& one) { return one.task.batch.first; });
  TESSEL_CHECK(owner != pending_.end(), "rows have come that no member wants");
  owner->task.rows.push_back(std::move(sent.rows));
}

void Post::start_tasks() {
  while (!pending_.empty() && pending_.front().task.rows.size() == pending_.front().parts) {
    if (pending_.front().has_begun)
      runner_.give(std::move(pending_.front().task.rows));
    else
      runner_.give(std::move(pending_.front().task));
    pending_.pop_front();
  }
}

void Post::on(Finished finished) {
  auto& [report, parcels] = finished.contribution;
  auto bytes = std::int64_t(send_parcels(report.batch.first, std::move(parcels)));
  if (report.batch.size() > 0) handed_over_.insert(report.batch.first);
  if (endpoint_.rank() != leader_) return;
  report.leader = leader_;
  for (const Dispatch& dispatch : report.dispatches) bytes = std::max(bytes, dispatch.most_bytes);
  bytes +=
      std::int64_t(sizeof report + report.totals.size() + report.events.size() * sizeof(Event));
  send(kDealer, Reported{std::move(report), finished.ends_task, finished.seconds, bytes,
                         finished.may_be_refused});
}

std::size_t Post::send_parcels(std::int64_t first, Parcels parcels) {
  if (parcels.empty()) return 0;
  const auto next_owner = [&] { return worker_.team.owner_of(TileId(parcels.begin()->first)); };
  std::size_t bytes = 0;
  for (Rank owner = next_owner(); !parcels.empty(); ++owner) {
    ParcelsSent sent{first};
    while (!parcels.empty() && next_owner() == owner)
      sent.parcels.insert(parcels.extract(parcels.begin()));
    bytes = std::max(bytes, send(owner, std::move(sent)));
  }
  return bytes;
}

void Post::on(Rank from, ParcelsSent sent) {
  parcels_[{sent.first, from}] = std::move(sent.parcels);
}

void Post::on(Paused paused) {
  for (const job::Input& input : paused.inputs) worker_.inputs.report_early(input);
  const Reached reached{paused.member, paused.point, leader_};
  const bool is_leader = endpoint_.rank() == leader_, wants_save = paused.wants_save;
  if (teams_.size() == 1) {
    paused_[reached.member] = std::move(paused);
  } else {
    unannounced_[reached.member][reached.point] = std::move(paused);
    if (is_leader) send(kDealer, reached);
  }
  if (is_leader && wants_save) send(kDealer, SaveWanted{});
}

/// The job's iterations follow those of the member whose turn it is.
void Post::tell_of_progress() {
  const auto next = paused_.find(applied_);
  if (next == paused_.end() || endpoint_.rank() != leader_) return;
  const Reached reached{applied_, next->second.point, leader_};
  if (std::exchange(told_, reached) != reached) send(kDealer, reached);
}

void Post::on(Rank /*from*/, Bulletin bulletin) {
  Message message = std::move(bulletin);
  const int first = endpoint_.rank() * kFanOut + 1;
  for (Rank child(first); child < std::min(first + kFanOut, endpoint_.size()); ++child)
    send(child, message);
  bulletins_.push_back(std::get<Bulletin>(std::move(message)));
}

void Post::on(Question question) { send(kDealer, std::move(question)); }

void Post::on(Rank /*from*/, Answer answer) { runner_.give(std::move(answer)); }

// Rank 0's side.

void Post::on(Rank from, Reported reported) {
  dealer_->note_result(teams_.team_of(from),
                       {reported.report.batch, reported.ends_task, reported.report.has_failed(),
                        reported.seconds, reported.bytes});
  if (reported.may_be_refused) refusable_.insert(reported.report.batch.end - 1);
  if (reported.report.batch.size() > 0)
    next_bulletin_.reports.push_back(std::move(reported.report));
}

void Post::on(Rank /*from*/, Reached reached) {
  if (reached.member < announced_before_) return;
  Reached& known = next_bulletin_.under_way[reached.member];
  if (known.point < reached.point) known = reached;
}

/// Members that count one by one mostly end enough iterations to bring their own saves.
bool Post::should_ask_for_save() const {
  // Nobody would take a bulletin after the last report.
  if (!dealer_ || has_asked_ || announced_ == terms_->range.count) return false;
  const std::int64_t unsaved =
      dealer_->finished() - std::max(finished_when_asked_, saves_.saved().finished);
  const bool are_many =
      group_ > 1 && worker_.host.saves() && unsaved >= terms_->allowance.save_interval;
  return is_save_wanted_ || are_many || (unsaved > 0 && dealer_->awaits_save()) ||
         worker_.host.is_save_overdue();
}

/// A bulletin wakes every worker, so reports wait until they end an iteration or a group, hold up
/// the dealer, may end the job, or are to be saved.
void Post::deal() {
  while (const auto deal = dealer_->next_deal())
    for (int i = 0; i < teams_.size(); ++i)
      send(Rank(teams_.leader_of(deal->team) + i), Dealt{deal->batch, deal->is_second});
  const std::int64_t finished = dealer_->finished_before();
  const bool may_fail = !refusable_.empty() && *refusable_.begin() < finished;
  const bool is_due = may_fail || finished / group_ > announced_before_ / group_ ||
                      dealer_->finished() / group_ > announced_ / group_ ||
                      (finished > announced_before_ && dealer_->awaits_applying());
  if (should_ask_for_save()) {
    next_bulletin_.asks_for_save = has_asked_ = true;
    is_save_wanted_ = false;
    finished_when_asked_ = dealer_->finished();
  } else if (!is_due && !next_bulletin_.under_way.contains(finished)) {
    return;
  }
  announced_before_ = finished;
  announced_ = dealer_->finished();
  refusable_.erase(refusable_.begin(), refusable_.lower_bound(finished));
  on(kDealer, std::exchange(next_bulletin_, {}));
}

void Post::on(Rank from, Question question) { questions_.emplace_back(from, std::move(question)); }

bool Post::answer_questions() {
  if (questions_.empty() || is_writing_) return false;
  for (const auto& [from, question] : std::exchange(questions_, {}))
    send(from, answer_member(worker_, question));
  return true;
}

}  // namespace tessel::runtime::members
