/** Detects that a node's machine is slow, and moves the node's work to its peers. See journal/slow-nodes.md. */
@NullMarked
package io.wharf.server.health;

import org.jspecify.annotations.NullMarked;
