package kestrel.till;

/** A moving mean and mean deviation of waits in milliseconds, like the one from which TCP takes its timeout. */
final class Estimate {
  /** The age at which a wait counts 1/e as much as a new one. A till that sells rarely still remembers LEAST_WEIGHT waits. */
  private static final double MEMORY = 5000, LEAST_WEIGHT = 8;

  private final long floor;
  private double mean, deviation = 50, weight = 3;
  private long updated;

  Estimate(long guess, long floor) {
    mean = guess;
    this.floor = floor;
  }

  /** The wait beyond which something is unusually slow. */
  long limit() {
    return Math.max(Math.round(mean + 4 * deviation), floor);
  }

  /** Counts a wait as no longer than the limit. So one outage barely raises the limit, and lasting slowness does. */
  void add(long wait, long now) {
    double off = Math.min(wait, limit()) - mean;
    weight = Math.max(weight * Math.exp((updated - now) / MEMORY), Math.min(weight, LEAST_WEIGHT)) + 1;
    updated = now;
    mean += off / weight;
    deviation += (Math.abs(off) - deviation) / weight;
  }
}
