package dev.catchup.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final List<String> NODE_NAMES = List.of("a", "b", "b.example");

  @Test
  void selectsRequestedOrOnlyNode() {
    assertThat(NodeSelector.selectNode("agent", NODE_NAMES, "b")).isEqualTo("b");
    assertThat(NodeSelector.selectNode("agent", List.of("only"), null)).isEqualTo("only");
  }

  @Test
  void prefersFullHostName() {
    assertThat(NodeSelector.selectByHostName("agent", NODE_NAMES, "A.example")).isEqualTo("a");
    assertThat(NodeSelector.selectByHostName("agent", NODE_NAMES, "b.example"))
        .isEqualTo("b.example");
  }

  @Test
  void listsNodesIfNoneMatches() {
    assertThatThrownBy(() -> NodeSelector.selectNode("agent", List.of("only"), "c"))
        .hasMessage("no agent is named 'c'; set --node to one of the agents: only");
    assertThatThrownBy(() -> NodeSelector.selectByHostName("agent", NODE_NAMES, "c"))
        .hasMessageEndingWith("this host, 'c'; set --node to one of the agents: a, b, b.example");
  }
}
