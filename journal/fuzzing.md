# Fuzzing the decoders

A fuzzer cannot guess a checksum, so it would never get past one. The targets for the manifest, the part
file and the history can therefore add a true checksum to the input. The real encoders make the seeds
when a target starts. Each target also checks a property, such as that a face changes only the halo.

## The long run

libFuzzer with ASan and UBSan, clang 19, on a heavily loaded 32-core VM. The aim was 10 million inputs each.

| Target | Inputs | Edges | Time |
|---|--:|--:|--:|
| frames and messages | 10,000,000 | 6,555 | 247 s |
| record | 10,000,000 | 1,287 | 161 s |
| partial | 10,000,000 | 1,010 | 543 s |
| face | 10,000,000 | 172 | 322 s |
| tile | 10,000,000 | 411 | 646 s |
| manifest | 10,000,000 | 1,033 | 527 s |
| checkpoint part | 10,000,000 | 683 | 839 s |
| settings | **over 3,300,000**, stopped | 1,129 | 48 min |
| history | **over 4,300,000**, stopped | 2,608 | 34 min, then 12 min on five processes |

The last two fell short. `./run fuzz settings history --runs 10000000` would finish the job, in hours.
The history's count is 1.4 million of a first version and 2.9 million of the present one, the latter
built without comparison tracing.

## What it found

No fault in a decoder. There was one failure, and it was the history target's own. It demanded that a
reader's summary equal a successor's. But while the newest segment has no header, readers hold back the
last batch on purpose. The input is kept.

The first correction was too weak, as a review found. In that case it compared the successor only with
itself, and to save time it tried the takeover on one input in 16. Now every input has a takeover. With a
headless segment, the history after the seal must equal that of a copy without the segment, and before
the seal readers may lack only the last batch. The long run above was made before this change.

## A wrong guess

The history target ran at 700 inputs a second. We blamed inputs with hundreds of empty batches and capped
them, which changed nothing. Building without comparison tracing made it four times as fast.

## Not covered

The targets stop at decoding. They do not feed well-formed but senseless messages to the protocol, which
trusts peers that hold the job's credentials. Protocol Buffers and zstd are Debian's builds, so they give
the fuzzer no guidance. etcd's answers are not fuzzed.
