package io.wharf.data;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Compares what an abbreviation means in a session's zone with its default meaning, which it has in UTC. */
public final class ZoneOverrides {
    /** An abbreviation keeps the offset of its last use, and no rule of a zone introduces one this late. */
    private static final Instant AFTER_LAST_CHANGE = Instant.parse("2100-01-01T00:00:00Z");

    private ZoneOverrides() {}

    /** Returns whether {@code sessionZone} gives {@code name} its default offset at every time. That holds for any name but an abbreviation. */
    public static boolean hasDefaultHistory(String name, ZoneId sessionZone) {
        Optional<ZoneReference> own = TimeZones.findAbbreviation(name, sessionZone);
        Optional<ZoneReference> standard = TimeZones.findAbbreviation(name, ZoneOffset.UTC);
        Optional<ZoneOffset> offset = own.flatMap(ZoneOverrides::findFixedOffset);
        return own.equals(standard)
                || (offset.isPresent() && offset.equals(standard.flatMap(ZoneOverrides::findFixedOffset)));
    }

    /** Returns true only if {@link #hasDefaultHistory} holds for every name. A zone that has had several offsets has abbreviations of its own, such as LMT. */
    public static boolean hasOnlyDefaultHistories(ZoneId sessionZone) {
        return sessionZone.getRules().isFixedOffset()
                && hasDefaultHistory(TimeZones.getAbbreviation(sessionZone, 0), sessionZone);
    }

    /** Returns whether {@code name} is an abbreviation whose latest offset in {@code sessionZone} is not that of its default meaning. */
    public static boolean isOverridden(String name, ZoneId sessionZone) {
        Optional<ZoneOffset> standard = findLatestOffset(name, ZoneOffset.UTC);
        return standard.isPresent() && !standard.equals(findLatestOffset(name, sessionZone));
    }

    /** Returns whether {@link #isOverridden} holds for any name. */
    public static boolean hasOverride(ZoneId sessionZone) {
        return !sessionZone.equals(ZoneOffset.UTC)
                && TimeZones.listDefaultAbbreviations().stream().anyMatch(name -> isOverridden(name, sessionZone));
    }

    /** If {@code sessionZone} overrides {@code name} with one offset for all times, returns a POSIX zone with that offset. */
    public static Optional<String> findFixedOverride(String name, ZoneId sessionZone) {
        return TimeZones.findAbbreviation(name, sessionZone)
                .filter(_ -> isOverridden(name, sessionZone))
                .flatMap(ZoneOverrides::findFixedOffset)
                .map(offset -> name.toUpperCase(Locale.ROOT)
                        + (offset.getTotalSeconds() == 0
                                ? "0"
                                : ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds())
                                        .getId()));
    }

    private static Optional<ZoneOffset> findLatestOffset(String name, ZoneId sessionZone) {
        return TimeZones.findAbbreviation(name, sessionZone)
                .map(reference -> reference
                        .resolveZone(TimeUnit.SECONDS.toMicros(AFTER_LAST_CHANGE.getEpochSecond()))
                        .getRules()
                        .getOffset(AFTER_LAST_CHANGE));
    }

    private static Optional<ZoneOffset> findFixedOffset(ZoneReference reference) {
        return Optional.of(reference.getCalendarZone().getRules())
                .filter(rules -> rules.isFixedOffset())
                .map(rules -> rules.getOffset(Instant.EPOCH));
    }
}
