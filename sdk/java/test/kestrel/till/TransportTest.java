package kestrel.till;

import static kestrel.till.Tests.same;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.KeyStore;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** The name localhost has a second address here, and a server only at that. */
final class TransportTest {
  private static final char[] PASSWORD = "secret".toCharArray();

  private TransportTest() {}

  static void testANamesSecondAddressIsTried() throws Exception {
    reach("http", HttpServer.create());
  }

  static void testANamesSecondAddressIsTriedWithTls() throws Exception {
    SSLContext tls = selfSigned();
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    SSLSocketFactory usual = HttpsURLConnection.getDefaultSSLSocketFactory();
    HttpsURLConnection.setDefaultSSLSocketFactory(tls.getSocketFactory());
    try {
      reach("https", server);
    } finally {
      HttpsURLConnection.setDefaultSSLSocketFactory(usual);
    }
  }

  private static void reach(String scheme, HttpServer server) throws IOException {
    InetAddress[] both = {InetAddress.getByName("127.0.0.1"), InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 2})};
    try (Socket refusing = new Socket()) {
      refusing.bind(new InetSocketAddress(both[0], 0));
      server.bind(new InetSocketAddress(both[1], refusing.getLocalPort()), 0);
      server.createContext("/", exchange -> {
        byte[] answer = Bytes.utf8("{" + exchange.getRequestHeaders().getFirst("Host"));
        exchange.sendResponseHeaders(200, answer.length);
        exchange.getResponseBody().write(answer);
        exchange.close();
      });
      server.start();
      HttpTransport transport = new HttpTransport(null, new Routes() {
        @Override
        InetAddress[] addresses(String host) {
          return both;
        }
      });
      String host = "localhost:" + refusing.getLocalPort();
      for (int call = 0; call < 2; call++) same(Bytes.text(transport.post(scheme + "://" + host, Bytes.NONE, 120_000)), "{" + host);
    } finally {
      server.stop(0);
    }
  }

  private static SSLContext selfSigned() throws Exception {
    File file = new File(System.getProperty("work"), "localhost.p12");
    Process keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool", "-genkeypair", "-keyalg", "EC", "-dname", "CN=localhost",
        "-ext", "SAN=dns:localhost", "-storepass", new String(PASSWORD), "-keystore", file.getPath()).start();
    same(keytool.waitFor(), 0);
    KeyStore store = KeyStore.getInstance(file, PASSWORD);
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, PASSWORD);
    TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return tls;
  }
}
