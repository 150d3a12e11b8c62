package io.wharf.table.page;

import io.wharf.table.proto.ObjectReference;

/**
 * A range of an object that starts with its own {@link PageChecksums checksum}, so that a reader needs no other part of the object.
 *
 * @param checksumSeed a random number of the object's writer, which the object's descriptor holds
 * @param length includes the checksum
 */
public record PageAddress(ObjectReference object, int checksumSeed, long offset, int length) {}
