package kestrel.till;

import java.io.IOException;
import java.util.Map;

/** Keeps a till's taps until they are settled, and a declined one until a tap some minutes later. It must be safe for concurrent use. */
public interface TapStore {
  /** Returns once the tap would survive a loss of power. It replaces a tap with the same id, all at once. */
  void save(String id, byte[] tap) throws IOException;

  void delete(String id) throws IOException;

  /** Gives a tap that cannot be read as empty, so that the others are still finished. */
  Map<String, byte[]> load() throws IOException;
}
