package dev.catchup.testbed.runner.process;

import dev.catchup.testbed.common.events.Node;
import java.nio.file.Path;
import java.util.List;

/**
 * A JVM to start for {@code node}.
 *
 * @param javaArguments the arguments of the java command, including the main class
 * @param logFile receives standard output and standard error, appended
 */
public record LaunchSpec(Node node, List<String> javaArguments, Path logFile, int niceness) {}
