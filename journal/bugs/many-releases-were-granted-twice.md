# Many requests to release were granted again and again

**How it showed.** Found by a test of the core. Twenty `release --any 1` commands waited while etcd was away for 5 s. The job released 38 of its 40 nodes.

**Cause.** The command repeats its request until it is answered, and the job remembered only the last 16. So each repeat was taken for a new request, and pushed out the next.

**Fix.** A request that has made a leaver is remembered while that is a member, and for ten minutes at least. Only the others are limited to 16.

**Test.** `Releases.ManyRequestsThatWaitForTheLedgerAreGrantedOnceEach`.

**Cost.** The record grows by some tens of bytes for each such request.
