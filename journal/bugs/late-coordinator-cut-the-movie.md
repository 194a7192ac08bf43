# A coordinator that woke late cut the movie

**How it showed.** A coordinator was frozen while it published a snapshot, and was replaced. When it woke, 24 of 80 frames vanished from `movie.xdmf`. The snapshots themselves stayed.

**Cause.** Publishing a frame dropped all later ones, and nothing kept a writer from putting back a movie that it had read long before.

**Fix.** A frame now replaces only the one of its own superstep. A writer makes its draft, removes other writers' drafts, and only then reads the movie, so one that has stalled since
it read has no draft left to put in place. A movie that is read short is an error, and is read again.

**Test.** `Snapshots.APublisherThatStallsAtAnyPointCutsNoFrameOfItsSuccessors` and `Snapshots.AMovieThatIsReadShortLosesNoFrame`.
