# Kestrel ended on a worse model than it began with

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. The kept misfits were 0.027, 0.026, 0.050, 0.082 and 0.105, and the job exported the last.

**Cause.** After three retreats a model was kept however bad it was. That was meant for rounding errors.

**Fix.** The fourth retreat goes all the way, to the same bits. L-BFGS then begins afresh. If the step was down the plain gradient, the band ends.

**Test.** `test_an_inversion_ends_on_the_best_model_that_it_has_seen`.
