package example;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import kestrel.till.Card;

/** Stands in for a card and its reader. It signs whatever it is asked, so it is no model for a real card: client/simcard is. */
public final class SimulatedCard implements Card {
  private static final byte[] OK = {(byte) 0x90, 0};

  private final PrivateKey key;
  private final byte[] publicKey, account;
  private final ByteArrayOutputStream data = new ByteArrayOutputStream();

  /** The key file is from 'kestrel key new --p256'. */
  public SimulatedCard(Path keyFile, String account) throws IOException, GeneralSecurityException {
    byte[] pkcs8 = Base64.getMimeDecoder().decode(Files.readString(keyFile).replaceAll("-----[A-Z ]+-----", ""));
    key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
    publicKey = Arrays.copyOfRange(pkcs8, pkcs8.length - 65, pkcs8.length);
    this.account = HexFormat.of().parseHex(account.substring(2));
  }

  @Override
  public byte[] transmit(byte[] command) throws IOException {
    if (command[1] == (byte) 0xa4) return join(new byte[] {1}, publicKey, account, OK);
    data.write(command, 5, command[4] & 255);
    if (command[0] == (byte) 0x90) return OK;
    byte[] all = data.toByteArray();
    data.reset();
    try {
      byte[] chain = Arrays.copyOfRange(all, 0, 32), stamp = Arrays.copyOfRange(all, 32, 48);
      byte[] sendKey = Arrays.copyOfRange(all, 48, 80), terms = Arrays.copyOfRange(all, 80, all.length);
      byte[] id = join(Arrays.copyOfRange(terms, 28, 32), Arrays.copyOfRange(hash(3, chain, account, terms), 4, 29), "pay".getBytes(StandardCharsets.UTF_8));
      Signature signer = Signature.getInstance("SHA256withECDSA");
      signer.initSign(key);
      signer.update(hash(42, hash(40, id, sendKey), stamp));
      return join(signer.sign(), OK);
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private static byte[] hash(int tag, byte[]... parts) throws GeneralSecurityException {
    return MessageDigest.getInstance("SHA-256").digest(join(new byte[] {(byte) tag}, join(parts)));
  }

  private static byte[] join(byte[]... parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (byte[] part : parts) out.writeBytes(part);
    return out.toByteArray();
  }
}
