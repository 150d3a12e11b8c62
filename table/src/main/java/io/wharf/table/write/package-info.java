/** Transaction workspaces, and the writers of statements, flushes and compactions. */
@NullMarked
package io.wharf.table.write;

import org.jspecify.annotations.NullMarked;
