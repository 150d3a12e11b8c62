package io.wharf.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortDivisionTest {
    private final Random random = new Random(1);

    @Test
    void agreesWithBigDecimal() {
        for (int count = 0; count < 100_000; count++) {
            BigDecimal dividend = createDecimal();
            BigDecimal divisor = createDecimal();
            if (divisor.signum() != 0) {
                assertThat(Numerics.divide(dividend, divisor))
                        .isEqualTo(dividend.divide(
                                divisor, Numerics.computeQuotientScale(dividend, divisor), RoundingMode.HALF_UP));
                int digitCount = 1 + random.nextInt(4);
                assertThat(Integer.toString(ShortDivision.getLeadingDigits(divisor, digitCount)))
                        .isEqualTo((divisor.unscaledValue().abs() + "0000").substring(0, digitCount));
            }
        }
    }

    private BigDecimal createDecimal() {
        BigDecimal magnitude = new BigDecimal(new BigInteger(random.nextInt(70), random), random.nextInt(-2, 22));
        return random.nextBoolean() ? magnitude : magnitude.negate();
    }
}
