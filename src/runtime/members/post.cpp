#include "runtime/members/post.h"

#include "base/files/fingerprint.h"

namespace tessel::runtime::members {
namespace {

constexpr Rank kDealer{0};
constexpr int kFanOut = 8;

}  // namespace

Post::Post(Worker& worker, Runner& runner, std::shared_ptr<const Terms> terms, std::int64_t group,
           std::optional<Dealer> dealer, const std::vector<Paused>& paused)
    : worker_(worker),
      endpoint_(worker.team.endpoint()),
      tag_(endpoint_.new_tag()),
      runner_(runner),
      terms_(std::move(terms)),
      group_(group),
      dealer_(std::move(dealer)) {
  if (dealer_) {
    announced_before_ = dealer_->finished_before();
    announced_ = dealer_->finished();
  }
  for (const Paused& one : paused) paused_[one.member] = one;
  endpoint_.share_core(&runner.is_computing());
  endpoint_.begin_errand(*this);
}

Post::~Post() {
  endpoint_.end_errand(*this);
  endpoint_.share_core(nullptr);
}

Bulletin Post::await_bulletin() {
  endpoint_.wait_until([&] { return !bulletins_.empty(); },
                       Rank(dealer_ ? -1 : (endpoint_.rank() - 1) / kFanOut));
  Bulletin bulletin = std::move(bulletins_.front());
  bulletins_.pop_front();
  return bulletin;
}

Parcels Post::await_parcels(const Report& report) {
  const std::int64_t first = report.batch.first;
  paused_.erase(first);
  if (endpoint_.rank() < report.first_owner || endpoint_.rank() >= report.end_owner) return {};
  endpoint_.wait_until([&] { return parcels_.contains(first); }, Rank(report.runner));
  return std::move(parcels_.extract(first).mapped());
}

void Post::note_applied(std::int64_t members) {
  applied_ = members;
  if (dealer_) dealer_->note_applied(members);
  has_changed_ = true;
  endpoint_.progress();
}

void Post::set_most_finished(std::int64_t members) {
  dealer_->set_most_finished(members);
  has_changed_ = true;
  endpoint_.progress();
}

std::size_t Post::send(Rank to, const Message& message) {
  const std::string bytes = encoding::encode(message);
  endpoint_.send(to, tag_, bytes_of(bytes));
  return bytes.size();
}

bool Post::advance() {
  bool has_moved = std::exchange(has_changed_, false);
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
  if (!has_moved) return false;
  if (dealer_) deal();
  tell_of_progress();
  start_tasks();
  return true;
}

// A worker's side.

void Post::on(Rank /*from*/, Dealt dealt) {
  Task task{.terms = terms_, .batch = dealt.batch, .is_second = dealt.is_second};
  if (const auto own = paused_.find(dealt.batch.first); own != paused_.end())
    task.state = own->second.state;
  fetch_rows(std::move(task));
}

void Post::fetch_rows(Task task) {
  const Batch batch = task.batch;
  std::size_t parts = 0;
  for (std::size_t i = 0; i < terms_->arrays.size(); ++i) {
    const Terms::Array& array = terms_->arrays[i];
    if (!array.goes_by_rows()) continue;
    array.layout->for_each_overlap(
        terms_->rows_of(array, batch), [&](TileId tile, const dense::Box& box) {
          send(worker_.team.owner_of(tile), RowsWanted{batch.first, tile, {i, box}});
          ++parts;
        });
  }
  pending_.push_back({std::move(task), parts});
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
    runner_.give(std::move(pending_.front().task));
    pending_.pop_front();
  }
}

void Post::on(Finished finished) {
  auto& [report, parcels] = finished.contribution;
  report.runner = endpoint_.rank();
  if (!parcels.empty()) {
    report.first_owner = worker_.team.owner_of(TileId(parcels.begin()->first));
    report.end_owner = worker_.team.owner_of(TileId(parcels.rbegin()->first)) + 1;
  }
  std::size_t bytes = 0;
  for (Rank owner(report.first_owner); owner < report.end_owner; ++owner) {
    ParcelsSent sent{report.batch.first};
    while (!parcels.empty() && worker_.team.owner_of(TileId(parcels.begin()->first)) == owner)
      sent.parcels.insert(parcels.extract(parcels.begin()));
    bytes = std::max(bytes, send(owner, std::move(sent)));
  }
  bytes += sizeof report + report.totals.size() + report.events.size() * sizeof(Event);
  send(kDealer, Reported{std::move(report), finished.ends_task, finished.seconds,
                         std::int64_t(bytes), finished.may_be_refused});
}

void Post::on(Rank /*from*/, ParcelsSent sent) { parcels_[sent.first] = std::move(sent.parcels); }

void Post::on(Paused paused) { paused_[paused.member] = std::move(paused); }

/// The job's iterations follow those of the member whose turn it is.
void Post::tell_of_progress() {
  const auto next = paused_.find(applied_);
  if (next == paused_.end()) return;
  const Reached reached{applied_, next->second.iterations};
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
  dealer_->note_result(from, {reported.report.batch, reported.ends_task,
                              reported.report.has_failed(), reported.seconds, reported.bytes});
  if (reported.may_be_refused) refusable_.insert(reported.report.batch.end - 1);
  if (reported.report.batch.size() > 0)
    next_bulletin_.reports.push_back(std::move(reported.report));
}

void Post::on(Rank /*from*/, Reached reached) {
  if (reached.member < announced_before_) return;
  next_bulletin_.member = reached.member;
  next_bulletin_.iterations = reached.iterations;
}

/// A bulletin wakes every worker, so reports wait until they end an iteration or a group, hold up
/// the dealer, or may end the job.
void Post::deal() {
  while (const auto deal = dealer_->next_deal())
    send(deal->worker, Dealt{deal->batch, deal->is_second});
  const std::int64_t finished = dealer_->finished_before();
  const bool may_fail = !refusable_.empty() && *refusable_.begin() < finished;
  const bool is_due = may_fail || finished / group_ > announced_before_ / group_ ||
                      dealer_->finished() / group_ > announced_ / group_ ||
                      (finished > announced_before_ && dealer_->awaits_applying());
  if (!is_due && next_bulletin_.member < 0) return;
  announced_before_ = finished;
  announced_ = dealer_->finished();
  refusable_.erase(refusable_.begin(), refusable_.lower_bound(finished));
  on(kDealer, std::exchange(next_bulletin_, {}));
}

void Post::on(Rank from, Question question) { questions_.emplace_back(from, std::move(question)); }

bool Post::answer_questions() {
  if (questions_.empty() || is_writing_) return false;
  for (const auto& [from, question] : std::exchange(questions_, {})) {
    Answer answer;
    try {
      if (question.search)
        answer.found = worker_.folder.search(*question.search);
      else
        answer.file = choose_file(worker_, {"", {{question.path}}, question.subject});
      worker_.written.end_read();
    } catch (const files::Changed&) {
      throw;
    } catch (const UserError& error) {
      answer.error = error.what();
    }
    send(from, std::move(answer));
  }
  return true;
}

}  // namespace tessel::runtime::members
