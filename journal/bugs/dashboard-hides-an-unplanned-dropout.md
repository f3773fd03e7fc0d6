# The dashboard leaves out a marked dropout that became unplanned

**Found by** the tester of the clients and connectors.

**How it showed.** A guest was marked while the daemon was stopped for 4 s. Its dropout was counted under `marker` and `daemon_silent`, and `CotimeGuestDroppedOut` paged. The table "Guests with the most unplanned dropouts" did not list it, though it listed a neighbour with an unmarked pause.

**Cause.** The panel takes the dropouts under `marker` from the total. Such a dropout is once in the total and once under `marker`, which leaves 0.

**Fix.** The panel sums the causes other than `marker`, as the alert does.

**Test.** `test_the_dashboard_lists_a_marked_dropout_that_outlasts_its_marker`, in tests/monitor/test_counts_and_panels.py.
