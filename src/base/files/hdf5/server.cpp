// The process that runs the HDF5 library. Nothing else in Tessel loads it.
#include "base/errors.h"
#include "base/files/formats/matlab.h"
#include "base/files/hdf5/dataset.h"
#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/names.h"
#include "base/files/hdf5/placing.h"
#include "base/files/hdf5/requests.h"
#include "base/files/lender.h"

namespace tessel::files {
namespace {

constexpr char kWord[] = "--hdf5-sandbox";

void borrow_if_lent(const OpenDataset& open) {
  if (open.borrowed_bytes) hdf5_gate::borrow(open.location.path, *open.borrowed_bytes);
}

class Server {
 public:
  std::string operator()(const OpenDataset& open) {
    borrow_if_lent(open);
    dataset_.emplace(open.location, open.unpack, open.as_written);
    return encoding::encode(DatasetHeader{dataset_->shape(), dataset_->element(),
                                          dataset_->describe_packing(), dataset_->name(),
                                          dataset_->linked_file()});
  }
  std::string operator()(const FindMatlabVariable& find) {
    const OpenDataset& open = find.where;
    borrow_if_lent(open);
    return encoding::encode(find_matlab_variable(open.location));
  }
  std::string operator()(const Box& box) { return dataset_.value().read(box); }
  std::string operator()(const ListLinks& list) {
    return encoding::encode(list_links(list.location));
  }
  std::string operator()(const ListPieces& list) {
    return encoding::encode(list_sources(list.files));
  }
  std::string operator()(const HashSources& hash) {
    return encoding::encode(hash_sources(hash.location));
  }
  std::string operator()(const ListAliases& list) {
    return encoding::encode(names_of_one_entry(list.location, list.names));
  }
  std::string operator()(const PlaceDataset& place) {
    return encoding::encode(place_dataset(place));
  }
  std::string operator()(const MergeDataset& merge) {
    return encoding::encode(place_dataset(merge.place, merge.may_lengthen));
  }
  std::string operator()(const MarkAsIfMerged& mark) {
    borrow_if_lent(mark.old);
    mark_like(mark.draft, mark.old.location.path);
    return encoding::encode(true);
  }
  std::string operator()(const WeighPieces& weigh) {
    borrow_if_lent(weigh.old);
    return encoding::encode(is_more_than_values(weigh.old.location));
  }
  std::string operator()(const FindGrowth& find) {
    borrow_if_lent(find.where);
    return encoding::encode(shape_after(find.where.location, find.writes, find.pending));
  }
  std::string operator()(const FindAnyGrowth& find) {
    return encoding::encode(has_longer_write(find.file, find.writes));
  }

 private:
  std::optional<Hdf5Dataset> dataset_;
};

/// Runs before `main`, so that every program which can open a file is also its own sandbox. Nothing
/// that the server calls may therefore need a global variable's constructor.
[[gnu::constructor]] void serve_if_asked(int count, char** words) {
  if (count != 2 || std::string_view(words[1]) != kWord) return;
  Server server;
  Sandbox::serve([&](std::string_view request) {
    return std::visit(server, encoding::decode<Hdf5Request>(request).value());
  });
}

}  // namespace

std::string read_borrowed(const std::shared_ptr<Loan>& loan, std::string_view question) {
  const std::optional<Runs> run = encoding::decode<Runs>(question);
  if (!loan || !run || run->offset < 0 || run->offset >= loan->size() || run->bytes < 0) return {};
  std::string bytes(std::min(run->bytes, loan->size() - run->offset), '\0');
  loan->read_at(run->offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

Hdf5Process::Hdf5Process(Sandbox::Server helper)
    : sandbox_("the HDF5 library", kWord), helper_(std::move(helper)) {}

}  // namespace tessel::files
