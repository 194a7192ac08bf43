/* What every node does: src/protocol/member/broadcast.cpp and src/protocol/work/. */

#define ME nodes[me]
#define IS_UP (!IN(stopped, me))
#define IS_STEPPING (IS_UP && ME.order.era == ME.era && ME.order.step != NONE)

#define HAS_NEWS(x, c) \
  (!IN(stopped, x) && coordinators[c].acting && c >= nodes[x].term && \
   (c > nodes[x].term || coordinators[c].record.era > nodes[x].era || \
    NEWEST(coordinators[c].record) > nodes[x].knows))

#define IS_IN_TERM(x, c) (!IN(stopped, x) && nodes[x].term == c)

/* A new era throws the live tiles away. The saved copies stay as they are: the inventory. */
inline hear_record(news) {
  for (tl : 0 .. TILES - 1) {
    if :: news.era != ME.era -> ME.has[tl] = 0 :: else fi;
    if
    :: news.era > 0 && news.restore != NONE && ME.order.era != news.era &&
       OWNER(news.layout, tl) == me && news.layout > ME.knows && news.target == NONE ->
      PROMISE(tiles, owner_has_its_tile(HOLDS(me, tl, news.restore)));
      ME.has[tl] = 1
    :: else
    fi
  };
  if :: news.era != ME.era -> forget_order(ME.order) :: else fi;
  ME.term = news.term;
  ME.era = news.era;
  if :: NEWEST(news) > ME.knows -> ME.knows = NEWEST(news) :: else fi;
  if :: !IN(news.members, me) -> stop(me) :: else fi;
  if :: ledger.term == 1 && SET_OF(IS_IN_TERM, 0) == 0 -> forget_first_coordinator() :: else fi
}

#ifdef BUG_OLD_ORDERS_OBEYED
#define MAY_OBEY(x, c) true
#else
#define MAY_OBEY(x, c) (c >= nodes[x].term && coordinators[c].order.era == nodes[x].era)
#endif
#define SAME_ORDER(a, b) \
  (a.era == b.era && a.step == b.step && a.layout == b.layout && SAME_SAVE(a.save, b.save) && \
   SAME_SAVE(a.kept, b.kept))
/* An order changes nothing for a node that has no copy and no part in it, so it need not hear. */
#define IS_CONCERNED(x, o) \
  (nodes[x].copies[0] || nodes[x].copies[TILES - 1] || nodes[x].has[0] || \
   nodes[x].has[TILES - 1] || \
   IN(HOLDERS(o.layout) | HOLDERS(nodes[x].knows) | HOLDERS(nodes[x].order.layout), x) || \
   (o.save.step != NONE && IN(HOLDERS(o.save.to), x)))
#define HAS_ORDER(x, c) \
  (!IN(stopped, x) && IS_CONCERNED(x, coordinators[c].order) && c <= nodes[x].term && \
   MAY_OBEY(x, c) && coordinators[c].order.step != NONE && \
   coordinators[c].order.layout <= nodes[x].knows && \
   !SAME_ORDER(nodes[x].order, coordinators[c].order))

/* Owners compute the next superstep at once, and whoever has a tile pins it if a save wants it. */
inline hear_order(heard) {
  pick = BIT(heard.kept.step) | (SAME_SAVE(ME.order.save, heard.save) -> BIT(heard.save.step) : 0);
  copy_order(ME.order, heard);
  for (tl : 0 .. TILES - 1) {
    ME.copies[tl] = ME.copies[tl] & pick;
    if
    :: OWNER(heard.layout, tl) == me -> PROMISE(tiles, owner_has_its_tile(ME.has[tl]))
    :: else
    fi;
    if
    :: ME.has[tl] && heard.save.step == heard.step + 1 &&
       (OWNER(heard.save.from, tl) == me || OWNER(heard.save.to, tl) == me) ->
      ME.copies[tl] = ME.copies[tl] | BIT(heard.save.step)
    :: else
    fi
  };
  skip /* SPIN cannot end a d_step with a loop. */
}

#define SERVES(node) (!IN(stopped, node) && nodes[node].era == ME.era)
#define SOURCE(tile) OWNER(ME.order.layout, tile)
#define CAN_SEED(tile) \
  (IS_STEPPING && !ME.has[tile] && ME.knows > ME.order.layout && OWNER(ME.knows, tile) == me && \
   SERVES(SOURCE(tile)) && nodes[SOURCE(tile)].has[tile])

/* A shadow that is far behind is dropped, and seeded again. Its debt keeps it from being ready. */
#define MAY_START_AFRESH \
  (STEERING && !has_started_afresh && IS_STEPPING && ME.has[0] && ledger.target == ME.knows && \
   ME.order.layout == ledger.layout && OWNER(ledger.layout, 0) != me)

#define OFFERS(node, tile) (SERVES(node) && HOLDS(node, tile, ME.order.save.step))
#define CAN_PULL(tile) \
  (IS_STEPPING && ME.order.save.step != NONE && !HOLDS(me, tile, ME.order.save.step) && \
   (KEEPER(ME.order.save.to, tile) == me || OWNER(ME.order.save.to, tile) == me) && \
   (OFFERS(OWNER(ME.order.save.from, tile), tile) || OFFERS(OWNER(ME.order.save.to, tile), tile)))
#define PULL(tile) ME.copies[tile] = ME.copies[tile] | BIT(ME.order.save.step)

proctype member(byte me) {
end:
  do
  :: d_step { HAS_NEWS(me, 0) -> hear_record(coordinators[0].record) }
  :: d_step { HAS_NEWS(me, 1) -> hear_record(coordinators[1].record) }
  :: d_step { HAS_ORDER(me, 0) -> hear_order(coordinators[0].order) }
  :: d_step { HAS_ORDER(me, 1) -> hear_order(coordinators[1].order) }
  :: d_step { CAN_SEED(0) -> ME.has[0] = 1 }
  :: d_step { CAN_SEED(TILES - 1) -> ME.has[TILES - 1] = 1 }
  :: d_step { MAY_START_AFRESH -> ME.has[0] = 0; has_started_afresh = 1 }
  :: d_step { CAN_PULL(0) -> PULL(0) }
  :: d_step { CAN_PULL(TILES - 1) -> PULL(TILES - 1) }
  od
}
