#include "data/dense/streamed_output.h"

#include <fcntl.h>

#include "base/encoding.h"
#include "base/files/publishing/temporary.h"
#include "base/job/outlet.h"
#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"
#include "data/dense/file_order.h"

namespace tessel::dense {
namespace {

constexpr int kMostSenders = 8;  // At a time. Two for each of the submitter's threads keep it busy.

void send_range(const FileDescriptor& file, std::int64_t begin, std::int64_t end,
                job::OutputStream& stream) {
  Bytes bytes(end - begin);
  file.read_at(begin, bytes);
  stream.write_at(begin, bytes);
}

/// One worker's part. After a failure it sends no more, but still takes part in exchanges.
class Sending {
 public:
  Sending(collectives::Team& team, job::Host& host) : team_(team), host_(host) {}

  bool open(job::Output write, const files::DraftAddress& draft, std::int64_t hole_bytes) {
    const std::string file = from_rank_0(team_, [&] {
      const FileDescriptor outline = files::open_draft(draft.path, O_RDONLY);
      write.file.bytes = outline.size();
      stream_ = host_.outlet()->open_stream(write);
      attempt([&] {
        send_range(outline, 0, draft.data_offset, *stream_);
        send_range(outline, draft.data_offset + hole_bytes, outline.size(), *stream_);
      });
      return encoding::encode(write.file);
    });
    file_ = encoding::decode<job::StagedFile>(file).value();
    return end_turn();
  }

  void write_at(std::int64_t offset, std::span<const std::byte> bytes) {
    attempt([&] {
      if (!stream_) stream_ = host_.outlet()->join_stream(file_);
      stream_->write_at(offset, bytes);
    });
  }

  /// Whether all that anybody has sent has arrived.
  bool end_turn() {
    if (stream_) attempt([&] { stream_->flush(); });
    if (team_.rank() != 0) stream_.reset();
    return !first_rank_with(team_, has_failed_);
  }

  std::optional<std::uint64_t> finish() {
    std::uint64_t hash = 0;
    if (team_.rank() == 0) attempt([&] { hash = stream_->finish(); });
    if (first_rank_with(team_, has_failed_)) return std::nullopt;
    return collectives::combine_all(team_, hash, std::plus());
  }

 private:
  void attempt(const std::function<void()>& action) {
    try {
      if (!has_failed_) action();
    } catch (const std::runtime_error&) {
      has_failed_ = true;
    }
  }

  collectives::Team& team_;
  job::Host& host_;
  job::StagedFile file_;
  std::unique_ptr<job::OutputStream> stream_;
  bool has_failed_ = false;
};

}  // namespace

bool can_be_streamed(files::Format format) {
  return format == files::Format::npy || format == files::Format::raw ||
         format == files::Format::hdf5;
}

std::optional<std::uint64_t> stream_output(collectives::Team& team, job::Host& host,
                                           job::Output write, const files::Location& location,
                                           const files::Declared& declared, const Array& array,
                                           const files::DraftOptions& options) {
  std::optional<files::Draft> outline;
  files::DraftAddress address;
  together(team, [&] {
    if (team.rank() == 0) address = outline.emplace(location, declared, options).address();
  });
  collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(&address, 1)));

  Sending sending(team, host);
  const auto item_bytes = std::int64_t(files::packed_bytes(files::element_of(declared.element)));
  if (!sending.open(std::move(write), address, array.region().size() * item_bytes))
    return std::nullopt;
  files::Writer writer(location, declared, address, std::bind_front(&Sending::write_at, &sending));
  const RunVisitor send = std::bind_front(&files::Writer::write_run, &writer);
  if (has_long_runs(team, array)) {
    const std::int64_t turns = divide_up(team.size(), kMostSenders);
    for (int turn = 0; turn < turns; ++turn) {
      if (team.rank() % turns == turn) visit_own_runs(array, send);
      if (!sending.end_turn()) return std::nullopt;
    }
  } else {
    gather_runs(team, array, std::min(team.size(), kMostSenders), send);
    if (!sending.end_turn()) return std::nullopt;
  }
  const std::optional<std::uint64_t> hash = sending.finish();
  together(team, [&] {
    if (outline && hash) outline->publish();
  });
  return hash;
}

}  // namespace tessel::dense
