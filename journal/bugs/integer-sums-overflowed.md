# An integer sum that wrapped was undefined within a tile

**How it showed.** The undefined-behaviour sanitizer reported it. The results were right, but a compiler need not have kept them so.

**Cause.** Integer sums are promised to wrap, and `tile.reduce` added them as signed numbers.

**Fix.** They are added as unsigned ones.

**Test.** `Reducing.IntegersWrapWithinATile`, which makes such a sum in a constant expression, where an overflow does not compile.
