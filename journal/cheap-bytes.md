# Making a byte cheap

**The problem.** In a deep reclaim a survivor's processors were the limit, and not its link. Its data path took 1.57 core-seconds a GB, where the roofline was 0.58.
**The choice.** Our own records under a faster library's AES-GCM, and one pass over memory for each copy, with the hash taken in the cache.
**The number.** The data path now takes 0.68 to 0.75 on a Zen 5, and 1.1 to 1.9 on an EPYC without AVX-512. But on one machine the reclaim is no faster for it: [the kernels and the pacing set its rate](the-reclaims-ceiling.md).

## The cipher

Core-seconds a GB of AES-128-GCM in records of 128 KiB, on one core of a Zen 5, and the time of a record of 64 bytes.

| Library | Within the cache | Memory to memory | 64 bytes |
|---|--:|--:|--:|
| OpenSSL 3.0.19, Debian 12's | 0.373 | 0.371 | 305 ns |
| nettle 3.8 | 0.562 | 0.576 | 82 ns |
| libsodium 1.0.18, which has only AES-256 | 0.620 | 0.615 | 185 ns |
| libgcrypt 1.10 | 0.255 | 0.282 | 106 ns |
| intel-ipsec-mb 1.3, held to AVX2 | 0.243 | 0.247 | 32 ns |
| **intel-ipsec-mb 1.3, Debian 12's** | 0.078 | 0.092 | 48 ns |
| **OpenSSL 4.0.1, conda-forge's** | 0.047 | 0.060 | 72 ns |

Debian 12 has no isa-l_crypto, and its BoringSSL is Android 13's, which was not timed. conda-forge has no intel-ipsec-mb, and needs none.
So `net/gcm` uses intel-ipsec-mb where OpenSSL is 3.0 and the processor has AVX2, and OpenSSL everywhere else. The bytes are the same, so nodes may differ.

**A wrong guess:** that only VAES was worth a second library. A benchmark's machine then turned out to have no AVX-512, and the cipher took 0.51 a GB there.
Version 1.3 has no code for VAES on 256 bits, as in a Zen 3. A newer OpenSSL is the remedy for those.

## Records

TLS's records are 16 KiB, and OpenSSL copied each twice. Ours are 64 KiB: [the format](../docs/security.md#records). They replace TLS on every connection after the hellos.

**Decrypting straight into the tile lost.** That was the plan, and what the first spike did. In core-seconds a GB, from a record in the cache to a tile in memory:

| | |
|---|--:|
| Decrypt into place, and hash there | 0.108 |
| Decrypt within the cache, hash, and store past the cache | **0.084** |

An ordinary store first reads its line from memory. And the first way writes bytes whose tag has not been checked: a stalled connection could spoil a chunk that another had since delivered.
So a record is opened whole, and only then stored. That also lets it be a frame, which the existing decoder cuts out of the stream.

A review found two faults, both mended. The library asks the processor for AVX-512, and not whether the system saves those registers. And it leaves the tag unwritten if it refuses an argument, so a tag of zeros would have passed.

## Each pass over memory

| Pass | Before | Now |
|---|---|---|
| The owner's copy for a save or a seed | Copied, and read again for its hash | Hashed in parts of 16 KiB as it is copied, and stored past the cache (`base/lazy_blob`) |
| A piece that arrives | Copied into place, and read again for its check | Hashed as each record lands (`net/landings`). It is still the owner's hash that it must match |
| A shadow's hash, and its owner's | Gathered and hashed after the kernel | Hashed slab by slab, as the kernel leaves them (`grid/tile/slab_hashes`). Only for phases with `any_box()` |
| An unchanged field, at each save | Copied in order to be hashed | Hashed where it lies |

A hash takes 0.014 a GB in the cache and 0.031 from memory. It needs its bytes in order, so a piece now stays on one connection. One that comes out of order is read again, as before.

Core-seconds for each GB that a survivor of nine nodes is owed, by `perf`, on two cores of a busy Zen 5. One run each, and fresh pages are left out.

| | 2ff7653a | Records and cipher | And the passes |
|---|--:|--:|--:|
| Lanes | 0.77 | 0.45 | 0.51 |
| Checks and unpacking | 0.07 | 0.07 | 0.04 |
| The save's own copy | 0.08 | 0.07 | 0.10 |
| Hashes and copies on the kernels' threads | 0.22 | 0.16 | 0.11 |

The cipher is nearly all of the gain. The passes' gain is within the noise on that processor, whose cache holds several tiles, and the last run had tiles of half the size. The slabs' hashes came later, and were not timed alone.
With fresh pages, lanes, checks and the own copy came to 0.68 and 0.75 in two runs, and the protocol's thread to 0.29 and 0.22 more.

## Fresh pages

A survivor must touch 1.56 GB of new memory for each GB that it is owed. That cost 0.04 a GB on the Zen 5, and 0.2 to 0.3 where the bus was full.
**On a virtual machine that hands free memory back to its host it cost 2.0,** with one thread or eight, for any page that had been free for two seconds. It was then four fifths of the data path.

Lanes still touch fresh pages. To touch them on another thread costs the same processor time, and the reclaim had no idle core. A survivor grows to five times its size, so it has nothing to use again.
Only holding the peak for good would help. That was not built, since `--memory` defaults to the whole machine.

## Types

`LazyBuffer` and `InPlace` became `LazyBlob`, so a pinned field is a `Blob` as a saved one is. The lanes' two kinds of landing became one. `RunningHash` is new.
