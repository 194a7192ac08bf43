# The shortest records moved Kestrel's true model, by up to 2%

**How it showed.** Found by the developer, in 3 of 50 random surveys with exact data. Their records had four periods of the band, which is the least allowed, and hardly more of the source.
Six updates moved the true model by 1.2 to 1.9%, where the aim is 1%.

**Cause.** Most of their traces end amid the wave's tail, which the taper takes. The modelled wave keeps it, so the true model has a misfit of 1e-5. Such long waves say so little of the deep cells that removing a third of it takes a large change.

**Fix.** That misfit can be known without any model: it is the share of each spectrum that the taper has taken, with the misfit's own weights. Where the cut is the main error, the true model had 0.6 to 1.4 times that. For the three surveys:

| Seed | The true model's misfit | What the taper has taken |
|---|--:|--:|
| 39 | 1.0e-5 | 1.2e-5 |
| 40 | 1.0e-5 | 1.7e-5 |
| 48 | 1.6e-5 | 1.1e-5 |

So a band now ends once its misfit is under twice that share, since any further step would fit the error. This is Morozov's discrepancy principle. Neither the misfit nor the gradient has changed.
The factor was chosen on the first 50 surveys. Of 100 others, none is refused, and none moves by more than 0.43%. The rule ends 39 of them at once.

**What failed.** Leaving out more of those traces mended one survey of the three, and refused another that is sound. [A price on each step](../kestrel-awkward-surveys.md#what-was-not-built) would stop useful ones too.

**Cost.** A band may end before its `--iterations` are used up, and says so.

**Test.** `test_the_true_model_stays_put` has those three seeds, and `test_short_records_still_mend_a_wrong_model` shows that the rule does not stop the work too soon. Both are in `tests/e2e/test_kestrel_awkward.py`.
