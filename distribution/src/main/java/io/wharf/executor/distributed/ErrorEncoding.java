package io.wharf.executor.distributed;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.proto.ErrorRecord;
import java.util.Optional;

/** Carries a worker's error to the coordinator, with the fields that the client sees. */
final class ErrorEncoding {
    private ErrorEncoding() {}

    static ErrorRecord encodeError(WharfException error) {
        ErrorRecord.Builder record = ErrorRecord.newBuilder()
                .setSqlState(error.getSqlState().name())
                .setMessage(String.valueOf(error.getMessage()));
        Optional.ofNullable(error.getDetail()).ifPresent(record::setDetail);
        Optional.ofNullable(error.getHint()).ifPresent(record::setHint);
        Optional.ofNullable(error.getContext()).ifPresent(record::setContext);
        WharfException.Subject subject = error.getSubject();
        if (subject != null) {
            ErrorRecord.Subject.Builder stored = record.getSubjectBuilder()
                    .setSchemaName(subject.schemaName())
                    .setTableName(subject.tableName());
            Optional.ofNullable(subject.columnName()).ifPresent(stored::setColumnName);
            Optional.ofNullable(subject.constraintName()).ifPresent(stored::setConstraintName);
            Optional.ofNullable(subject.domainName()).ifPresent(stored::setDomainName);
        }
        return record.build();
    }

    static WharfException decodeError(ErrorRecord record) {
        WharfException error = new WharfException(SqlState.valueOf(record.getSqlState()), record.getMessage());
        error = record.hasDetail() ? error.withDetail(record.getDetail()) : error;
        error = record.hasHint() ? error.withHint(record.getHint()) : error;
        error = record.hasContext() ? error.withContext(record.getContext()) : error;
        ErrorRecord.Subject subject = record.getSubject();
        return record.hasSubject()
                ? error.withSubject(new WharfException.Subject(
                        subject.getSchemaName(),
                        subject.getTableName(),
                        subject.hasColumnName() ? subject.getColumnName() : null,
                        subject.hasConstraintName() ? subject.getConstraintName() : null,
                        subject.hasDomainName() ? subject.getDomainName() : null))
                : error;
    }
}
