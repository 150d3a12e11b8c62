# A function index resolved zone abbreviations in UTC

**Found by** a model-run tester of queries. In Asia/Kolkata, an equality on `date_trunc('day', to_timestamp(epoch) AT TIME ZONE
'IST')` matched 1,230 rows instead of 1,440.

**Cause.** As in PostgreSQL, these functions are immutable, but an abbreviation means what it does in the zone of the session.
The index is shared, and was built in a UTC session.

**Fix.** No expression with a timestamptz argument or result is indexed. Declaring the functions stable was rejected, because
`CREATE INDEX` must still accept them. Summaries already have the zone in their key.

**Cost.** Such a condition scans.

**Test.** `expression_forms.sql` of `DifferentialTest`.
