package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves time zone names, ignoring letter case. A zone with a constant offset resolves to a {@link ZoneOffset}. */
public final class TimeZones {
    /** A POSIX zone such as {@code UTC+3}, whose offset is positive west of Greenwich. */
    private static final Pattern POSIX_ZONE =
            Pattern.compile("(?:[a-z]{3,}|<[^>]+>)?([+-]?)(\\d{1,2})(?::(\\d\\d)(?::(\\d\\d))?)?");

    private static final Map<String, String> NAMES_BY_LOWER_CASE = ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
    private static final Map<String, ZoneOffset> ABBREVIATIONS = parseAbbreviations("""
            z +00 zulu +00 ut +00 utc +00 gmt +00 wet +00 bst +01 cet +01 met +01 wat +01 cest +02 mest +02 eet +02 sast +02
            ist +02 eest +03 msk +03 eat +03 pkt +05 ict +07 hkt +08 sgt +08 awst +08 jst +09 kst +09 acst +09:30 aest +10
            acdt +10:30 aedt +11 nzst +12 nzdt +13 ndt -02:30 adt -03 brt -03 nst -03:30 ast -04 edt -04 est -05 cdt -05
            cst -06 mdt -06 mst -07 pdt -07 pst -08 akdt -08 akst -09 hst -10""");

    private TimeZones() {}

    /** Resolves an abbreviation, an IANA name or a POSIX zone without daylight saving rules, in that order. */
    public static Optional<ZoneId> findZone(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        ZoneOffset abbreviatedOffset = ABBREVIATIONS.get(lowerCaseName);
        if (abbreviatedOffset != null) {
            return Optional.of(abbreviatedOffset);
        }
        return findCanonicalName(name)
                .map(canonicalName -> ZoneId.of(canonicalName).normalized())
                .or(() -> findPosixZone(lowerCaseName));
    }

    /** As {@link #findZone}, but throws 22023 if the name is unknown. */
    public static ZoneId parseZone(String name) {
        return findZone(name)
                .orElseThrow(() -> new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized"));
    }

    /** Returns the IANA spelling of {@code name}. */
    public static Optional<String> findCanonicalName(String name) {
        return Optional.ofNullable(NAMES_BY_LOWER_CASE.get(name.toLowerCase(Locale.ROOT)));
    }

    private static Optional<ZoneId> findPosixZone(String name) {
        Matcher matcher = POSIX_ZONE.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int seconds = 0;
        for (int group = 2; group <= 4; group++) {
            seconds = seconds * 60 + (matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)));
        }
        try {
            return Optional.of(ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? seconds : -seconds));
        } catch (DateTimeException offsetOutOfRange) {
            return Optional.empty();
        }
    }

    private static Map<String, ZoneOffset> parseAbbreviations(String pairs) {
        return Pattern.compile("(\\w+) (\\S+)")
                .matcher(pairs)
                .results()
                .collect(Collectors.toUnmodifiableMap(pair -> pair.group(1), pair -> ZoneOffset.of(pair.group(2))));
    }
}
