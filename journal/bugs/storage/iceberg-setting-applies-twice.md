# A repeated S3 request undid a later `DISABLE ICEBERG`

**Found by** a model-run review of the code, and shown with an injected storage fault.

**Symptom.** A table was published again after another session had disabled it.

**Cause.** S3 refuses the repetition of a conditional write whose response was lost, and `setEnabled` then applied its change again.

**Fix.** The registry counts the changes of each table's setting. If the count has moved since the refused write, the statement has had its effect.

**Cost.** A new field from cluster format version 5. Before it, a refused write gives 40003.

**Test.** `IcebergRegistryTest`.
