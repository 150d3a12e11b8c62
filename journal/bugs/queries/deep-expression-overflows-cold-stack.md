# A deep expression overflowed the stack of a cold node

**Found by** a run of the test suite on a busy machine.

**Symptom.** An expression of 480 nested divisions, which is within the limit, raised `StackOverflowError` in some runs of its test.

**Cause.** `GuardLowering.needsLowering` recursed through a stream, with twelve frames for each level. They fit the stack only after the optimizing compiler had inlined them.

**Fix.** It uses a loop. There is no cost.

**Test.** `TableScanTest.sendsDeepestJavaExpressionFromVirtualThread`. With `-Dwharf.extraTestArguments=-Xint`, it fails in each run without the fix.
