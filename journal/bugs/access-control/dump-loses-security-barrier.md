# A dumped view is no security barrier

**Found by** a model-run tester of the operator's tools, from the code.

**Symptom.** A view without the option `security_barrier` was restored without it, so PostgreSQL could apply a reader's functions to the rows that it hides.

**Cause.** Every view is a barrier in Wharf, but `reloptions` listed only the written options.

**Fix.** `reloptions` has the option if the view reads as its owner, is granted to another role and can remove rows. Other views stay without it, because a barrier restricts PostgreSQL's plans.

**Cost.** Such a view returns from Wharf to PostgreSQL with an option that it did not have.

**Test.** `DumpTest.grantedViewThatRemovesRowsRemainsASecurityBarrier`.
