@NullMarked
package io.wharf.commit.replica;

import org.jspecify.annotations.NullMarked;
