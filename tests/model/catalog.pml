/* The catalog of copies, and what is decided by it: a save, dropping a cut, a release, a recovery.
 *
 * One tile stands for all, since cover is that of the worst-held. Cuts are numbered as they are
 * made, and a set of cuts or of nodes is a bit mask. Orders and inventories may be late by any time.
 * With one loss, no save that was reported may be lost. */
#ifndef NODES
#define NODES 3
#endif
#ifndef CUTS
#define CUTS 3
#endif
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

/* The nodes. */
byte alive = BIT(NODES) - 1;
byte store[NODES];     /* The cuts that each holds. */
byte listed[NODES];    /* The cuts in the last order that each has heard. */
byte sent[NODES];      /* An inventory on its way. */

/* The coordinator. */
byte members = BIT(NODES) - 1;
byte catalog[NODES];
byte kept, under_way, made = 1; /* With no save under way, the two are equal. */
byte awaited;          /* The members whose stock a recovery has yet to hear. */
bool is_recovering;

byte saved;            /* The last `saved` event. */
bool has_lost;

hidden byte each, copies, no_save_is_lost, catalog_errs_low, witness;

#define count(table, nodes, cut) \
  copies = 0; \
  for (each : 0 .. NODES - 1) { copies = copies + (HAS(nodes, each) && HAS(table[each], cut)) }

inline check() {
  byte best = 0;
  count(store, alive & members, saved);
  no_save_is_lost = copies > 0;
  assert(no_save_is_lost);
  for (each : 0 .. NODES - 1) {
    best = best | (HAS(alive, each) -> catalog[each] & ~store[each] : 0)
  }
  catalog_errs_low = (best & (BIT(kept) | BIT(under_way))) == 0;
  best = 0;
  assert(catalog_errs_low)
}

inline switch_off(n) { alive = alive & ~BIT(n); store[n] = 0; listed[n] = 0 }
inline remove(n) { members = members & ~BIT(n); catalog[n] = 0; sent[n] = 0 }

/* What a node does, and what the coordinator does about it. */
proctype node(byte n) {
end:
  do
  :: d_step { HAS(alive, n) && !is_recovering ->
       listed[n] = BIT(kept) | BIT(under_way);
       store[n] = store[n] & listed[n];
       check() }
  /* It pins or pulls the newest cut that it knows of, or repairs the kept one. */
  :: d_step { listed[n] > 0 ->
       byte newest = CUTS - 1;
       do :: !HAS(listed[n], newest) -> newest-- :: else -> break od;
       count(store, alive, newest);
       if :: copies > 0 || newest > kept -> store[n] = store[n] | BIT(newest) :: else fi;
       newest = 0 }
#ifdef BUG_DROPS_A_SPARE_COPY
  :: d_step { count(store, alive, kept);
       if :: copies > 2 -> store[n] = store[n] & ~BIT(kept) :: else fi;
       check() }
#endif
  :: d_step { HAS(alive, n) -> sent[n] = store[n] }
  :: d_step { HAS(members, n) && !is_recovering -> catalog[n] = sent[n]; check() }
  :: d_step { HAS(awaited & alive, n) ->
       catalog[n] = store[n]; sent[n] = store[n]; awaited = awaited & ~BIT(n) }
  /* It is released, and switched off at once. */
  :: d_step { HAS(members & alive, n) && !is_recovering && !HAS(catalog[n] & ~BIT(kept), under_way) ->
       count(catalog, members & ~BIT(n), kept);
#ifdef BUG_ONE_COPY_WILL_DO
       copies++;
#endif
       if
#ifdef BUG_LEAVERS_VOUCH_FOR_EACH_OTHER
       :: copies >= 2 -> switch_off(n)
#else
       :: copies >= 2 -> switch_off(n); remove(n)
#endif
       :: else
       fi;
       check() }
  :: d_step { HAS(alive, n) && !has_lost -> has_lost = true; switch_off(n); check() }
  :: d_step { HAS(members & ~alive, n) -> remove(n); is_recovering = true; awaited = members }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. 1) { store[n] = 1; sent[n] = 1; catalog[n] = 1 }
    for (n : 0 .. NODES - 1) { run node(n) }
  }
end:
  do
  :: d_step { !is_recovering && under_way == kept && made < CUTS -> under_way = made; made++; check() }
  /* The save under way is given up. */
  :: d_step { under_way != kept ->
#ifdef BUG_CUTS_KNOWN_BY_STEP
       made--;
#endif
       under_way = kept }
  :: d_step { !is_recovering && under_way != kept ->
       count(catalog, members, under_way);
       if :: copies >= 2 -> kept = under_way; saved = kept :: else fi;
       check() }
  :: d_step { is_recovering && awaited == 0 ->
       count(catalog, members, kept);
       no_save_is_lost = copies > 0;
       assert(no_save_is_lost);
       under_way = kept;
       is_recovering = false;
#ifdef WITNESS
       /* A save, a release and a loss can all happen. */
       witness = !(saved > 0 && (members & (members - 1)) == 0);
       assert(witness)
#endif
     }
  od
}
