// Finds results in the memory that the workers wrote, and copies them out.
#include <complex.h>
#include <fenv.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "tools/library/state.h"

static int map_results(tessel_job* job) {
  const size_t bytes = lseek(job->results, 0, SEEK_END);
  if (bytes <= job->mapped_bytes) return 1;
  void* start = job->mapped ? mremap(job->mapped, job->mapped_bytes, bytes, MREMAP_MAYMOVE)
                            : mmap(NULL, bytes, PROT_READ, MAP_SHARED, job->results, 0);
  if (start == MAP_FAILED) return 0;
  job->mapped = start;
  job->mapped_bytes = bytes;
  return 1;
}

/// The first if `previous` is null; null after the last.
static const struct WireResult* next_result(tessel_job* job, const struct WireResult* previous) {
  if (!previous && !(job->has_results && map_results(job))) return NULL;
  const struct WireResult* next =
      (const void*)(job->mapped + (previous ? previous->member.next : 0));
  return next->member.name[0] ? next : NULL;
}

static tessel_result result_of(const tessel_job* job, const struct WireResult* wire) {
  tessel_result result = {.name = wire->member.name,
                          .array = {.data = job->mapped + wire->values,
                                    .rank = wire->rank,
                                    .item_bytes = wire->item_bytes,
                                    .description = job->mapped + wire->description},
                          .step = wire->step,
                          .entries = wire->entries,
                          .row_count = wire->row_count,
                          .rows = (const void*)(job->mapped + wire->rows),
                          .columns = (const void*)(job->mapped + wire->columns),
                          .is_declared_sparse = wire->is_declared_sparse};
  memcpy(result.array.shape, wire->shape, sizeof wire->shape);
  tessel_type* type = &result.array.type;
  while (*type < TESSEL_OTHER &&
         (kNumberTypes[*type].kind != wire->kind || kNumberTypes[*type].bytes != wire->item_bytes))
    ++*type;
  return result;
}

int tessel_result_at(tessel_job* job, int index, tessel_result* result) {
  if (require_owner(job)) return 0;
  const struct WireResult* wire = next_result(job, NULL);
  for (; wire && index > 0; --index) wire = next_result(job, wire);
  if (wire) *result = result_of(job, wire);
  return wire != NULL;
}

tessel_status tessel_find(tessel_job* job, const char* name, tessel_result* result) {
  if (require_owner(job)) return TESSEL_MISTAKE;
  const struct WireResult* last = NULL;
  for (const struct WireResult* wire = NULL; (wire = next_result(job, wire));)
    if (strcmp(wire->member.name, name) == 0) last = wire;
  if (!last) return fail(job, TESSEL_MISTAKE, "the last call gave no result `%s`", name);
  *result = result_of(job, last);
  return TESSEL_OK;
}

/// Holds any number exactly. Fields of records need not be aligned, so all go through memcpy.
typedef long double complex Wide;
union Number {
  double f64;
  float f32;
  int64_t i64;
  int32_t i32;
  double complex c128;
  float complex c64;
  uint8_t flag;
};

static Wide load(tessel_type type, const char* from) {
  union Number n;
  memcpy(&n, from, kNumberTypes[type].bytes);
  switch (type) {
    case TESSEL_F64:
      return n.f64;
    case TESSEL_F32:
      return n.f32;
    case TESSEL_I64:
      return n.i64;
    case TESSEL_I32:
      return n.i32;
    case TESSEL_C128:
      return n.c128;
    case TESSEL_C64:
      return n.c64;
    default:
      return n.flag;
  }
}

static void store(tessel_type type, Wide value, char* to) {
  union Number n = {.c128 = value};
  if (type == TESSEL_F32 || type == TESSEL_C64) n.c64 = value;  // The real part comes first.
  if (type == TESSEL_I64 || type == TESSEL_I32) n.i64 = value;  // And so do the low bytes.
  memcpy(to, &n, kNumberTypes[type].bytes);
}

/// An integer must stay as it is. Any other number may be rounded, but not to an infinity.
static int survives(tessel_type from, Wide value, tessel_type to) {
  char stored[sizeof(union Number)];
  store(to, value, stored);
  const Wide after = load(to, stored);
  if (kNumberTypes[from].kind == 'i') return after == value;
  return !isinf(creall(after)) == !isinf(creall(value)) &&
         !isinf(cimagl(after)) == !isinf(cimagl(value));
}

/// Whether two of NumPy's descriptions differ only in spaces, quotes and marks for the native
/// order.
static int describe_alike(const char* one, const char* other) {
  static const char kIgnored[] = " '\"<=|";
  for (;; ++one, ++other) {
    one += strspn(one, kIgnored);
    other += strspn(other, kIgnored);
    if (*one != *other || !*one) return *one == *other;
  }
}

static int may_convert(const tessel_array* from, const tessel_array* to) {
  static const char kKinds[] = "bifc";
  if (from->type == TESSEL_OTHER || to->type == TESSEL_OTHER)
    return from->type == to->type && from->item_bytes == to->item_bytes &&
           (!to->description || describe_alike(from->description, to->description));
  return strchr(kKinds, kNumberTypes[from->type].kind) <=
         strchr(kKinds, kNumberTypes[to->type].kind);
}

/// Where the element at a row-major position lies in the array.
static int64_t place_in(const tessel_array* array, int64_t position) {
  if (!array->is_column_major || array->rank < 2) return position;
  int64_t place = 0;
  for (int d = array->rank - 1; d >= 0; position /= array->shape[d--])
    place = place * array->shape[d] + position % array->shape[d];
  return place;
}

/// Copies a result to every `parts`-th element of the array, from the element `part` on.
static tessel_status copy_out(tessel_job* job, tessel_result result, const tessel_array* into,
                              int64_t part, int64_t parts) {
  const char* name = result.name;
  const tessel_array* from = &result.array;
  const int64_t size = size_of(from);
  if (!may_convert(from, into))
    return fail(job, TESSEL_MISTAKE, "the array's type cannot hold `%s`", name);
  if (size == 0) return TESSEL_OK;

  const int64_t item =
      into->type == TESSEL_OTHER ? into->item_bytes : kNumberTypes[into->type].bytes;
  const int is_dense = result.entries < 0, same_type = into->type == from->type;
  if (parts == 1 && is_dense && same_type && result.step == item &&
      (!into->is_column_major || into->rank < 2)) {
    memcpy(into->data, from->data, size * item);
    return TESSEL_OK;
  }
  const int64_t count = is_dense ? size : result.entries;
  for (int64_t i = 0; i < count && !same_type; ++i)
    if (!survives(from->type, load(from->type, (const char*)from->data + i * result.step),
                  into->type))
      return fail(job, TESSEL_MISTAKE, "`%s` has a value that the array's type cannot hold", name);
  if (!is_dense) memset(into->data, 0, size * item);
  for (int64_t i = 0; i < count; ++i) {
    const int64_t position =
        is_dense ? i : result.rows[i] * (size / result.row_count) + result.columns[i];
    const char* value = (const char*)from->data + i * result.step;
    char* place = (char*)into->data + place_in(into, position * parts + part) * item;
    if (same_type)
      memcpy(place, value, item);
    else
      store(into->type, load(from->type, value), place);
  }
  return TESSEL_OK;
}

static tessel_status require_fit(tessel_job* job, const char* name, const tessel_array* from,
                                 const tessel_array* into) {
  const int64_t size = size_of(from);
  const int same_shape =
      into->rank == from->rank && !memcmp(into->shape, from->shape, from->rank * sizeof(int64_t));
  if (size >= 0 && size_of(into) == size && (into->rank <= 1 || same_shape)) return TESSEL_OK;
  return fail(job, TESSEL_MISTAKE,
              "`%s` has %d dimension(s), %lld elements and %lld along the first, so it does not "
              "fit the array",
              name, from->rank, (long long)size, (long long)from->shape[0]);
}

/// A field that is a small array is listed number by number, as "place[0]", "place[1]" and so on.
static int is_item_of(const struct WireResult* wire, const char* field) {
  if (!wire || strncmp(wire->member.name, field, strlen(field)) != 0) return 0;
  const char* subscripts = wire->member.name + strlen(field);
  return subscripts[0] == '[' && !strchr(subscripts, '.');
}

static tessel_status get_items(tessel_job* job, const char* name, const struct WireResult* first,
                               const tessel_array* into) {
  const struct WireResult* last = first;
  int64_t parts = 1;
  for (; is_item_of(next_result(job, last), name); ++parts) last = next_result(job, last);
  tessel_array whole = result_of(job, last).array;
  const int most = sizeof whole.shape / sizeof whole.shape[0];
  int small_rank = 0;
  const char* subscripts = last->member.name + strlen(name);
  for (const char* at = subscripts; at; at = strchr(at + 1, '[')) ++small_rank;
  if (size_of(&whole) == 1 && into->rank == small_rank) whole.rank = 0;
  if (whole.rank + small_rank > most)
    return fail(job, TESSEL_MISTAKE, "`%s` has too many dimensions", name);
  for (const char* at = subscripts; at; at = strchr(at + 1, '['))
    whole.shape[whole.rank++] = strtoll(at + 1, NULL, 10) + 1;
  tessel_status status = require_fit(job, name, &whole, into);
  for (int64_t part = 0; !status && part < parts; ++part, first = next_result(job, first))
    status = copy_out(job, result_of(job, first), into, part, parts);
  return status;
}

static tessel_status get(tessel_job* job, const char* name, const tessel_array* into) {
  const struct WireResult *items = NULL, *previous = NULL;
  for (const struct WireResult* wire; (wire = next_result(job, previous)); previous = wire)
    if (is_item_of(wire, name) && !is_item_of(previous, name)) items = wire;
  if (items) return get_items(job, name, items, into);
  tessel_result result;
  if (tessel_find(job, name, &result) || require_fit(job, name, &result.array, into))
    return TESSEL_MISTAKE;
  return copy_out(job, result, into, 0, 1);
}

tessel_status tessel_get(tessel_job* job, const char* name, const tessel_array* into) {
  if (require_owner(job)) return TESSEL_MISTAKE;
  // Converting may overflow, underflow or meet a NaN, and the caller may trap any of those.
  fenv_t callers;
  feholdexcept(&callers);
  const tessel_status status = get(job, name, into);
  fesetenv(&callers);
  return status;
}
