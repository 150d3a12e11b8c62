# An overload of a variadic function is ignored

**Found by** a model-run tester of clients.

**Symptom.** A call of a user's `concat(text, text)` ran the built-in function.

**Cause.** `FunctionCalls` took the resolved types of a `VARIADIC "any"` parameter for an exact match.

**Fix.** A user's function that matches all arguments exactly precedes such a built-in one. Views and `RETURN` bodies keep the function that they called.

**Cost.** None.

**Test.** `UserObjectSemanticsTest.exactOverloadPrecedesVariadicBuiltIn`.
