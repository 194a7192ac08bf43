# Kestrel on an awkward survey

Kestrel's waves were right, but with exact data its inversion moved the true model by up to 184 m/s. Its spectra now fade as fast as the records need,
a pass outlasts the shot, and traces and shots count by what they can tell. The time step inside the absorbing edge is unchanged.

## How fast the spectra fade

The gradient is the product of a forward and an adjoint spectrum. Windows a and b on those give a window c on the data only if a(t) b(u) = c(t + u), so only an exponential
will do. Tapering the modelled wave as well as the record, which was the first idea, would leave the gradient wrong. It would not even cut both alike, as Kestrel's wavelet peaks up to 0.75 s later than the crew's.

A longer pass at the old e^-2 would mend the gradient, at three times the cost. But the model would then hold arrivals that the record lacks. Only fading makes both errors small, and it costs depth:

| Fading over the record | Error of `./run invert`, m/s | Six layered earths with short records: how far the true model moves |
|---|--:|--:|
| e^-2, as before | 172 | |
| e^-4 | 168 | |
| e^-5 | 172 | 0.3 to 2.7% |
| e^-5, and far traces gain half of it back | 168 | 0.4 to 2.8% |
| e^-6 | 179 | 0.2 to 1.8% |
| e^-6, and far traces gain two thirds back | 172 | 0.3 to 2.0% |
| e^-8, on the worst three | | 0.6 to 0.9% |

The layered earths were modelled on cells of a third the size. No one figure suits both, and a gain by offset only moved the trade. So the records choose: the fading is the least, from e^-4 to e^-8,
at which the taper takes a negligible share of the energy. The faulted earth, whose records are long, gets e^-4.
It rises only while the first strong arrivals keep e^-4 of their size, since the noise before them does not fade.

A pass lasts from the first strong arrival until the waves have faded by e^-5, or for a record's length if that is less, and three periods more for the adjoint's burst.
Synthetic surveys that are long enough for the waves to cross the grid keep e^-2 and their passes.

## Which traces count

| Test for a dead trace | Verdict |
|---|---|
| All samples are zero | Misses a channel with a little hiss, and one that no wave has reached |
| The loudest twelfth has 8 times the power of the quietest | Noise passed in short records. One such survey moved by 16% |
| The peak is 25 times the level that a fifth of the samples stay below | An independent tester broke it both ways. Padding, a mute or integer hiss made that level zero, and hum or a bias raised it |
| **The same, from the median, without zeros, and also once smoothed; and a thirtieth of the shot's other peaks** | The last catches what no shape can, such as hiss in a short window. It alone would miss a whole shot of noise |

A bias of 5% gave the true model a misfit of 0.19, so it is taken off. The median alone would not do, since a line source has a long tail. It counts only if the trace also begins there.

A useless trace is stored as zeros, so the state keeps its form. Traces within seven cells of the source count for less, by the eighth power of the offset.
We had put a misfit of 3.5e-4 down to the cut, and then to the PML. It was the trace at 4.25 cells: without it, 6e-6.

## Which shots count

Each shot was scaled to the same energy. It now counts by the share of its energy that the fading leaves, which does not depend on its scale.
That was not enough under a free surface, whose image cancels a grazing wave: a shot at 1% of the others' amplitude was scaled up with its noise, to a misfit of 0.39. So the share allows for the image too.
Weighing by the recorded amplitude would be simpler, but would silence a shot whose gain was low.

## A PML for long waves

The table gives the echo's amplitude from 8 cells, computed from the discrete operator over three frequencies, three velocities and four angles.

| Cells in the peak's wave | 30 | 100 | 300 | 1,000 |
|---|--:|--:|--:|--:|
| The old layer | 0.058 | 0.15 | 0.38 | 0.68 |
| The best profile, cell by cell | 0.007 | 0.017 | 0.072 | 0.22 |
| The same, with the fourth difference damped too | 0.005 | 0.003 | 0.007 | 0.025 |
| And the sixth and eighth | 0.007 | 0.007 | 0.009 | 0.012 |

We guessed that the profile was the whole cause. But the layer shrinks the second difference of a long wave thirtyfold, and left the stencil's higher terms as they were.
The stencil is a sum of squares of differences, so each can take a gain of its own, and the operator stays symmetric and stable. The profile is a formula fitted to the third row.
The best fit doubled the echo of a broad pulse of short waves, so the layer is a little weaker than that.

## Three cells a wave

The leapfrog has the exact wave of the frequency 2 sin(w dt / 2) / dt, so the records are taken at that one. The stencil's own error depends on the velocity, and cannot be undone so: 2.2% at three cells, and 0.34% at four.
A frequency has half its weight at 0.2%. With 0.1%, the faulted earth's error rose by 3 m/s.

With all of this, the error of `./run invert` is 170 m/s, and its misfits fall 20-fold to 77-fold. Devito's shots were not inverted again.
A step of 128 x 96 x 96 cells takes as long as before, with a PML of 8 cells and without: 150 steps, 1.17 to 1.21 s against 1.19 to 1.22, and 0.78 to 0.81 against 0.74 to 0.78.

## Fifty random surveys

Of the first fifty of `awkward_survey()`, none is refused. The true model moves by under 1% in 47, and by 1.2 to 1.9% in three whose record has just four periods of the band, and hardly more of the source.
Leaving out traces at a fifth of the taper's present share mended only one of those, took 9% of the faulted earth's traces, and refused a survey between wells. [A band now ends](bugs/the-shortest-records-move-the-true-model.md) where the taper explains its misfit.
The gradient is within 2% of central differences in 49. In the last, no wave reaches the test's bumps in time, and the differences are rounding: with eight times the step they agree to 0.5%, and for a bump where the waves go to 0.1%.

## What was not built

Noise still moves a true model where the data say little: by 2% for a fall of 3% in the misfit. We looked for a price on each step that would stop that.
The useful late steps of the faulted earth buy no more for their size, so there is none.

## Stored jobs

`amend` replays a job's last iteration, so an older job has to end that with its old number of steps. Keeping the old method for such jobs would have kept their wrong answers, and two of everything.
So the iteration's result is dropped, the traces are taken anew, and the job goes on from the last model that it kept. Old fingerprints are odd or zero, and new ones even.
