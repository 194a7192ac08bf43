# A late save in a regrow had no warning

**How it showed.** The checker of promises found it [on 256 machines](../where-the-time-goes.md). A crash in the grow back ended the save under way, and two saves were 252 s apart. The job did not warn that a save was late. Nothing was lost.

**Still open.** It was seen once, and has not been traced.

**Test.** None.
