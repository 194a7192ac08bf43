/* Copies structs whole, with the argument in their padding, to its globals and to a list. */

#include <bellows/bellows.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
  bool is_hot;
  double heat;
  unsigned stage : 3;
  union {
    char sign;
    float weight;
  };
  struct {
    short count;
    const char* name;
  } inner;
  double marks[2];
} Record;

static bellows_field items;
static bellows_phase add;
static int litter;
static unsigned stage;

static void fill(void* to, double heat) {
  Record record;
  memset(&record, litter, sizeof record);
  record.is_hot = true, record.heat = heat, record.stage = stage & 7;
  record.weight = -0.1f, record.inner.count = -2, record.inner.name = NULL;
  record.marks[0] = record.marks[1] = -0.1;
  memcpy(to, &record, sizeof record);
}

static void store(const bellows_tile* tile, void* data) {
  (void)data;
  Record* const two = bellows_write_list(tile, items, 2);
  fill(&two[0], 1), fill(&two[1], (double)tile->step);
}

static bool iterate(bellows_loop* loop, void* data) {
  (void)data;
  bellows_run_phase(loop, add);
  fill(bellows_globals(loop), 2);
  return bellows_step(loop) < 3;
}

int main(int count, char** words) {
  if (count < 3) return EXIT_FAILURE;
  litter = atoi(words[1]), stage = (unsigned)atoi(words[2]);
  bellows_program* const program = bellows_create(1, (int64_t[]){32}, NULL);
  /* This size only begins like a Record's, so all its bytes may be values. */
  if (count > 3) {
    fill(bellows_add_globals(program, sizeof(Record) > 8 ? sizeof(Record) : 8), 0);
  } else {
    fill(bellows_add_globals(program, sizeof(Record)), 0);
  }
  items = bellows_add_list(program, "items", BELLOWS_BYTE, sizeof(Record));
  bellows_add_list(program, "spare", BELLOWS_BYTE, sizeof(double[count / 8 + 1]));
  add = bellows_add_phase(program, "add", store, NULL);
  bellows_uses(program, add, BELLOWS_UPDATES, items);
  return bellows_run(program, iterate, NULL);
}
