# A coordinator that woke from a pause wrote into superseded logs

**How it showed.** Found by an independent tester of the files. A node was paused while it published 60 logs. Its successor replayed with other timings, and superseded them. When the first woke, dozens of logs got torn lines.

**Cause.** It looked for a successor once in a round. Its appends were held to be the same bytes at the same offsets, which is false after a rewind.

**Fix.** It opens the log, looks for a successor, and then writes. A rewind gives every log that it touches a new file, so a write that was already past that look goes to one that has no name. Removals are renames into the temporary, which a successor deletes. Each append costs one more listing of `events`.

**Test.** `Publisher.NorIfItsSuccessorTakesBackWhatItWasPublishing`, which pauses it at every call.
