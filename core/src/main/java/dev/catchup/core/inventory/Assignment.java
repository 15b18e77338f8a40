package dev.catchup.core.inventory;

/**
 * An entry of the inventory.
 *
 * @param owner the copy agent whose reports count, or {@link #NO_OWNER}
 * @param epoch increases whenever the view-shard is assigned
 */
public record Assignment(String owner, long epoch) {
  public static final String NO_OWNER = "";
}
