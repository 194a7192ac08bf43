# No connection was made over a round trip of 0.9 s

**How it showed.** A node behind a deep queue neither joined nor exited, however long the failure timeout was.

**Cause.** An attempt to connect was dropped and made afresh after 0.8 s at most, so that a link which has healed shows it soon.
And a call to the ledger had 1.5 s for its connection, its handshake and its answer together, so none got through over a round trip of 0.5 s.

**Fix.** Attempts may now grow to a fifth of the failure timeout, which covers any round trip at which a handshake fits in that timeout.
A call to the ledger has 1.5 s for each of its round trips.

**Test.** `TransportTest.ADialComesToOutlastALongRoundTrip`, and `test_a_ledger_is_reached_over_a_round_trip_of_most_of_a_second` in `tests/e2e/test_ledger_data.py`.

**Cost.** With the usual timeout, a healed link may take 1 s in place of 0.8 s to show it. With a longer timeout it may take longer.
