# Kestrel's gradient was wrong, and a cut record spoilt the model

**How it showed.** Found by an independent tester who used Kestrel as a seismologist would. With a shot of 3 s over the faulted earth, the gradient was 39% from central differences, and two signs of six were wrong. Exact shots whose record ended amid the arrivals moved the true model by 108 m/s.

**Cause.** The gradient is a product of two spectra, which holds only if both are complete. They faded by just e^-2 over a pass, and the adjoint's burst took up to all of it. The records were cut with no taper, and half a pulse has far more at low frequencies than a whole one.

**Fix.** The spectra fade by e^-4 to e^-8, as the records' ends need. A pass outlasts the shot. Records are tapered, and a trace that the taper cuts into is left out. [The options and their figures](../kestrel-awkward-surveys.md).

**Cost.** `./run invert` has 38% more supersteps, 302,000 in place of 218,000, and a record of only four periods up to twice as many. A node reads the shots twice at its start if their ends are loud.

**Test.** `test_the_gradient_agrees_with_finite_differences`, `test_the_true_model_stays_put` and `test_so_does_that_of_a_synthetic_shot_that_is_cut_short`. `test_kestrel_stored.py` carries older jobs over.
