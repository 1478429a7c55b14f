#include "runtime/members/runner.h"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/large_stack.h"

namespace tessel::runtime::members {

/// All that the two threads share. An abandoned thread touches nothing else of the worker's.
struct Runner::Desk {
  void serve() try {
    MemberJob job(std::move(setting),
                  {[this](Finished finished) { post(std::move(finished)); },
                   [this](Paused paused) { post(std::move(paused)); },
                   [this](Question question) { return ask(std::move(question)); }});
    while (const std::optional<Task> task = next_task()) job.run(*task);
  } catch (...) {
    post(std::current_exception());
  }

  std::optional<Task> next_task() {
    std::unique_lock lock(mutex);
    has_mail.wait(lock, [&] { return is_closed || !tasks.empty(); });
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
    is_computing = unfinished > 0 && !std::holds_alternative<Question>(item);
    news.push_back(std::move(item));
    has_news = true;
    wake();
  }

  Answer ask(Question question) {
    post(std::move(question));
    std::unique_lock lock(mutex);
    has_mail.wait(lock, [&] { return is_closed || answer; });
    if (!answer) throw WorldError("the job has ended");
    return *std::exchange(answer, {});
  }

  MemberJob::Setting setting;
  std::function<void()> wake;
  std::atomic<bool> is_computing = false, has_news = false;

  std::mutex mutex;
  std::condition_variable has_mail;
  std::deque<Task> tasks;
  int unfinished = 0;  // Those, and the one in hand.
  std::optional<Answer> answer;
  std::vector<News> news;
  bool is_closed = false;
};

Runner::Runner(MemberJob::Setting setting, std::function<void()> wake)
    : desk_(std::make_shared<Desk>()) {
  desk_->setting = std::move(setting);
  desk_->wake = std::move(wake);
}

Runner::~Runner() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(desk_->mutex);
  desk_->is_closed = true;
  const bool is_busy = desk_->unfinished > 0;
  lock.unlock();
  desk_->has_mail.notify_one();
  if (is_busy)
    thread_.detach();
  else
    thread_.join();
}

void Runner::give(Task task) {
  if (!thread_.joinable())
    thread_ = std::thread([desk = desk_] { on_large_stack([&] { desk->serve(); }); });
  std::unique_lock lock(desk_->mutex);
  desk_->tasks.push_back(std::move(task));
  if (desk_->unfinished++ == 0) desk_->is_computing = true;
  lock.unlock();
  desk_->has_mail.notify_one();
}

void Runner::give(Answer answer) {
  std::unique_lock lock(desk_->mutex);
  desk_->answer = std::move(answer);
  desk_->is_computing = true;
  lock.unlock();
  desk_->has_mail.notify_one();
}

std::vector<Runner::News> Runner::take_news() {
  if (!desk_->has_news) return {};
  const std::lock_guard lock(desk_->mutex);
  desk_->has_news = false;
  return std::exchange(desk_->news, {});
}

const std::atomic<bool>& Runner::is_computing() const { return desk_->is_computing; }

}  // namespace tessel::runtime::members
