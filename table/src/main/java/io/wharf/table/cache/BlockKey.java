package io.wharf.table.cache;

/** Identifies one aligned block of an object. */
record BlockKey(String objectKey, int index) implements HeapBlocks.Key {}
