#include "runtime/snapshot.h"

#include <set>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "comm/collectives/setup.h"
#include "runtime/file_steps.h"
#include "runtime/saved_tiles.h"

#include "cluster/checkpoint/trace.h"
namespace tessel::runtime {
namespace {

enum Key : std::uint64_t { kHeaderKey, kControlKey, kFrameKey, kLayoutsKey, kTenuresKey };
/// The pages of the list of writes, beyond any array's keys.
constexpr std::uint64_t kFirstPageKey = std::uint64_t{1} << 62;

std::uint64_t first_key_of(const Instance& instance) {
  return (instance.serial + 1) * kKeysOfAnArray;
}

/// A value that is plain bytes, for cereal.
template <class Value>
struct Plain {
  static_assert(std::is_trivially_copyable_v<Value>);
  Value value{};
  TESSEL_FIELDS(cereal::binary_data(&value, sizeof value))
};

struct Header {
  std::int64_t iterations = 0;
  Plain<Trap> trap;
  TESSEL_FIELDS(iterations, trap)
};

struct SavedRecipe {
  Plain<dense::Region> model;
  Plain<dense::CutRule> rule;
  std::vector<Plain<dense::Layout::ChosenCut>> chosen;
  bool replicated = false;
  TESSEL_FIELDS(model, rule, chosen, replicated)
};

struct SavedLayout {
  Plain<dense::Region> region;
  bool in_order = false;
  int model = -1;
  std::optional<SavedRecipe> offered;
  TESSEL_FIELDS(region, in_order, model, offered)
};

struct SavedInstance {
  enum class Values { none, in_tiles, in_entries, in_file };

  std::uint64_t serial = 0;
  std::uint32_t declared_as = 0;
  Plain<dense::Region> region;
  Border border = Border::none;
  Bytes border_value;
  Values values = Values::none;
  files::Location file;
  TESSEL_FIELDS(serial, declared_as, region, border, border_value, values, file)
};

/// The serial of each name's instance.
using Names = std::vector<std::optional<std::uint64_t>>;

struct SavedCall {
  std::uint32_t call = 0;
  Bytes slots;
  Names arrays;
  TESSEL_FIELDS(call, slots, arrays)
};

struct Control {
  Plain<Progress> progress;
  std::vector<SavedInstance> instances;
  Names names;
  std::vector<SavedCall> stack;
  job::Inputs inputs;
  dense::WrittenFiles::Inputs read;
  std::uint64_t terms = 0;  // As in job::Job.
  TESSEL_FIELDS(progress, instances, names, stack, inputs, read, terms)
};

job::Snapshot::Piece piece_of(Key key, std::uint64_t version, std::string bytes) {
  const std::size_t size = bytes.size();
  return {key, version, size, [bytes = std::move(bytes)](const ByteSink& sink) {
            sink(std::as_bytes(std::span(bytes)));
          }};
}

void add_writes(job::Snapshot::Image& image, dense::WrittenFiles& written) {
  std::uint64_t key = kFirstPageKey;
  for (const dense::WrittenFiles::Page& page : written.snapshot())
    image.pieces.push_back({key++, page.version, page.bytes->size(), [page](const ByteSink& sink) {
                              sink(std::as_bytes(std::span(*page.bytes)));
                            }});
}

std::vector<std::string> pages_of_writes(const job::SavedImage& image) {
  std::vector<std::string> pages;
  for (const job::SavedImage::Piece& piece : image.pieces) {
    if (piece.key < kFirstPageKey) continue;
    pages.resize(std::max<std::size_t>(pages.size(), piece.key - kFirstPageKey + 1));
    std::string& page = pages[piece.key - kFirstPageKey];
    page.resize(piece.bytes);
    piece.open()(std::as_writable_bytes(std::span(page)));
  }
  return pages;
}

Names serials_of(std::span<const SharedInstance> instances) {
  Names names;
  for (const SharedInstance& instance : instances)
    names.push_back(instance ? std::optional(instance->serial) : std::nullopt);
  return names;
}

std::vector<SavedInstance> describe_instances(Worker& worker, const plan::Iteration& iteration) {
  std::set<const Instance*> live;
  for (plan::ArrayId id : iteration.live) live.insert(worker.instances.name(id).get());
  for (const PendingCall& caller : worker.stack)
    for (const SharedInstance& instance : caller.arrays) live.insert(instance.get());
  std::set<const Instance*> named = live;  // The others are only kept by steps, to spare work.
  for (const SharedInstance& instance : worker.instances.names()) named.insert(instance.get());

  std::vector<SavedInstance> saved;
  for (const auto& [serial, instance] : worker.instances.all()) {
    if (!named.contains(instance)) continue;
    SavedInstance& entry = saved.emplace_back(SavedInstance{serial,
                                                            instance->declared_as.value,
                                                            {instance->region},
                                                            instance->format.border,
                                                            instance->format.border_value});
    if (!live.contains(instance) || instance->version() == 0) continue;
    using enum SavedInstance::Values;
    entry.values = instance->is_as_read() ? in_file : instance->is_sparse() ? in_entries : in_tiles;
    if (instance->is_as_read()) entry.file = instance->origin->location;
  }
  return saved;
}

SavedArrays predictable_arrays(Worker& worker, std::span<const SavedInstance> instances) {
  SavedArrays arrays;
  for (const SavedInstance& saved : instances) {
    Instance& instance = *worker.instances.all().at(saved.serial);
    if (saved.values == SavedInstance::Values::in_tiles &&
        worker.plan.arrays[instance.declared_as].element == Type::real())
      arrays[first_key_of(instance)] = &*instance.dense;
  }
  return arrays;
}

std::string encode_control(Worker& worker, std::vector<SavedInstance> instances) {
  Control control{{worker.progress}, std::move(instances), serials_of(worker.instances.names())};
  control.progress.value.earlier_rounds += worker.team.rounds();
  for (const PendingCall& caller : worker.stack)
    control.stack.push_back({caller.call.value, caller.slots, serials_of(caller.arrays)});
  control.terms = worker.job.terms;
  control.inputs = worker.inputs.all();
  control.read = worker.written.inputs();
  return encoding::encode(control);
}

std::string encode_layouts(const dense::Registry& registry) {
  std::vector<SavedLayout> layouts;
  for (const auto& [region, in_order, model, offered, tenure] : registry.entries()) {
    SavedLayout& saved = layouts.emplace_back(SavedLayout{{region}, in_order, model});
    if (!offered) continue;
    const dense::Layout::Recipe& recipe = offered->recipe();
    saved.offered = {{recipe.model}, {recipe.rule}, {}, recipe.replicated};
    for (const auto& cut : recipe.chosen) saved.offered->chosen.push_back({cut});
  }
  return encoding::encode(layouts);
}

using SavedTenures = std::vector<Plain<dense::Registry::Tenure>>;

std::string encode_tenures(const dense::Registry& registry) {
  SavedTenures tenures;
  for (const dense::Registry::Entry& entry : registry.entries()) tenures.push_back({entry.tenure});
  return encoding::encode(tenures);
}

/// Stores that are waiting are saved as they are, since sorting them in needs the whole team.
void add_entries(job::Snapshot& snapshot, const Instance& instance) {
  constexpr std::uint64_t kWaiting = std::uint64_t{1} << 62;  // Sorting them in changes the bytes.
  const std::optional<sparse::Updates>& waiting = instance.sparse->waiting();
  for (int tile = 0; const sparse::EntryList& list : instance.sparse->kept().tiles) {
    snapshot.images[tile].pieces.push_back(
        {first_key_of(instance), waiting ? instance.version() | kWaiting : instance.version(),
         list.image_bytes() + (waiting ? waiting->image_bytes(tile) : 0),
         [&list, &waiting, tile](const ByteSink& sink) {
           list.write_image(sink);
           if (waiting) waiting->write_image(tile, sink);
         }});
    ++tile;
  }
}

Bytes read_piece(const job::SavedImage& image, std::uint64_t key) {
  const auto found = std::ranges::find(image.pieces, key, &job::SavedImage::Piece::key);
  return found == image.pieces.end() ? Bytes() : found->read_all();
}

template <class Value>
Value decode(std::span<const std::byte> bytes) {
  std::optional<Value> value =
      encoding::decode<Value>({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  TESSEL_CHECK(value, "a verified checkpoint cannot be decoded");
  return std::move(*value);
}

void restore_layouts(dense::Registry& registry, const std::vector<SavedLayout>& layouts,
                     const SavedTenures& tenures) {
  std::vector<dense::Registry::Entry> entries;
  for (const SavedLayout& saved : layouts) {
    entries.push_back({saved.region.value, saved.in_order, saved.model});
    entries.back().tenure = tenures.at(entries.size() - 1).value;
    if (!saved.offered) continue;
    const auto& [model, rule, chosen, replicated] = *saved.offered;
    dense::Layout::Recipe recipe{model.value, rule.value, {}, replicated};
    for (const auto& cut : chosen) recipe.chosen.push_back(cut.value);
    entries.back().offered =
        std::make_shared<dense::Layout>(saved.region.value, registry.tiles(), std::move(recipe));
  }
  registry.restore(std::move(entries));
}

void restore_entries(Worker& worker, Instance& instance, std::span<const job::SavedImage> images) {
  const plan::Array& array = worker.plan.arrays[instance.declared_as];
  sparse::EntryList entries(size_of(array.element));
  sparse::Updates waiting;
  for (TileId tile = worker.team.own_tiles().begin; tile < worker.team.own_tiles().end; ++tile) {
    const job::SavedImage& image = *std::ranges::find(images, tile, &job::SavedImage::tile);
    const Bytes bytes = read_piece(image, first_key_of(instance));
    const std::span<const std::byte> rest = std::span(bytes).subspan(entries.append_image(bytes));
    if (!rest.empty()) waiting.add_tile_from(rest, entries.element_bytes());
  }
  worker.instances.make_sparse(
      instance,
      sort_entries(worker.team, {instance.region, row_rank_of(array)}, array.element,
                   std::move(entries), sparse::adding(array.element), sparse::Zeros::keep));
  if (!waiting.tiles.empty()) worker.instances.update_sparse(instance, std::move(waiting));
}

void restore_names(Worker& worker, const Control& control) {
  std::map<std::uint64_t, SharedInstance> by_serial;
  for (const SavedInstance& saved : control.instances)
    by_serial[saved.serial] =
        worker.instances.declare(plan::ArrayId(saved.declared_as), saved.region.value, saved.border,
                                 saved.border_value, saved.serial);
  const auto instances_of = [&](const Names& names) {
    std::vector<SharedInstance> instances;
    for (const auto& serial : names) instances.push_back(serial ? by_serial.at(*serial) : nullptr);
    return instances;
  };
  std::ranges::move(instances_of(control.names), worker.instances.names().begin());
  for (const SavedCall& caller : control.stack)
    worker.stack.push_back({plan::StepId(caller.call), caller.slots, instances_of(caller.arrays)});
}

}  // namespace

job::Snapshot take_snapshot(Worker& worker, const plan::Iteration& iteration) {
  const std::int64_t now = worker.progress.iterations;
  const std::string header = encoding::encode(Header{now, {worker.traps.first_noted()}});
  job::Snapshot snapshot{.passes = worker.progress.passes};
  for (TileId tile = worker.team.own_tiles().begin; tile < worker.team.own_tiles().end; ++tile)
    snapshot.images.push_back({tile, {piece_of(kHeaderKey, now, header)}});

  std::vector<SavedInstance> instances = describe_instances(worker, iteration);
  if (worker.team.rank() == 0) {
    const dense::Registry& registry = worker.instances.registry();
    std::vector<job::Snapshot::Piece>& pieces = snapshot.images.front().pieces;
    pieces.push_back(piece_of(kControlKey, now, encode_control(worker, instances)));
    pieces.push_back(piece_of(kFrameKey, now, {worker.frame.data(), worker.frame.bytes().size()}));
    const std::uint64_t version = registry.entries().size() + registry.replacements() + 1;
    pieces.push_back(piece_of(kLayoutsKey, version, encode_layouts(registry)));
    pieces.push_back(piece_of(kTenuresKey, version, encode_tenures(registry)));
  }
  for (const SavedInstance& saved : instances) {
    Instance& instance = *worker.instances.all().at(saved.serial);
    if (saved.values == SavedInstance::Values::in_tiles)
      add_tiles(snapshot, first_key_of(instance), *instance.dense);
    if (saved.values == SavedInstance::Values::in_entries) add_entries(snapshot, instance);
  }
  const SavedArrays arrays = predictable_arrays(worker, instances);
  for (job::Snapshot::Image& image : snapshot.images) if (!knob("PLAIN", now)) worker.predictor.shorten(image, arrays);
  if (worker.team.rank() == 0) add_writes(snapshot.images.front(), worker.written);
  return snapshot;
}

void restore(Worker& worker, std::span<const job::SavedImage> images) {
  TESSEL_CHECK(std::ssize(images) == worker.team.own_tiles().size(), "a tile's image is missing");
  const auto from_tile_0 = [&](Key key) {
    const auto image = std::ranges::find(images, TileId(0), &job::SavedImage::tile);
    return collectives::broadcast(worker.team, Rank(0),
                                  image == images.end() ? Bytes() : read_piece(*image, key));
  };
  const auto control = decode<Control>(from_tile_0(kControlKey));
  if (control.terms != worker.job.terms) {
    throw files::Changed(
        "the checkpoint on the job's machines is of another program, or of other parameters or "
        "directories. Start afresh with another --job");
  }
  worker.progress = control.progress.value;
  start_files(worker, control.inputs);
  restore_writes(worker, control.read,
                 pages_of_writes(*std::ranges::min_element(images, {}, &job::SavedImage::tile)));
  const Bytes frame = from_tile_0(kFrameKey);
  TESSEL_CHECK(frame.size() == worker.frame.bytes().size(), "a checkpoint is of another program");
  std::ranges::copy(frame, worker.frame.bytes().begin());

  for (const job::SavedImage& image : images) {
    const auto header = decode<Header>(read_piece(image, kHeaderKey));
    TESSEL_CHECK(header.iterations == worker.progress.iterations,
                 "tiles were saved at different iterations");
    worker.traps.note(header.trap.value);
  }
  worker.traps.check_now();

  restore_layouts(worker.instances.registry(),
                  decode<std::vector<SavedLayout>>(from_tile_0(kLayoutsKey)),
                  decode<SavedTenures>(from_tile_0(kTenuresKey)));
  restore_names(worker, control);
  for (const SavedInstance& saved : control.instances) {
    Instance& instance = *worker.instances.all().at(saved.serial);
    if (saved.values == SavedInstance::Values::in_tiles) {
      restore_tiles(images, first_key_of(instance), worker.instances.for_writing(instance));
      dense::replicate(worker.team, *instance.dense);
    }
    if (saved.values == SavedInstance::Values::in_entries)
      restore_entries(worker, instance, images);
    if (saved.values == SavedInstance::Values::in_file) read_input(worker, instance, saved.file);
  }
  const SavedArrays arrays = predictable_arrays(worker, control.instances);
  for (const job::SavedImage& image : images) add_predictions(image, arrays);
}

}  // namespace tessel::runtime
