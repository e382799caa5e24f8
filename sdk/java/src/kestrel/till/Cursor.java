package kestrel.till;

/** Reads encoded fields in turn. */
final class Cursor {
  private final byte[] bytes;
  private int at;

  Cursor(byte[] bytes) {
    this.bytes = bytes;
  }

  byte[] take(int size) {
    return Bytes.slice(bytes, at, at += size);
  }

  long number(int size) {
    return Bytes.number(take(size));
  }

  byte[] sized() {
    return take((int) number(1));
  }

  byte[] taken() {
    return Bytes.slice(bytes, 0, at);
  }

  boolean ended() {
    return at == bytes.length;
  }
}
