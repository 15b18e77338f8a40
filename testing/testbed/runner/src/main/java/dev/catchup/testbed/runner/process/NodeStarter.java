package dev.catchup.testbed.runner.process;

import dev.catchup.testbed.common.events.Node;
import java.io.IOException;

/** Starts the program of a node, on this machine or on another. */
public interface NodeStarter {
  NodeProcess startProgram(Node node) throws IOException, InterruptedException;
}
