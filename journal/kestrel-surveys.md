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
There is still no line search.

## A list that grew slowly

Modelling the data with `--traces` took over a minute a shot. After every superstep the runtime looked for NaNs in the whole of a list that the phase
appends to, though each item had been looked at when it came. Without that, a shot takes 6 s.

## For shots side by side

Kernels learn their shot only from `shot_of(tile)`, and all that a shot needs in the loop is `Inversion::add_to_gradient`. The signature and the weights in the globals
are those of one shot. Members will need a set each, and so larger globals than stored jobs have, or a second type of them.
