# A checkpoint waited for as long as resizes held up a save

**How it showed.** In the simulator, with nodes coming and going over slow links, more than twice `--checkpoint-every` passed between two checkpoints, on a store that needed a third of it.

**Cause.** A checkpoint gets its copies of the tiles from a new save, and there is only one save at a time. A save waits behind the tiles of a resize.

**Fix.** A checkpoint that has waited for a third of its interval makes its own copies at the next superstep, as a snapshot does. The save goes on undisturbed.

**Test.** `Checkpoints.TheyEndWhateverNodesComeAndGo`.

**Cost.** That superstep waits while each node copies its tiles, and spills older copies if it must. With the default interval this takes a save that is 200 s late. `Writing` has a new field.
