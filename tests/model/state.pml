/* The state of the model, and words for talking about it. bellows.pml says what it stands for. */

#define NODES 4
#define TERMS 2
#define LAYOUTS (2 + WAVES + ELECTIONS + LOSSES)
#define NONE 7 /* As a step or a layout. */

typedef Record {
  byte term, era;
  byte members, leavers; /* Sets of nodes. */
  byte layout;           /* The committed one. */
  byte target = NONE;    /* Of the resize under way. */
  byte restore           /* The step that this era starts from; NONE while it takes stock. */
}

typedef Save {
  byte step = NONE;
  byte from, to /* The layout that computes the step, and the one that is to hold the copies. */
}

typedef Order {
  byte era;
  byte step; /* The cursor: this superstep has ended. NONE until the era's tiles are restored. */
  byte layout;
  Save save, kept
}

typedef Node {
  byte term, era, knows; /* From its record: `knows` is the newest layout in it. */
  Order order;
  bit has[TILES];   /* A live tile or a shadow. */
  byte copies[TILES] /* A set of steps. */
}

typedef Coordinator {
  bit acting;
  byte node;
  Record record; /* The last that it wrote. */
  Order order;
  bit whole;         /* The kept save has reached its keepers. */
  byte handing_over = NONE;
  byte saved_step
}

Record ledger;
Node nodes[NODES];
Coordinator coordinators[TERMS];
byte owners[LAYOUTS * TILES], keepers[LAYOUTS * TILES], last_layout;
byte history_term, history_saved;
byte stopped; /* Released, or fenced off. */

/* For the promises only. */
byte lost;       /* Evicted. */
byte unrepaired; /* Those of them that the kept save still counts on. */
bit fell_back;

hidden byte hop, tl, nd, pick, bound;

#define BIT(x) (1 << (x))
#define IN(set, x) (((set) >> (x)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define SET_OF(P, a) (P(0, a) | P(1, a) << 1 | P(2, a) << 2 | P(3, a) << 3)
#define SUBSET(a, b) (((a) & ~(b)) == 0)
#define EACH_TILE(P, a) (P(0, a) && P(TILES - 1, a))

#define OWNER(layout, tile) owners[(layout) * TILES + (tile)]
#define KEEPER(layout, tile) keepers[(layout) * TILES + (tile)]
#define OWNERS(layout) (BIT(OWNER(layout, 0)) | BIT(OWNER(layout, TILES - 1)))
#define HOLDERS(layout) (OWNERS(layout) | BIT(KEEPER(layout, 0)) | BIT(KEEPER(layout, TILES - 1)))
#define HOLDS(node, tile, step) IN(nodes[node].copies[tile], step)
#define HELD_BY(tile, step) \
  (HOLDS(0, tile, step) | HOLDS(1, tile, step) << 1 | HOLDS(2, tile, step) << 2 | \
   HOLDS(3, tile, step) << 3)
#define NEWEST(record) (record.target != NONE -> record.target : record.layout)
#define SAME_SAVE(a, b) (a.step == b.step && a.from == b.from && a.to == b.to)

#define set_save(sv, k, source, destination) sv.step = k; sv.from = source; sv.to = destination
#define copy_order(a, b) \
  a.era = b.era; a.step = b.step; a.layout = b.layout; \
  set_save(a.save, b.save.step, b.save.from, b.save.to); \
  set_save(a.kept, b.kept.step, b.kept.from, b.kept.to)

inline copy_record(a, b) {
  a.term = b.term; a.era = b.era; a.members = b.members; a.leavers = b.leavers;
  a.layout = b.layout; a.target = b.target; a.restore = b.restore
}

/* The next of `set` after `node`, going round; `node` itself if there is no other. */
inline next_of(set, start, result) {
  nd = start;
  for (hop : 1 .. NODES - 1) {
    if :: IN(set, (start + NODES - hop) % NODES) -> nd = (start + NODES - hop) % NODES :: else fi
  };
  result = nd
}

/* State that nothing will read again is cleared, or it would multiply the search. */
#define forget_order(o) \
  o.era = 0; o.step = NONE; o.layout = 0; set_save(o.save, NONE, 0, 0); o.kept.from = 0; \
   o.kept.to = 0

inline stop(x) {
  stopped = stopped | BIT(x);
  nodes[x].term = 0; nodes[x].era = 0; nodes[x].knows = 0;
  forget_order(nodes[x].order);
  nodes[x].order.kept.step = 0;
  nodes[x].has[0] = 0; nodes[x].has[TILES - 1] = 0;
  nodes[x].copies[0] = 0; nodes[x].copies[TILES - 1] = 0
}

#define FIRST coordinators[0]
inline forget_first_coordinator() {
  FIRST.acting = false; FIRST.whole = false; FIRST.handing_over = NONE; FIRST.saved_step = 0;
  forget_order(FIRST.order);
  FIRST.order.kept.step = 0;
  FIRST.record.era = 0; FIRST.record.members = 0; FIRST.record.leavers = 0;
  FIRST.record.layout = 0; FIRST.record.target = NONE; FIRST.record.restore = 0
}

/* The controller stands the job still once at most, and has a shadow start afresh once. */
bit has_stood, has_started_afresh, stands_term;
byte stands_for = NONE;
bit has_waved;
