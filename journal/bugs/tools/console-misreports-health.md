# The console misreported health and lag

**Found by** a model-run tester of the console, in Chromium.

| Symptom | Cause and fix | Test |
|---|---|---|
| "All nodes serve." with a draining or degraded node | `NodeReport` had no state. It now has that of `/health`, if the request asks for it. An earlier release does not ask, so no format gate is needed | `ConsoleTest.showsADrainingNodeAndThenItsStop` |
| Full storage appeared nowhere | A storage node's status now says so, for the console, `/health` and `cluster status` | `FullStorageTest.refusesWritesButServesReadsAndFailsOver` |
| The lag kept its last value | The fix of the [hidden lag](../subscriptions/hidden-lag.md) covers the console | `SubscriptionIntegrityTest.showsAGrowingLagInTheConsoleDuringALongTransaction` |
| A selection stopped updates without a notice; the green line stayed during an outage; a refresh reset scrolling and focus | `console.js` updates the health line and shows a notice, empties it during an outage, and restores both | `console.test.mjs` |
| A paused node was "not running", and `start-node` waited for 3 minutes | Every evicted node counted as down. Only a refused connection does now, and `start-node` explains after 20 s | `ConsoleTest.showsAnEvictedNodeThatIsPausedAsUnresponsive` |
| A lasting alarm for a removed group | The topology keeps a group's last node. `remove-node` now records the removal in `NodeRemovals`, if the cluster is running | `ConsoleTest.omitsTheRemovedLastNodeOfAGroup` |
| The health line named nodes that the role may not see | It ignored `Visibility` | `ConsoleTest.showsFailedNodesAndTheNewOwner` |
| The history had Wharf's own statements as a superuser's, and no logins to the console | A session whose role the server has chosen records nothing, and the console records its logins | `ConsoleTest.recordsLoginsButNoStatementsOfTheServerAsARole` |
| The history had refused calls | Only the first admission came before the record. Now no 53000 is recorded, except for a definition | `RefusalHistoryTest` |
| The history page failed at 57,000 rows, and ranked single executions | It sorted a list of all rows. `HistorySummary` adds up a stream by text | `HistorySummaryTest` |

**Limit.** `wharf_query_history` and `pg_stat_statements` still refuse more rows than one for each 20 kB of heap, with 54000 and a hint.

**Cost.** A sample reads one object for each stopped node of a group without running nodes. The test of the script needs jsdom.
