/** The format of an index part: a sorted sequence of keys and row ids. See docs/internals/formats.md. */
@NullMarked
package io.wharf.table.run;

import org.jspecify.annotations.NullMarked;
