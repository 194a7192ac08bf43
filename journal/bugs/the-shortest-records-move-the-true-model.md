# The shortest records still move Kestrel's true model, by up to 2%

**How it showed.** Found by the developer, in 3 of 50 random surveys with exact data. Their records had four periods of the band, which is the least allowed, and hardly more of the source.
Six updates moved the true model by 1.2 to 1.9%, where the aim is 1%.

**Cause.** Most of their traces end amid the wave's tail, which leaves the true model a misfit of 1e-5. Such long waves say so little of the deep cells that removing a third of it takes a large change.

**Still open.** Leaving out more of those traces mended one survey of the three, and refused another that is sound. [A price on each step](../kestrel-awkward-surveys.md#what-was-not-built) would stop useful ones too. Give a longer record, or begin with a higher band.

**Test.** `tests/known/test_kestrel_records.py`.
