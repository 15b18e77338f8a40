package dev.catchup.testbed.common.scenario;

/** One node of the testbed; indexes count from 0 within a role. */
public record NodeId(Role role, int index) implements Target {
  /** Returns the name of the node in configuration files and directories, such as copy-host-1. */
  public String getName() {
    return role.getName().replace('_', '-') + "-" + index;
  }

  /** Returns the spelling of scenario files, such as {@code copy_host:1}. */
  @Override
  public String toString() {
    return role.getName() + ":" + index;
  }
}
