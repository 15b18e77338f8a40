package dev.catchup.projection.value;

/** How a store reduces a timestamp to its precision. */
public enum Rounding {
  DOWN,
  /** To the nearest unit, with the rules of PostgreSQL for a tie. */
  NEAREST,
  HALF_UP
}
