# Kestrel's PML echoed long waves, and its shortest were too slow

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. With the advised 8 cells and waves of 78 to 233, traces were 28 to 57% off, and the true model moved by 114 m/s. At the allowed three cells a wave, the true model's misfit was 0.21.

**Cause.** The layer's profile was tuned on waves of 21 cells. It also damped only the second-order part of the stencil, and what it left outweighed a long wave's slope. At three cells the stencil is 2.2% slow, and the time step has an error of its own.

**Fix.** The profile follows the band's frequency, and the fourth difference is damped too. Records are taken at the frequency that the leapfrog really has, and a frequency counts for less if the grid slows it.

**Cost.** A cell of the layer does about ten more operations for each axis. That does not show in the time of a step.

**Test.** `test_a_thin_pml_absorbs_waves_of_200_cells` and `test_the_true_model_fits_at_three_cells_a_wave`.
