package io.wharf.bench.shipments;

import java.util.List;
import java.util.stream.IntStream;

/** The contents of the dimension tables. Ids start at 1. */
public final class Dimensions {
    public static final int CUSTOMER_COUNT = 100_000;
    public static final int CARRIER_COUNT = 40;
    public static final int LOCATION_COUNT = 500;

    private static final List<String> CUSTOMERS = createNames("Customer ", CUSTOMER_COUNT);
    private static final List<String> CARRIERS = createNames("Carrier ", CARRIER_COUNT);
    private static final List<String> CITIES = createNames("City ", LOCATION_COUNT);
    private static final List<String> SEGMENTS = List.of("retail", "industry", "health", "food", "public");
    private static final List<String> MODES = List.of("road", "rail", "sea", "air");
    private static final List<String> REGIONS = List.of(
            "Africa", "East Asia", "Europe", "Latin America", "Middle East", "North America", "Oceania", "South Asia");

    private Dimensions() {}

    public static String getCustomerName(int customerId) {
        return CUSTOMERS.get(customerId - 1);
    }

    public static String getSegment(int customerId) {
        return SEGMENTS.get(customerId % SEGMENTS.size());
    }

    public static String getCarrierName(int carrierId) {
        return CARRIERS.get(carrierId - 1);
    }

    public static String getMode(int carrierId) {
        return MODES.get(carrierId % MODES.size());
    }

    public static String getCity(int locationId) {
        return CITIES.get(locationId - 1);
    }

    public static String getRegion(int locationId) {
        return REGIONS.get(locationId % REGIONS.size());
    }

    private static List<String> createNames(String prefix, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(id -> prefix + id).toList();
    }
}
