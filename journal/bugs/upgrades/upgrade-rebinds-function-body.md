# An upgrade makes a function call a new built-in one

**Found by** a model-run tester of the operator's tools.

**Symptom.** A `RETURN` body of 2d38bc9f called the user's `crc32`. After the upgrade it called the built-in one, so equal inputs had different generated values.

**Cause.** The body was resolved by name at each call.

**Fix.** A new body stores the ids of its functions. In a body without them, a function of the same owner precedes a built-in one that is newer than SQL functions.

**Cost.** A body of 13aa3cd3 that meant the built-in `crc32` although its owner had one now calls the owner's.

**Test.** `FunctionBodyTest`.
