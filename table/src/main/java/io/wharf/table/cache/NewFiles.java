package io.wharf.table.cache;

import io.wharf.data.TableDefinition;
import io.wharf.table.DataFile;
import java.util.List;

/** Files that a commit is about to add to {@code table}. Their first row ids are not final. */
public record NewFiles(TableDefinition table, List<DataFile> files) {}
