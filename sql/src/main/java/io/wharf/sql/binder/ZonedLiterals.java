package io.wharf.sql.binder;

import io.wharf.data.ObjectReferences;
import io.wharf.data.SqlType;
import io.wharf.data.UserObject;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.parser.LiteralReplacement;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds the UTC offset to the timestamptz literals of a view, default or check constraint, so that its stored text means
 * the same in every session.
 */
final class ZonedLiterals {
    private final ZoneId timeZone;
    private final Map<Integer, String> textsByOffset = new HashMap<>();
    private final Map<Integer, String> namesByOffset = new HashMap<>();
    private final Set<String> comments = new TreeSet<>();
    private boolean isRecording;
    private boolean hasZoneDependentCast;

    ZonedLiterals(ZoneId timeZone) {
        this.timeZone = timeZone;
    }

    /** Call this before the definition is bound. */
    void startRecording() {
        textsByOffset.clear();
        namesByOffset.clear();
        comments.clear();
        isRecording = true;
        hasZoneDependentCast = false;
    }

    /** Returns whether a new definition is being bound. */
    boolean isRecording() {
        return isRecording;
    }

    /** Suspends or resumes the recording. */
    void setRecording(boolean recording) {
        isRecording = recording;
    }

    void recordLiteral(int offset, Object value, SqlType type) {
        if (isRecording && hasTimeZone(type)) {
            textsByOffset.put(offset, TextFormat.formatValue(value, type, timeZone));
        }
    }

    /** Records that {@code name} stands for {@code object}, which the stored text names by its id. */
    void recordName(QualifiedName name, UserObject object) {
        namesByOffset.put(name.offset(), ObjectReferences.formatReference(object.id(), name.getLastPart()));
    }

    /** Records that the stored text has {@code value} in the string literal at {@code offset}. */
    void recordValue(int offset, String value) {
        textsByOffset.put(offset, value);
    }

    /** Records that the stored text starts with {@code comment}. */
    void recordComment(String comment) {
        comments.add(comment);
    }

    void recordFoldedCast(SqlType source, SqlType target) {
        hasZoneDependentCast |= hasTimeZone(source) != hasTimeZone(target);
    }

    /** Returns whether the definition casts a constant to or from timestamptz, so that its meaning still depends on the session's zone. */
    boolean hasZoneDependentCast() {
        return hasZoneDependentCast;
    }

    static boolean hasTimeZone(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind().hasTimeZone();
    }

    /** Returns the text to store for the definition {@code sql}, which starts at {@code sqlOffset} of the parsed source. */
    String finishRecording(String sql, int sqlOffset) {
        isRecording = false;
        String text = textsByOffset.isEmpty() && namesByOffset.isEmpty()
                ? sql
                : LiteralReplacement.replaceLiterals(
                        sql,
                        offset -> textsByOffset.get(sqlOffset + offset),
                        offset -> namesByOffset.get(sqlOffset + offset));
        return String.join("", comments) + text;
    }
}
