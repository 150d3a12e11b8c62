# A function of 2d38bc9f uses its caller's time zone

**Found by** a model-run review of the documents.

**Symptom.** A `timestamptz` literal without an offset in a `RETURN` body has another value in each time zone, also in a generated column.

**Cause.** That release stored neither the offset nor the creator's zone.

**Fix.** Such a literal is in UTC, as one in a view, default or check without an offset is. Creating the function again supplies another zone.

**Cost.** The results change for a cluster whose sessions all use one other zone, until the function is created again. 13aa3cd3 stored a string with `SET search_path` in the same form.
Unless white space, a semicolon or its path tells it apart, its literals are in UTC too. An error for sessions in other zones was rejected, because it would stop their writes.

**Test.** `EarlierFunctionTimeZoneTest`.
