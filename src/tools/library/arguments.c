// Copies arguments into the memory that the workers read, each as the bytes of a .npy file.
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#include "tools/library/state.h"

const struct NumberType kNumberTypes[] = {{'f', 8},  {'f', 4}, {'i', 8}, {'i', 4},
                                          {'c', 16}, {'c', 8}, {'b', 1}};

int64_t size_of(const tessel_array* array) {
  if (array->rank < 0 || array->rank > kWireMostDimensions || (unsigned)array->type > TESSEL_OTHER)
    return -1;
  int64_t size = 1;
  for (int d = 0; d < array->rank; ++d)
    if (array->shape[d] < 0 || __builtin_mul_overflow(size, array->shape[d], &size)) return -1;
  return size > 0 && !array->data ? -1 : size;
}

static int write_at(tessel_job* job, int64_t offset, const void* from, int64_t bytes) {
  // `ulimit -f` holds for this memory too, and a write beyond it would end the caller by a signal.
  struct rlimit most;
  if (getrlimit(RLIMIT_FSIZE, &most) == 0 && (rlim_t)(offset + bytes) > most.rlim_cur) {
    errno = EFBIG;
    return 0;
  }
  for (int64_t done = 0, count; done < bytes; done += count)
    if ((count = TEMP_FAILURE_RETRY(
             pwrite(job->arguments, (const char*)from + done, bytes - done, offset + done))) <= 0)
      return 0;
  return 1;
}

static int end_list(tessel_job* job, int64_t offset) {
  static const struct WireMember kNameless;
  if (!write_at(job, offset, &kNameless, sizeof kNameless)) return 0;
  job->arguments_end = offset;
  return 1;
}

void tessel_clear(tessel_job* job) {
  if (job->phase == kBusy || job->owner != getpid()) return;
  // Pages that are kept are three times as fast to fill, but a matrix's are too many to keep.
  const off_t kMostKept = 128 << 20;
  if (lseek(job->arguments, 0, SEEK_END) > kMostKept && ftruncate(job->arguments, 0) < 0) return;
  end_list(job, 0);
}

/// The header of .npy's version 3, which the caller frees. A number becomes an array of one.
static char* npy_header(const tessel_array* array, size_t* bytes) {
  char* text = NULL;
  FILE* out = open_memstream(&text, bytes);
  if (!out) return NULL;
  fwrite("\x93NUMPY\3\0size", 1, 12, out);
  if (array->type == TESSEL_OTHER)
    fprintf(out, "{'descr': %s", array->description);
  else
    fprintf(out, "{'descr': '<%c%d'", kNumberTypes[array->type].kind,
            kNumberTypes[array->type].bytes);
  fprintf(out, ", 'fortran_order': %s, 'shape': (%s", array->is_column_major ? "True" : "False",
          array->rank ? "" : "1,");
  for (int d = 0; d < array->rank; ++d) fprintf(out, "%" PRId64 ",", array->shape[d]);
  fputs(")}\n", out);
  if (fclose(out) != 0) return NULL;
  const uint32_t length = *bytes - 12;
  memcpy(text + 8, &length, sizeof length);
  return text;
}

static int write_less(tessel_job* job, int64_t offset, const tessel_array* indices,
                      int first_index) {
  enum { kBatch = 4096 };
  union {
    int64_t wide[kBatch];
    int32_t narrow[kBatch];
  } batch;
  const int64_t size = size_of(indices), item = kNumberTypes[indices->type].bytes;
  for (int64_t done = 0; done < size; done += kBatch) {
    const int64_t count = size - done < kBatch ? size - done : kBatch;
    for (int64_t i = 0; i < count; ++i) {
      if (indices->type == TESSEL_I64)
        batch.wide[i] = ((const uint64_t*)indices->data)[done + i] - first_index;
      else
        batch.narrow[i] = ((const uint32_t*)indices->data)[done + i] - first_index;
    }
    if (!write_at(job, offset + done * item, &batch, count * item)) return 0;
  }
  return 1;
}

/// `part` is empty, or such as "/indptr". Integers are stored less `first_index`.
static tessel_status put_member(tessel_job* job, const char* name, const char* part,
                                const tessel_array* array, int first_index) {
  if (job->phase == kBusy || job->owner != getpid())
    return fail(job, TESSEL_MISTAKE, "the job is busy, or is another process's");
  struct WireMember member = {0};
  const int64_t size = size_of(array);
  if (!*name || snprintf(member.name, sizeof member.name, "%s%s", name, part) >= kWireNameBytes)
    return fail(job, TESSEL_MISTAKE, "the name `%s` is empty or too long", name);
  if (size < 0 || (array->type == TESSEL_OTHER && !array->description) ||
      (first_index && array->type != TESSEL_I64 && array->type != TESSEL_I32))
    return fail(job, TESSEL_MISTAKE, "`%s` has a bad rank, shape or type, or no data", member.name);

  size_t header_bytes = 0;
  char* header = npy_header(array, &header_bytes);
  const int64_t at = job->arguments_end, values = at + sizeof member + header_bytes;
  const int64_t bytes =
      size * (array->type == TESSEL_OTHER ? array->item_bytes : kNumberTypes[array->type].bytes);
  member.next = values + bytes;
  const int is_written = header && write_at(job, at + sizeof member, header, header_bytes) &&
                         (first_index ? write_less(job, values, array, first_index)
                                      : write_at(job, values, array->data, bytes)) &&
                         end_list(job, member.next) && write_at(job, at, &member, sizeof member);
  free(header);
  if (is_written) return TESSEL_OK;
  job->arguments_end = at;
  return fail(job, TESSEL_TROUBLE, "cannot copy `%s`: %m%s", name,
              errno == EFBIG ? ". A call's arguments count as one file; raise `ulimit -f`" : "");
}

tessel_status tessel_put(tessel_job* job, const char* name, const tessel_array* array) {
  return put_member(job, name, "", array, 0);
}

tessel_status tessel_put_number(tessel_job* job, const char* name, double number) {
  return tessel_put(job, name, &(tessel_array){.data = &number, .type = TESSEL_F64});
}

/// Fortran declares a compressed matrix's arrays with room to spare, past where its last line ends.
/// Whatever else is amiss is left for the job to report.
static tessel_sparse without_spare_room(tessel_sparse matrix) {
  const int is_csr = matrix.format == TESSEL_CSR;
  const tessel_array* offsets = is_csr ? &matrix.rows : &matrix.columns;
  const int64_t lines = is_csr ? matrix.row_count : matrix.column_count;
  if (matrix.format == TESSEL_COO || lines < 0 || size_of(offsets) != lines + 1 ||
      (offsets->type != TESSEL_I64 && offsets->type != TESSEL_I32))
    return matrix;
  const int64_t end = offsets->type == TESSEL_I64 ? ((const int64_t*)offsets->data)[lines]
                                                  : ((const int32_t*)offsets->data)[lines];
  tessel_array* const entries[] = {&matrix.values, is_csr ? &matrix.columns : &matrix.rows};
  for (int i = 0; i < 2 && end >= matrix.first_index; ++i)
    if (entries[i]->rank == 1 && entries[i]->shape[0] > end - matrix.first_index)
      entries[i]->shape[0] = end - matrix.first_index;
  return matrix;
}

tessel_status tessel_put_sparse(tessel_job* job, const char* name, const tessel_sparse* given) {
  const tessel_sparse cut = without_spare_room(*given), *matrix = &cut;
  static const char* const kParts[][3] = {
      {"csr", "/indptr", "/indices"}, {"csc", "/indices", "/indptr"}, {"coo", "/row", "/col"}};
  if ((unsigned)matrix->format > TESSEL_COO)
    return fail(job, TESSEL_MISTAKE, "`%s` has a bad format", name);
  const char* const* parts = kParts[matrix->format];
  int64_t counts[] = {matrix->row_count, matrix->column_count};
  const tessel_array shape = {.data = counts, .type = TESSEL_I64, .rank = 1, .shape = {2}};
  const tessel_array format = {
      .data = (void*)parts[0], .type = TESSEL_OTHER, .item_bytes = 3, .description = "'|S3'"};
  const int64_t start = job->arguments_end;
  tessel_status status = put_member(job, name, "/shape", &shape, 0);
  if (!status) status = put_member(job, name, "/data", &matrix->values, 0);
  if (!status) status = put_member(job, name, parts[1], &matrix->rows, matrix->first_index);
  if (!status) status = put_member(job, name, parts[2], &matrix->columns, matrix->first_index);
  if (!status) status = put_member(job, name, "/format", &format, 0);
  // Some of its parts would mix with the rest of an earlier matrix of that name.
  if (status && job->arguments_end != start) end_list(job, start);
  return status;
}
