#pragma once

#include <atomic>
#include <exception>
#include <thread>

#include "runtime/members/member_job.h"

namespace tessel::runtime::members {

/// The thread on which a worker's members run, as its main thread sees it. So the worker goes on
/// dealing, serving rows, applying contributions and saving while a long member computes.
class Runner {
 public:
  using News = std::variant<Finished, Paused, Question, std::exception_ptr>;

  /// `wake` is called on the other thread whenever there is news.
  Runner(MemberJob::Setting setting, std::function<void()> wake);
  Runner(const Runner&) = delete;
  /// Abandons a member that is still running, which is so only if the job is ending.
  ~Runner();

  void give(Task task);
  void give(Answer answer);
  std::vector<News> take_news();

  /// It has a task, and is not waiting for an answer.
  const std::atomic<bool>& is_computing() const;

 private:
  struct Desk;

  std::shared_ptr<Desk> desk_;
  std::thread thread_;  // Started by the first task.
};

}  // namespace tessel::runtime::members
