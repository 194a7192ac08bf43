# Kestrel, amended to recorded shots, inverted the synthetic ones

**How it showed.** A synthetic job was amended with `--observed`. It exited with 0, and different files gave one digest. Found by an independent tester of the operator's tools.

**Cause.** Only a synthetic survey named [a premise](kestrel-misses-another-synthetic-survey.md), and a program that names none passes.

**Fix.** A recorded survey names one too, so `amend` refuses the exchange.

**Test.** `test_nor_is_a_synthetic_survey_exchanged_for_a_recorded_one`, in `tests/e2e/test_kestrel_inputs.py`.
