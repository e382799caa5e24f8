package kestrel.till;

import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.sized;
import static kestrel.till.Bytes.slice;

import java.io.IOException;

/** The commands of docs/cards.md. */
final class CardReader {
  private static final byte[] SELECT = Bytes.unhex("0x00a4040008f04b45535452454c00");
  private static final byte[] SIGN = Bytes.unhex("0x802a0000"), SIGN_MORE = Bytes.unhex("0x902a0000");
  private static final int PROFILE = 1, MOST_DATA = 255, OK = 0x9000;

  final byte[] key, account;
  private final Card card;

  /** Selects the card. */
  CardReader(Card card) throws IOException {
    this.card = card;
    Cursor answer = new Cursor(exchange(SELECT));
    Check.that(answer.number(1) == PROFILE, "it is of an unknown profile");
    key = answer.take(65);
    account = answer.take(20);
    Check.that(!Bytes.isZero(account), "it names no account");
  }

  Tap sign(Purchase purchase, byte[] stamp, byte[] sendSeed, Ed25519 ed25519) throws IOException {
    byte[] sendKey = ed25519.publicKey(sendSeed);
    byte[] data = join(purchase.chain, stamp, sendKey, purchase.terms);
    int last = data.length > MOST_DATA ? MOST_DATA : 0;
    if (last > 0) exchange(join(SIGN_MORE, sized(slice(data, 0, last))));
    byte[] der = exchange(join(SIGN, sized(slice(data, last, data.length)), new byte[1]));
    return new Tap(purchase, key, stamp, P256.fromDer(der), sendSeed, sendKey);
  }

  private byte[] exchange(byte[] command) throws IOException {
    byte[] response;
    try {
      response = card.transmit(command.clone());
    } catch (RuntimeException e) { // That is how Android 13 and javax.smartcardio report a card that has left.
      throw new IOException(e);
    }
    Check.that(response != null && response.length >= 2, "its response has no status");
    byte[] status = slice(response, response.length - 2, response.length);
    Check.that(Bytes.number(status) == OK, "it answered with the status " + Bytes.hex(status));
    return slice(response, 0, response.length - 2);
  }
}
