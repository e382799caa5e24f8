package kestrel.till;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;

/** A {@link TapStore} with a file for each tap, as the Go library's. Loading makes the folder, and ignores other files. */
public final class TapFolder implements TapStore {
  private static final String SUFFIX = ".tap", ASIDE = ".old";

  private final File folder;

  public TapFolder(File folder) {
    this.folder = folder;
  }

  @Override
  public void save(String id, byte[] tap) throws IOException {
    File file = new File(folder, id + SUFFIX), draft = File.createTempFile("tap", ".new", folder);
    try {
      appendAndSync(draft, tap);
      if (!draft.renameTo(file) && !replace(file, draft)) throw new IOException("cannot make " + file);
    } finally {
      draft.delete();
    }
    // Older Android cannot sync a folder. On its file systems, ext4 and f2fs, syncing a file commits its new name too.
    appendAndSync(file, Bytes.NONE);
  }

  /** Is for systems such as Windows, where a rename replaces nothing. Loading puts back a file that a crash has left aside. */
  static boolean replace(File file, File draft) {
    File aside = new File(file + ASIDE);
    if (file.exists()) aside.delete();
    if (!file.renameTo(aside)) return false;
    if (draft.renameTo(file)) {
      aside.delete();
      return true;
    }
    aside.renameTo(file);
    return false;
  }

  private static void appendAndSync(File file, byte[] bytes) throws IOException {
    try (FileOutputStream out = new FileOutputStream(file, true)) {
      out.write(bytes);
      out.getFD().sync();
    }
  }

  @Override
  public void delete(String id) throws IOException {
    for (File file : new File[] {new File(folder, id + SUFFIX + ASIDE), new File(folder, id + SUFFIX)}) {
      if (!file.delete() && file.exists()) throw new IOException("cannot delete " + file);
    }
  }

  @Override
  public Map<String, byte[]> load() throws IOException {
    folder.mkdirs();
    String[] names = folder.list();
    if (names == null) throw new IOException("cannot make or read the folder " + folder);
    Map<String, byte[]> taps = new TreeMap<>();
    for (String name : names) {
      if (!name.matches("0x[0-9a-f]{64}\\" + SUFFIX + "(\\" + ASIDE + ")?")) continue;
      String id = name.substring(0, name.indexOf('.'));
      File file = new File(folder, id + SUFFIX);
      if (!file.exists()) new File(folder, name).renameTo(file);
      try (InputStream in = new FileInputStream(file)) {
        taps.put(id, Bytes.readAll(in));
      } catch (IOException e) {
        taps.put(id, Bytes.NONE);
      }
    }
    return taps;
  }
}
