@NullMarked
package io.wharf.data;

import org.jspecify.annotations.NullMarked;
