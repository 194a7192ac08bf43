# A crawling path between two hosts, or a rack's crawling uplink, is not found

**Still open.** An independent tester found it, who checked a record of requests against each promise.

**How it shows.** At 0.4 to 0.7 Mbit/s, a job of six nodes took 5 to 16 s for supersteps of 0.5 s, for all of 150 s. No event named a link. The same rate on one host's own link was found in 17 s.

**Cause.** A node blames its link only if it is slow to both of two witnesses. They are chosen without regard to which peer is late, and one is in its own rack if possible.

**Not tried.** To time the late peer too. An uplink that is only full would have to be told from one that is faulty.

**Test.** `OpenLinkBugs.ARacksUplinkThatCrawlsIsFound` is expected to fail.
