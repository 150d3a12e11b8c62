package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.StatementSyntax.Option;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds COPY and validates its options. */
final class CopyBinder {
    private static final Set<String> OPTION_NAMES = Set.of(
            "format",
            "delimiter",
            "null",
            "header",
            "quote",
            "escape",
            "force_quote",
            "force_not_null",
            "force_null",
            "encoding",
            "freeze",
            "on_error",
            "log_verbosity");
    private static final List<String> CSV_OPTIONS =
            List.of("quote", "escape", "force_quote", "force_not_null", "force_null");

    static final String UTF8_NAMES = "(?i)utf-?8|unicode";

    private final BindContext context;
    private final @Nullable BucketOptionBinder bucketBinder;
    private final StatementSyntax.CopyStatement copy;
    private final Map<String, List<String>> options = new HashMap<>();

    CopyBinder(BindContext context, StatementSyntax.CopyStatement copy) {
        this.context = context;
        this.copy = copy;
        String url = copy.url();
        bucketBinder = url == null ? null : new BucketOptionBinder(url, copy.isInput(), options);
        for (Option option : copy.options()) {
            boolean isBucketOption = url != null && BucketOptionBinder.OPTION_NAMES.contains(option.name());
            if (option.name().equals("default") || (option.name().equals("reject_limit") && !isBucketOption)) {
                throw WharfException.createUnsupported("COPY option " + option.name());
            } else if (!OPTION_NAMES.contains(option.name()) && !isBucketOption) {
                throw context.createError(
                        SqlState.SYNTAX_ERROR, "option \"" + option.name() + "\" not recognized", option.offset());
            } else if (options.put(option.name(), option.values()) != null) {
                throw context.createError(SqlState.SYNTAX_ERROR, "conflicting or redundant options", option.offset());
            }
        }
    }

    Command bindCopy() {
        if (copy.source() instanceof TableSyntax.NamedTable table && copy.isInput()) {
            return bindCopyFrom(context.getRelations().resolveWrittenTable(table.name()));
        }
        int offset = BindContext.NO_OFFSET;
        List<Identifier> columnNames = listColumnNames();
        List<QuerySyntax.SelectItem> items = columnNames == null
                ? List.of(new QuerySyntax.SelectItem(new ExpressionSyntax.Star(List.of(), offset), null))
                : columnNames.stream()
                        .map(name -> new QuerySyntax.SelectItem(
                                new ExpressionSyntax.ColumnReference(new QualifiedName(List.of(name.name()), offset)),
                                null))
                        .toList();
        QuerySyntax syntax = copy.source() instanceof TableSyntax.DerivedTable derived
                ? derived.query()
                : QuerySyntax.of(
                        new QuerySyntax.Select(null, items, List.of(copy.source()), null, null, false, null, Map.of()));
        Command.Query query = Binder.bindQuery(context, syntax);
        BucketOptions bucket = bucketBinder == null ? null : bucketBinder.bindOptions(null);
        return new Command.CopyTo(
                query,
                bindOptions(query.columns().stream().map(ResultColumn::name).toList()),
                bucket);
    }

    /** Returns the columns to copy, which exclude generated ones. The result is null for all columns of a view or query. */
    private @Nullable List<Identifier> listColumnNames() {
        return copy.source() instanceof TableSyntax.NamedTable named
                ? context.getOtherDatabases().bindInDatabase(named.name(), () -> listColumnNames(named.name()))
                : listWrittenColumnNames();
    }

    private @Nullable List<Identifier> listColumnNames(QualifiedName relationName) {
        if (context.getRelations().findRelation(relationName).orElse(null) instanceof TableDefinition table) {
            return listColumnNames(table);
        }
        return listWrittenColumnNames();
    }

    private @Nullable List<Identifier> listWrittenColumnNames() {
        return copy.columnNames().isEmpty() ? null : copy.columnNames();
    }

    private List<Identifier> listColumnNames(TableDefinition table) {
        List<String> generatedNames =
                Lists.transform(new GeneratedColumns(context, table).listColumns(), ColumnDefinition::name);
        for (Identifier name : copy.columnNames()) {
            if (generatedNames.contains(name.name())) {
                throw new WharfException(
                        SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name.name() + "\" is a generated column");
            }
        }
        return !copy.columnNames().isEmpty()
                ? copy.columnNames()
                : Field.getColumnNames(table).stream()
                        .filter(name -> !generatedNames.contains(name))
                        .map(name -> new Identifier(name, BindContext.NO_OFFSET))
                        .toList();
    }

    private Command bindCopyFrom(TableDefinition table) {
        if (copy.where() != null) {
            throw WharfException.createUnsupported("COPY FROM with WHERE");
        }
        List<Identifier> columnNames = listColumnNames(table);
        List<Integer> tableIndexes =
                columnNames.isEmpty() ? List.of() : new WriteTarget(context, table, null).resolveColumns(columnNames);
        List<ResultColumn> columns = tableIndexes.stream()
                .map(table.columns()::get)
                .map(column -> new ResultColumn(column.name(), column.type()))
                .toList();
        List<String> names = columns.stream().map(ResultColumn::name).toList();
        BucketOptions bucket = bucketBinder == null ? null : bucketBinder.bindOptions(table);
        CopyOptions copyOptions = bindOptions(names);
        WriteTarget target = new WriteTarget(context, table, null).applyRowSecurity();
        List<Symbol> symbols = new ArrayList<>(
                context.createSymbols(columns.stream().map(ResultColumn::type).toList()));
        List<Expression> values = new ArrayList<>(Field.referenceSymbols(symbols));

        List<Integer> defaultIndexes = new ArrayList<>();
        boolean matchesNames = bucket != null && bucket.format() != BucketOptions.Format.DELIMITED;
        for (int index = 0; matchesNames && index < columns.size(); index++) {
            Expression defaultValue = target.bindDefault(tableIndexes.get(index));
            if (!(defaultValue instanceof Expression.Constant constant && constant.value() == null)) {
                defaultIndexes.add(index);
                symbols.addAll(context.createSymbols(List.of(SqlType.BOOLEAN)));
                values.set(
                        index,
                        WriteTarget.selectValue(
                                List.of(new Expression.When(new Expression.Column(symbols.getLast()), defaultValue)),
                                values.get(index)));
            }
        }
        Plan input = new Plan.InputRelation(Command.CopyFrom.INPUT_NAME, List.copyOf(symbols));
        return new Command.CopyFrom(
                table,
                columns,
                copyOptions,
                InsertBinder.createInsert(context, target, columnNames, new BoundQuery(input, names, values)),
                bucket,
                defaultIndexes);
    }

    private CopyOptions bindOptions(List<String> columnNames) {
        String formatName = bucketBinder == null
                ? getText("format", "text")
                : bucketBinder.getFormatName().equals("csv") ? "csv" : "text";
        checkOption(
                Set.of("text", "csv", "binary").contains(formatName),
                SqlState.INVALID_PARAMETER_VALUE,
                "format \"" + formatName + "\" not recognized");
        CopyOptions.Format format = CopyOptions.Format.valueOf(formatName.toUpperCase(Locale.ROOT));
        boolean csv = format == CopyOptions.Format.CSV;
        CopyOptions.Header header = bindHeader();
        checkApplicability(format, header);
        char delimiter = getCharacter("delimiter", csv ? ',' : '\t');
        char quote = getCharacter("quote", '"');
        String nullText = getText("null", csv ? "" : "\\N");
        checkOption(
                delimiter != '\n' && delimiter != '\r' && nullText.indexOf('\n') < 0 && nullText.indexOf('\r') < 0,
                SqlState.INVALID_PARAMETER_VALUE,
                "delimiter and null representation cannot use newline or carriage return");
        checkOption(
                csv || !String.valueOf(delimiter).matches("[\\\\.a-z0-9]"),
                SqlState.INVALID_PARAMETER_VALUE,
                "delimiter cannot be \"" + delimiter + "\"");
        checkOption(
                !csv || delimiter != quote, SqlState.INVALID_PARAMETER_VALUE, "delimiter and quote must be different");
        checkOption(
                nullText.indexOf(delimiter) < 0 && !(csv && nullText.indexOf(quote) >= 0),
                SqlState.INVALID_PARAMETER_VALUE,
                "delimiter and quote characters must not appear in the NULL specification");
        return new CopyOptions(
                format,
                delimiter,
                nullText,
                header,
                quote,
                getCharacter("escape", quote),
                getColumnIndexes("force_quote", columnNames),
                getColumnIndexes("force_not_null", columnNames),
                getColumnIndexes("force_null", columnNames));
    }

    private void checkApplicability(CopyOptions.Format format, CopyOptions.Header header) {
        for (String name : CSV_OPTIONS) {
            String subject = name.toUpperCase(Locale.ROOT);
            checkOption(
                    !options.containsKey(name) || format == CopyOptions.Format.CSV,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    subject + " requires CSV mode");
            checkOption(
                    !options.containsKey(name) || !name.startsWith("force") || name.endsWith("null") == copy.isInput(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    subject + " cannot be used with COPY " + (copy.isInput() ? "FROM" : "TO"));
        }
        checkOption(
                format != CopyOptions.Format.BINARY
                        || !(options.containsKey("delimiter")
                                || options.containsKey("null")
                                || header != CopyOptions.Header.ABSENT),
                SqlState.SYNTAX_ERROR,
                "cannot specify DELIMITER, NULL or HEADER in BINARY mode");
        checkOption(
                header != CopyOptions.Header.MATCH || copy.isInput(),
                SqlState.FEATURE_NOT_SUPPORTED,
                "cannot use \"match\" with HEADER in COPY TO");
        checkOption(
                bucketBinder != null || getText("encoding", "utf8").matches(UTF8_NAMES),
                SqlState.FEATURE_NOT_SUPPORTED,
                "with an encoding other than UTF8 is not supported");
        String verbosity = getText("log_verbosity", "default");
        checkOption(
                verbosity.matches("(?i)default|verbose|silent"),
                SqlState.INVALID_PARAMETER_VALUE,
                "LOG_VERBOSITY \"" + verbosity + "\" not recognized");
        checkOption(
                bucketBinder != null || getText("on_error", "stop").equalsIgnoreCase("stop"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "with ON_ERROR other than stop is not supported");
    }

    private CopyOptions.Header bindHeader() {
        return switch (String.join(",", options.getOrDefault("header", List.of("false")))
                .toLowerCase(Locale.ROOT)) {
            case "", "true", "on", "1" -> CopyOptions.Header.PRESENT;
            case "false", "off", "0" -> CopyOptions.Header.ABSENT;
            case "match" -> CopyOptions.Header.MATCH;
            default -> throw new WharfException(SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
        };
    }

    static void checkOption(boolean valid, SqlState sqlState, String problem) {
        if (!valid) {
            throw new WharfException(sqlState, "COPY " + problem);
        }
    }

    private String getText(String name, String defaultValue) {
        return getText(options, name, defaultValue);
    }

    static String getText(Map<String, List<String>> options, String name, String defaultValue) {
        List<String> values = options.getOrDefault(name, List.of(defaultValue));
        checkOption(values.size() == 1, SqlState.SYNTAX_ERROR, "option " + name + " requires a parameter");
        return values.getFirst();
    }

    private char getCharacter(String name, char defaultValue) {
        String text = getText(name, String.valueOf(defaultValue));
        checkOption(
                text.length() == 1 && text.charAt(0) < 0x80,
                SqlState.FEATURE_NOT_SUPPORTED,
                name + " must be a single one-byte character");
        return text.charAt(0);
    }

    private Set<Integer> getColumnIndexes(String name, List<String> columnNames) {
        List<String> values = options.getOrDefault(name, List.of());
        List<String> listed = values.equals(List.of("*")) ? columnNames : values;
        listed.forEach(column -> checkOption(
                columnNames.contains(column),
                SqlState.INVALID_COLUMN_REFERENCE,
                "does not reference " + name.toUpperCase(Locale.ROOT) + " column \"" + column + "\""));
        return IntStream.range(0, columnNames.size())
                .filter(index -> listed.contains(columnNames.get(index)))
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
    }
}
