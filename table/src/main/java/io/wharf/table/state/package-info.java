/** The immutable state of a database, the validation and application of commits, and checkpoints. */
@NullMarked
package io.wharf.table.state;

import org.jspecify.annotations.NullMarked;
