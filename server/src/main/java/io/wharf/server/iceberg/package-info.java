@NullMarked
package io.wharf.server.iceberg;

import org.jspecify.annotations.NullMarked;
