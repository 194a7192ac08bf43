# Kestrel computed on a SEG-Y model whose traces were out of order

**How it showed.** Found by a test of Kestrel's inputs. Lines were joined in the order 1, 10, 11, ... 2, or every second one ran backwards. Up to 480 of 504 columns lay in the wrong place, and the job finished.

**Cause.** Only the headers of the first line and of the last trace were read. All other traces were placed by their order in the file.

**Fix.** Each trace's inline and crossline must be those of its place, in even steps from the first. `create` reads the whole model, and so refuses such a file. It costs one more small read for each trace.

A test of that fix found that a line with all its traces at one place still passed. So did lines whose numbers fall: the same traces and headers, sorted the other way, gave a mirrored model and another digest.
Both are now refused, since nothing says at which end of such a file the origin lies.

**Test.** `lines swapped`, `trace twice`, `gathers` and the two `falling` cases, in `tests/e2e/test_kestrel_inputs.py`.
