@NullMarked
package io.wharf.bench.model;

import org.jspecify.annotations.NullMarked;
