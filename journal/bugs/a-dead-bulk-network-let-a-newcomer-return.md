# A newcomer whose bulk network was dead joined again and again

**How it showed.** Nodes had `--listen eth0 --bulk-listen ib0`, and a newcomer's `ib0` led nowhere. It was lost, joined again and spoilt a grow every 72 s, and held its machine all the while.

**Cause.** The test before joining looked only for a path that loses large packets and passes small ones.

**Fix.** It now also tries two members that answer on the control network and, for ten seconds each, not on the other. The node then exits with an error. The event is `refused` and not `sick`, since a job at rest does not show that its own bulk network works.

**Test.** `test_a_newcomer_whose_bulk_network_is_dead_is_kept_out`, in `tests/e2e/test_site_networks.py`.
