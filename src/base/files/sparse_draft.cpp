#include "base/files/sparse_draft.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/files/entry_batch.h"
#include "base/files/formats/lines.h"
#include "base/files/formats/matrix_market.h"
#include "base/files/formats/npy.h"
#include "base/files/formats/zip_archive.h"

namespace tessel::files {

void SparseDraft::expect_writable(const Declared& array) {
  if (element_of(array.element).is_record())
    throw Malformed(fmt::format("a sparse matrix holds numbers, but this array is of {}. Use .npy",
                                to_string(array.element)));
}

SparseDraft::SparseDraft(const Declared& array, std::int64_t entries)
    : array_(array), entries_(entries) {
  const auto add = [&](std::string name, const Type& type) {
    const std::int64_t start = columns_.empty() ? 0 : columns_.back().offset_of(entries);
    columns_.push_back({name, npy_header(type, {entries}), start, std::int64_t(size_of(type))});
  };
  add("row.npy", Type::integer());
  add("col.npy", Type::integer());
  add("data.npy", array.element);
}

void SparseDraft::start(const FileDescriptor& draft) const {
  draft.resize(columns_.back().offset_of(entries_));
  for (const Column& column : columns_)
    draft.write_at(column.start, std::as_bytes(std::span(column.header)));
}

void SparseDraft::write(const FileDescriptor& draft, std::int64_t first,
                        const Entries& entries) const {
  TESSEL_CHECK(first + std::int64_t(entries.size()) <= entries_, "too many entries were written");
  draft.write_at(columns_[0].offset_of(first), std::as_bytes(entries.rows));
  draft.write_at(columns_[1].offset_of(first), std::as_bytes(entries.columns));
  draft.write_at(columns_[2].offset_of(first),
                 {entries.values, entries.size() * columns_[2].item_bytes});
}

void SparseDraft::copy_to_npz(const std::string& draft, const std::string& path) const {
  const std::int64_t shape[] = {array_.rows(), array_.columns()};
  std::vector<ZipMember> members{
      {"format.npy", npy_header("'|S3'", {}) + "coo"},
      {"shape.npy", npy_header(Type::integer(), {2}) +
                        std::string(reinterpret_cast<const char*>(shape), sizeof shape)}};
  for (const Column& column : columns_)
    members.push_back({column.name, "", column.start, column.offset_of(entries_) - column.start});
  write_archive(path, members, draft);
}

void SparseDraft::copy_to_matrix_market(const FileDescriptor& draft, const FileDescriptor& out,
                                        ByteSource* old) const {
  std::string header = matrix_market_header(array_, entries_), comments;
  if (old) {
    LineReader lines(*old, 0);
    lines.next();
    for (auto line = lines.next(); line.starts_with('%'); line = lines.next()) comments += line;
  }
  out.write(header.insert(header.find('\n') + 1, comments));
  EntryBatch batch(array_.element);
  for (std::int64_t first = 0; first < entries_; first += EntryBatch::kMost) {
    const std::size_t count = std::min(EntryBatch::kMost, entries_ - first);
    const std::span rows(batch.rows.data(), count), columns(batch.columns.data(), count);
    draft.read_at(columns_[0].offset_of(first), std::as_writable_bytes(rows));
    draft.read_at(columns_[1].offset_of(first), std::as_writable_bytes(columns));
    draft.read_at(columns_[2].offset_of(first), {batch.values.data(), count * batch.value_bytes});
    out.write(matrix_market_lines(array_.element, {rows, columns, batch.values.data()}));
  }
}

}  // namespace tessel::files
