package kestrel.till;

import java.io.IOException;

/** The way to a card in a reader's field. On Android, pass {@code isoDep::transceive}. */
public interface Card {
  /** Sends a command APDU, and returns the response with its two bytes of status. */
  byte[] transmit(byte[] command) throws IOException;
}
