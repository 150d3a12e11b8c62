# A write by listed numeric keys got 22003

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** With `enable_local_executor = off`, `DELETE ... WHERE id IN (18446744073709551615, 5)` failed on a `numeric(20)` key. The new test showed that `UPDATE ... WHERE id = 5.5` did too.

**Cause.** `KeyLists` cast the values to an unconstrained numeric, which has 18 integer digits. `TargetReader` passed values outside a wide key's type to the general executor.

**Fix.** Wide values get a constrained type that holds them all. A value that no key can equal becomes NULL.

**Cost.** One more pass over the listed keys, if the key has over 18 digits. A list that mixes wide literals with unconstrained values keeps the old type.

**Test.** `KeyJoinTest.writesByListedNumericKeysOfTwentyDigits`.
