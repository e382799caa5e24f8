package kestrel.till;

import java.util.ArrayList;
import java.util.List;

/** The validators of one epoch. */
final class Committee {
  long epoch, protocol, oldestClient;
  /** By seat, in hexadecimal. A vacant one has null. */
  List<String> keys;
  /** The last partial block before the epoch, or null in the first. */
  Header base;
  boolean restart;
  /** That of the act which began the epoch. */
  byte[] digest = new byte[32];
  /** The operators of the genesis, and each list that had replaced them when the epoch began. */
  List<List<String>> operators;

  String key(long seat) {
    return seat >= 0 && seat < keys.size() ? keys.get((int) seat) : null;
  }

  List<Integer> lanes() {
    List<Integer> lanes = new ArrayList<>();
    for (int seat = 0; seat < keys.size(); seat++) {
      if (keys.get(seat) != null) lanes.add(seat);
    }
    return lanes;
  }
}
