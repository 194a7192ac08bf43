/* The coordinator of one term: src/protocol/coordinator/. It reads tallies and reports straight
   from the nodes' state, and acting on them late is the same as their coming late. */

#define C coordinators[term]
#define R coordinators[term].record
#define O coordinators[term].order

/* This bounds the search: so many nodes may be behind, by any distance, when the job moves on. */
#define IS_BEHIND(x, c) (HAS_NEWS(x, c) || HAS_ORDER(x, c))
#define FEW_BEHIND(c) \
  (IS_BEHIND(0, c) + IS_BEHIND(1, c) + IS_BEHIND(2, c) + IS_BEHIND(3, c) <= STRAGGLERS)
/* A deposed one goes on until its own node hears of the next term. */
#define ACTS (C.acting && !IN(stopped, C.node) && nodes[C.node].term <= term && !fell_back)
#define RUNS (ACTS && O.step != NONE)
#define STAYERS (R.members & ~R.leavers)

/* ---- Scribe. Only one node writes in a term, so comparing terms is comparing stamps. */

#ifdef BUG_SWAP_WITHOUT_COMPARE
#define MAY_SWAP true
#else
#define MAY_SWAP (ledger.term == term)
#endif

inline swap() {
  PROMISE(layouts, layouts_only_advance(R));
  copy_record(ledger, R)
}

/* ---- Stepper. */

#define HAS_COMPUTED(node, o) \
  (nodes[node].order.era == o.era && nodes[node].order.step == o.step)
#define KNOWS_LAYOUTS(node, record) \
  (nodes[node].era == record.era && nodes[node].knows >= NEWEST(record))
#define ALL_KNOW SUBSET(R.members, SET_OF(KNOWS_LAYOUTS, R))
#define BARRIER_REACHED (O.step < LAST_STEP && SUBSET(OWNERS(O.layout), SET_OF(HAS_COMPUTED, O)))

inline next_step() {
  O.step++;
  C.handing_over = NONE;
  if
  :: O.layout != R.layout && ALL_KNOW -> C.handing_over = O.layout; O.layout = R.layout
  :: else
  fi
}

/* ---- Resizer. */

#define HAS_LEAVERS(layout) (!SUBSET(HOLDERS(layout), STAYERS))
#define MAY_PLAN \
  (R.target == NONE && O.layout == R.layout && HAS_LEAVERS(R.layout) && SIZE(STAYERS) >= 2 && \
   last_layout + 1 + (LOSSES - SIZE(lost)) + (ELECTIONS - ledger.term) < LAYOUTS)

inline plan() {
  last_layout++;
  R.target = last_layout;
  for (tl : 0 .. TILES - 1) {
    pick = OWNER(R.layout, tl);
    if :: !IN(STAYERS, pick) -> next_of(STAYERS, pick, pick) :: else fi;
    OWNER(R.target, tl) = pick;
    next_of(STAYERS, pick, KEEPER(R.target, tl))
  };
}

/* A wave moves a tile that the drain did not, and commits after it. Its seed may have crossed
   meanwhile, which is the same here as crossing at once. So it may commit before the drain's switch,
   and while the drain's save is under way. */
#define MAY_PLAN_WAVE \
  (WAVES && !has_waved && R.target == NONE && R.leavers != 0 && !HAS_LEAVERS(R.layout) && \
   OWNER(O.layout, TILES - 1) == OWNER(R.layout, TILES - 1) && SIZE(STAYERS) >= 2 && \
   last_layout + 1 + (LOSSES - SIZE(lost)) + (ELECTIONS - ledger.term) < LAYOUTS)

inline plan_wave() {
  has_waved = 1;
  last_layout++;
  R.target = last_layout;
  OWNER(R.target, 0) = OWNER(R.layout, 0);
  KEEPER(R.target, 0) = KEEPER(R.layout, 0);
  next_of(STAYERS, OWNER(R.layout, TILES - 1), pick);
  OWNER(R.target, TILES - 1) = pick;
  next_of(STAYERS, pick, KEEPER(R.target, TILES - 1))
}

#define IS_SEEDED(tile, layout) (nodes[OWNER(layout, tile)].has[tile])
#ifdef BUG_EARLY_COMMIT
#define IS_READY (R.target != NONE)
#else
#define IS_READY (R.target != NONE && EACH_TILE(IS_SEEDED, R.target))
#endif

/* ---- Controller. A boundary may wait for any time here, so only standing still needs a state. */

#define MAY_STAND_STILL (STEERING && !has_stood && R.target != NONE)
#ifdef BUG_STANDS_UNTIL_A_COMMIT
#define STANDS_STILL (stands_for != NONE && stands_term == term && R.layout != stands_for)
#else
#define STANDS_STILL \
  (stands_for != NONE && stands_term == term && \
   (R.target == stands_for || (R.layout == stands_for && O.layout != R.layout && !ALL_KNOW)))
#endif

/* ---- Saver. */

#define IS_KEPT SAME_SAVE(O.save, O.kept)
#define IS_ON_DUTY(node, o) \
  (nodes[node].order.era == o.era && SAME_SAVE(nodes[node].order.save, o.save))
#define TALLIES(node, tile) (IS_ON_DUTY(node, O) && HOLDS(node, tile, O.save.step))
#define MOVES(tile, save) (OWNER(save.from, tile) != OWNER(save.to, tile))
#define PINNED(tile, save) TALLIES(OWNER(save.to, tile), tile)
#define WHOLE(tile, save) (PINNED(tile, save) && TALLIES(KEEPER(save.to, tile), tile))
#ifdef BUG_SAVED_WITH_ONE_COPY
#define SAFE(tile, save) PINNED(tile, save)
#else
#define SAFE(tile, save) \
  (MOVES(tile, save) -> PINNED(tile, save) && TALLIES(OWNER(save.from, tile), tile) \
                      : WHOLE(tile, save))
#endif
/* Its step has ended, and the job has switched to its layout. */
#define SAVE_COUNTS (O.save.step <= O.step && O.save.to <= O.layout)

#define DRAINS_INTO (O.layout != R.layout -> R.layout : R.target)
#define WANTS_DRAINING_SAVE \
  (HAS_LEAVERS(O.layout) && DRAINS_INTO != NONE && ALL_KNOW && \
   EACH_TILE(IS_SEEDED, DRAINS_INTO) && \
   (O.save.step == NONE || O.save.to != DRAINS_INTO))
#define WANTS_SAVE \
  (!HAS_LEAVERS(O.layout) && (O.save.step == NONE || (O.save.to == O.save.from && \
   HAS_LEAVERS(O.save.to))))
#define IS_FOR_ABORTED_PLAN \
  (O.save.step != NONE && O.save.to > O.layout && O.save.to != R.layout && O.save.to != R.target)

/* What a deposed coordinator logs comes after the point where its successor sealed the history. */
inline keep() {
  C.saved_step = O.save.step;
  set_save(O.kept, O.save.step, O.save.from, O.save.to);
  C.whole = false;
  if
  :: history_term == term ->
    PROMISE(saves, saved_on_two_nodes(O.save.step));
    history_saved = O.save.step;
    unrepaired = unrepaired & R.members
  :: else
  fi
}

inline finish_save() {
  C.whole = true;
  set_save(O.save, NONE, 0, 0);
  if :: history_term == term -> unrepaired = unrepaired & R.members :: else fi
}

/* ---- Releaser. */

#define IS_IDLE(node) \
  (nodes[node].order.era == O.era && !IN(HOLDERS(nodes[node].order.layout), node) && \
   !IN(HOLDERS(R.layout) | HOLDERS(O.layout), node))
#define IS_NEEDED_NEXT(node) \
  (O.save.step != NONE && !IS_KEPT && IN(HOLDERS(O.save.from) | HOLDERS(O.save.to), node))
#define HANDED_OVER(tile, node) \
  (OWNER(O.kept.from, tile) != node || HOLDS(KEEPER(O.kept.to, tile), tile, O.kept.step))
#ifdef BUG_EARLY_RELEASE
#define IS_DRAINED(node) true
#else
#define IS_DRAINED(node) \
  (C.whole || (O.kept.from != O.kept.to && IS_ON_DUTY(node, O) && EACH_TILE(HANDED_OVER, node)))
#endif
#define MAY_RELEASE(node) \
  (IN(R.leavers & R.members, node) && IS_IDLE(node) && !IS_NEEDED_NEXT(node) && \
   !IN(HOLDERS(O.kept.to), node) && IS_DRAINED(node))

inline release(node) {
  R.members = R.members & ~BIT(node);
  swap();
  stop(node);
  PROMISE(releases, release_leaves_two_copies)
}

/* ---- Detector and Recovery. */

inline begin_era() {
  R.era++; R.restore = NONE; R.target = NONE;
  O.era = R.era; O.step = NONE; O.layout = 0;
  set_save(O.save, NONE, 0, 0);
  set_save(O.kept, NONE, 0, 0);
  C.whole = false; C.handing_over = NONE
}

#define COUNTS_ON \
  (HOLDERS(R.layout) | HOLDERS(O.layout) | HOLDERS(O.kept.to) | \
   (C.handing_over != NONE -> HOLDERS(C.handing_over) : 0) | \
   (C.whole -> 0 : (O.kept.from == O.kept.to -> R.members : HOLDERS(O.kept.from))) | \
   (O.save.step != NONE -> HOLDERS(O.save.from) : 0))

/* The detector may be wrong: a node that is evicted need not be dead, or know that it is out. A
   crash is the case in which it happens to take no further step, so it needs no rule of its own. */
#define MAY_EVICT(victim) \
  (IN(R.members, victim) && victim != C.node && SIZE(lost | BIT(victim)) <= LOSSES)

inline evict(victim) {
  if
  :: O.step == NONE || IN(COUNTS_ON, victim) -> begin_era()
  :: else ->
    if :: R.target != NONE && IN(HOLDERS(R.target), victim) -> R.target = NONE :: else fi
  fi;
  R.members = R.members & ~BIT(victim);
  lost = lost | BIT(victim);
  unrepaired = unrepaired | BIT(victim);
  swap()
}

#define IS_IN_ERA(node, record) (nodes[node].era == record.era)
#define SURVIVES(tile, step) (HELD_BY(tile, step) & R.members)

inline find_save() {
  bound = C.saved_step;
  for (nd : 0 .. NODES - 1) {
    if
    :: IN(R.members, nd) && nodes[nd].order.kept.step > bound -> bound = nodes[nd].order.kept.step
    :: else
    fi
  };
  for (pick : 0 .. bound) {
    if :: EACH_TILE(SURVIVES, pick) -> R.restore = pick :: else fi
  };
  PROMISE(recovery, one_loss_keeps_the_save(R.restore))
}

inline lay_out_on_holders() {
  last_layout++;
  for (tl : 0 .. TILES - 1) {
    pick = OWNER(R.layout, tl);
    if
    :: !IN(SURVIVES(tl, R.restore), pick) -> next_of(SURVIVES(tl, R.restore), pick, pick)
    :: else
    fi;
    OWNER(last_layout, tl) = pick;
    bound = SURVIVES(tl, R.restore) & STAYERS & ~BIT(pick);
    if :: bound == 0 -> bound = STAYERS & ~BIT(pick) :: else fi;
    if :: bound == 0 -> bound = R.members :: else fi;
    next_of(bound, pick, KEEPER(last_layout, tl))
  };
  R.layout = last_layout
}

inline choose_restore() {
  find_save();
  if
  :: R.restore == NONE || SIZE(R.members) < 2 -> fell_back = true
  :: else -> lay_out_on_holders(); swap()
  fi
}

inline resume_and_repair() {
  O.step = R.restore; O.layout = R.layout;
  set_save(O.save, R.restore, R.layout, R.layout);
  set_save(O.kept, R.restore, R.layout, R.layout);
  if :: C.saved_step > R.restore -> C.saved_step = R.restore :: else fi;
  if :: history_term == term -> history_saved = C.saved_step :: else fi
}

/* ---- Election. The first coordinator need not be dead. */

#define MAY_STAND(candidate) \
  (ELECTIONS > 0 && term == 1 && R.term == 0 && !fell_back && \
   IN(ledger.members & ~stopped, candidate))

inline take_office(candidate) {
  copy_record(R, ledger);
  R.term = term; C.node = candidate; C.acting = true;
  history_term = term; C.saved_step = history_saved;
  begin_era();
  swap()
}

#define FOR_NODE(guard, action, node) :: d_step { guard(node) -> action(node) }
#define RELEASING(node) (RUNS && MAY_SWAP && MAY_RELEASE(node))
#define EVICTING(node) (ACTS && MAY_SWAP && MAY_EVICT(node))

/* A candidate is held to the bound of the term that it is about to end. */
#define PACED_TERM (_pid == NODES + 2 && ledger.term == 1)

proctype coordinator(byte term) provided (FEW_BEHIND(PACED_TERM)) {
end:
  do
  :: d_step { RUNS && BARRIER_REACHED && !STANDS_STILL -> next_step() }
  :: d_step { RUNS && MAY_STAND_STILL -> has_stood = 1; stands_for = R.target; stands_term = term }

  :: d_step { RUNS && MAY_SWAP && MAY_PLAN -> plan(); swap() }
  :: d_step { RUNS && MAY_SWAP && MAY_PLAN_WAVE -> plan_wave(); swap() }
  :: d_step { RUNS && MAY_SWAP && IS_READY -> R.layout = R.target; R.target = NONE; swap() }

  :: d_step {
       RUNS && O.step < LAST_STEP && WANTS_SAVE ->
       set_save(O.save, O.step + 1, O.layout, O.layout)
     }
  :: d_step {
       RUNS && O.step < LAST_STEP && WANTS_DRAINING_SAVE ->
       set_save(O.save, O.step + 1, O.layout, DRAINS_INTO)
     }
  :: d_step { RUNS && IS_FOR_ABORTED_PLAN -> set_save(O.save, NONE, 0, 0) }
  :: d_step { RUNS && SAVE_COUNTS && !IS_KEPT && EACH_TILE(SAFE, O.save) -> keep() }
  :: d_step { RUNS && SAVE_COUNTS && IS_KEPT && EACH_TILE(WHOLE, O.save) -> finish_save() }

  :: d_step {
       RUNS && MAY_SWAP && R.leavers != LEAVERS && SUBSET(LEAVERS, R.members & ~BIT(C.node)) ->
       R.leavers = LEAVERS; swap()
     }
  FOR_NODE(RELEASING, release, 0)
  FOR_NODE(RELEASING, release, 1)

  FOR_NODE(EVICTING, evict, 0)
  FOR_NODE(EVICTING, evict, 1)
  FOR_NODE(EVICTING, evict, 2)
  FOR_NODE(EVICTING, evict, 3)
  :: d_step {
       ACTS && MAY_SWAP && R.restore == NONE && SUBSET(R.members, SET_OF(IS_IN_ERA, R)) ->
       choose_restore()
     }
  :: d_step { ACTS && R.restore != NONE && O.step == NONE && ALL_KNOW -> resume_and_repair() }

  :: d_step { MAY_STAND(2) -> take_office(2) }
  :: d_step { MAY_STAND(0) && !IN(ledger.members & ~stopped, 2) -> take_office(0) }
  od
}
