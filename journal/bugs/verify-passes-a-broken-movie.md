# `verify` passed a movie that no viewer opens

**How it shows.** Found by an independent tester of the operator's tools. One flipped bit makes `movie.xdmf` no XML. The snapshots are not affected.

**Cause.** A movie had no checksum. It was checked only for zeros, and for its last frame.

**Fix.** Each frame ends with a comment that holds its CRC-32, and `verify` compares the text around the frames with what Bellows writes. One checksum for the whole movie would not do, since the next snapshot rewrites it, damage and all. Nor would parsing it: of the 12,504 single flips in a movie of two frames, 5,479 left sound XML, some with another size, time or file. A frame of an older Bellows has no checksum, and passes. A changed movie does not refuse a resume.

**Tests.** `Snapshots.EveryFlippedBitOfAMovieIsNoticed` and the two after it, and `test_verify_names_a_movie_that_is_no_xml` in `tests/e2e/test_wholeness.py`.
