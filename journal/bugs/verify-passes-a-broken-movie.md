# `verify` can pass a movie that no viewer opens

**How it shows.** Found by an independent tester of the operator's tools. One flipped bit makes `movie.xdmf` no XML. The snapshots are not affected.

**Cause.** A movie has no checksum. It is checked only for zeros, and for its last frame.

**Still open.** Parsing it would not do: of the 12,504 single flips in a movie of two frames, 5,479 leave sound XML, some with another size, time or file. It would need a checksum, or to be made again from the snapshots. Neither was tried.

**Test.** `test_verify_names_a_movie_that_is_no_xml`, in `tests/e2e/test_wholeness.py`, is expected to fail.
