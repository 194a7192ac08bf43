# A checkpoint's large index was written, and then called damaged

**Found by** an independent tester of the limits.

**How it showed.** A node with 4,624 tiles and 16,384 declared frames wrote its checkpoint, and was released. The resume called the file damaged, and all work was lost.

**Cause.** The reader took an index of over 1 GiB for a damaged length, and the writer had no bound. Beyond 2 GiB it would have been worse: protobuf then serialises to nothing, and the part would have had a sound checksum and no tiles.

**Fix.** Each tile's entry is written and read as a message by itself. The bytes are the same, so parts that were written before can be read. A length of over 1 GiB is believed if entries lead from there to the checksum. The writer refuses an index that the ten digits of its length cannot tell.

**Test.** `Part.AnIndexOfOverAGibIsRead` and `Part.ADamagedLengthOfTheIndexIsNotBelieved`.
