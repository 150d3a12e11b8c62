# The benchmark's checker accepted some wrong answers

**Found by** a model-run tester, by reading the checker of `bench mixed`. No server was seen to give such an answer.

**Symptom.** The checker accepted:

1. any order of a result with `ORDER BY` and no `LIMIT`;
2. a wrong decimal point, and NULL for 0 or the reverse;
3. a top-groups result that omits a group whose commits are under 5 s old, although it includes a later commit;
4. two answers that imply opposite orders of two concurrent commits.

**Cause.** A shape had an order only with a limit. The code of a number was its digits alone, and that of NULL was 0. The search for omitted groups counted a recent commit only if it contributed to the returned groups. Each answer is explained alone.

**Fix.** A shape has a row order, and the kind of each column. An answer records the scale of each column, and NULL has its own code. A commit is known to be visible if it was acknowledged before a visible one was sent.

**Remaining.** The fourth was not attempted: it needs an order of commits that all checks share and update. `docs/benchmarks.md` states the limit.

**Cost.** A comparison of the scale for each value, and of NULL for each sum. Not measured.

**Test.** `AnswerFormTest`, and `AnswerCheckerTest.rejectsAnOmittedGroupOfACommitThatPrecedesAVisibleOne`.
`CheckerKnownIssuesTest.rejectsAnswersThatImplyOppositeOrdersOfTwoCommits` is expected to fail.
