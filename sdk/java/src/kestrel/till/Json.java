package kestrel.till;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A JSON value, which may be missing. Asking for another type than it has is an IllegalArgumentException. */
final class Json {
  private static final Json MISSING = new Json(null);

  /** A Map or a List of Json, a String, a Number, a Boolean, or null. */
  private final Object value;

  Json(Object value) {
    this.value = value;
  }

  static Json parse(String text) {
    return new JsonParser(text).whole();
  }

  /** Makes an object from names and values in turn. It leaves out nulls, and writes bytes in hexadecimal. */
  static Json object(Object... members) {
    Map<Object, Json> map = new LinkedHashMap<>();
    for (int i = 0; i < members.length; i += 2) {
      Object v = members[i + 1];
      if (v != null) map.put(members[i], v instanceof Json ? (Json) v : new Json(v instanceof byte[] ? Bytes.hex((byte[]) v) : v));
    }
    return new Json(map);
  }

  boolean exists() {
    return value != null;
  }

  Json get(String name) {
    Object member = exists() ? as(Map.class).get(name) : null;
    return member == null ? MISSING : (Json) member;
  }

  /** A missing list is empty. */
  List<Json> list() {
    if (!exists()) return Collections.emptyList();
    List<Json> items = new ArrayList<>();
    for (Object item : as(List.class)) items.add((Json) item);
    return items;
  }

  String text() {
    return as(String.class);
  }

  String text(String ifMissing) {
    return exists() ? text() : ifMissing;
  }

  long number() {
    return as(Long.class);
  }

  long number(long ifMissing) {
    return exists() ? number() : ifMissing;
  }

  /** A missing flag is false. */
  boolean flag() {
    return exists() && as(Boolean.class);
  }

  BigInteger amount() {
    return Bytes.amount(text());
  }

  byte[] bytes() {
    return Bytes.unhex(text());
  }

  byte[] bytes(int size) {
    return Bytes.unhex(text(), size);
  }

  byte[] hash() {
    return bytes(32);
  }

  private <T> T as(Class<T> type) {
    Check.that(type.isInstance(value), "a member of the JSON is missing, or has the wrong type");
    return type.cast(value);
  }

  @Override
  public String toString() {
    StringBuilder out = new StringBuilder();
    String comma = "";
    if (value instanceof Map) {
      for (Map.Entry<?, ?> member : ((Map<?, ?>) value).entrySet()) {
        out.append(comma).append(new Json(member.getKey())).append(':').append(member.getValue());
        comma = ",";
      }
      return "{" + out + "}";
    }
    if (!(value instanceof String)) return String.valueOf(value);
    for (char c : text().toCharArray()) {
      if (c < ' ' || c == '"' || c == '\\') out.append(String.format(Locale.ROOT, "\\u%04x", (int) c));
      else out.append(c);
    }
    return "\"" + out + "\"";
  }
}
