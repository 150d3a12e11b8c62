@NullMarked
package io.wharf.store.s3;

import org.jspecify.annotations.NullMarked;
