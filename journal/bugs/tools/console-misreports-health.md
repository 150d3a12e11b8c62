# The console misreports health and lag

**Found by** a model-run tester of the console, in Chromium. Only the draining node has been reproduced since.

| Trigger | Symptom, and the cause if known |
|---|---|
| A draining or degraded node, or full storage | "All nodes serve." `NodeReport` has no state, so `ClusterSample.getNodeState` takes any report for `up` |
| A subscription applies a large transaction, or an error has stopped it | The lag keeps its last value |
| Text is selected | `console.js` discards updates without a notice |
| Two storage nodes are down | The green health line stays below the notice |
| A node is paused for 17 s | It is reported as not running |
| The last node of an added group is removed | A lasting alarm, whose remedy fails |
| A node fails in a group that the role may not use | The health line names it, and storage nodes |
| The page of subscriptions is opened | The history records Wharf's own statements as a superuser's (`SubscriptionService.openSession`) |
| 57,000 different texts in an hour, with a heap of 1 GiB | The history page is a bare 503 |
| One text runs often | "The statements with the most time" ranks single executions |
| A wrong password in the console; an overloaded group | The history has no `login` row, and has rows for refused calls |
| The table of databases is scrolled sideways | Each refresh resets it, and the keyboard focus |

**Fix.** None yet, and no change was tried. A state in `NodeReport` needs a format gate, because an earlier release refuses unknown fields.

**Test.** `ConsoleKnownIssuesTest.showsDrainingNode`, expected to fail. The other cases have none.
