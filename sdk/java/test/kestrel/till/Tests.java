package kestrel.till;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;

/** Runs each static method of the named classes whose name begins with "test". The working folder is the repository. */
final class Tests {
  static final Json VECTORS = Json.parse(read("docs/vectors.json"));
  static final Json V5 = VECTORS.get("version_5");

  private Tests() {}

  public static void main(String[] classes) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, bug) -> {
      bug.printStackTrace();
      System.exit(1);
    });
    int failed = 0;
    for (String name : classes) {
      Method[] methods = Class.forName("kestrel.till." + name).getDeclaredMethods();
      Arrays.sort(methods, Comparator.comparing(Method::getName));
      for (Method test : methods) {
        if (!test.getName().startsWith("test")) continue;
        long began = System.nanoTime();
        try {
          test.invoke(null);
          System.out.printf("ok   %s.%s in %d ms%n", name, test.getName(), (System.nanoTime() - began) / 1_000_000);
        } catch (InvocationTargetException e) {
          failed++;
          System.out.printf("FAIL %s.%s%n", name, test.getName());
          e.getCause().printStackTrace(System.out);
        }
      }
    }
    System.exit(failed == 0 ? 0 : 1);
  }

  static String read(String path) {
    try {
      return Files.readString(Path.of(path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Network network() {
    return new Network(new Genesis(VECTORS.get("genesis").get("genesis")), Ed25519.PORTABLE);
  }

  static void holds(boolean claim, Object what) {
    if (!claim) throw new AssertionError(what);
  }

  static void same(Object got, Object want) {
    if (got instanceof byte[] bytes) got = Bytes.hex(bytes);
    if (want instanceof Json json) want = json.text();
    holds(Objects.equals(got, want), "got " + got + ", want " + want);
  }

  static void refused(Object what, Runnable action) {
    try {
      action.run();
    } catch (IllegalArgumentException e) {
      return;
    }
    throw new AssertionError("it accepted " + what);
  }
}
