# Kestrel: a gradient without the forward wavefield

Kestrel, our example of a seismic inversion, needs a gradient that is normally computed from hundreds of stored copies of the
wavefield. We chose to sum the wave's spectrum at three frequencies instead, which costs six more fields. The gradient agrees
with finite differences to within 0.8%. This still stands. The speeds given here are from before tiles were made larger.

## The problem

The gradient is the product of the forward and the adjoint wave, summed over time. Storing the
forward wave would take hundreds of copies of the grid. The state must also stay the same size and
evenly spread, since Kestrel is what resizes are measured with.

| Option | Verdict |
|---|---|
| Save the edges at each step, and run the wave backwards | Not built. At 48 cells a side the edges come to about 80 copies of the grid, all on the outer tiles. |
| Run the damped wave backwards with nothing saved | Not built. The sponge would multiply rounding errors by an estimated e^20. |
| Random edges, which can be reversed | Not built. They scatter and do not absorb. |
| Sum the spectrum at three frequencies on the way | Chosen. Six more fields, on any grid. |

The spectra fade by e^-2 over a pass, so it matters little where the pass ends. The adjoint source
is a burst under a Hann window. The three frequencies are two bins apart, so the burst has exactly
the wanted spectrum at each. The adjoint pass is then the forward kernel again, also forward in
time. Against central differences the gradient is 0.03% and 0.8% off in the two directions tested.

A line search would cost whole passes. Barzilai-Borwein steps cost none. On the default survey the
misfit falls from 6.6e-3 to 1.4e-5 in eight iterations, with one model rejected.

## The sponge was too strong

We guessed a strength of 5. On its own synthetic data the inversion looked perfect, because the
observed data had the same echoes. Analytic data showed the fault: at the true velocity the misfit
was 0.036, hardly below the 0.044 of a velocity 5% off.

| Misfit at the true velocity | Strength 2.5 | 5 | 8 | 12 |
|---|---|---|---|---|
| Sponge of 9 cells | 0.015 | 0.036 | 0.055 | 0.074 |
| 20 cells | 0.0010 | | 0.0017 | 0.0050 |

With strength 5 and 24 cells it was 0.00006, so the sponge was the whole cause. The longest wave
is 21 cells. A steep sponge reflects it. The strength is now 3, which also cut the echo in the edge
test from 1.1% to 0.46%. The analytic test uses a thick sponge. A PML is better, and we thought that it needed
more fields with halos: [it does not](kestrel-surveys.md).

## Speed

One core of a shared AMD EPYC, AVX2, in one process with the halo copies counted. The machine was
busy, and repeats differed by up to half.

| Million cells a second | One fused loop for each row | A loop for each job | The same, with prefetches |
|---|---|---|---|
| 32^3, in tiles of 16^3 | 150-210 | 195-235 | 185 |
| 128^3, in tiles of 64^3 | 180-230 | 150-235 | 175 |
| 128^3, in the automatic tiles of about 16^3 | 67-73 | 72-89 | 97 |

We expected the fused loop to win. It did not, so the plain loops stay. The prefetches were within
the noise, and went. The tile size matters far more: small tiles that are not in cache run at a
third of the speed. g++ 12 ignores `ivdep` when the loop's condition calls `operator[]`, and the
stencil then ran three times slower on the large tiles.

## The same bits on every node

Values under 1e-18 are dropped in the kernel, so no flush-to-zero flag is needed. glibc picks its
`exp` and `sin` by processor, so Kestrel has a short `portable_exp` of its own. That is a
precaution: no mismatch was seen.

## Pace

A node must take S/N seconds with any number of threads. Sleeping under a lock gives that, but a
cheap tile that queues behind a costly one would look costly to the planner. So running kernels
share the node equally, as on one processor. With 64 tiles the total was within 0.1% at S = 1 s,
and 1.4% at 50 ms, on 1 and 4 threads. With one thread the costly tiles measured 10.1, 20.2 and
40.4 times the rest. With four they measured 10.0, 11.7 and 32.5, because the last tiles of a
superstep have the node to themselves. In real jobs at S = 1 s, with the runtime's own work, a
superstep took 1.02 s on one node, and 0.259 s and 0.255 s on four nodes of 1 and 4 threads.

Under `--noise`, zlib leaves 87% to 93% of each field's size.

## Checks of the physics

`tests/e2e/test_kestrel_physics.py` checks Kestrel against what is known from outside.

| Check | Result |
|---|---|
| The wave in a uniform medium against the analytic one | 1.7% apart; 8% or more if the velocity is 1% off |
| Energy that comes back from the edges | 0.5% of that without a sponge |
| The gradient against central differences, in two directions | 0.03% and 0.8% apart |
| Analytic shots in SEG-Y | the misfit is least at their own velocity |
| Four iterations with three shots, 32 cells a side | the misfit falls 100-fold; 27% of the anomaly is left |

`test_kestrel_survey.py` inverts SEG-Y files through a grow, a crash and a shrink from seven nodes to two, and compares the digest with that of one node.
