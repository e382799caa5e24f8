package kestrel.till;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URL;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** The ways to a URL: one for each address of its name. By itself the JDK connects only to the first. */
class Routes {
  /** A connection is only used again with the same factory. */
  private final Map<InetAddress, SSLSocketFactory> factories = new HashMap<>();

  InetAddress[] addresses(String host) throws IOException {
    return InetAddress.getAllByName(host);
  }

  /** The platform's proxy chooses the address itself. */
  final int count(URI uri) throws IOException {
    ProxySelector selector = ProxySelector.getDefault();
    boolean direct = uri.getHost() != null && (selector == null || selector.select(uri).get(0).type() == Proxy.Type.DIRECT);
    return direct ? addresses(uri.getHost()).length : 1;
  }

  /** Whichever the route, the request and the certificate's check go by the URL's name. */
  final HttpURLConnection open(URI uri, int route) throws IOException {
    InetAddress[] all = route == 0 ? null : addresses(uri.getHost());
    if (all == null || route >= all.length) return (HttpURLConnection) uri.toURL().openConnection();
    if (uri.getScheme().equalsIgnoreCase("http")) { // Every server must take a request in the form that a proxy gets.
      InetAddress nameless = InetAddress.getByAddress(all[route].getAddress()); // The JDK would look a name up again.
      Proxy server = new Proxy(Proxy.Type.HTTP, new InetSocketAddress(nameless, uri.getPort() < 0 ? 80 : uri.getPort()));
      URL url = uri.toURL();
      String file = url.getPath().isEmpty() ? "/" + url.getFile() : url.getFile();
      return (HttpURLConnection) URI.create("http://" + url.getAuthority() + file).toURL().openConnection(server);
    }
    HttpsURLConnection connection = (HttpsURLConnection) uri.toURL().openConnection();
    connection.setSSLSocketFactory(factoryFor(all[route], connection.getSSLSocketFactory()));
    return connection;
  }

  private synchronized SSLSocketFactory factoryFor(InetAddress address, SSLSocketFactory usual) {
    if (!factories.containsKey(address)) factories.put(address, new Pinned(address, usual));
    return factories.get(address);
  }

  /** Gives the JDK a plain socket that goes to one address. The JDK then has the usual factory lay TLS over that. */
  private static final class Pinned extends SSLSocketFactory {
    private final InetAddress address;
    private final SSLSocketFactory usual;

    Pinned(InetAddress address, SSLSocketFactory usual) {
      this.address = address;
      this.usual = usual;
    }

    @Override
    public Socket createSocket() {
      return new Socket() {
        @Override
        public void connect(SocketAddress first, int timeout) throws IOException {
          super.connect(new InetSocketAddress(address, ((InetSocketAddress) first).getPort()), timeout);
        }
      };
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
      return usual.createSocket(plain, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      return usual.createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
      return usual.createSocket(host, port, local, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return usual.createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
      return usual.createSocket(host, port, local, localPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
      return usual.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
      return usual.getSupportedCipherSuites();
    }
  }
}
