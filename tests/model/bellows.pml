/* Commit, save, release and recovery, for SPIN. README.md says what is in it and what is not.

   Four nodes. Node 3 coordinates at first. Tile t starts on node t, with its keeper on the next,
   and step 0 is saved. At any moment the scheduler may ask for the LEAVERS back, a member may
   depose the coordinator, and up to LOSSES nodes may crash or be evicted. */

#ifndef TILES
#define TILES 1 /* Or 2. */
#endif
#ifndef STEERING
#define STEERING 0
#endif
#ifndef WAVES
#define WAVES 0 /* Or 1, with two tiles and node 0 as the only leaver. */
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1 /* Or 0. */
#endif
#ifndef STRAGGLERS
#define STRAGGLERS 1
#endif
#ifndef LAST_STEP
#define LAST_STEP 2 /* At most 3. */
#endif
#ifndef LEAVERS
#define LEAVERS 3 /* A set, of nodes 0 and 1. */
#endif

#include "state.pml"
#include "promises.pml"
#include "node.pml"
#include "coordinator.pml"

init {
  atomic {
    d_step {
      ledger.members = BIT(NODES) - 1;
      copy_record(coordinators[0].record, ledger);
      coordinators[0].acting = true;
      coordinators[0].node = NODES - 1;
      coordinators[0].whole = true;
      set_save(coordinators[0].order.kept, 0, 0, 0);
      coordinators[1].order.step = NONE;
      for (nd : 0 .. NODES - 1) { copy_order(nodes[nd].order, coordinators[0].order) };
      for (tl : 0 .. TILES - 1) {
        OWNER(0, tl) = tl;
        KEEPER(0, tl) = tl + 1;
        nodes[tl].has[tl] = 1;
        nodes[tl].copies[tl] = BIT(0);
        nodes[tl + 1].copies[tl] = BIT(0)
      };
      skip
    };
    run member(0); run member(1); run member(2); run member(3);
    run coordinator(0); run coordinator(1)
  };
  timeout;
#ifndef SAFETY_ONLY
  PROMISE(progress, job_finishes);
#endif
#ifdef WAVE_WITNESS
  PROMISE(witness, !(has_waved && ledger.layout == 2 && !IN(ledger.members, 0)));
#endif
#ifdef WITNESS
  /* A model in which nothing happens keeps every promise. This one must be able to fail. */
  PROMISE(witness, !(ledger.term == 1 && lost != 0 && (ledger.members | lost) != BIT(NODES) - 1))
#endif
}
