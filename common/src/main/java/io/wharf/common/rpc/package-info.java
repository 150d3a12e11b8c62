@NullMarked
package io.wharf.common.rpc;

import org.jspecify.annotations.NullMarked;
