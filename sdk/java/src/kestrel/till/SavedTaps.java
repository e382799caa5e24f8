package kestrel.till;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** Puts a till's writes to its store in order, since two taps can have one id. */
final class SavedTaps {
  private final TapStore store;
  /** Those that were taken since the till was opened. */
  private final Map<String, Tap> latest = new HashMap<>();
  /** The expiries of those that are saved as declined. */
  private final Map<String, Long> declined = new HashMap<>();

  SavedTaps(TapStore store) {
    this.store = store;
  }

  synchronized void add(Tap tap) throws IOException {
    store.save(tap.id(), tap.save(false));
    latest.put(tap.id(), tap);
  }

  /**
   * Reports whether the shop may be told of a denial. It will then ask for other payment, so a restart must not send the tap again.
   * A later tap of the same purchase is left alone.
   */
  synchronized boolean markDenied(Tap tap) {
    if (latest.containsKey(tap.id()) && latest.get(tap.id()) != tap) return false;
    try {
      store.save(tap.id(), tap.save(true));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  synchronized void markDeclined(Tap tap) {
    latest.remove(tap.id());
    tap.declined = true;
    noteDeclined(tap);
    try {
      store.save(tap.id(), tap.save(false));
    } catch (IOException e) {
      // Its last event comes again.
    }
  }

  synchronized void noteDeclined(Tap tap) {
    declined.put(tap.id(), tap.expiry());
  }

  /** Takes a time that has passed. No tap can repeat an attempt that has expired. */
  synchronized void forgetDeclinesBefore(long past) {
    for (String id : new ArrayList<>(declined.keySet())) if (declined.get(id) < past) forget(id);
  }

  synchronized void forget(String id) {
    latest.remove(id);
    declined.remove(id);
    try {
      store.delete(id);
    } catch (IOException e) {
      // It stays saved, so its last event comes again.
    }
  }
}
