# An export whose end had become zeros was loaded

**How it showed.** Found by an independent tester of the operator's tools. A copy of an export was cut off at its full size. A job computed from the zeros, and exited with 0.

**Cause.** The checksums lie at the end, and a file without them passed for one that had been edited.

**Fix.** They are now read from where HDF5 says that the file ends. In a file that Bellows wrote, anything else there is damage.

**Test.** `test_an_export_whose_end_has_become_zeros_is_refused`. It was seen to fail without the fix.
