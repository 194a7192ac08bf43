# One word of `--unchecked` waived several checks

**Who found it.** A study of the causes of bugs, and then independent testers.

**How it showed.** Vouching for a counter `results` let the program overwrite a file of that name, or left an input unheld. Vouching for `checkpoint` made `amend` give up a checkpoint. Vouching for one `ncalls` freed another, on which the result depended. Refusals suggested these very words.

**Cause.** Each check searched the same list for any word that might be its own.

**Fix.** [A word has one meaning](../one-word-one-meaning.md), and refusals suggest one that has no other.

**Test.** The last four tests in `tests/e2e/test_strays.py`.
