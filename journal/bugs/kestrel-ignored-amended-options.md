# Kestrel ignored an amended model, offset or fixed depth

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. `amend` took an edited `--model`, and the job went on with the old velocities. A new `--min-offset` compared misfits of two kinds. With L-BFGS, cells above a new `--fixed-above` went on changing. A reading of all options then found `--trace-count` unchecked for HDF5, and `--model-dataset` passed over for SEG-Y.

**Cause.** Only the start reads the model, and no fingerprint covered it. The remembered steps of L-BFGS took no heed of fixed cells.

**Fix.** The fingerprint covers the model's velocities and every option of the misfit. It stays in the globals, since stored jobs have the premise's text word for word. Fixed cells are held as those at a bound are.

**Cost.** Each node reads the whole model when it starts, as it already did the shots. A job from before format 6 has no fingerprint of its model, so its first amendment cannot check that.

**Test.** `tests/e2e/test_kestrel_options.py`.
