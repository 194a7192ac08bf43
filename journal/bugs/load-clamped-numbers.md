# `bellows::load` put the field's largest number in place of any that was larger

**How it showed.** Found by writing programs from the documents. 64-bit labels were loaded into a field of 32 bits. All above 2,147,483,647 became that number, and the job finished.

**Cause.** HDF5 does that unless it is asked to report it. It also makes 0 of a negative number for an unsigned field, and infinity of 1e300 for a `float`.

**Fix.** Such a number fails the start kernel, with the file's name. Numbers are still rounded, and infinities and NaNs pass. `create` does not read the cells, so it does not notice.

A test of that fix found two more: HDF5 wraps a big-endian integer of the other sign without telling, and a mask of 0 and 255 went raw into a field of `bool`. Both are now refused.

**Test.** `Load.ANumberThatDoesNotFitTheFieldIsRefused`.
