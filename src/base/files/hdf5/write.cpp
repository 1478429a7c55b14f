// The writing half of hdf5.h: has the library make room, which workers then fill directly.
#include <fcntl.h>
#include <fmt/core.h>

#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/requests.h"
#include "base/files/lender.h"
#include "base/files/publishing/temporary.h"

namespace tessel::files {
namespace {

PlaceDataset request_for(const std::string& draft, const Location& output, const Declared& array) {
  PlaceDataset request{draft, dataset_to_write(output, array), is_netcdf(output), {}, array.shape};
  request.is_stored = output.wants_stored();
  request.item = unfold(array.element, request.shape);
  return request;
}

}  // namespace

std::string dataset_to_write(const Location& output, const Declared& array) {
  for (const std::string& name : {output.meant_dataset(), array.name})
    if (!name.empty()) return name;
  return "data";
}

std::int64_t start_hdf5(const std::string& draft, const Location& output, const Declared& array,
                        const std::vector<Piece>& pieces, std::string* placement,
                        const std::string& earlier) {
  PlaceDataset request = request_for(draft, output, array);
  request.pieces = pieces;
  if (const auto before = encoding::decode<PlaceDataset>(earlier))
    request.follows_reals =
        request.item.is_integer() && (before->item.is_float() || before->follows_reals);
  request.values_offset = Hdf5Process().ask_for<std::optional<std::int64_t>>(request).value();
  request.draft.clear();
  if (placement) *placement = encoding::encode(request);
  return request.values_offset;
}

void mark_as_if_merged(const std::string& draft, const std::string& placement,
                       const Location& old) try {
  MarkAsIfMerged request{encoding::decode<PlaceDataset>(placement).value(), {old}};
  if (!request.draft.item.is_integer()) return;
  request.draft.draft = request.draft.values = draft;
  if (old.loan) request.old.borrowed_bytes = old.loan->size();
  Hdf5Process(std::bind_front(read_borrowed, old.loan)).ask(request);
} catch (const Malformed&) {
  // The publisher will refuse the dataset, and say why.
}

bool would_lengthen_a_dimension(const std::string& file, std::map<std::string, Shape> writes) try {
  return status_if_present(file) &&
         Hdf5Process().ask_for<bool>(FindAnyGrowth{file, std::move(writes)});
} catch (const Malformed&) {
  return false;  // Whoever adds to it will say what is wrong.
}

bool would_lose_by_pieces(const Location& old) try {
  if (!old.loan && !status_if_present(old.path)) return false;
  WeighPieces request{{old}};
  if (old.loan) request.old.borrowed_bytes = old.loan->size();
  return Hdf5Process(std::bind_front(read_borrowed, old.loan)).ask_for<bool>(request);
} catch (const Malformed&) {
  return false;  // The publisher will say what is wrong.
}

Shape grown_shape(const Location& variable, std::map<std::string, Shape> writes,
                  std::optional<PendingVariable> pending) try {
  FindGrowth request{{variable}, std::move(writes), std::move(pending)};
  if (variable.loan) request.where.borrowed_bytes = variable.loan->size();
  return Hdf5Process(std::bind_front(read_borrowed, variable.loan)).ask_for<Shape>(request);
} catch (const Malformed&) {
  return {};  // Whoever reads it will say what is wrong.
}

bool is_marked_by_its_values(const std::string& placement) {
  return encoding::decode<PlaceDataset>(placement).value().item.is_integer();
}

std::string dataset_of(const std::string& placement) {
  return encoding::decode<PlaceDataset>(placement).value().name;
}

Shape shape_of_dataset(const std::string& placement) {
  return encoding::decode<PlaceDataset>(placement).value().shape;
}

Hdf5Merger::Hdf5Merger(std::string file)
    : file_(std::move(file)), library_(std::make_unique<Hdf5Process>()) {}

Hdf5Merger::~Hdf5Merger() = default;

/// A variable along an unlimited dimension lies in chunks, which only the library can fill.
void Hdf5Merger::add(const std::string& placement, const std::string& from, bool may_lengthen) {
  PlaceDataset request = encoding::decode<PlaceDataset>(placement).value();
  request.draft = file_;
  request.values = from;
  const auto offset =
      library_->ask_for<std::optional<std::int64_t>>(MergeDataset{request, may_lengthen});
  if (!offset || from.empty() || !request.pieces.empty()) return;
  copy_range(open_draft(from, O_RDONLY), request.values_offset, open_draft(file_, O_WRONLY),
             *offset, volume(request.shape) * packed_bytes(element_of(request.item)));
}

}  // namespace tessel::files
