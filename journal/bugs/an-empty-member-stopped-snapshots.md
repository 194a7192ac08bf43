# A struct with an empty member could not be written to a file

**How it showed.** Found by writing programs from the documents. A cell had an empty member marked `[[no_unique_address]]`. The job waited at its first snapshot, and `export` failed.

**Cause.** Such a member lies where the next one does, and HDF5 refuses members that overlap.

**Fix.** A struct that HDF5 cannot express is written as plain bytes.

**Test.** `Export.WritesAStructWhoseMembersOverlapAsBytes`.
