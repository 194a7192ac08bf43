# An inflow on a periodic edge was dropped

**How it showed.** A channel was periodic in x. Its port of a Fortran code overwrote some ghost cells at the low end, by an edge function. The function was never called, and the job ended with zeros, in check mode too.

**Cause.** Rules for a periodic dimension were ignored, so that `kAllEdges` could be used on any grid.

**Fix.** A rule that can never run is refused where all languages' declarations are checked. That covers three more ways to lose one: an edge that the grid lacks, a side on which the halo has no depth,
and a field that no phase reads through a halo, such as the wrong one of two that are swapped. A rule that names a periodic edge beside a fixed one is refused too, unless it names all edges.

**What was weighed.** To run the function on the wrapped ghost cells would serve that one program. But those cells are copies of real ones, which a sweep does not keep apart, so the result would depend on the skewing.
A mirror of a field whose halo nobody reads does no harm by itself, and could have been let through. But it looks just like a mirror of the wrong field, and deleting a line costs less than a wrong answer.

**Test.** `Layouts.AnEdgeRuleThatCanNeverRunIsRefused`.
