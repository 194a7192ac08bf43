# Fuzzing the decoders

Everything that Bellows reads from a socket or a file may be damaged, and must not crash it. We gave each of nine decoders
ten million generated inputs, with correct checksums added so that they get past the first check. No fault was found in a
decoder. This still stands, and a short run is part of the tests.

A fuzzer cannot guess a checksum, so it would never get past one. The targets for the manifest, the part
file and the history can therefore add a true checksum to the input. The real encoders make the seeds
when a target starts. Each target also checks a property, such as that a face changes only the halo.

## The long run

`./run fuzz --runs 10000000`: libFuzzer with ASan and UBSan, clang 19, on a VM with 8 cores. The history's run is
of `bfc004c`, and the others of `6726bd9`. Nothing was found.

| Target | Inputs | Edges | Core-seconds |
|---|--:|--:|--:|
| frames and messages | 10,001,086 | 7,594 | 290 |
| record | 10,000,752 | 1,412 | 153 |
| partial | 10,000,000 | 1,023 | 131 |
| face | 10,000,000 | 186 | 219 |
| tile | 10,000,000 | 426 | 414 |
| manifest | 10,000,000 | 1,045 | 460 |
| checkpoint part | 10,000,094 | 689 | 371 |
| settings | 10,000,000 | 1,201 | 1,946 |
| history | 10,000,000 | 2,773 | 10,635 |

A first run, with one process for each target, was stopped at 3.3 million inputs for the settings and 4.3 million
for the history. A target now runs as many processes of 250,000 inputs, which share its corpus. Each begins by
running that corpus again, and those inputs count.

## What it found

No fault in a decoder. There was one failure, and it was the history target's own. It demanded that a
reader's summary equal a successor's. But while the newest segment has no header, readers hold back the
last batch on purpose. The input is kept.

The first correction was too weak, as a review found. In that case it compared the successor only with
itself, and to save time it tried the takeover on one input in 16. Now every input has a takeover. With a
headless segment, the history after the seal must equal that of a copy without the segment, and before
the seal readers may lack only the last batch.

## A wrong guess

The history target ran at 700 inputs a second. We blamed inputs with hundreds of empty batches and capped
them, which changed nothing. Building without comparison tracing made it four times as fast.

## Not covered

The targets stop at decoding. They do not feed well-formed but senseless messages to the protocol, which
trusts peers that hold the job's credentials. Protocol Buffers and zstd are Debian's builds, so they give
the fuzzer no guidance. etcd's answers are not fuzzed.
