package io.wharf.table.write;

import io.wharf.table.proto.ChangePosition;

/** The state of a table to which a transaction moves a position. */
public interface PositionTarget {
    ChangePosition encodePosition();

    /** Makes {@link #encodePosition} include an image. Later calls do nothing. */
    void uploadImage();
}
