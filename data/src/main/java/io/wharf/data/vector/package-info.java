@NullMarked
package io.wharf.data.vector;

import org.jspecify.annotations.NullMarked;
