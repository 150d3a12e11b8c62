package io.wharf.data;

import io.wharf.common.WharfException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A constant offset with an abbreviation. Its id is {@code posix/ABBREVIATION/SECONDS}. {@code java.time} never forgets
 * an id, so only a bounded set of abbreviations and offsets gets one.
 */
final class PosixZone extends ZoneRulesProvider {
    static final String ID_PREFIX = "posix/";

    private static final int QUARTER_HOUR_SECONDS = 900;
    private static final String NUMERIC_ABBREVIATION = "numeric";
    private static final String CUSTOM_ABBREVIATION = "custom";
    private static final Map<String, ZoneId> ZONES_BY_ID = new ConcurrentHashMap<>();

    private final String id;

    private PosixZone(String id) {
        this.id = id;
    }

    static ZoneId createZone(String abbreviation, ZoneOffset offset) {
        boolean isNumeric = abbreviation.equals(formatOffset(offset));
        return offset.getTotalSeconds() % QUARTER_HOUR_SECONDS == 0
                ? getZoneById(ID_PREFIX
                        + (isNumeric
                                ? NUMERIC_ABBREVIATION
                                : abbreviation.isEmpty() || TimeZones.isDefaultAbbreviation(abbreviation)
                                        ? abbreviation
                                        : CUSTOM_ABBREVIATION)
                        + "/" + offset.getTotalSeconds())
                : offset;
    }

    static boolean hasAbbreviation(ZoneId zone, String abbreviation) {
        return zone.getId().startsWith(ID_PREFIX + abbreviation + "/");
    }

    static ZoneId getZoneById(String zoneId) {
        return ZONES_BY_ID.computeIfAbsent(zoneId, _ -> {
            registerProvider(new PosixZone(zoneId));
            return ZoneId.of(zoneId);
        });
    }

    static String getAbbreviation(ZoneId zone) {
        String label = zone.getId().replaceFirst(ID_PREFIX + "(.*)/.*", "$1");
        if (label.equals(NUMERIC_ABBREVIATION)) {
            return formatOffset((ZoneOffset) zone.normalized());
        }
        if (zone instanceof ZoneOffset || label.equals(CUSTOM_ABBREVIATION)) {
            throw WharfException.createUnsupported(
                    "the pattern TZ in a POSIX time zone with a custom abbreviation or offset");
        }
        return label;
    }

    @Override
    protected Set<String> provideZoneIds() {
        return Set.of(id);
    }

    @Override
    protected ZoneRules provideRules(String zoneId, boolean forCaching) {
        return ZoneOffset.ofTotalSeconds(Integer.parseInt(id.substring(id.lastIndexOf('/') + 1)))
                .getRules();
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
        return new TreeMap<>(Map.of("", provideRules(zoneId, false)));
    }

    private static String formatOffset(ZoneOffset offset) {
        return offset.getId().replace("Z", "+00").replaceFirst(":00$", "");
    }
}
