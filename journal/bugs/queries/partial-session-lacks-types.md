# Workers and summaries knew no user-defined type

**Found by** model-run testers of analytics and of recurring queries.

**Symptom.** `to_regtype` was NULL and `format_type` was `???` for the rows that another node read, so a distributed `DELETE` removed valid rows. A summary with such a filter lost new rows.

**Cause.** Two default methods of `SessionContext` returned nothing, and `RemoteSession` and `DetachedSession` inherited them.

**Fix.** `SessionContext` has no default method. Those contexts implement `PartialSession`, in which every missing answer throws, so the work falls back to the statement's session. Workers of another cluster format already refuse a task.

**Cost.** Tasks that look up such a type run on the coordinator, and only queries advance such a summary.

**Test.** `DistributedWriteTest.userDefinedTypesHaveNamesInEveryTask`, `SummaryCacheTest.sweepKeepsRowsWhoseFilterNamesAUserDefinedType`.
