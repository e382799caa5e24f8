package kestrel.till;

/** Malformed input and a false proof are both an IllegalArgumentException. */
final class Check {
  private Check() {}

  static void that(boolean holds, String problem) {
    if (!holds) throw new IllegalArgumentException(problem);
  }
}
