# Kestrel on a real survey

Kestrel's waves agreed with Devito's, but it could not invert a survey. It now can, in two or three dimensions, and a job that
uses none of the new features has the same state and the same bits as before. The figures are from a shared AMD EPYC that was
busy with twice as many threads as it has cores, so the times are rough.

## The problem

Devito modelled 24 shots over Marmousi-II. At the *true* model Kestrel's misfit was 0.009 with positions on cells, 0.070 with
positions between them, and 0.72 with a free surface. The smooth starting model had 0.054. So rounding did more harm than a wrong model.
Fourteen updates left the error below 1.5 km at 363 m/s, from 365. A section of 4,200 cells had to be made a volume of 1.26 million.

Two things bounded every design. The main job moves Kestrel's state, so no cell may grow for a feature that is not used. And `amend` needs
the same fields, the same size of globals and a replay with the same bits, so stored jobs pin all three. The band and the count of
L-BFGS's steps therefore took the upper halves of two 64-bit counters, which were always zero.

## An edge that absorbs, with no new state

The sponge had to be as thick as the longest wave. A PML needs memory: the usual convolutional form has six arrays in three dimensions,
three of them read through halos. A skewed phase cannot update a field that has a halo, so those would be doubled, and a cell would go from 44 bytes
to 80. A field cannot cover only the edges.

But **the edge's cells already have six floats that nothing reads**: the spectrum, which serves only the gradient, and velocities are fixed there.
So the question became how to fit a PML into six numbers a cell, with no halo on any.

The table gives the echo's energy as a share of the trace's, averaged over receivers along the edges and in the corners, against a grid too large
for echoes to return. The longest wave is 21 cells. The three-dimensional interior is only 20 cells wide, which makes much of the corners.

| Edge | Cells | Two dimensions | Three |
|---|--:|--:|--:|
| Sponge | 7 | 0.23 | 0.11 |
| Sponge | 21 | 0.020 | 0.0033 |
| Three filters an axis; in the corners, only that of the curvature | 7 | 0.00008 | 0.0013 |
| The same, with that filter applied twice | 7 | | 0.0020 |
| Three filters an axis; the corners damp along two axes | 7 | | 0.0006, and **unstable** |
| **Two filters an axis, with one pole** | 7 | 0.00019 | 0.000024 |
| | 4 | 0.0064 | 0.0039 |
| | 5 | 0.00096 | 0.00038 |
| | 10 | 0.000043 | 0.0000045 |

The first design let each cell filter the slopes at both its faces, as its neighbours do too, so that no filter needs a halo. With the filter
of the curvature that is three numbers an axis, and the eight corners need nine. We guessed that corners hardly matter. They made nearly all of the echo.
Leaving one axis undamped there halved it, and we took that. Then a test that listens for 28,000 steps found the wave at 37 million.
The operator was no longer a sum of one for each axis, and nothing kept it stable.

What fits is to keep sigma + alpha the same everywhere. The two faces' filters then have one pole, and are one filter of their difference.
Alpha is large where the layer begins, so there it slows a wave and hardly damps it. With sigma rising in a straight line the echo was 0.01.
It has to rise early: of seven profiles and five strengths, 1 - (1 - d^1.5)^4 was the best in both two and three dimensions.

The slopes are of second order and the curvature of eighth. That mismatch keeps the operator symmetric, so the adjoint pass is still the forward
kernel. The layer is a correction after the ordinary step, whose loop is unchanged. The price is that the adjoint pass now changes the spectrum's fields,
so saves made in it are as large as those of the forward pass.

Two designs were not built. A one-way sponge needs no memory, but reflects 17% at 45 degrees, and surface surveys are all grazing waves. Real stretching of the
cells needs none either, but the shortest wave has only 4 to 7 cells to begin with.

## Receivers between cells

A windowed sinc has 8 cells along each axis, so one receiver can lie in eight tiles. The misfit needs its whole sum, and then every one of those tiles needs its residual.

| Option | Verdict |
|---|---|
| Read the spectrum through a halo with corners | Six more fields would get ghost cells, on every tile, for one superstep a shot |
| A reduction with a slot for each trace | It could not come back: the globals hold 64 KiB |
| Sum the pressure at the receivers in each time step | Corners in every halo exchange. Only `--traces` pays that |
| **Each tile sends its part to the others** | Two supersteps a shot, and a list that holds one shot. Parts arrive in one order, so all tiles get the same bits |

A survey that lies on cells declares none of this. Under a free surface the window's upper part is folded down with its sign changed.
The surface is the top plane of cells, as in Devito. Bellows' `mirror` would have put it half a cell higher, so an edge function fills the ghost cells.

## The floor of the misfit was not where we looked

With all that, the true model of the faulted earth still had misfits of 0.026 to 0.048 on Devito's data, and the first band stopped there.
We guessed at the cut at the end of a shot, since the data's wavelet and Kestrel's peak 0.45 s apart. Fading by e^-4 or e^-6 in place of e^-2 made it no better (0.034 to 0.052),
and that option went again. The cause was the four or five receivers nearest each source, whose wave is too steep for cells of 40 m, and very strong.
`--min-offset` leaves them out.

## L-BFGS

Its vectors are stored frames, which are saved once and can spill to disk. A phase sees one frame, so the two-loop recursion is written as it stands in
the textbook, with one number in the globals. The form that reduces all products at once would need fewer supersteps, but 45 are nothing beside the 46,000 of one gradient.
There is still no line search: each run below rejected at most one model.

## What each change gains

The survey is that of `./run invert`, modelled by Devito on cells of 20 m. The inversion has cells of 40 m. Each row leaves out one thing.

| The misfit of the *true* model, at 3 Hz | |
|---|--:|
| With everything | 0.0028 |
| Positions rounded to cells | 0.018 |
| With the nearest traces | 0.037 |
| A sponge in place of the PML, both of 8 cells | 0.16 |
| No free surface: more water, and a PML above | 0.82 |
| For scale: the smooth start, with everything | 0.47 |

| After 48 updates | Error in m/s | Misfit at 2 Hz | 3 | 4.5 | 7 |
|---|--:|--:|--:|--:|--:|
| The start | 284 | 0.29 | 0.47 | 0.65 | 0.85 |
| Four bands, of 2, 3, 4.5 and 7 Hz | 182 | 0.022 | 0.019 | 0.043 | 0.024 |
| Steepest descent in place of L-BFGS | 221 | 0.029 | 0.034 | 0.071 | 0.11 |
| No scaling by depth | 210 | 0.026 | 0.030 | 0.066 | 0.053 |
| With the nearest traces, which its misfits count too, and the first PML | 194 | 0.051 | 0.051 | 0.065 | 0.035 |
| One band, of 7 Hz | 220 | 0.035 | 0.048 | 0.095 | 0.010 |
| **Eight bands, from 2 to 7 Hz** | **173** | 0.022 | 0.023 | 0.047 | 0.033 |

The error is the root of the mean square, from the sea floor down to 2.4 km, and from a kilometre inside each end. Eight short bands beat four long ones,
though L-BFGS starts afresh in each. A band has only three frequencies, and a long one fits them with speckle. Eight bands never use 3 or 4.5 Hz as their peak,
so those two columns are mostly of frequencies that were not fitted. One band has the lowest misfit at 7 Hz and nearly the worst model, so the misfit alone is no judge. The options were chosen on this one earth.

The earth is our own, made after Marmousi: folded beds from 1,550 to 4,600 m/s, three faults, a fast wedge and an unconformity. We did not run Marmousi itself again.
Two dimensions made all this possible: the grid has 21,586 cells, and a gradient takes about 5 s.

With one shot at a time the job was 2.6 million supersteps of about 0.1 ms, which is the runtime's worst case. Three nodes were several times slower than one, and the history took nearly 500 MB.
With [all twelve at once](members.md) it is 218,000 supersteps, and the whole folder 148 MB. The misfits fall 12.5-fold to 29-fold, and the error from 284 to 172 m/s, as before.

## Checks

`tests/e2e/test_kestrel_edges.py` and `test_kestrel_updates.py` make all of these but the last two. Traces are compared whole, and the worst counts.

| Check | Result |
|---|---|
| Sources and receivers between cells, against the analytic wave | 0.8% apart; rounding to cells changes them by 41% |
| Two dimensions, against a line source | 0.6% |
| A free surface, against a source and its image, in three and two dimensions | 0.7% and 1.1% |
| Receivers against the edge, in three and two dimensions | 1.3% and 2.1% with a PML of 7 cells; 11% and 47% with a sponge of 21 |
| The gradient with all of these, against central differences | 0.04% and 0.03% |
| A step of L-BFGS, against the dense formula | within 0.1% |
| Two bands in one job, against two jobs | the same bits |
| A shot through the faulted earth, 7 s long, against Devito's with its own free surface and sinc | 0.7% in all, and 2.6% in the worst of 144 traces, after one common factor |
| The time step's loops before and after, by `perf`, on 64 x 32 x 32 cells, three runs each | 1,400 to 1,497 samples, and 1,391 to 1,581. Whole runs of 256 x 128 x 128 cells took 12.3 to 13.1 s, and 12.5 to 12.6 s |

Devito was its development version of December 2026, with the acoustic solver of its examples, and a sponge of 4 km. Its sources and receivers were 20 m deep,
on its cells and between Kestrel's, and between the cells of both along x.

## A list that grew slowly

Modelling the data with `--traces` took over a minute a shot. After every superstep the runtime looked for NaNs in the whole of a list that the phase
appends to, though each item had been looked at when it came. Without that, a shot takes 6 s.

## A second reading

The physics and the updates were read again line by line, and nothing was found wrong in them. A two-dimensional model's one coordinate along y was never read, so a line that lay off y = 0 was refused. That is mended.
