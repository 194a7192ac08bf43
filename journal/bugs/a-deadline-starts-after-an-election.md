# A release that is asked for during an election is late by the election's length

**Still open.** It costs time, and no data.

**How it shows.** In seed 2483, three of five nodes lose power, the coordinator among them. A node is asked back 3 s later, within 120 s. The two that are left are a minority, so they elect a coordinator only after 26 s. That one sets the deadline 120 s from then, which is 144 s after the request. The leaver is still there after 120 s.

**Cause.** A request gives a length of time, and the coordinator counts it from when it hears the request. The time for which the client has been asking is not taken off.

**Test.** None. Seed 2483 showed it, and has told another story since [a change to the writing of saves](five-gaps-in-the-second-place.md). That mends nothing here.
