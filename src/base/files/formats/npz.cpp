#include "base/files/formats/npz.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/entry_batch.h"
#include "base/files/formats/npy.h"
#include "base/files/formats/zip_archive.h"

namespace tessel::files {
namespace {

/// A member with one dimension.
class Vector {
 public:
  Vector(const Members& archive, std::string name) : name_(std::move(name)) {
    auto contents = archive(name_);
    try {
      array_ = open_npy(std::move(contents));
    } catch (const Malformed& problem) {
      throw Malformed(fmt::format("in its member {}.npy, {}", name_, problem.what()));
    }
    if (array_->shape.size() != 1)
      throw Malformed(fmt::format("expected `{}` to have one dimension, but found the shape {}",
                                  name_, to_string(array_->shape)));
  }

  std::int64_t size() const { return array_->shape[0]; }
  const Element& element() const { return array_->element; }
  bool seeks_cheaply() const { return array_->contents->seeks_cheaply(); }

  void expect_size(std::int64_t wanted, std::string_view why) const {
    if (size() != wanted)
      throw Malformed(
          fmt::format("expected {} values in `{}` ({}), but found {}", wanted, name_, why, size()));
  }

  void read(std::int64_t first, std::int64_t count, const Type& type, void* out) {
    if (count == 0) return;
    array_->read_box({array_->shape, {1}}, {{first}, {count}}, Converter(element(), type),
                     static_cast<std::byte*>(out), {std::int64_t(size_of(type))});
  }

  void read_indices(std::int64_t first, std::int64_t count, std::int64_t limit, std::int64_t* out) {
    read(first, count, Type::integer(), out);
    const auto wrong = std::find_if(
        out, out + count, [&](std::uint64_t index) { return index >= std::uint64_t(limit); });
    if (wrong != out + count)
      throw Malformed(
          fmt::format("an index is out of range: expected 0 <= index < {}, but found {}[{}] = {}",
                      limit, name_, first + (wrong - out), *wrong));
  }

 private:
  std::string name_;
  std::unique_ptr<StridedSource> array_;
};

/// `indptr`, read a window at a time. Each window is checked as it is read.
class Offsets {
 public:
  Offsets(Vector vector, std::int64_t entries) : vector_(std::move(vector)), entries_(entries) {}

  std::int64_t lines() const { return vector_.size() - 1; }

  std::int64_t operator[](std::int64_t line) {
    if (line < first_ || line - first_ >= std::ssize(window_)) load(line);
    return window_[line - first_];
  }

  /// A line that starts at or before `entry`: the last one, where bisecting is affordable.
  std::int64_t line_before(std::int64_t entry) {
    std::int64_t low = 0, high = lines();
    while (vector_.seeks_cheaply() && high - low > kWindow) {
      const std::int64_t middle = low + (high - low) / 2;
      std::int64_t offset;
      vector_.read(middle, 1, Type::integer(), &offset);
      (offset <= entry ? low : high) = middle;
    }
    return low;
  }

  void check(Share share) {
    for (auto line = share.begin(lines() + 1); line < share.end(lines() + 1); ++line) (*this)[line];
  }

 private:
  static constexpr std::int64_t kWindow = 4096;

  /// The window starts a line early, so that no fall hides between two. Going forward it reuses
  /// that line, because stepping back in a compressed member means starting again.
  void load(std::int64_t line) {
    const bool continues = !window_.empty() && line == first_ + std::ssize(window_);
    const std::int64_t previous = continues ? window_.back() : 0;
    first_ = std::max<std::int64_t>(0, line - 1);
    window_.assign(std::min(kWindow, vector_.size() - first_), previous);
    vector_.read(first_ + continues, window_.size() - continues, Type::integer(),
                 window_.data() + continues);
    for (std::int64_t i = 0; i < std::ssize(window_); ++i) {
      const std::int64_t at = first_ + i, offset = window_[i];
      if (i > 0 && offset < window_[i - 1])
        throw Malformed(
            fmt::format("expected offsets that never fall, but found indptr[{}] = {} after {}", at,
                        offset, window_[i - 1]));
      if (offset < 0 || offset > entries_ || (at == 0 && offset != 0) ||
          (at == lines() && offset != entries_))
        throw Malformed(fmt::format(
            "expected offsets that rise from 0 to the {} entries, but found indptr[{}] = {}",
            entries_, at, offset));
    }
  }

  Vector vector_;
  std::int64_t entries_, first_ = 0;
  std::vector<std::int64_t> window_;
};

class SciPyMatrix : public SparseSource {
 public:
  explicit SciPyMatrix(const Members& archive) : data_(archive, "data") {
    Vector extents(archive, "shape");
    extents.expect_size(2, "a matrix");
    shape.resize(2);
    extents.read_indices(0, 2, INT64_MAX, shape.data());
    element = data_.element();
    entries = data_.size();
  }

  void read_entries(Share share, const Type& type, const EntryVisitor& visit) override {
    read_range(share.begin(entries), share.end(entries), type, visit);
  }

 protected:
  /// Gives the batch the rows and columns of its `size` entries. Calls go forward from `begin`.
  virtual void read_places(std::int64_t first, EntryBatch& batch) = 0;
  virtual void start_at(std::int64_t) {}

  void read_range(std::int64_t begin, std::int64_t end, const Type& type,
                  const EntryVisitor& visit) {
    if (begin >= end) return;
    start_at(begin);
    EntryBatch batch(type, end - begin);
    for (std::int64_t first = begin; first < end; first += EntryBatch::kMost) {
      batch.size = std::min(EntryBatch::kMost, end - first);
      read_places(first, batch);
      data_.read(first, batch.size, type, batch.values.data());
      batch.flush(visit);
    }
  }

 private:
  Vector data_;
};

class Coordinates : public SciPyMatrix {
 public:
  explicit Coordinates(const Members& archive)
      : SciPyMatrix(archive), rows_(archive, "row"), columns_(archive, "col") {
    rows_.expect_size(entries, "as in `data`");
    columns_.expect_size(entries, "as in `data`");
  }

 private:
  void read_places(std::int64_t first, EntryBatch& batch) override {
    rows_.read_indices(first, batch.size, shape[0], batch.rows.data());
    columns_.read_indices(first, batch.size, shape[1], batch.columns.data());
  }

  Vector rows_, columns_;
};

/// CSR, whose lines are rows, or CSC, whose lines are columns.
class CompressedLines : public SciPyMatrix {
 public:
  CompressedLines(const Members& archive, bool by_rows)
      : SciPyMatrix(archive),
        by_rows_(by_rows),
        indices_(archive, "indices"),
        offsets_(open_offsets(archive), entries) {
    indices_.expect_size(entries, "as in `data`");
  }

  void read_entries(Share share, const Type& type, const EntryVisitor& visit) override {
    offsets_.check(share);  // Together the shares check empty lines too.
    SciPyMatrix::read_entries(share, type, visit);
  }

  void read_rows(std::int64_t begin, std::int64_t end, const Type& type,
                 const EntryVisitor& visit) override {
    if (!by_rows_) return read_entries({}, type, visit);
    const std::int64_t first = offsets_[begin];
    for (std::int64_t row = begin; row < end; ++row) offsets_[row];  // Checks them.
    read_range(first, offsets_[end], type, visit);
  }

 private:
  Vector open_offsets(const Members& archive) const {
    Vector offsets(archive, "indptr");
    offsets.expect_size(shape[by_rows_ ? 0 : 1] + 1, "for the shape " + to_string(shape));
    return offsets;
  }

  void start_at(std::int64_t entry) override {
    line_ = offsets_.line_before(entry);
    offsets_[line_];  // Checks it.
  }

  void read_places(std::int64_t first, EntryBatch& batch) override {
    std::int64_t* lines = (by_rows_ ? batch.rows : batch.columns).data();
    const std::int64_t end = first + batch.size;
    for (std::int64_t entry = first; entry < end;) {
      while (offsets_[line_ + 1] <= entry) ++line_;  // The last offset was checked, so this ends.
      const std::int64_t stop = std::min(end, offsets_[line_ + 1]);
      std::fill(lines + (entry - first), lines + (stop - first), line_);
      entry = stop;
    }
    indices_.read_indices(first, batch.size, shape[by_rows_ ? 1 : 0],
                          (by_rows_ ? batch.columns : batch.rows).data());
  }

  bool by_rows_;
  Vector indices_;
  Offsets offsets_;
  std::int64_t line_ = 0;
};

/// SciPy stores three letters, as bytes or as UTF-32.
std::string sparse_format(const Members& archive) {
  const auto text = open_npy(archive("format"));
  std::string letters(volume(text->shape) == 1 ? std::min<std::size_t>(text->element.bytes, 12) : 0,
                      0);
  text->contents->read_at(text->offset, std::as_writable_bytes(std::span(letters)));
  std::erase_if(letters, [](char letter) { return letter < 'a' || letter > 'z'; });
  return letters;
}

/// The array that the location means, or "" for a sparse matrix.
std::string choose_array(const ZipArchive& archive, const Location& location) {
  if (location.dataset.empty() && archive.has("format.npy") && archive.has("shape.npy") &&
      archive.has("data.npy"))
    return "";
  if (!location.meant_dataset().empty() && archive.has(location.meant_dataset() + ".npy"))
    return location.meant_dataset();
  std::vector<std::string> names;
  // One whose name is damaged counts too, so that another does not pass for the only array.
  for (const std::string& member : archive.members())
    if (!member.ends_with('/'))
      names.push_back(member.ends_with(".npy") ? member.substr(0, member.size() - 4) : member);
  return choose_dataset(location, names);
}

/// Adds the members that it needs to `used`.
std::unique_ptr<Source> open_array(const ZipArchive& archive, const std::string& array,
                                   std::vector<std::string>& used) {
  const auto open = [&](const std::string& name) {
    return archive.open(used.emplace_back(name + ".npy"));
  };
  if (array.empty()) return open_scipy_matrix(open);
  return open_npy(open(array));
}

}  // namespace

std::unique_ptr<Source> open_scipy_matrix(const Members& archive) {
  const std::string format = sparse_format(archive);
  if (format == "coo") return std::make_unique<Coordinates>(archive);
  if (format == "csr" || format == "csc")
    return std::make_unique<CompressedLines>(archive, format == "csr");
  throw Malformed(fmt::format(
      "expected a csr, csc or coo matrix, but found the format '{}'. Save matrix.tocsr() instead",
      format));
}

std::unique_ptr<Source> open_npz(InputFile file, const Location& location) {
  const ZipArchive archive(std::move(file), location.meant_dataset() + ".npy");
  std::vector<std::string> used;
  return open_array(archive, choose_array(archive, location), used);
}

std::string array_in_npz(InputFile file, const Location& location) {
  return choose_array(ZipArchive(std::move(file), location.meant_dataset() + ".npy"), location);
}

std::uint64_t hash_npz_array(InputFile file, const std::string& array, std::optional<Share> share) {
  const ZipArchive archive(std::move(file), array + ".npy");
  std::vector<std::string> used;
  open_array(archive, array, used);
  return share ? archive.hash_share(used, *share) : archive.hash_if_intact(used);
}

bool has_intact_shape_member(InputFile file, const Location& location) {
  const ZipArchive archive(std::move(file), location.meant_dataset() + ".npy");
  return choose_array(archive, location).empty() && archive.checksum_share({"shape.npy"}, {}) == 0;
}

}  // namespace tessel::files
