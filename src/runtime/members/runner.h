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
  using News = std::variant<Finished, Paused, Question, RowsNeeded, std::exception_ptr>;

  /// Collective. The worker is woken whenever there is news.
  Runner(Worker& worker, std::uint32_t body, Teams teams);
  Runner(const Runner&) = delete;
  /// Abandons a member that is still running. That ends at its next iteration, wait or offer of a
  /// save, so that the process can serve another epoch.
  ~Runner();

  void give(Task task);
  void give(Answer answer);
  void give(std::vector<Rows> rows);
  /// How far the job has saved each member that is under way here.
  void note_saved(std::map<std::int64_t, job::Point> points);
  std::vector<News> take_news();
  /// Checks what the members have left, on the calling thread, unless one is still running.
  void check_seals();
  LentSeals& lent_seals() { return *lent_seals_; }
  const job::Whereabouts& whereabouts() const { return *whereabouts_; }
  /// Between the thread and its team on other machines. Returns whether there were any.
  bool carry_messages() { return tunnel_.advance(); }

  /// It has a task, and is not waiting for an answer, rows or a save.
  const std::atomic<bool>& is_computing() const;

 private:
  struct Mailbox;

  transport::Tunnel tunnel_;
  std::shared_ptr<Mailbox> mailbox_;
  std::shared_ptr<LentSeals> lent_seals_;
  std::shared_ptr<const job::Whereabouts> whereabouts_;
  std::thread thread_;  // Started by the first task.
};

}  // namespace tessel::runtime::members
