/* Calls the functions of a Tessel program, whose workers, arrays and operator plans stay alive
 * between calls. See docs/calling.md. Link with `pkg-config --cflags --libs tessel`.
 *
 *   tessel_job* job = tessel_new();
 *   tessel_put_sparse(job, "A", &matrix);               // the program's inputs
 *   tessel_start(job, "solver.tsl", (const char*[]){"-n", "8", NULL});
 *   tessel_put(job, "b", &right_side);                  // a function's arguments
 *   tessel_call(job, "solve");
 *   tessel_get(job, "return", &solution);
 *   tessel_free(job);
 *
 * A job is for one thread at a time, and only in the process that made it. Its workers end with
 * that process, however it ends. Nothing here handles a signal, or ends the process. */
#ifndef TESSEL_H
#define TESSEL_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct tessel_job tessel_job;

/* After any but the first, `tessel_message` says more. */
typedef enum {
  TESSEL_OK = 0,
  TESSEL_MISTAKE = 1,  /* In the program, an option or an argument. */
  TESSEL_BUG = 70,     /* In Tessel, or in an `extern fn`. */
  TESSEL_TROUBLE = 75, /* A worker was killed, or memory ran out. */
  TESSEL_WAITING = -1, /* Only from `tessel_wait`, as is the next. */
  TESSEL_PRINTED = -2  /* The message is a line that the program printed. */
} tessel_status;

typedef enum {
  TESSEL_F64,
  TESSEL_F32,
  TESSEL_I64,
  TESSEL_I32,
  TESSEL_C128,
  TESSEL_C64,
  TESSEL_BOOL, /* One byte. */
  TESSEL_OTHER /* Records, and whatever else NumPy can describe. */
} tessel_type;

/* Elements without gaps. A number has rank 0. */
typedef struct {
  void* data;
  tessel_type type;
  int rank;
  int64_t shape[16];
  int is_column_major; /* As in Fortran. Either way, shape[0] is the program's first dimension. */
  /* Only for TESSEL_OTHER. For `struct { int32_t ray; double time; }`, which has padding, they are
   * 16 and "[('ray', '<i4'), ('', '|V4'), ('time', '<f8')]". Results have no padding. */
  int item_bytes;
  const char* description;
} tessel_array;

typedef enum { TESSEL_CSR, TESSEL_CSC, TESSEL_COO } tessel_format;

/* Entries may come in any order, and those that are repeated add up. */
typedef struct {
  tessel_format format;
  int64_t row_count, column_count;
  tessel_array values; /* One for each entry. */
  /* Integers: an index for each entry. But in CSR `rows` says where each row starts, and where the
   * last one ends; in CSC, `columns` does. What lies past that end is not read. */
  tessel_array rows, columns;
  int first_index; /* 0, or 1 as in Fortran. */
} tessel_sparse;

/* NULL if there is no memory, or no descriptor to spare. */
tessel_job* tessel_new(void);
/* Ends the job, at once if a call is under way. When it returns, no worker is left. */
void tessel_stop(tessel_job* job);
/* Stops it too. */
void tessel_free(tessel_job* job);

/* Valid until the next use of the job. After `tessel_stop` it is all that Tessel had to say, such
 * as a profile. */
const char* tessel_message(const tessel_job* job);
/* A call whose arguments do not fit is refused, and the job goes on. Any other failure ends it. */
int tessel_is_running(const tessel_job* job);

/* Each copies an input for `tessel_start`, or an argument for the next call. */
tessel_status tessel_put(tessel_job* job, const char* name, const tessel_array* array);
tessel_status tessel_put_sparse(tessel_job* job, const char* name, const tessel_sparse* matrix);
tessel_status tessel_put_number(tessel_job* job, const char* name, double number);
/* Drops what has been put since the last call. */
void tessel_clear(tessel_job* job);

/* Compiles the program and runs its top level. `options` is NULL, or ends with NULL; they are those
 * of `tessel run` for one machine. Printed lines go to standard output, as in the next. */
tessel_status tessel_start(tessel_job* job, const char* program, const char* const* options);
/* Calls a function of the program's own file. If `name` is an input's, that is replaced by the
 * argument of the same name. */
tessel_status tessel_call(tessel_job* job, const char* name);

/* Results last until the next call. They are "return", each `inout` parameter, and each `output`
 * that ran. A record's fields are also there by themselves, as in "return.iterations"; one that
 * is a small array, only to `tessel_get`. Of
 * several with one name the last counts, and the `inout` parameters come last; `tessel_result_at`
 * gives them all.
 *
 * This copies one into an array of its shape, or of one dimension and its size, which is filled in
 * row-major order. Numbers are converted, but never to a kind that might not hold them. An integer
 * that would change, or a number that would overflow, is refused, and the array is left alone.
 * Records are not converted: if the array has a description, it must be the result's. */
tessel_status tessel_get(tessel_job* job, const char* name, const tessel_array* into);

/* A result where it lies. A single value has the shape (1). */
typedef struct {
  const char* name;
  tessel_array array;
  int64_t step; /* The bytes from one element to the next: more than its size, for a field. */
  /* -1, unless Tessel holds it as entries. Then `array.data` has only their values, in a matrix
   * with `row_count` rows. Indices start at 0. */
  int64_t entries, row_count;
  const int64_t *rows, *columns;
  int is_declared_sparse;
} tessel_result;
tessel_status tessel_find(tessel_job* job, const char* name, tessel_result* result);
/* The results in turn, from 0. Returns 0 if there are no more. */
int tessel_result_at(tessel_job* job, int index, tessel_result* result);

/* For a caller that has signals to handle, or somewhere else to print: `tessel_start` and
 * `tessel_call` are one of these, and then `tessel_wait` while it gives WAITING or PRINTED. */
tessel_status tessel_begin_start(tessel_job* job, const char* program, const char* const* options);
tessel_status tessel_begin_call(tessel_job* job, const char* name);
/* Calls nothing. The results are the function's array parameters, with no entries. An argument
 * that has been put is refused if its shape or type does not fit. */
tessel_status tessel_begin_describe(tessel_job* job, const char* name);
tessel_status tessel_wait(tessel_job* job, int most_milliseconds);

/* The functions, their parameters and the inputs, in JSON. */
const char* tessel_interface(const tessel_job* job);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
