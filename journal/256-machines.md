# 200 of 256, on 256 machines

## The question

**Can Kestrel give back 200 of 256 separate machines within 100 s, and put them to work again within 90 s, with real compute and a crash in
mid-move? And is there a stall of over 2 s that the machines' own jitter does not explain?**

At 7a1920bd, `wave` on 256 machines gave 200 back in 82 and 107 s, but with stalls of 8 and 23 s, and the grow back took six minutes.
Saves kept stopping the seeds, and one lagging survivor stopped the whole job. Saves, drains and their pacing have been redesigned since.

One machine cannot answer this. On 32 cores, 256 nodes must sleep through their supersteps. Sleeping kernels all have one speed, and lose
nothing to a transfer on the same core, so no survivor lags. With real compute there is room for 28 nodes and 6 survivors, and
the slowest of 6 is not the slowest of 56. Nor do 22 newcomers fill the job's 16 waves, as 200 do. Fewer machines would hide the same things.

The story is `bench/apart/reclaim.toml`. A second question comes with it: do 256 nodes that read their program from one file server join within 10 s? They took 26.
