package kestrel.till;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads RFC 8259. The JDK has no parser, and Android's accepts a name twice. */
final class JsonParser {
  private static final int DEEPEST = 200;
  private static final Pattern WHOLE = Pattern.compile("0|[1-9][0-9]{0,15}");
  private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

  private final String text;
  private int at;

  JsonParser(String text) {
    this.text = text;
  }

  Json whole() {
    Json value = value(0);
    skipSpace();
    Check.that(at == text.length(), "text follows the JSON");
    return value;
  }

  private Json value(int depth) {
    Check.that(depth < DEEPEST, "the JSON is nested too deeply");
    if (take('{')) return new Json(members(depth));
    if (take('[')) return new Json(items(depth));
    if (take('"')) return new Json(string());
    int from = at;
    while (at < text.length() && ",]} \t\r\n".indexOf(text.charAt(at)) < 0) at++;
    String word = text.substring(from, at);
    if (word.equals("null")) return new Json(null);
    if (word.equals("true") || word.equals("false")) return new Json(Boolean.valueOf(word));
    if (WHOLE.matcher(word).matches()) return new Json(Long.valueOf(word));
    Check.that(word.length() < 400 && NUMBER.matcher(word).matches(), "this is not JSON");
    return new Json(Double.valueOf(word)); // Nothing reads one, but a later version may add it to an answer.
  }

  private Map<String, Json> members(int depth) {
    Map<String, Json> members = new LinkedHashMap<>();
    if (take('}')) return members;
    do {
      expect('"');
      String name = string();
      expect(':');
      Check.that(members.put(name, value(depth + 1)) == null, "the JSON has a name twice");
    } while (take(','));
    expect('}');
    return members;
  }

  private List<Json> items(int depth) {
    List<Json> items = new ArrayList<>();
    if (take(']')) return items;
    do {
      items.add(value(depth + 1));
    } while (take(','));
    expect(']');
    return items;
  }

  private String string() {
    StringBuilder out = new StringBuilder();
    for (char c = next(); c != '"'; c = next()) {
      Check.that(c >= ' ', "a JSON string has a control character");
      out.append(c == '\\' ? escaped() : c);
    }
    return out.toString();
  }

  private char escaped() {
    int kind = "\"\\/bfnrtu".indexOf(next());
    Check.that(kind >= 0, "a JSON string has an unknown escape");
    if (kind < 8) return "\"\\/\b\f\n\r\t".charAt(kind);
    String digits = new String(new char[] {next(), next(), next(), next()});
    Check.that(digits.matches("[0-9a-fA-F]{4}"), "a JSON string has an unknown escape");
    return (char) Integer.parseInt(digits, 16);
  }

  private char next() {
    Check.that(at < text.length(), "the JSON is cut short");
    return text.charAt(at++);
  }

  private void skipSpace() {
    while (at < text.length() && " \t\r\n".indexOf(text.charAt(at)) >= 0) at++;
  }

  private boolean take(char c) {
    skipSpace();
    if (at == text.length() || text.charAt(at) != c) return false;
    at++;
    return true;
  }

  private void expect(char c) {
    Check.that(take(c), "this is not JSON");
  }
}
