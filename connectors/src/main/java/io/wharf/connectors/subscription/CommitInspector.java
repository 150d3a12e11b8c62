package io.wharf.connectors.subscription;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Reads the commits in the publisher's log through PostgreSQL's output plugin test_decoding. Unlike pgoutput, it reports each transaction
 * regardless of publications and their cache. The queries run on a temporary copy of the slot, and return no row values.
 */
record CommitInspector(Publisher publisher) {
    private static final String UNDEFINED_FILE_CODE = "58P01";

    /**
     * A stream from {@code startPosition} begins with the transaction whose commit ends at {@code endPosition}.
     *
     * @param overlapsAlteration whether it may have been open at one of the requested commits, and not only at a requested position
     */
    record CommitRange(long startPosition, long endPosition, boolean overlapsAlteration) {}

    /** Returns whether the log has the last transaction of {@code history}, with the same commit time. */
    boolean hasLastCommit(StreamHistory history) throws SQLException {
        String slotName = copySlot("verify the last applied transaction");
        advanceSlot(slotName, history.checkPosition());
        List<List<String>> rows = publisher.runSql(
                """
                SELECT 1 FROM pg_logical_slot_peek_binary_changes(?, ?, 1, 'include-timestamp', 'on')
                WHERE CASE WHEN substr(data, 1, 6) = 'COMMIT' THEN
                    extract(epoch FROM substring(encode(data, 'escape') FROM 'at (.*)[)]')::timestamptz) * 1000000 = ?::bigint END""", slotName, Publisher.formatPosition(history.position()), Long.toString(history.commitMicros()));
        publisher.runSql("SELECT pg_drop_replication_slot(?)", slotName);
        return !rows.isEmpty();
    }

    /**
     * Returns the transactions before {@code endPosition} that were open at the commit of one of {@code transactionIds} or at one of {@code positions}, in commit order.
     * The position of the slot substitutes for an earlier commit. The log does not name the parent of a subtransaction, so each
     * transaction that was open at its start counts as that parent.
     */
    List<CommitRange> listOverlappingCommits(List<String> transactionIds, List<Long> positions, long endPosition)
            throws SQLException {
        String slotName = copySlot("find the transactions that are older than the change of publications");
        List<List<String>> rows = publisher.runSql(
                """
                WITH commits AS MATERIALIZED (
                    SELECT age(xid) AS id_age, min(lsn) AS first_lsn, max(lsn) AS end_lsn, lag(max(lsn), 1, '0/0') OVER (ORDER BY max(lsn)) AS start_lsn
                    FROM pg_logical_slot_peek_binary_changes(?, ?, NULL) WHERE substr(data, 1, 6) IN ('BEGIN ', 'COMMIT') GROUP BY 1),
                writers AS MATERIALIZED (
                    SELECT age(id) AS id_age, EXISTS (SELECT FROM commits WHERE id_age = age(id)) AS is_listed,
                        (SELECT max(first_lsn) FROM commits WHERE id_age > age(id)) AS previous_lsn
                    FROM unnest(?::xid[]) id),
                bounds (lsn, is_commit) AS MATERIALIZED (
                    SELECT confirmed_flush_lsn, true FROM pg_replication_slots WHERE slot_name = ? UNION SELECT unnest(?::pg_lsn[]), false
                    UNION SELECT end_lsn, true FROM commits c JOIN writers w
                        ON c.id_age = w.id_age OR (NOT is_listed AND c.id_age > w.id_age AND end_lsn > previous_lsn))
                SELECT start_lsn, end_lsn, bool_or(is_commit) FROM commits JOIN bounds ON first_lsn < lsn AND lsn < end_lsn
                GROUP BY 1, 2 ORDER BY 2""",
                slotName,
                Publisher.formatPosition(endPosition),
                "{" + String.join(",", transactionIds) + "}",
                slotName,
                positions.stream().map(Publisher::formatPosition).collect(Collectors.joining(",", "{", "}")));
        publisher.runSql("SELECT pg_drop_replication_slot(?)", slotName);
        return rows.stream()
                .map(row -> new CommitRange(
                        Publisher.parsePosition(row.getFirst()),
                        Publisher.parsePosition(row.get(1)),
                        row.getLast().equals("t")))
                .toList();
    }

    /**
     * Returns, once for each change, those of {@code tableOids} that the transactions between {@code startPosition} and {@code endPosition} have changed at or after
     * {@code changePosition}, also through a partition. The plugin identifies a table by its name at the change. If a name may now
     * belong to no table or to another one, the result also has each table that may have been renamed since the position of the slot.
     * Renaming a table rewrites its row of pg_type, which most other alterations do not. A header ends at the first colon outside quotes.
     */
    Multiset<Integer> countChangedOids(
            List<Integer> tableOids, long startPosition, long endPosition, long changePosition) throws SQLException {
        String slotName = copySlot("find the tables of a transaction that is older than the change of publications");
        advanceSlot(slotName, startPosition);
        List<List<String>> rows = publisher.runSql(
                """
                WITH headers (header, id_age, change_count) AS MATERIALIZED (
                    SELECT CASE WHEN position('"' IN prefix) = 0 THEN convert_from(prefix, getdatabaseencoding())
                        ELSE substring(convert_from(data, getdatabaseencoding()) FROM '^(?:"[^"]*"|[^":])*:') END, age(xid), count(*)
                    FROM pg_logical_slot_peek_binary_changes(?, ?, NULL), substr(data, 1, position(': ' IN data)) prefix
                    WHERE lsn >= ?::pg_lsn AND substr(data, 1, 6) = 'table ' GROUP BY 1, 2),
                tables AS MATERIALIZED (
                    SELECT typrelid, format(' %I.%I', nspname, relname) AS table_name, age(t.xmin) AS name_age, age(n.xmin) AS schema_age
                    FROM pg_class c JOIN pg_type t ON t.oid = reltype JOIN pg_namespace n ON n.oid = relnamespace),
                unidentified AS MATERIALIZED (
                    SELECT FROM headers, regexp_matches(header, '( (?:"[^"]*"|[^ ",:])+)[,:]', 'g') parts
                    WHERE NOT EXISTS (SELECT FROM tables WHERE table_name = parts[1] COLLATE "C"
                        AND name_age NOT BETWEEN 0 AND id_age AND schema_age NOT BETWEEN 0 AND id_age))
                SELECT id, sum(change_count) FROM unnest(?::oid[]) id, LATERAL (SELECT id UNION SELECT relid::oid FROM pg_partition_tree(id)) tree (member_id)
                JOIN tables ON typrelid = member_id JOIN pg_replication_slots ON slot_name = ?, headers
                WHERE strpos(header, table_name || ':') > 0 OR strpos(header, table_name || ',') > 0
                    OR (EXISTS (SELECT FROM unidentified)
                        AND (name_age BETWEEN 0 AND age(catalog_xmin) OR schema_age BETWEEN 0 AND age(catalog_xmin)))
                GROUP BY id""",
                slotName,
                Publisher.formatPosition(endPosition),
                Publisher.formatPosition(changePosition),
                tableOids.stream().map(Integer::toUnsignedString).collect(Collectors.joining(",", "{", "}")),
                slotName);
        publisher.runSql("SELECT pg_drop_replication_slot(?)", slotName);
        return rows.stream()
                .collect(ImmutableMultiset.toImmutableMultiset(
                        row -> Integer.parseUnsignedInt(row.getFirst()),
                        row -> Ints.saturatedCast(Long.parseLong(row.getLast()))));
    }

    private void advanceSlot(String slotName, long position) throws SQLException {
        publisher.runSql("SELECT FROM pg_replication_slot_advance(?, ?)", slotName, Publisher.formatPosition(position));
    }

    private String copySlot(String purpose) throws SQLException {
        try {
            return publisher.copySlot("test_decoding");
        } catch (SQLException error) {
            // The setting output_plugin_libraries refuses a plugin with the second code.
            if (!UNDEFINED_FILE_CODE.equals(error.getSQLState())
                    && !SqlState.INSUFFICIENT_PRIVILEGE.getCode().equals(error.getSQLState())) {
                throw error;
            }
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the publisher needs the output plugin test_decoding to " + purpose,
                            error)
                    .withHint(
                            "Install PostgreSQL's contrib modules and allow that plugin, or create the subscription again on empty tables.");
        }
    }
}
