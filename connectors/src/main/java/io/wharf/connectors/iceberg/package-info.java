@NullMarked
package io.wharf.connectors.iceberg;

import org.jspecify.annotations.NullMarked;
