# The save was given up though its holder was back, or about to be

**How it showed.** In the simulator, in two ways. A node came back with the whole save and found the others dead, and a `suspend` or its own release stopped the job with nothing written.
A new coordinator put out a leaver that was cut off for seconds with the only copy of a tile.

**Cause.** A job with no working node stopped without looking at what its members held. The new coordinator went by the layout, which names holders that a repair may not have reached.

**Fix.** A node that is back is put to work before such a job stops. Once the nodes that answer have listed their copies, those lists decide whether a leaver is needed.

**Test.** `Absentees.OneThatIsBackAloneWritesTheSaveBeforeTheJobSuspends` and the one after it. The simulator's check of the last copy now holds a majority to its wait.
