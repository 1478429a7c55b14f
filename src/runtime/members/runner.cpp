#include "runtime/members/runner.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/large_stack.h"

namespace tessel::runtime::members {
namespace {

transport::Tunnel tunnel_to_team(transport::Endpoint& endpoint, Teams teams) {
  if (teams.is_left_over(endpoint.rank())) return {endpoint, endpoint.rank(), 1};
  return {endpoint, teams.leader_of(teams.team_of(endpoint.rank())), teams.size()};
}

thread_local std::span<std::atomic<int>> inner_places;

}  // namespace

/// All that the two threads share. An abandoned thread touches nothing else of the worker's.
struct Runner::Mailbox {
  using Reply = std::variant<Answer, std::vector<Rows>>;

  void serve() try {
    if (!places.empty()) inner_places = places.subspan(1);
    MemberJob job(
        std::move(setting), std::move(mouth.value()),
        {[this](Finished finished) { post(std::move(finished)); },
         [this](Paused paused) { post(std::move(paused)); },
         [this](Question question) { return std::get<Answer>(ask(std::move(question))); },
         [this](RowsNeeded needed) { return std::get<std::vector<Rows>>(ask(std::move(needed))); },
         std::bind_front(&Mailbox::last_saved, this), std::bind_front(&Mailbox::await_save, this)});
    members = &job;
    while (const std::optional<Task> task = next_task()) job.run(*task);
  } catch (...) {
    post(std::current_exception());
  }

  /// At any other time, a thread that makes no headway has hung.
  void await_mail(std::unique_lock<std::mutex>& lock, const std::function<bool()>& has_come) {
    show_thread(0);
    has_mail.wait(lock, [&] { return is_closed || has_come(); });
    thread_local const auto kOwnThread = int(::syscall(SYS_gettid));
    show_thread(kOwnThread);
  }

  void show_thread(int id) const {
    if (!places.empty() && !is_closed) places.front() = id;
  }

  std::optional<Task> next_task() {
    std::unique_lock lock(mutex);
    await_mail(lock, [&] { return !tasks.empty(); });
    if (is_closed) return std::nullopt;
    Task task = std::move(tasks.front());
    tasks.pop_front();
    return task;
  }

  void post(News item) {
    const std::lock_guard lock(mutex);
    if (is_closed) return;
    const auto* finished = std::get_if<Finished>(&item);
    if (finished && finished->ends_task) --unfinished;
    is_computing = unfinished > 0 && !std::holds_alternative<Question>(item) &&
                   !std::holds_alternative<RowsNeeded>(item);
    news.push_back(std::move(item));
    has_news = true;
    wake();
  }

  Reply ask(News request) {
    post(std::move(request));
    std::unique_lock lock(mutex);
    await_mail(lock, [&] { return reply != nullptr; });
    if (!reply) throw WorldError("the job has ended");
    return std::move(*std::exchange(reply, nullptr));
  }

  job::Point last_saved(std::int64_t member) {
    const std::lock_guard lock(mutex);
    return saved_point(member);
  }

  job::Point saved_point(std::int64_t member) const {
    const auto found = saved.find(member);
    return found == saved.end() ? job::Point() : found->second;
  }

  void await_save(std::int64_t member, job::Point least, const std::function<void()>& progress) {
    std::unique_lock lock(mutex);
    is_computing = false;
    while (saved_point(member) < least) {
      if (is_closed) throw WorldError("the job has ended");
      has_mail.wait_for(lock, std::chrono::milliseconds(2));
      lock.unlock();
      progress();
      lock.lock();
    }
    is_computing = true;
  }

  void give(Reply given) {
    std::unique_lock lock(mutex);
    reply = std::make_unique<Reply>(std::move(given));
    is_computing = true;
    lock.unlock();
    has_mail.notify_one();
  }

  MemberJob::Setting setting;
  std::optional<transport::Tunnel::Mouth> mouth;
  std::function<void()> wake;
  std::span<std::atomic<int>> places;  // For this thread's id, and those of inner loops.
  std::atomic<bool> is_computing = false, has_news = false, is_abandoned = false;

  std::mutex mutex;
  std::condition_variable has_mail;
  std::deque<Task> tasks;
  int unfinished = 0;                         // Those, and the one in hand.
  std::atomic<MemberJob*> members = nullptr;  // The other thread may use it while there are none.
  std::unique_ptr<Reply> reply;
  std::map<std::int64_t, job::Point> saved;  // By member.
  std::vector<News> news;
  bool is_closed = false;
};

Runner::Runner(Worker& worker, std::uint32_t body, Teams teams)
    : tunnel_(tunnel_to_team(worker.team.endpoint(), teams)),
      mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->setting = MemberJob::setting_for(worker, body, teams);
  lent_seals_ = mailbox_->setting.lent_seals;
  whereabouts_ = mailbox_->setting.whereabouts;
  job::Whereabouts* const whereabouts = worker.member_files ? nullptr : worker.host.whereabouts();
  mailbox_->places = whereabouts != nullptr ? whereabouts->member_threads : inner_places;
  mailbox_->mouth = tunnel_.open();
  mailbox_->mouth->options.is_over = &mailbox_->is_abandoned;
  mailbox_->setting.is_abandoned = &mailbox_->is_abandoned;
  mailbox_->wake = [&endpoint = worker.team.endpoint()] { endpoint.wake(endpoint.rank()); };
}

Runner::~Runner() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mailbox_->mutex);
  mailbox_->show_thread(0);
  mailbox_->is_closed = true;
  const bool is_busy = mailbox_->is_abandoned = mailbox_->unfinished > 0;
  lock.unlock();
  mailbox_->has_mail.notify_one();
  if (is_busy)
    thread_.detach();
  else
    thread_.join();
}

void Runner::give(Task task) {
  if (!thread_.joinable())
    thread_ = std::thread([mailbox = mailbox_] { on_large_stack([&] { mailbox->serve(); }); });
  std::unique_lock lock(mailbox_->mutex);
  mailbox_->tasks.push_back(std::move(task));
  if (mailbox_->unfinished++ == 0) mailbox_->is_computing = true;
  lock.unlock();
  mailbox_->has_mail.notify_one();
}

void Runner::give(Answer answer) { mailbox_->give(std::move(answer)); }

void Runner::give(std::vector<Rows> rows) { mailbox_->give(std::move(rows)); }

void Runner::note_saved(std::map<std::int64_t, job::Point> points) {
  std::unique_lock lock(mailbox_->mutex);
  mailbox_->saved = std::move(points);
  lock.unlock();
  mailbox_->has_mail.notify_one();
}

std::vector<Runner::News> Runner::take_news() {
  if (!mailbox_->has_news) return {};
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->has_news = false;
  return std::exchange(mailbox_->news, {});
}

void Runner::check_seals() {
  const std::lock_guard lock(mailbox_->mutex);
  if (MemberJob* const job = mailbox_->members; job != nullptr && mailbox_->unfinished == 0)
    job->check_seals();
}

const std::atomic<bool>& Runner::is_computing() const { return mailbox_->is_computing; }

}  // namespace tessel::runtime::members
