# A DISTINCT JSON aggregate orders an enum as text

**Found by** a model-run tester of clients.

**Symptom.** `json_agg(DISTINCT status)` and `jsonb_agg` listed the labels alphabetically.

**Cause.** `CallBinder` converted labels to ranks only for `array_agg`.

**Fix.** For an enum, both are computed from `array_agg`. Arrays of enums and window calls are unchanged.

**Cost.** Not measured.

**Test.** `UserObjectSemanticsTest.distinctJsonAggregateHasEnumOrder`.
