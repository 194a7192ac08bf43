# After eight retirements, a ninth hung kernel holds the job

**How it showed.** Found by the check of the promises, once (`--scenes twosick --seed 1100015`). Eight nodes had just been retired as sick when a kernel hung on another.
The job stood for 135 s, until the fault was cured, and that node was never named as `sick`. The job warned that it had "no node to spare", though it had over a dozen. Nothing was lost.

**Cause.** A job of that size retires at most eight nodes in ten minutes, since more suggest a fault of the site or the program. Past that bound, a hung kernel is given up only after the job has stood still for ten minutes.

**Fix.** Past that bound, one hung call at a time still gets its second try, as long as half of the job's nodes are left. The bound is kept: like a ninth that crashes, that node is named in a `lost` event, with the evidence, and not as `sick`.

**Test.** `Trial.AHangIsFoundThoughEightNodesWereJustRetired`.

**Cost.** A sound kernel that outlasts its timeout now costs a rollback at such a time too, as it does at any other.
