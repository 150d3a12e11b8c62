package io.wharf.data;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.MonthDay;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Presents the IANA database of the Joda-Time library to {@code java.time}. The JDK's own copy has no abbreviations,
 * and its version can differ between the nodes of a cluster.
 */
final class ZoneDatabase extends ZoneRulesProvider {
    private static final String ID_PREFIX = "iana/";
    /** From this year on, every zone has a constant offset or two transitions a year. */
    private static final int FIRST_RECURRING_YEAR = 2101;
    /** Within this many years, a date falls on every day of the week. */
    private static final int CALENDAR_CYCLE_YEARS = 28;

    private static final Map<String, ZoneRules> RULES_BY_ID = new ConcurrentHashMap<>();
    private static final Map<String, Map<String, NavigableMap<Long, ZoneOffset>>> ABBREVIATIONS_BY_ID =
            new ConcurrentHashMap<>();

    static {
        registerProvider(new ZoneDatabase());
    }

    private ZoneDatabase() {}

    static String readVersion() {
        try {
            JarURLConnection jar = (JarURLConnection)
                    DateTimeZone.class.getResource("DateTimeZone.class").openConnection();
            return jar.getMainAttributes()
                    .getValue("Time-Zone-Database-Version")
                    .replace("gtz", "");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static Set<String> listNames() {
        return DateTimeZone.getAvailableIDs();
    }

    /** {@code name} is one of {@link #listNames}. The aliases of UTC yield {@link ZoneOffset#UTC}. */
    static ZoneId getZone(String name) {
        DateTimeZone zone = DateTimeZone.forID(name);
        return zone.isFixed() && zone.getNameKey(0).equals("UTC") ? ZoneOffset.UTC : getZoneById(ID_PREFIX + name);
    }

    static ZoneId getZoneById(String zoneId) {
        return ZoneId.of(zoneId);
    }

    static String getAbbreviation(ZoneId zone, long epochMillis) {
        return loadZone(zone.getId()).getNameKey(epochMillis);
    }

    /** Returns the offsets of {@code abbreviation} in {@code zone} by their first epoch millisecond; null if it has none. */
    static @Nullable NavigableMap<Long, ZoneOffset> findOffsetHistory(ZoneId zone, String abbreviation) {
        return !zone.getId().startsWith(ID_PREFIX)
                ? null
                : ABBREVIATIONS_BY_ID
                        .computeIfAbsent(zone.getId(), id -> indexAbbreviations(loadZone(id)))
                        .get(abbreviation);
    }

    @Override
    protected Set<String> provideZoneIds() {
        return listNames().stream().map(name -> ID_PREFIX + name).collect(Collectors.toSet());
    }

    @Override
    protected ZoneRules provideRules(String zoneId, boolean forCaching) {
        return RULES_BY_ID.computeIfAbsent(zoneId, id -> convertRules(loadZone(id)));
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
        return new TreeMap<>(Map.of(readVersion(), provideRules(zoneId, false)));
    }

    private static DateTimeZone loadZone(String zoneId) {
        return DateTimeZone.forID(zoneId.substring(ID_PREFIX.length()));
    }

    private static Map<String, NavigableMap<Long, ZoneOffset>> indexAbbreviations(DateTimeZone zone) {
        Map<String, NavigableMap<Long, ZoneOffset>> histories = new HashMap<>();
        LongStream.concat(LongStream.of(getYearStartMillis(1)), streamTransitionMillis(zone, 1, FIRST_RECURRING_YEAR))
                .forEach(millis -> histories
                        .computeIfAbsent(zone.getNameKey(millis), _ -> new TreeMap<>())
                        .put(millis, getOffset(zone, millis)));
        return histories;
    }

    /** Wharf reads only total offsets, so the result does not distinguish standard time from daylight saving time. */
    private static ZoneRules convertRules(DateTimeZone zone) {
        List<ZoneOffsetTransition> cycle =
                listTransitions(zone, FIRST_RECURRING_YEAR, FIRST_RECURRING_YEAR + CALENDAR_CYCLE_YEARS);
        ZoneOffset initialOffset = getOffset(zone, getYearStartMillis(1));
        return ZoneRules.of(
                initialOffset,
                initialOffset,
                List.of(),
                listTransitions(zone, 1, FIRST_RECURRING_YEAR),
                cycle.isEmpty() ? List.of() : List.of(deriveAnnualRule(cycle, 0), deriveAnnualRule(cycle, 1)));
    }

    /** An annual transition is on the first given weekday from some date on, which is its earliest date in {@code cycle}. */
    private static ZoneOffsetTransitionRule deriveAnnualRule(List<ZoneOffsetTransition> cycle, int indexInYear) {
        ZoneOffsetTransition earliest = IntStream.range(0, CALENDAR_CYCLE_YEARS)
                .mapToObj(year -> cycle.get(2 * year + indexInYear))
                .min(Comparator.comparing(transition -> MonthDay.from(transition.getDateTimeBefore())))
                .orElseThrow();
        LocalDateTime dateTime = earliest.getDateTimeBefore();
        return ZoneOffsetTransitionRule.of(
                dateTime.getMonth(),
                dateTime.getDayOfMonth(),
                dateTime.getDayOfWeek(),
                dateTime.toLocalTime(),
                false,
                ZoneOffsetTransitionRule.TimeDefinition.WALL,
                earliest.getOffsetBefore(),
                earliest.getOffsetBefore(),
                earliest.getOffsetAfter());
    }

    /** Joda-Time has a transition at 24:00 on December 31 one millisecond early, so the time is rounded up. */
    private static List<ZoneOffsetTransition> listTransitions(DateTimeZone zone, int startYear, int endYear) {
        return streamTransitionMillis(zone, startYear, endYear)
                .filter(millis -> zone.getOffset(millis - 1) != zone.getOffset(millis))
                .mapToObj(millis -> ZoneOffsetTransition.of(
                        LocalDateTime.ofEpochSecond(Math.ceilDiv(millis, 1000), 0, getOffset(zone, millis - 1)),
                        getOffset(zone, millis - 1),
                        getOffset(zone, millis)))
                .toList();
    }

    private static LongStream streamTransitionMillis(DateTimeZone zone, int startYear, int endYear) {
        long endMillis = getYearStartMillis(endYear);
        return LongStream.iterate(getYearStartMillis(startYear), millis -> millis < endMillis, millis -> {
                    long nextMillis = zone.nextTransition(millis);
                    return nextMillis == millis ? endMillis : nextMillis;
                })
                .skip(1);
    }

    private static ZoneOffset getOffset(DateTimeZone zone, long epochMillis) {
        return ZoneOffset.ofTotalSeconds(zone.getOffset(epochMillis) / 1000);
    }

    private static long getYearStartMillis(int year) {
        return TimeUnit.DAYS.toMillis(LocalDate.ofYearDay(year, 1).toEpochDay());
    }
}
