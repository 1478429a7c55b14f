#include "data/sparse/array_files.h"

#include "base/files/reader.h"
#include "comm/collectives/setup.h"

namespace tessel::sparse {
namespace {

void append_batch(const files::Entries& batch, EntryList& list) {
  for (std::size_t begin = 0, end = 0; begin < batch.size(); begin = end) {
    while (end < batch.size() && batch.rows[end] == batch.rows[begin]) ++end;
    list.append(batch.rows[begin], batch.columns.subspan(begin, end - begin),
                batch.values + begin * list.element_bytes());
  }
}

}  // namespace

std::optional<Sorted> read_entries(collectives::Team& team, const files::Location& location,
                                   const files::Declared& declared, const dense::Region& region,
                                   Storage storage, Zeros zeros, files::Intake* intake) {
  const Shape shape{region, declared.row_rank()};
  const files::Share share{team.rank(), team.size()};
  const bool only_if_sparse = storage == Storage::automatic;
  const auto negative =
      zeros == Zeros::drop ? files::NegativeZeros::dropped : files::NegativeZeros::kept;
  std::optional<files::Reader> reader;
  std::int64_t expected = 0;
  dense::together(team, [&] {
    reader.emplace(location, declared);
    if (intake) *intake = reader->intake();
    if (team.rank() == 0) reader->tell_of_skipped_lines();
    if (const std::optional<std::int64_t> listed = reader->listed_entries())
      expected = share.end(*listed) - share.begin(*listed);
    else if (only_if_sparse)
      reader->read_entries(
          share, [&](const files::Entries& batch) { expected += batch.size(); }, negative);
  });
  // A dense file is counted first, so that a full one is never held as entries.
  if (only_if_sparse && !reader->listed_entries() &&
      !is_mostly_zero(collectives::sum_of_all(team, expected), shape))
    return std::nullopt;

  EntryList list(size_of(declared.element));
  dense::together(team, [&] {
    reader->read_entries(
        share,
        [&](const files::Entries& batch) {
          if (list.empty()) list.reserve(expected + expected / 4);  // With room for evening out.
          append_batch(batch, list);
        },
        negative);
  });
  reader.reset();
  bool has_wrapped = false;
  Sorted sorted = sort_entries(team, shape, declared.element, std::move(list),
                               adding(declared.element, &has_wrapped), zeros);
  if (declared.element.is_integer() && collectives::max_of_all(team, has_wrapped))
    files::refuse_totals(location, declared);
  if (only_if_sparse && !is_mostly_zero(sorted.count, shape)) return std::nullopt;
  return sorted;
}

void visit_entries(const Sorted& matrix, const files::EntryVisitor& visit) {
  constexpr std::size_t kBatch = 8192;
  std::vector<std::int64_t> rows;
  for (const EntryList& list : matrix.tiles)
    for (const EntryList::Run& run : list.runs())
      for (std::size_t i = run.begin; i < run.end;) {
        rows.push_back(run.row);
        if (++i < list.size() && rows.size() < kBatch) continue;
        const std::size_t first = i - rows.size();
        visit({rows, list.columns().subspan(first, rows.size()), list.value(first)});
        rows.clear();
      }
}

void write_entries(dense::ArrayFiles& files, const files::Location& location,
                   const files::Declared& declared, const Sorted& matrix,
                   const files::DraftOptions& options) {
  files.write_entries(location, declared, std::bind_front(visit_entries, std::cref(matrix)),
                      options);
}

}  // namespace tessel::sparse
