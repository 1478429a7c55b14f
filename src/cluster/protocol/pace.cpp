#include "cluster/protocol/pace.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/pacing.h"

namespace tessel::protocol {

void Pace::merge(const Pace& other) {
  for (auto field : {&Pace::iteration_s, &Pace::save_s, &Pace::held_s, &Pace::staging_s,
                     &Pace::alone_s, &Pace::beside_s, &Pace::share_at_pass_end})
    this->*field = std::max(this->*field, other.*field);
  into_pass = std::max(into_pass, other.into_pass);
  pass_length = std::max(pass_length, other.pass_length);
}

void PaceMeter::end_iteration(double now_s) {
  const double took_s = now_s - iteration_began_s_;
  all_.add(took_s);
  if (std::exchange(is_set_up_, true)) (under_way_ ? beside_ : alone_).add(took_s);
  if (under_way_) under_way_->computed_s += took_s;
}

Pace PaceMeter::end_staging(const Snapshot& snapshot, double now_s) {
  const bool is_typical = snapshot.into_pass != 0 || snapshot.pass_length <= kMaxUnsavedIterations;
  under_way_ = Save{snapshot.iteration, is_typical && !snapshot.has_extras, now_s};
  if (snapshot.bytes > 0)
    (snapshot.into_pass == 0 ? bytes_at_pass_end_ : bytes_elsewhere_) = snapshot.bytes;

  Pace pace = std::exchange(pace_, {});
  pace.iteration_s = std::exchange(all_, {}).mean_s();
  pace.alone_s = std::exchange(alone_, {}).mean_s();
  pace.beside_s = std::exchange(beside_, {}).mean_s();
  if (is_typical) pace.staging_s = now_s - snapshot.began_s;
  pace.into_pass = snapshot.into_pass;
  pace.pass_length = snapshot.pass_length;
  if (bytes_elsewhere_ > 0) pace.share_at_pass_end = bytes_at_pass_end_ / bytes_elsewhere_;
  return pace;
}

void PaceMeter::note_saved(std::int64_t iteration, double news_s) {
  if (!under_way_ || under_way_->iteration > iteration) return;
  const Save save = *under_way_;
  under_way_.reset();
  if (!save.is_typical) return;
  pace_.save_s = std::max(0.0, news_s - save.began_s);
  pace_.held_s = std::max(0.0, pace_.save_s - save.computed_s);
}

}  // namespace tessel::protocol
