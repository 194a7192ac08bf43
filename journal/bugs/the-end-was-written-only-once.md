# The job's end was written only once

**How it showed.** One write failed just as the job finished. There was never a `finished` event, `status` said `recovering`, and `events --follow` never returned.
On NFS, commands on another machine also missed the end for up to a minute.

**Cause.** After a failure the final status was dropped, and the nodes were told to exit all the same. And NFS remembers that a name was absent until its folder is opened.

**Fix.** The final status and the layouts are tried again until they are written, and the events do not wait for them. Nodes hear of the end only when all is on disk,
or after ten seconds of trying; the next node to start then finds the end in the ledger. Readers list the folders before they open the final status.

**Test.** `MuchOutput.TheEndIsWrittenThoughTheDiskRefusesItAtFirst`. For the listing, `History.AFinalStatusIsSeenByAClientThatRemembersItsAbsence`, on a model of that cache.

**Cost.** Nodes of a job that ends on a failing disk stay for up to ten seconds more, but not past a leaver's deadline.
