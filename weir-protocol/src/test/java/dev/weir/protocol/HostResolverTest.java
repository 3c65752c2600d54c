package dev.weir.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  private final Map<String, InetAddress> records =
      new ConcurrentHashMap<>(Map.of("node", NetUtil.LOCALHOST4));
  private final Set<String> blockedHosts = ConcurrentHashMap.newKeySet();
  private final Queue<String> queries = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
  private final HostResolver resolver = new HostResolver(this::findAddresses);

  private InetAddress[] findAddresses(String host) throws UnknownHostException {
    queries.add(host);
    if (blockedHosts.contains(host)) {
      testEnd.join();
    }
    if (!records.containsKey(host)) {
      throw new UnknownHostException(host);
    }
    return new InetAddress[] {records.get(host)};
  }

  @AfterEach
  void closeResolver() {
    testEnd.complete(null);
    resolver.close();
  }

  @Test
  void keepsTheLastAddressUntilALookupSucceeds() {
    assertThat(resolver.resolveHost("unknown").join()).isEmpty();
    resolver.resolveHost("node").join();
    records.clear();
    assertThat(resolver.resolveHost("node").join()).containsExactly(NetUtil.LOCALHOST4);

    records.put("node", NetUtil.LOCALHOST6);
    while (resolver.resolveHost("node").join().contains(NetUtil.LOCALHOST4)) {
      Thread.onSpinWait();
    }
    assertThat(resolver.resolveHost("node").join()).containsExactly(NetUtil.LOCALHOST6);
  }

  @Test
  void returnsTheLastAddressWhileOneLookupHangs() {
    resolver.resolveHost("node").join();
    blockedHosts.add("node");
    for (int index = 0; index < 10; index++) {
      assertThat(resolver.resolveHost("node").join()).containsExactly(NetUtil.LOCALHOST4);
    }
    assertThat(queries).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void hungLookupsDelayNoOtherHost() {
    for (int index = 0; index < 10; index++) {
      blockedHosts.add("dead-" + index);
      assertThat(resolver.resolveHost("dead-" + index)).isNotDone();
    }
    assertThat(resolver.resolveHost("node").join()).containsExactly(NetUtil.LOCALHOST4);
  }
}
