package dev.catchup.simulation.node;

import org.jspecify.annotations.Nullable;

/** The checkpoint file of an agent, and a backup of it. */
public final class Disk<T> {
  private @Nullable T content;
  private @Nullable T backup;
  private boolean isReplaced;

  public void backUp() {
    backup = content;
  }

  /** Replaces the disk of a stopped agent with an empty one, or with the last backup. */
  public void replace(boolean isEmpty) {
    content = isEmpty ? null : backup;
    isReplaced = true;
  }

  /** Returns whether the disk has been replaced since the last call. */
  boolean drainReplacement() {
    boolean wasReplaced = isReplaced;
    isReplaced = false;
    return wasReplaced;
  }

  @Nullable T getContent() {
    return content;
  }

  void setContent(T newContent) {
    content = newContent;
  }
}
