package dev.weir.core.job;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/**
 * A positive constant, kept as a fraction in lowest terms. A tenth has no exact double, so
 * multiplying by one would give 600457.7000000001 where dividing by ten gives 600457.7.
 */
public record RationalFactor(BigInteger numerator, BigInteger denominator) {

  public static final RationalFactor ONE = new RationalFactor(BigInteger.ONE, BigInteger.ONE);

  /** Doubles hold every whole number below this. */
  private static final double EXACT_BELOW = 0x1p53;

  private static final int DOUBLE_DIGITS = 15;

  public RationalFactor {
    BigInteger common = numerator.gcd(denominator);
    numerator = numerator.divide(common);
    denominator = denominator.divide(common);
  }

  public static RationalFactor of(BigDecimal constant) {
    BigDecimal plain = constant.setScale(Math.max(0, constant.scale()));
    return new RationalFactor(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale()));
  }

  public boolean isOne() {
    return numerator.equals(denominator);
  }

  public RationalFactor times(RationalFactor other) {
    return new RationalFactor(
        numerator.multiply(other.numerator), denominator.multiply(other.denominator));
  }

  public RationalFactor inverse() {
    return new RationalFactor(denominator, numerator);
  }

  /** This constant times {@code top / bottom}. For whole numbers it is rounded only once. */
  public double apply(double top, double bottom) {
    double above = top * numerator.doubleValue();
    double below = bottom * denominator.doubleValue();
    if (above < EXACT_BELOW && below < EXACT_BELOW) {
      return above / below;
    }
    if (!Double.isFinite(top) || !Double.isFinite(bottom) || bottom == 0) {
      return top / bottom;
    }
    return apply(new BigDecimal(top), new BigDecimal(bottom)).doubleValue();
  }

  /** The double nearest to this constant times a number of either sign. */
  public double apply(BigDecimal number) {
    int scale = number.scale();
    if (number.precision() > DOUBLE_DIGITS || scale < 0 || scale > DOUBLE_DIGITS) {
      return apply(number, BigDecimal.ONE).doubleValue();
    }
    double digits = number.abs().movePointRight(scale).doubleValue();
    return number.signum() * apply(digits, Math.pow(10, scale));
  }

  /** This constant times {@code top / bottom}, to 34 digits. */
  public BigDecimal apply(BigDecimal top, BigDecimal bottom) {
    return top.multiply(new BigDecimal(numerator))
        .divide(bottom.multiply(new BigDecimal(denominator)), MathContext.DECIMAL128);
  }
}
