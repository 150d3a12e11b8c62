# Two restarted storage nodes delay each other (open)

**Found by** the store's simulation, in 1 of 50,000 seeds.

**Symptom.** Two nodes restart as the third fails. Service resumes after 5.0 to 5.25 s instead of 5 s. With a longer limit, the history passes all other checks.

**Cause.** Both nodes pair at once. Their fences cancel both first attempts and one of the second, and each attempt takes about 1.3 s on that history's slow network.

**Options.** None was built. If the higher index waited for the lower, every such recovery would be slower. Other retry delays would only move the collision to other seeds.

**Test.** `LateResumptionTest` is expected to fail.
