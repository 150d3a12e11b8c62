@NullMarked
package io.wharf.commit.node;

import org.jspecify.annotations.NullMarked;
