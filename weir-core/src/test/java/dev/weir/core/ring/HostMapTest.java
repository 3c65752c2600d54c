package dev.weir.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostMapTest {
  /** Each node is {@code address/bootId/hostId}. */
  @ParameterizedTest
  @CsvSource({
    "a// a// b//, a a b",
    "b/1/ a/1/ c/2/, a a c",
    "a/1/ b/1/ c/1/, a b c",
    "c/2/ b/2/ b/1/ a/1/ d/3/, a a a a d",
    "a/1/x b/1/ c/2/, x x c",
    "a/1/x a/1/y b/2/x, x y x",
  })
  void assignsHostIds(String nodeList, String expectedHostIds) {
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (String node : nodeList.split(" ", -1)) {
      String[] fields = node.split("/", -1);
      nodes.add(
          new NodeDescriptor(
              new NodeId("n" + nodes.size()),
              fields[0],
              7400,
              "",
              new HostIdentity(fields[2], fields[1])));
    }

    assertThat(nodes.stream().map(new HostMap(nodes)::getHostId))
        .containsExactly(expectedHostIds.split(" ", -1));
  }
}
