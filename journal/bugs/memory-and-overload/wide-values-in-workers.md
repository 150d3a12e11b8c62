# Wide values and long series ended a query worker

**Found by** model-run testers of clients and of sessions. `format` on 10,000 values of 24 kB, or a result of 1,500 rows of 256
kB, exhausted a worker's heap of 256 MiB. A series of 10 million numerics got 53200.

**Cause.** The worker copied DuckDB's chunks of 2,048 rows to its heap whole, however wide they were, and built a series as one
list.

**Fix.** `VectorReader` reads about 1 MiB of a chunk at a time. A Java function stops after 2 MiB of results, and is called again
for the remaining rows. A series is printed as the starts of its blocks of 256 values, and then each block. An arithmetic formula
would not do, because calendar steps accumulate their clipping at the end of a month. A single value that exceeds the heap still
ends the worker.

**Cost.** A series of numerics or timestamps is stepped through twice. The results of a function for one chunk are limited to 1 GiB.

**Test.** `LargeIntermediateValuesTest`, `WideRowTest.functionsReadWideValues`, and `wide_values.sql` of `DifferentialTest` for
the offsets of each type.

## Results beyond DuckDB's memory limit aborted the worker

**Found by** `LargeIntermediateValuesTest.streamsWideRows`, on a quiet machine.

**Cause.** The C functions that allocate a vector's strings and list elements throw at the memory limit, and a C++ exception cannot
pass a Java frame. We first suspected a regression of 9f84f113, which disabled the operator cache. But at 768328be the light worker also aborted in 3 of 3
exports. They succeeded all the same on a loaded machine, because the query had moved to the heavy worker.

**Fix.** `VectorWriter` allocates through version 2 of the C API, which returns an error. The query moves from the light worker to the heavy one, and gets 53200 there.

**Cost.** One more native call for each vector of long strings.

**Test.** `VectorMemoryLimitTest`, and `streamsWideRows`.
