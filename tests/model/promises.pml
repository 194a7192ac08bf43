/* The promises. Each is asserted at the moment when it could first be broken. */

#define ON_TWO(tile, step) (SIZE(HELD_BY(tile, step) & ledger.members) >= 2)
#define OUTLASTS(tile, step) (SIZE(HELD_BY(tile, step) & ledger.members) + SIZE(unrepaired) >= 2)
#define IS_SAFE(step) (step >= history_saved && EACH_TILE(OUTLASTS, step))

/* A superstep counts as saved only once its state is held on two nodes. */
#define saved_on_two_nodes(step) EACH_TILE(ON_TWO, step)

/* A released node holds no sole copy, and the rest can still take a loss. */
#define release_leaves_two_copies (IS_SAFE(0) || IS_SAFE(1) || IS_SAFE(2) || IS_SAFE(3))

/* Losing one node rolls the job back to the last saved superstep, from memory. */
#define one_loss_keeps_the_save(step) \
  (SIZE(unrepaired) > 1 || (step != NONE && step >= history_saved))

/* No cell is lost: whoever is told to compute or restore a tile has it. */
#define owner_has_its_tile(has_it) (has_it)

/* Observers see whole layouts, as the record is one value, and never an older after a newer. */
#define layouts_only_advance(record) (record.layout >= ledger.layout)

/* When nothing more can happen, the job has run to its end. */
#define job_finishes \
  (fell_back || (coordinators[ledger.term].order.step == LAST_STEP && ledger.target == NONE))

/* Always false. The verifier's report quotes the assertion, so these say which promise broke. */
hidden byte saves, releases, recovery, tiles, layouts, progress, witness;
#define PROMISE(name, holds) if :: !(holds) -> assert(name) :: else fi
