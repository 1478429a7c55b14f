#include "comm/collectives/team.h"

#include <algorithm>

#include "comm/collectives/all_reduce.h"
#include "comm/collectives/routes.h"
#include "comm/collectives/stage_mail.h"

namespace tessel::collectives {

Team::Team(transport::Endpoint& endpoint, int tiles)
    : endpoint_(endpoint),
      ownership_(tiles, endpoint.size()),
      routes_(std::make_unique<Routes>(Routes::between_workers(endpoint.placement(), rank()))),
      pigeonholes_(std::make_unique<Pigeonholes>()),
      by_tile_(std::make_unique<AllReduce>(endpoint, ownership_)),
      by_rank_(std::make_unique<AllReduce>(endpoint, Ownership(size(), size()))) {}

Team::~Team() = default;

Team::Ticket Team::enqueue(Field field) {
  queued_.push_back(std::move(field));
  return started_ + 1;
}

void Team::await(Ticket ticket) {
  if (has_result(ticket)) return;
  if (is_queued(ticket)) start_round();
  finish_round();
}

void Team::send_long_fields_ahead() {
  if (size() == 1 || finished_ != started_ || !sent_ahead_.empty()) return;
  for (const Field& field : queued_)
    if (AllReduce::gains_by_starting_early(field)) sent_ahead_.push_back(field);
  if (sent_ahead_.empty()) return;
  std::erase_if(queued_, AllReduce::gains_by_starting_early);
  if (!ahead_)
    ahead_ =
        std::make_unique<AllReduce>(endpoint_, ownership_, AllReduce::Seats::all_but_the_first);
  ahead_->start(sent_ahead_);
}

void Team::start_round() {
  if (queued_.empty() && (sent_ahead_.empty() || finished_ != started_)) return;
  finish_round();
  under_way_.swap(queued_);
  ++started_;
  by_tile_->start(under_way_);
}

void Team::finish_round() {
  if (finished_ == started_) return;
  if (!sent_ahead_.empty()) ahead_->finish();
  sent_ahead_.clear();
  by_tile_->finish();
  under_way_.clear();
  ++finished_;
}

void Team::all_reduce_by_rank(std::span<const Field> fields) {
  by_rank_->start(fields);
  by_rank_->finish();
}

}  // namespace tessel::collectives
