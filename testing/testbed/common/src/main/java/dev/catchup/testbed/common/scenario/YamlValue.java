package dev.catchup.testbed.common.scenario;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** A YAML node with the field name and the location that its error messages report. */
record YamlValue(String fileName, String fieldName, Node node) {
  int getLine() {
    return node.getStartMark().map(mark -> mark.getLine() + 1).orElse(1);
  }

  ScenarioException createError(String cause) {
    return new ScenarioException(fileName, getLine(), fieldName + ": " + cause);
  }

  boolean isList() {
    return node instanceof SequenceNode;
  }

  List<YamlValue> asList() {
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue().stream()
          .map(item -> new YamlValue(fileName, fieldName, item))
          .toList();
    }
    throw createError("expected a list");
  }

  YamlMapping asMapping(List<String> allowedFields) {
    YamlMapping mapping = new YamlMapping(this);
    mapping.rejectFieldsOtherThan(allowedFields);
    return mapping;
  }

  String asText() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw createError("expected a single value");
  }

  /** Converts the text with {@code parser}, which reports bad input by IllegalArgumentException. */
  <T> T parseWith(Function<String, T> parser) {
    try {
      return parser.apply(asText());
    } catch (NumberFormatException exception) {
      throw createError("'" + asText() + "' is not a valid number");
    } catch (IllegalArgumentException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  <E extends Enum<E>> E asEnum(Class<E> type) {
    return parseWith(text -> Names.parseConstant(type, text));
  }

  long asLong() {
    return parseWith(text -> Long.parseLong(text.replace("_", "")));
  }

  int asInt(int min, int max) {
    long number = asLong();
    requireRange((double) number, min, max);
    return (int) number;
  }

  double asDouble(int min, int max) {
    double number = parseWith(text -> Double.parseDouble(text.replace("_", "")));
    requireRange(number, min, max);
    return number;
  }

  boolean asBoolean() {
    if (!asText().equalsIgnoreCase("true") && !asText().equalsIgnoreCase("false")) {
      throw createError("expected true or false, found '" + asText() + "'");
    }
    return Boolean.parseBoolean(asText());
  }

  Duration asDuration() {
    Duration duration = parseWith(Durations::parseDuration);
    if (duration.isNegative() || duration.toDays() >= 365) {
      throw createError("expected a duration from 0s to under 365d, found " + asText());
    }
    return duration;
  }

  Duration asPositiveDuration() {
    Duration duration = asDuration();
    if (duration.isZero()) {
      throw createError("expected a duration of at least 1ms, found " + asText());
    }
    return duration;
  }

  private void requireRange(double number, int min, int max) {
    if (Double.isNaN(number) || number < min || number > max) {
      throw createError("expected a number from " + min + " to " + max + ", found " + asText());
    }
  }
}
