# Nothing ordered a finished copy before the tile's next write

Found by ThreadSanitizer, once, in a full run of the tests.

**Cause,** by the code. A kernel waits for a save's copy by its lock. If the copy had been made and dropped, the kernel saw only an expired `weak_ptr`, which is a relaxed load.

**Fix.** Each copy raises an atomic count, which the tile reads before it is written.

**Test.** Only the `tsan` stage, in which it showed just that once. No test can force it. The last holder of a copy lowers two counts, and the second orders the write, so the kernel must look between them. Nothing there can be made to wait without a hook in the product.
