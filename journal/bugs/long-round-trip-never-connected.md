# No connection was made over a round trip of 0.9 s

**How it showed.** A node behind a deep queue neither joined nor exited, however long the failure timeout was.

**Cause.** An attempt to connect was dropped and made afresh after 0.8 s at most, so that a link which has healed shows it soon.

**Fix.** Attempts may now grow to a fifth of the failure timeout, which covers any round trip at which a handshake fits in that timeout.

**Test.** `TransportTest.ADialComesToOutlastALongRoundTrip`.

**Cost.** With the usual timeout, a healed link may take 1 s in place of 0.8 s to show it. With a longer timeout it may take longer.
