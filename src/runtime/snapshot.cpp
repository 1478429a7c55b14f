#include "runtime/snapshot.h"

#include <set>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "base/files/relocation.h"
#include "comm/collectives/setup.h"
#include "runtime/file_steps.h"
#include "runtime/saved_forms.h"
#include "runtime/saved_tiles.h"

namespace tessel::runtime {
namespace {

enum Key : std::uint64_t {
  kHeaderKey,
  kControlKey,
  kFrameKey,
  kLayoutsKey,
  kTenuresKey,
  kInputsKey,
  kChangesKey,
  kSplitsKey,
  kInterimKey
};
/// The pages of the list of writes, beyond any array's keys.
constexpr std::uint64_t kFirstPageKey = std::uint64_t{1} << 62;
/// The full pages of the list of inputs have the keys up to twice this. Then come those of an
/// `each` (saved_loop.cpp), and then those of saved_forms.cpp.
constexpr std::uint64_t kFirstPageOfInputs = std::uint64_t{1} << 58;

std::uint64_t first_key_of(const Instance& instance) {
  return (instance.serial + 1) * kKeysOfAnArray;
}

Instance& instance_with(Worker& worker, std::uint64_t first_key) {
  return *worker.instances.all().at(first_key / kKeysOfAnArray - 1);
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
  int least_blocks = 1;
  TESSEL_FIELDS(model, rule, chosen, replicated, least_blocks)
};

struct SavedLayout {
  Plain<dense::Region> region;
  bool in_order = false;
  int model = -1;
  std::optional<SavedRecipe> offered;
  TESSEL_FIELDS(region, in_order, model, offered)
};

/// A side's layout is given only if the registry has replaced it since.
struct SavedOperator {
  std::optional<SavedRecipe> rows, columns;
  TESSEL_FIELDS(rows, columns)
};

struct SavedInstance {
  enum class Values { none, dense, sparse };

  std::uint64_t serial = 0;
  std::uint32_t declared_as = 0;
  Plain<dense::Region> region;
  Border border = Border::none;
  Bytes border_value;
  Values values = Values::none;
  std::optional<files::Location> file;  // If it is as it was read.
  bool is_sorted = false;
  std::optional<SavedOperator> placed;
  TESSEL_FIELDS(serial, declared_as, region, border, border_value, values, file, is_sorted, placed)

  Need need_of_operator() const {
    return values == Values::sparse && !file ? Need::required : Need::optional;
  }
  Need need_of_entries() const { return placed || file ? Need::optional : Need::required; }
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
  Plain<Course> progress;
  std::vector<SavedInstance> instances;
  Names names;
  std::vector<SavedCall> stack;
  std::uint64_t terms = 0;  // As in job::Job.
  files::Places places;
  TESSEL_FIELDS(progress, instances, names, stack, terms, places)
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

SavedRecipe recipe_of(const dense::Layout& layout) {
  const dense::Layout::Recipe& recipe = layout.recipe();
  SavedRecipe saved{{recipe.model}, {recipe.rule}, {}, recipe.replicated, recipe.least_blocks};
  for (const auto& cut : recipe.chosen) saved.chosen.push_back({cut});
  return saved;
}

dense::SharedLayout layout_from(const SavedRecipe& saved, const dense::Region& region, int tiles) {
  dense::Layout::Recipe recipe{
      saved.model.value, saved.rule.value, {}, saved.replicated, saved.least_blocks};
  for (const auto& cut : saved.chosen) recipe.chosen.push_back(cut.value);
  return std::make_shared<dense::Layout>(region, tiles, std::move(recipe));
}

SavedOperator describe_operator(const sparse::Operator& matrix, dense::Registry& registry) {
  const auto if_replaced = [&](sparse::Side side) {
    const dense::SharedLayout& layout = matrix.side_plan(side).layout;
    return layout == registry.find(layout->region()) ? std::nullopt
                                                     : std::optional(recipe_of(*layout));
  };
  return {if_replaced(sparse::Side::rows), if_replaced(sparse::Side::columns)};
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
    if (!live.contains(instance) || instance->version() == 0 || instance->comes_from_outside())
      continue;
    using Values = SavedInstance::Values;
    entry.values = instance->is_sparse() ? Values::sparse : Values::dense;
    if (instance->is_as_read()) entry.file = instance->origin->location;
    entry.is_sorted = instance->is_sparse() && instance->sparse->uses_sorted_form();
    if (const sparse::Operator* matrix = worker.products.operator_of(*instance))
      entry.placed = describe_operator(*matrix, worker.instances.registry());
  }
  return saved;
}

SavedArrays predictable_arrays(Worker& worker, std::span<const SavedInstance> instances) {
  SavedArrays arrays;
  for (const SavedInstance& saved : instances) {
    Instance& instance = *worker.instances.all().at(saved.serial);
    if (saved.values == SavedInstance::Values::dense && !saved.file &&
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
  control.places = files::Places::of(worker.job);
  return encoding::encode(control);
}

std::string encode_layouts(const dense::Registry& registry) {
  std::vector<SavedLayout> layouts;
  for (const auto& [region, in_order, model, offered, tenure] : registry.entries()) {
    SavedLayout& saved = layouts.emplace_back(SavedLayout{{region}, in_order, model});
    if (offered) saved.offered = recipe_of(*offered);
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
void add_waiting(job::Snapshot& snapshot, const Instance& instance,
                 const sparse::Updates& waiting) {
  for (int tile = 0; tile < std::ssize(snapshot.images); ++tile)
    snapshot.images[tile].pieces.push_back(
        {first_key_of(instance), instance.version(), waiting.image_bytes(tile),
         [&waiting, tile](const ByteSink& sink) { waiting.write_image(tile, sink); }});
}

/// Copying an array into a save is a reading of it, which the check must cover (seals.h).
void add_as_reads(job::Snapshot& snapshot, Instance& instance, const std::function<void()>& add) {
  std::vector<std::size_t> firsts;
  for (const job::Snapshot::Image& image : snapshot.images) firsts.push_back(image.pieces.size());
  add();
  if (!instance.is_sealed) return;
  for (auto first = firsts.begin(); job::Snapshot::Image & image : snapshot.images)
    for (job::Snapshot::Piece& piece : std::span(image.pieces).subspan(*first++))
      piece.write_to = [&instance, write = std::move(piece.write_to)](const ByteSink& sink) {
        instance.reads.add_all();
        write(sink);
      };
}

void add_values(job::Snapshot& snapshot, Worker& worker, const SavedInstance& saved) {
  Instance& instance = *worker.instances.all().at(saved.serial);
  const bool is_dense = saved.values == SavedInstance::Values::dense;
  if (is_dense && saved.file) add_elements(snapshot, instance);
  add_as_reads(snapshot, instance, [&] {
    if (is_dense && !saved.file) add_tiles(snapshot, first_key_of(instance), *instance.dense);
    if (saved.placed)
      add_operator(snapshot, instance, *worker.products.operator_of(instance),
                   saved.need_of_operator());
    if (!saved.is_sorted) return;
    add_entries(snapshot, instance, *instance.sparse->sorted_form(), saved.need_of_entries());
    if (const auto& waiting = instance.sparse->waiting()) add_waiting(snapshot, instance, *waiting);
  });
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
    if (saved.offered)
      entries.back().offered = layout_from(*saved.offered, saved.region.value, registry.tiles());
  }
  registry.restore(std::move(entries));
}

/// Gives one array its values, from the best source that the checkpoint has.
class ValueLoader {
 public:
  ValueLoader(Worker& worker, std::span<const job::SavedImage> images, const SavedInstance& saved)
      : worker_(worker),
        images_(images),
        saved_(saved),
        instance_(*worker.instances.all().at(saved.serial)),
        declared_(worker.plan.arrays[instance_.declared_as]),
        forms_(worker, images, instance_) {}

  void load() {
    if (saved_.values == SavedInstance::Values::none) return;
    const bool is_loaded =
        saved_.values == SavedInstance::Values::sparse ? load_sparse() : load_dense();
    if (!is_loaded) return read_input(worker_, instance_, saved_.file.value());
    if (!saved_.file) return;
    instance_.version_read = instance_.version();
    instance_.origin = {*saved_.file, instance_.version()};
  }

 private:
  bool load_dense() {
    dense::Array& array = worker_.instances.for_writing(instance_);
    if (!saved_.file)
      restore_tiles(images_, first_key_of(instance_), array);
    else if (forms_.elements(array))
      array.mark_written();
    else
      return false;
    dense::replicate(worker_.team, array);
    if (saved_.file) instance_.loaded_versions[kElements] = array.version();
    if (auto matrix = load_operator()) worker_.products.restore(instance_, std::move(matrix));
    return true;
  }

  bool load_sparse() {
    std::shared_ptr<const sparse::Operator> matrix = load_operator();
    std::optional<sparse::Sorted> entries;
    if (saved_.is_sorted) entries = forms_.entries(declared_, saved_.need_of_entries());
    const bool has_entries = entries.has_value();
    if (matrix)
      worker_.instances.make_sparse(instance_,
                                    sparse::Array(shape(), declared_.element, std::move(matrix),
                                                  std::move(entries), unstored_zeros(declared_)));
    else if (entries)
      worker_.instances.make_sparse(instance_, std::move(*entries));
    else
      return false;
    if (has_entries) instance_.loaded_versions[kEntries] = instance_.version();
    load_waiting();
    return true;
  }

  std::shared_ptr<const sparse::Operator> load_operator() {
    if (!saved_.placed) return nullptr;
    auto tiles = forms_.operator_tiles(saved_.need_of_operator());
    if (!tiles) return nullptr;
    dense::Registry& registry = worker_.instances.registry();
    const auto layout = [&](const std::optional<SavedRecipe>& recipe, const dense::Region& region) {
      return recipe ? layout_from(*recipe, region, registry.tiles()) : registry.find(region);
    };
    auto matrix = std::make_shared<sparse::Operator>(
        worker_.team, std::move(*tiles), layout(saved_.placed->rows, shape().row_region()),
        layout(saved_.placed->columns, shape().column_region()));
    instance_.loaded_versions[kOperator] = matrix->serial();
    return matrix;
  }

  void load_waiting() {
    sparse::Updates waiting;
    const TileRun own = worker_.team.own_tiles();
    for (TileId tile = own.begin; tile < own.end; ++tile) {
      const job::SavedImage& image = *std::ranges::find(images_, tile, &job::SavedImage::tile);
      const Bytes bytes = read_piece(image, first_key_of(instance_));
      if (!bytes.empty()) waiting.add_tile_from(bytes, size_of(declared_.element));
    }
    if (!waiting.tiles.empty()) worker_.instances.update_sparse(instance_, std::move(waiting));
  }

  sparse::Shape shape() const { return {instance_.region, row_rank_of(declared_)}; }

  Worker& worker_;
  std::span<const job::SavedImage> images_;
  const SavedInstance& saved_;
  Instance& instance_;
  const plan::Array& declared_;
  FormLoader forms_;
};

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

enum class Aim { resume, read };

struct Restored {
  files::Relocation moved;
  UnreadInputs unread;
};

Restored restore(Worker& worker, std::span<const job::SavedImage> images, Aim aim) {
  TESSEL_CHECK(std::ssize(images) == worker.team.own_tiles().size(), "a tile's image is missing");
  const auto from_tile_0 = [&](Key key) {
    const auto image = std::ranges::find(images, TileId(0), &job::SavedImage::tile);
    return collectives::broadcast(worker.team, Rank(0),
                                  image == images.end() ? Bytes() : read_piece(*image, key));
  };
  auto control = decode<Control>(from_tile_0(kControlKey));
  if (control.terms != worker.job.terms) {
    throw files::Changed(
        "the checkpoint on the job's machines is of another program, or of other parameters or "
        "directories. Start afresh with another --job");
  }
  std::array places{control.places, files::Places::of(worker.job)};
  if (aim == Aim::read) places[0].output = places[1].output = "";  // That is not the job's.
  const files::Relocation moved(places);
  for (SavedInstance& saved : control.instances)
    if (saved.file) saved.file->path = moved(saved.file->path);
  static_cast<Course&>(worker.progress) = control.progress.value;
  if (aim == Aim::resume)
    worker.progress.splits = decode<Plain<Progress::Splits>>(from_tile_0(kSplitsKey)).value;
  if (const Bytes interim = from_tile_0(kInterimKey); !interim.empty())
    worker.progress.interim = decode<std::int64_t>(interim);
  // This comes first, so that no write of another history is reported.
  if (const Bytes changes = from_tile_0(kChangesKey); !changes.empty())
    worker.changes = decode<job::Changes>(changes);
  worker.host.expect_changes(worker.changes, [&] { worker.team.endpoint().progress(); });
  const job::SavedImage& first = *std::ranges::min_element(images, {}, &job::SavedImage::tile);
  auto [inputs, read] =
      first.tile == 0 ? decode<SavedInputs>(read_piece(first, kInputsKey)) : SavedInputs();
  std::map<std::uint64_t, InputPage> pages;
  for (const job::SavedImage::Piece& piece : first.pieces)
    if (piece.key / kFirstPageOfInputs == 1) pages[piece.key] = decode<InputPage>(piece.read_all());
  add_pages(pages, inputs, read);
  if (aim == Aim::resume) {
    resume_files(worker, moved(inputs), std::move(read), pages_of_writes(first), moved);
  } else {
    worker.inputs.start(moved(inputs), {});
  }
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
  if (aim == Aim::resume) worker.loops.restore(images, moved);
  UnreadInputs unread;
  for (const SavedInstance& saved : control.instances) {
    if (aim == Aim::read && saved.file)
      unread[worker.instances.all().at(saved.serial)] = {
          *saved.file, [&worker, images, saved] { ValueLoader(worker, images, saved).load(); }};
    else
      ValueLoader(worker, images, saved).load();
  }
  const SavedArrays arrays = predictable_arrays(worker, control.instances);
  for (const job::SavedImage& image : images) add_predictions(image, arrays);
  return {moved, std::move(unread)};
}

}  // namespace

job::Snapshot take_snapshot(Worker& worker, const plan::Iteration& iteration) {
  const std::uint64_t now = worker.progress.point().word();
  const std::string header =
      encoding::encode(Header{worker.progress.iterations, {worker.traps.first_noted()}});
  job::Snapshot snapshot{.passes = worker.progress.passes};
  for (TileId tile = worker.team.own_tiles().begin; tile < worker.team.own_tiles().end; ++tile)
    snapshot.images.push_back({tile, {piece_of(kHeaderKey, now, header)}});

  std::vector<SavedInstance> instances = describe_instances(worker, iteration);
  if (worker.team.rank() == 0) {
    const dense::Registry& registry = worker.instances.registry();
    std::vector<job::Snapshot::Piece>& pieces = snapshot.images.front().pieces;
    pieces.push_back(piece_of(kControlKey, now, encode_control(worker, instances)));
    pieces.push_back(piece_of(
        kInputsKey, now,
        encoding::encode(worker.input_pages.seal(worker.inputs, worker.written.inputs()))));
    for (std::uint64_t key = kFirstPageOfInputs; const std::string& page : worker.input_pages.all())
      pieces.push_back({.key = key++,
                        .bytes = page.size(),
                        .write_to = [bytes = std::as_bytes(std::span(page))](const ByteSink& sink) {
                          sink(bytes);
                        }});
    pieces.push_back(piece_of(kSplitsKey, now,
                              encoding::encode(Plain<Progress::Splits>{worker.progress.splits})));
    if (worker.progress.interim > 0)
      pieces.push_back(piece_of(kInterimKey, now, encoding::encode(worker.progress.interim)));
    if (!worker.changes.empty())
      pieces.push_back(piece_of(kChangesKey, now, encoding::encode(worker.changes)));
    pieces.push_back(piece_of(kFrameKey, now, {worker.frame.data(), worker.frame.bytes().size()}));
    const std::uint64_t version = registry.entries().size() + registry.replacements() + 1;
    pieces.push_back(piece_of(kLayoutsKey, version, encode_layouts(registry)));
    pieces.push_back(piece_of(kTenuresKey, version, encode_tenures(registry)));
  }
  for (const SavedInstance& saved : instances) add_values(snapshot, worker, saved);
  if (!worker.job.keeps_inputs)
    for (job::Snapshot::Image& image : snapshot.images)
      std::erase_if(image.pieces, [](const auto& piece) { return job::is_optional(piece.key); });
  const SavedArrays arrays = predictable_arrays(worker, instances);
  for (job::Snapshot::Image& image : snapshot.images)
    for (const std::uint64_t key : worker.predictor.shorten(image, arrays))
      instance_with(worker, key).reads.add_all();
  if (worker.team.rank() == 0) add_writes(snapshot.images.front(), worker.written);
  worker.loops.add_to(snapshot);
  return snapshot;
}

files::Relocation restore(Worker& worker, std::span<const job::SavedImage> images) {
  return restore(worker, images, Aim::resume).moved;
}

UnreadInputs restore_for_export(Worker& worker, std::span<const job::SavedImage> images) {
  return restore(worker, images, Aim::read).unread;
}

}  // namespace tessel::runtime
