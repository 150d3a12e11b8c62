/** The immutable state of a database, and the validation and application of commits. */
@NullMarked
package io.wharf.table.state;

import org.jspecify.annotations.NullMarked;
