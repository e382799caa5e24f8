package kestrel.till;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A {@link Transport} on HttpURLConnection, which keeps its connections open, obeys the platform's proxy, and tries all of a name's addresses. */
public final class HttpTransport implements Transport {
  private final String token;
  private final Routes routes;
  /** For each URL whose first address has failed, the place of the one to try first. */
  private final Map<String, Integer> preferred = new ConcurrentHashMap<>();

  /** The token is for nodes that keep strangers out, or null. */
  public HttpTransport(String token) {
    this(token, new Routes());
  }

  HttpTransport(String token, Routes routes) {
    this.token = token == null ? null : token.trim();
    this.routes = routes;
  }

  @Override
  public byte[] post(String url, byte[] body, int timeoutMillis) throws IOException {
    URI uri = URI.create(url);
    long began = System.nanoTime();
    Integer first = preferred.get(url);
    for (int route = first == null ? 0 : first, tries = 1; ; tries++) {
      try {
        return post(routes.open(uri, route), body, timeoutMillis);
      } catch (IOException e) {
        int count = routes.count(uri);
        preferred.put(url, route = (route + 1) % count);
        if (tries >= count || (System.nanoTime() - began) / 1_000_000 >= timeoutMillis) throw e;
      }
    }
  }

  private byte[] post(HttpURLConnection connection, byte[] body, int timeoutMillis) throws IOException {
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    if (token != null) connection.setRequestProperty("Authorization", "Bearer " + token);
    try (OutputStream out = connection.getOutputStream()) {
      out.write(body);
    }
    int status = connection.getResponseCode();
    try (InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] response = in == null ? Bytes.NONE : Bytes.readAll(in);
      if (response.length == 0 || response[0] != '{') throw new IOException("it answered with HTTP " + status + ", and no JSON");
      return response;
    }
  }
}
