package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves time zone names, abbreviations and offsets, ignoring letter case. */
public final class TimeZones {
    private static final int MAX_OFFSET_HOURS = 15;
    /** A POSIX zone such as {@code UTC+3}, whose offset is positive west of Greenwich. */
    private static final Pattern POSIX_ZONE = Pattern.compile(
            "(?<abbreviation>[^\\d,+<-]*|<[^>]*>)(?<sign>[+-]?)(?<hour>\\d{1,3})(?::(?<minute>[0-5]?\\d)(?::(?<second>[0-5]?\\d))?)?"
                    + "(?<daylightRule>[A-Z<].*)?");

    private static final int MAX_POSIX_OFFSET_HOURS = 167;
    private static final Pattern ISO_OFFSET =
            Pattern.compile("(?<sign>[+-])\\s*(?<hour>\\d{1,9})(?::(?<minute>\\d{1,9})(?::(?<second>\\d{1,9}))?)?");

    private static final Map<String, String> NAMES_BY_LOWER_CASE = ZoneDatabase.listNames().stream()
            .collect(Collectors.toUnmodifiableMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
    /** The offset or zone of each abbreviation that PostgreSQL accepts by default. */
    private static final Map<String, String> DEFAULT_ABBREVIATIONS = parseAbbreviations("""
            HST,TAHT=-10 MART=-09:30 AKST,GAMT=-09 AKDT,PST=-08 MST,PDT=-07 CST,GALT,MDT=-06 ACT,CDT,COT,EST,PET=-05
            AMT,AST,BOT,EDT=-04 NFT,NST=-03:30 ADT,BRA,BRT,CLST,GFT,PMST,PYST,UYT,WGT=-03 NDT=-02:30
            BRST,FNT,PMDT,UYST,WGST=-02 AZOT,EGT,FNST=-01 AZOST,EGST,GMT,UCT,UT,UTC,WET,Z,ZULU=+00
            BST,CET,MET,MEZ,WAT,WETDST=+01 BDST,CEST,CETDST,EET,IST,MEST,MESZ,METDST,SAST=+02
            EAT,EEST,EETDST,FET,IDT=+03 IRT=+03:30 MSD,MUT,RET,SCT=+04 AFT=+04:30 MUST,MVT,PKT,TFT,TJT,UZT=+05
            NPT=+05:45 ALMT,BDT,BTT,KGST,PKST,UZST,XJT,YEKST=+06 MMT=+06:30 ALMST,CXT,ICT,WAST=+07
            AWST,BNT,BORT,CCT,HKT,MYT,PHT,WADT=+08 ACWST=+08:45 AWSST,JAYT,JST,KST,PWT,ULAST,WDT=+09 ACST,CAST=+09:30
            AEST,CHUT,DDUT,KDT,LIGT,MPT,PGT,TRUT,YAPT=+10 ACDT,ACSST,CADT,LHST,SADT=+10:30 AEDT,AESST,PONT,VUT=+11
            FJT,GILT,MHT,NZST,NZT,TVT,WAKT,WFT=+12 CHAST=+12:45 FJST,NZDT,TOT=+13 CHADT=+13:45
            ARST,ART=America/Argentina/Buenos_Aires PYT=America/Asuncion VET=America/Caracas GYT=America/Guyana
            CLT=America/Santiago DAVT=Antarctica/Davis MAWT=Antarctica/Mawson ANAST,ANAT=Asia/Anadyr TMT=Asia/Ashgabat
            AZST,AZT=Asia/Baku KGT=Asia/Bishkek LKT=Asia/Colombo IRKST,IRKT=Asia/Irkutsk PETST,PETT=Asia/Kamchatka
            KRAST,KRAT=Asia/Krasnoyarsk MAGST,MAGT=Asia/Magadan NOVST,NOVT=Asia/Novosibirsk OMSST,OMST=Asia/Omsk
            SGT=Asia/Singapore GEST,GET=Asia/Tbilisi ULAT=Asia/Ulaanbaatar VLAST,VLAT=Asia/Vladivostok
            YAKST,YAKT=Asia/Yakutsk YEKT=Asia/Yekaterinburg AMST=Asia/Yerevan FKST,FKT=Atlantic/Stanley
            LHDT=Australia/Lord_Howe MSK=Europe/Moscow VOLT=Europe/Volgograd IOT=Indian/Chagos
            EASST,EAST=Pacific/Easter TKT=Pacific/Fakaofo LINT=Pacific/Kiritimati KOST=Pacific/Kosrae NUT=Pacific/Niue
            CKT=Pacific/Rarotonga""");

    private TimeZones() {}

    /** Returns the release of the IANA database, such as {@code 2026c}. */
    public static String readRulesVersion() {
        return ZoneDatabase.readVersion();
    }

    /** Returns the zone whose {@link ZoneId#getId} is {@code zoneId}. */
    public static ZoneId getZoneById(String zoneId) {
        return zoneId.startsWith(PosixZone.ID_PREFIX)
                ? PosixZone.getZoneById(zoneId)
                : ZoneDatabase.getZoneById(zoneId);
    }

    /** Resolves an IANA name or a POSIX zone, as the setting TimeZone does. */
    public static Optional<ZoneId> findZone(String name) {
        return findCanonicalName(name).map(ZoneDatabase::getZone).or(() -> findPosixZone(name));
    }

    /** As {@link #findZone}, but throws 22023 if the name is unknown. */
    public static ZoneId parseZone(String name) {
        return findZone(name).orElseThrow(() -> createUnknownZoneError(name));
    }

    /** Resolves an abbreviation. The meaning that it has in {@code sessionZone} takes precedence over the default. */
    public static Optional<ZoneReference> findAbbreviation(String name, ZoneId sessionZone) {
        String abbreviation = name.toUpperCase(Locale.ROOT);
        ZoneId zone = sessionZone;
        if (ZoneDatabase.findOffsetHistory(sessionZone, abbreviation) == null) {
            String meaning = DEFAULT_ABBREVIATIONS.get(abbreviation);
            if (meaning == null) {
                return Optional.empty();
            }
            if (!PosixZone.hasAbbreviation(sessionZone, abbreviation)) {
                zone = meaning.contains("/") ? ZoneDatabase.getZone(meaning) : ZoneOffset.of(meaning);
            }
        }
        return Optional.of(new ZoneReference(zone, ZoneDatabase.findOffsetHistory(zone, abbreviation)));
    }

    /** Resolves an abbreviation or else a zone name. */
    public static Optional<ZoneReference> findReference(String name, ZoneId sessionZone) {
        return findAbbreviation(name, sessionZone).or(() -> findZone(name).map(ZoneReference::new));
    }

    /** As {@link #findReference}, but throws 22023 if the name is unknown. */
    public static ZoneReference parseReference(String name, ZoneId sessionZone) {
        return findReference(name, sessionZone).orElseThrow(() -> createUnknownZoneError(name));
    }

    /** Parses an offset such as {@code +05:30} or {@code -0800}, positive east of Greenwich. Throws 22009 if out of range. */
    public static Optional<ZoneOffset> findIsoOffset(String text) {
        Matcher matcher = ISO_OFFSET.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int hours = parseGroup(matcher, "hour");
        int minutes = parseGroup(matcher, "minute");
        int seconds = parseGroup(matcher, "second");
        if (matcher.group("minute") == null && matcher.group("hour").length() > 2) {
            minutes = hours % 100;
            hours /= 100;
        }
        if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
            throw new WharfException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"" + text + "\"");
        }
        int magnitude = (hours * 60 + minutes) * 60 + seconds;
        return Optional.of(ZoneOffset.ofTotalSeconds(matcher.group("sign").equals("-") ? -magnitude : magnitude));
    }

    /** Returns the IANA spelling of {@code name}. */
    public static Optional<String> findCanonicalName(String name) {
        return Optional.ofNullable(NAMES_BY_LOWER_CASE.get(name.toLowerCase(Locale.ROOT)));
    }

    /** Returns the abbreviation in effect at {@code utcTimestamp} in {@code zone}, which {@link #findZone} returned. */
    public static String getAbbreviation(ZoneId zone, long utcTimestamp) {
        if (zone.equals(ZoneOffset.UTC)) {
            return "UTC";
        }
        return zone instanceof ZoneOffset || zone.getId().startsWith(PosixZone.ID_PREFIX)
                ? PosixZone.getAbbreviation(zone)
                : ZoneDatabase.getAbbreviation(zone, Math.floorDiv(utcTimestamp, 1000));
    }

    static Set<String> listDefaultAbbreviations() {
        return DEFAULT_ABBREVIATIONS.keySet();
    }

    static boolean isDefaultAbbreviation(String abbreviation) {
        return DEFAULT_ABBREVIATIONS.containsKey(abbreviation);
    }

    private static Optional<ZoneId> findPosixZone(String name) {
        Matcher matcher = POSIX_ZONE.matcher(name.toUpperCase(Locale.ROOT));
        if (!matcher.matches() || parseGroup(matcher, "hour") > MAX_POSIX_OFFSET_HOURS) {
            return Optional.empty();
        }
        int seconds =
                (parseGroup(matcher, "hour") * 60 + parseGroup(matcher, "minute")) * 60 + parseGroup(matcher, "second");
        if (matcher.group("daylightRule") != null || seconds > ZoneOffset.MAX.getTotalSeconds()) {
            throw WharfException.createUnsupported("the POSIX time zone \"" + name
                            + "\", which has daylight saving time or an offset over 18 hours,")
                    .withHint("Use an IANA name such as Europe/Paris.");
        }
        return Optional.of(PosixZone.createZone(
                matcher.group("abbreviation").replaceAll("[<>]", ""),
                ZoneOffset.ofTotalSeconds(matcher.group("sign").equals("-") ? seconds : -seconds)));
    }

    private static int parseGroup(Matcher matcher, String groupName) {
        String digits = matcher.group(groupName);
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private static WharfException createUnknownZoneError(String name) {
        return new WharfException(SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }

    private static Map<String, String> parseAbbreviations(String definitions) {
        return Pattern.compile("([A-Z]+)(?=[A-Z,]*=(\\S+))")
                .matcher(definitions)
                .results()
                .collect(Collectors.toUnmodifiableMap(match -> match.group(1), match -> match.group(2)));
    }
}
