package kestrel.till;

import static kestrel.till.Tests.holds;

import example.SimulatedCard;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Five real validators, from the program that the property "kestrel" names, in a new folder under the property "work". */
final class Devnet {
  static final String KESTREL = System.getProperty("kestrel");

  final Path folder = Files.createTempDirectory(Path.of(System.getProperty("work")), "devnet");
  final List<String> urls = new ArrayList<>();
  final String chain, account, shop;
  private final Process process;

  Devnet() throws Exception {
    process = new ProcessBuilder(KESTREL, "devnet", "--json", "--readers", "0", "--accounts", "100", "--no-index", "--dir", folder + "/net")
        .redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
    Json ready = Json.parse(process.inputReader().readLine());
    for (Json url : ready.get("validators").list()) urls.add(url.text());
    chain = ready.get("chain_id").text();
    account = Json.parse(kestrel("key", "show", "net/keys/account-0.key", "--json")).get("address").text();
    shop = newKey("shop.key").get("address").text();
    newKey("card.key", "--p256");
    kestrel("key", "authorize", "card.key", "--key", "net/keys/account-0.key", "--may", "pay", "--max-payment", "50");
  }

  Json newKey(String... arguments) throws Exception {
    List<String> all = new ArrayList<>(List.of("key", "new", "--json"));
    all.addAll(Arrays.asList(arguments));
    return Json.parse(kestrel(all.toArray(String[]::new)));
  }

  Card card() throws Exception {
    return new SimulatedCard(folder.resolve("card.key"), account);
  }

  TapFolder store(String name) {
    return new TapFolder(new File(folder.toFile(), name));
  }

  String kestrel(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(KESTREL));
    command.addAll(Arrays.asList(arguments));
    return run(command);
  }

  String run(List<String> command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile()).redirectError(folder.resolve("errors").toFile());
    builder.environment().put("KESTREL_NODE", String.join(",", urls));
    builder.environment().put("KESTREL_CHAIN_ID", chain);
    Process child = builder.start();
    child.getOutputStream().close();
    String output = Bytes.text(child.getInputStream().readAllBytes());
    holds(child.waitFor() == 0, command + " failed: " + output + Files.readString(folder.resolve("errors")));
    return output;
  }

  long pid(int validator) {
    return process.children().filter(child -> child.info().commandLine().orElse("").contains("/data/v" + validator + " ")).findFirst().orElseThrow().pid();
  }

  static void signal(String name, long pid) throws Exception {
    holds(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor() == 0, "cannot signal " + pid);
  }

  /** The limit only ends a run that would hang. */
  static TapEvent next(BlockingQueue<TapEvent> events) throws InterruptedException {
    TapEvent event = events.poll(3, TimeUnit.MINUTES);
    holds(event != null, "no event came");
    return event;
  }

  private void stop() {
    List<ProcessHandle> nodes = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    nodes.forEach(ProcessHandle::destroyForcibly);
  }
}
