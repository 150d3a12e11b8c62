@NullMarked
package io.wharf.commit.owner;

import org.jspecify.annotations.NullMarked;
