# A steady stream of reclaims stops the job

**Still open,** and it has no test here yet.

With one of 64 nodes asked back every 10 s, on 30 s of notice, the job makes no progress. There is one drain at a time, each request aborts it, and saves wait behind it. [The redesign](../streams-of-reclaims.md) is unfinished, and its page has the simulator's scene.
