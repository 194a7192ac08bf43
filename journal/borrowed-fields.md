# Borrowed and discarded fields

**The problem.** A node held five shares of the state in a save, and that turns sites away. The target for Kestrel was 4.3.
**The choice.** The owner's saved copy borrows quiet fields from the live tile, and a phase can discard scratch. **The number.** That spares Kestrel 0.27 shares. **The target is missed:** see the table.

## Borrowing

A pinned field is a blob that reads the live cells until it is detached. A save now detaches only the fields that have changed in the last eight supersteps, or are about to.
The others stay borrowed until a phase changes them. A copy that a later save finds unchanged gives its memory up.

Two nodes of 512 MiB, whose live tiles, faces and process come to 1.42 shares. Kestrel's first pass, without `--noise`, in shares:

| | 2ff7653a | cba0a04d |
|---|--:|--:|
| At rest | 3.44 | 3.17 |
| In a save | 4.82 | 4.55 |

Through a whole inversion, `bulk-memory` gave 5.30 at that size. Its saves came so often that spare memory never went back, so its figures for single passes, 4.89, are those of earlier peaks.
At full size the live tiles should come to about 1.1, which would make 4.3 in a forward pass and 4.8 in all. That is arithmetic: a run at 2 GiB was not finished.

**Why no more.** A forward pass changes 8 of Kestrel's 11 fields, and two saves with two copies each hold those four times. With the keeper's copy of the rest, that is 3.18 shares beside the live tiles.
A save that follows an update of the model shares nothing with the one before, and the peak is 3.7 beside them. So borrowing could never reach 4.3 for a whole job. We should have done that sum first.

## What it cost

- **A lost save.** A kernel in C can write to a field that it only reads. That spoilt the borrowed copy too, and a job of one node had no other: it failed with no checkpoint. A review of the change found it.
  Now only an owner whose keeper is another node borrows, and it stops when it is left alone. Whoever reads a borrowed field that has changed stops its tile, and the keeper's copy is written.
- **The budget gains nothing.** A superstep may have to detach at any time, and must not wait for the disk. So the shelf counts a borrowed field in full, and a node with little `--memory` spills as before.
- **A superstep copies to fresh pages** when a quiet field wakes. So a node borrows at most 256 MiB for each thread.

## Scratch

`discards(f)` makes a field zeros after a phase. Until it next changes, it is neither held nor sent. A mark on the field itself could not say when it is dead, and a dead value that is left undefined would differ between nodes.
The cells are really cleared, so no answer rests on the mark. To clear them lazily would spare nothing, as `writes` clears too.

Kestrel discards the fields that it used to clear, and its digests are the same. But only the gradient stays dead for long: through the first forward pass of each model.

## What stands in the way

- Saves do not seek the supersteps at which most is dead. One that was made just after Kestrel's `clear` would hold 3 fields of 11, and bring the whole job's peak down to that of a forward pass.
- Below that, an old copy must go before the new save is whole. It may, once the node that has its twin has had all its new tiles copied. That would need owners to send in waves.
- The budget's formulas are still in four places. The commit f7ddd02f puts them in one file, and gives a pull's kind an enum. It changes no behaviour, but came too late to be built and tested on top of side-by-side drains.
