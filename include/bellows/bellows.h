/* The C interface. It is the C++ one with the types erased, so docs/api.md says what each call
 * means, and docs/c-and-fortran.md how it is spelt here.
 *
 * A mistake in the declarations is reported by bellows_run(). A mistake in a kernel or in the loop
 * fails the job, and the call does not return. Nor does one in which the loop is waiting when the
 * job rolls back. Your function is left as by longjmp(), unless bellows_return_on_failure() has
 * been called. No exception ever passes through it. */
#ifndef BELLOWS_BELLOWS_H
#define BELLOWS_BELLOWS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "bellows/detail/bounds.h"
#include "bellows/vectorise.hpp"

#ifdef __cplusplus
extern "C" {
#endif
/* NOLINTBEGIN: this is C. */

typedef struct bellows_program bellows_program;
typedef struct bellows_loop bellows_loop;

/* Handles. A list, or a set of frames, is named by a bellows_field too. */
typedef struct {
  uint32_t id;
} bellows_field;
typedef struct {
  uint32_t id;
} bellows_reduction;
typedef struct {
  uint32_t id;
} bellows_phase;

typedef enum {
  BELLOWS_DOUBLE,
  BELLOWS_FLOAT,
  BELLOWS_INT64,
  BELLOWS_INT32,
  BELLOWS_BYTE
} bellows_type;
typedef enum { BELLOWS_SUM, BELLOWS_MIN, BELLOWS_MAX } bellows_combine;
typedef enum {
  BELLOWS_READS = 1,
  BELLOWS_UPDATES,
  BELLOWS_WRITES,
  BELLOWS_OVERWRITES,
  BELLOWS_LOADS = BELLOWS_READS, /* These two are for frames. */
  BELLOWS_STORES = BELLOWS_WRITES
} bellows_access;
enum {
  BELLOWS_LOW_X = 1,
  BELLOWS_HIGH_X = 2,
  BELLOWS_LOW_Y = 4,
  BELLOWS_HIGH_Y = 8,
  BELLOWS_LOW_Z = 16,
  BELLOWS_HIGH_Z = 32,
  BELLOWS_ALL_EDGES = 63
};

/* From `lower` up to but not including `upper`, by global index from 0. */
typedef struct {
  int64_t lower[3];
  int64_t upper[3];
} bellows_box;

/* Cells towards lower indices in each dimension, and towards higher. */
typedef struct {
  int below[3];
  int above[3];
  bool corners;
} bellows_halo;

static inline bellows_halo bellows_depth(int depth, bool corners) {
  const bellows_halo halo = {{depth, depth, depth}, {depth, depth, depth}, corners};
  return halo;
}

/* All zeros is the default. */
typedef struct {
  double outside; /* Converted to the field's type. */
  bool staggered[3];
  const bellows_halo* margin;
  int64_t width;
  bool width_last;
  int64_t integer_outside; /* In place of `outside`, which has too few digits for 2^53 and more. */
  int64_t coarsen[3];
} bellows_field_options;

/* What a kernel is given. It is valid until the kernel returns. */
typedef struct {
  bellows_box box;
  int64_t step;
  const void* globals;
  void* runtime;
  bellows_box whole; /* The tile. `box` is all of it, unless the phase has bellows_any_box(). */
  int64_t member;    /* Which copy of the grid it belongs to, from 0. */
} bellows_tile;

typedef struct {
  void* data;         /* The first cell of `box`. */
  void* array;        /* The first element of the whole array, which has no gaps. */
  bellows_box box;    /* The points of this field that the call computes. */
  bellows_box bounds; /* Of the whole array. */
  int64_t stride[4];  /* In values: along x, y and z, and between the values of a cell. */
  int64_t width;
  int dimensions;
  bool width_last;
  bool is_for_writing;
  bellows_field field;
  const bellows_tile* tile;
} bellows_view;

/* `data` is whatever was given along with the function. It must stay as it is. */
typedef void bellows_kernel(const bellows_tile* tile, void* data);
typedef void bellows_edge_function(const bellows_tile* tile, const bellows_box* ghosts, int edge,
                                   void* data);
typedef bool bellows_body(bellows_loop* loop, void* data);

/* ---- Declaring. Every pointer to something optional may be null. */

bellows_program* bellows_create(int dimensions, const int64_t* extent, const bool* periodic);

/* So many copies of the grid, with no halo between them. Call it before bellows_load(). */
void bellows_members(bellows_program* program, int64_t count);

/* For exports and snapshots: cell i lies at origin + i * spacing. Each has three elements. */
void bellows_coordinates(bellows_program* program, const double* spacing, const double* origin,
                         const char* units);

/* Gives the program globals of that size, and returns their first value to fill in. It is zeros. */
void* bellows_add_globals(bellows_program* program, size_t bytes);

bellows_field bellows_add_field(bellows_program* program, const char* name, bellows_type type,
                                const bellows_field_options* options);

/* A kernel gets its superstep's frame from bellows_read() or bellows_write(). */
bellows_field bellows_add_frames(bellows_program* program, const char* name, bellows_type type,
                                 int64_t count, const bellows_field_options* options);

/* Likewise for them: a field's unit, and one after another the names of a cell's values. */
void bellows_set_units(bellows_program* program, bellows_field field, const char* units);
void bellows_name_component(bellows_program* program, bellows_field field, const char* name);

/* Each item is `width` values of `type`. For a struct, give BELLOWS_BYTE and its size. GCC clears
 * its padding if you write that size as `sizeof(...)` in the call. Otherwise assign its members one
 * by one and not the whole, so that the padding stays zero. The same goes for the globals. */
bellows_field bellows_add_list(bellows_program* program, const char* name, bellows_type type,
                               int64_t width);

#include "bellows/detail/c_padding.h"

/* `type` is BELLOWS_DOUBLE or BELLOWS_INT64. */
bellows_reduction bellows_add_reduction(bellows_program* program, bellows_combine combine,
                                        bellows_type type, int64_t size);
/* By its name, `bellows amend` knows a reduction again in a changed program. */
bellows_reduction bellows_add_named_reduction(bellows_program* program, const char* name,
                                              bellows_combine combine, bellows_type type,
                                              int64_t size);

/* Keeps each member's own result too: see bellows_choose_member(). */
void bellows_per_member(bellows_program* program, bellows_reduction reduction);

/* A phase that leaves the sum of all members' values of the field in each of them. */
bellows_phase bellows_sum_over_members(bellows_program* program, bellows_field field);

/* `signs` has one element, or one for each value of a cell. With none, the sign is 1. */
void bellows_mirror(bellows_program* program, bellows_field field, int edges, int sign_count,
                    const int* signs);
void bellows_extend(bellows_program* program, bellows_field field, int edges);
void bellows_edge(bellows_program* program, bellows_field field, int edges,
                  bellows_edge_function* function, void* data);

/* Each has three elements. */
void bellows_limit_tiles(bellows_program* program, const int64_t* least, const int64_t* most,
                         const int64_t* multiple_of);

void bellows_add_start(bellows_program* program, bellows_kernel* kernel, void* data);
void bellows_load(bellows_program* program, bellows_field field, const char* hdf5_file,
                  const char* dataset);
/* `units` and `missing` are those of Hdf5Dataset in hdf5.hpp. Either may be null. */
void bellows_load_as(bellows_program* program, bellows_field field, const char* hdf5_file,
                     const char* dataset, const char* units, const double* missing);
/* The same from one member of a dataset that has several, into all the program's. */
void bellows_load_member(bellows_program* program, bellows_field field, const char* hdf5_file,
                         const char* dataset, const char* units, const double* missing,
                         const int64_t* member);

bellows_phase bellows_add_phase(bellows_program* program, const char* name, bellows_kernel* kernel,
                                void* data);
void bellows_uses(bellows_program* program, bellows_phase phase, bellows_access access,
                  bellows_field field);
void bellows_reads(bellows_program* program, bellows_phase phase, bellows_field field,
                   bellows_halo halo);
void bellows_swaps(bellows_program* program, bellows_phase phase, bellows_field first,
                   bellows_field second);
/* After the phase the field is zeros, and is neither saved nor moved until it next changes. */
void bellows_discards(bellows_program* program, bellows_phase phase, bellows_field field);
void bellows_reduces(bellows_program* program, bellows_phase phase, bellows_reduction reduction);

/* Promises that the kernel may be called on any box of a tile. It can then only append to lists. */
void bellows_any_box(bellows_program* program, bellows_phase phase);
void bellows_appends(bellows_program* program, bellows_phase phase, bellows_field list);

/* The kernel may send the list's items, or write the field's ghost cells, so far beyond its tile,
 * corners included. One more superstep delivers the items, and adds the ghosts to their owners. */
void bellows_sends(bellows_program* program, bellows_phase phase, bellows_field list,
                   bellows_halo reach);
void bellows_accumulates(bellows_program* program, bellows_phase phase, bellows_field field,
                         bellows_halo reach);

void bellows_expect_steps(bellows_program* program, int64_t steps);
void bellows_stop_after(bellows_program* program, int64_t steps);

/* For functions that must not be jumped out of, such as an interpreter's. Every call then returns.
 * After one that otherwise would not have, bellows_must_return() is true, and that call and all
 * later ones do nothing, and give zeros or null pointers. So ask before you use a view, a list or a
 * result, and return at once if it is true. What the loop's body then returns is ignored. */
void bellows_return_on_failure(bellows_program* program);
bool bellows_must_return(void);

/* For an interpreter that finds its frames by a pthread_key_t. Several bodies of the loop may be
 * waiting in one thread. So each gets a value of its own for that key, which is null at first. */
void bellows_keep_with_loop(bellows_program* program, unsigned key);

/* Runs `body` for as long as it returns true. Frees the program, and gives the exit status. In a
 * job it returns only once, with zero, in a new process that is started when the job has finished.
 */
int bellows_run(bellows_program* program, bellows_body* body, void* data);
/* As the loop has left them in the last bellows_run(). Null unless that has given zero. */
const void* bellows_final_globals(void);

/* ---- In a kernel. `type` must be the field's. */

bellows_view bellows_read(const bellows_tile* tile, bellows_field field, bellows_type type);
bellows_view bellows_write(const bellows_tile* tile, bellows_field field, bellows_type type);

/* The `box` that a view of the field has. */
bellows_box bellows_box_of(const bellows_tile* tile, bellows_field field);

void bellows_check_bounds(const bellows_view* view, int64_t i, int64_t j, int64_t k, int64_t m);

/* From view->data to one value of a cell. A debug build checks that the kernel may use it. */
static inline int64_t bellows_offset(const bellows_view* view, int64_t i, int64_t j, int64_t k,
                                     int64_t m) {
  if (BELLOWS_CHECK_BOUNDS) bellows_check_bounds(view, i, j, k, m);
  return (i - view->box.lower[0]) * view->stride[0] + (j - view->box.lower[1]) * view->stride[1] +
         (k - view->box.lower[2]) * view->stride[2] + m * view->stride[3];
}

#define BELLOWS_AT(type, view, i, j, k) (((type*)(view).data)[bellows_offset(&(view), i, j, k, 0)])

const void* bellows_read_list(const bellows_tile* tile, bellows_field list, int64_t* count);

/* Gives the list that many items, and returns the first. New ones are zeros. */
void* bellows_write_list(const bellows_tile* tile, bellows_field list, int64_t count);

/* A superstep's items go to the list's end: by `order`, and where that is equal, by their bytes. */
void bellows_append(const bellows_tile* tile, bellows_field list, const void* item, int64_t order);

/* A copy of the item goes to the list of the tile that has the cell (i, j, k). */
void bellows_send(const bellows_tile* tile, bellows_field list, int64_t i, int64_t j, int64_t k,
                  const void* item);

/* `element` is 0, unless the reduction is an array. */
void bellows_reduce(const bellows_tile* tile, bellows_reduction reduction, int64_t element,
                    double value);
void bellows_reduce_integer(const bellows_tile* tile, bellows_reduction reduction, int64_t element,
                            int64_t value);

/* Room for `count` values of `size` bytes, all zero, until the kernel returns. Do not free it. */
void* bellows_scratch(const bellows_tile* tile, int64_t count, size_t size);

void bellows_tile_emit(const bellows_tile* tile, const char* line);

/* As the loop's, for a file that is closed before the kernel returns. */
const char* bellows_tile_append_file(const bellows_tile* tile, const char* name);
const char* bellows_tile_replace_file(const bellows_tile* tile, const char* name);

/* Fails the job with this message, from a kernel or the loop, as a mistake does. */
void bellows_fail(const char* message);

/* For an interpreter, whose variables Bellows cannot see: the call has left a value in this one.
 * That fails the job and blames no node, unless `--unchecked` names the variable. */
void bellows_note_state(const char* variable);

/* ---- In the loop. */

void bellows_run_phase(bellows_loop* loop, bellows_phase phase);
/* For a phase that stores or loads frames. They count from 0. */
void bellows_run_phase_on_frame(bellows_loop* loop, bellows_phase phase, int64_t frame);

/* From now on in this iteration, results, cells, gathers, scatters and snapshots are of that
 * member. At first they are of all. */
enum { BELLOWS_ALL_MEMBERS = -1 };
void bellows_choose_member(bellows_loop* loop, int64_t member);

double bellows_result(bellows_loop* loop, bellows_reduction reduction, int64_t element);
int64_t bellows_result_integer(bellows_loop* loop, bellows_reduction reduction, int64_t element);

/* One value of one cell, as a double. Fetching it takes a superstep. */
double bellows_cell(bellows_loop* loop, bellows_field field, int64_t i, int64_t j, int64_t k,
                    int64_t m);

/* A whole field, or all tiles' lists. `count` is of values of its type, or of a list's items. They
 * may be changed, and hold until the next gather, or the end of the iteration. */
void* bellows_gather(bellows_loop* loop, bellows_field field, int64_t* count);
void bellows_scatter(bellows_loop* loop, bellows_field field, bellows_type type, const void* values,
                     int64_t count);

/* All zeros takes every cell, into JOB/snapshots. */
typedef struct {
  const char* series;     /* A folder within that one. */
  const bellows_box* box; /* Only these cells. */
  int64_t every[3];       /* Only every so many. */
  const double* time;     /* What the movie shows it at, if not the superstep's number. */
} bellows_snapshot_options;

void bellows_snapshot(bellows_loop* loop, int count, const bellows_field* fields,
                      const bellows_snapshot_options* options);

/* To read and to change, until the iteration ends. */
void* bellows_globals(bellows_loop* loop);

int64_t bellows_step(const bellows_loop* loop);
int64_t bellows_iteration(const bellows_loop* loop);
void bellows_emit(bellows_loop* loop, const char* line);
void bellows_record(bellows_loop* loop, const char* name, double value);
void bellows_allow_export(bellows_loop* loop);

/* Each gives the path of a new, private file, to be written in any way and closed before the
 * iteration ends. Its bytes are then added to JOB/files/NAME, or take that file's place, once
 * however often the iteration is run. Ask for a new path each time, and do not free it. */
const char* bellows_append_file(bellows_loop* loop, const char* name);
const char* bellows_replace_file(bellows_loop* loop, const char* name);

/* NOLINTEND */
#ifdef __cplusplus
}
#endif

#endif
