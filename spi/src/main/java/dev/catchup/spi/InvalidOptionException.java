package dev.catchup.spi;

/** Rejects one connector option. The caller adds the file and the line of that option. */
public final class InvalidOptionException extends IllegalArgumentException {
  private final String optionName;

  public InvalidOptionException(String optionName, String message) {
    super(message);
    this.optionName = optionName;
  }

  public String getOptionName() {
    return optionName;
  }
}
