@NullMarked
package io.wharf.commit.log;

import org.jspecify.annotations.NullMarked;
