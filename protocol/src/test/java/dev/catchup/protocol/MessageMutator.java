package dev.catchup.protocol;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Changes one field of a message, so that the result passes the parser and reaches the codec. */
final class MessageMutator {
  private final Random random;

  MessageMutator(Random random) {
    this.random = random;
  }

  Message mutateMessage(Message message) {
    List<FieldDescriptor> fields =
        message.getAllFields().isEmpty() || random.nextInt(3) == 0
            ? message.getDescriptorForType().getFields()
            : List.copyOf(message.getAllFields().keySet());
    FieldDescriptor field = fields.get(random.nextInt(fields.size()));
    Object value = message.getField(field);
    return message.toBuilder()
        .setField(field, value instanceof List<?> list ? mutateList(list) : mutateValue(value))
        .build();
  }

  private List<Object> mutateList(List<?> original) {
    List<Object> values = new ArrayList<>(original);
    if (!values.isEmpty()) {
      int index = random.nextInt(values.size());
      switch (random.nextInt(4)) {
        case 0 -> values.remove(index);
        case 1 -> values.add(values.get(index));
        default -> values.set(index, mutateValue(values.get(index)));
      }
    }
    return values;
  }

  private Object mutateValue(Object value) {
    return switch (value) {
      case Message message -> mutateMessage(message);
      case Long number -> mutateNumber(number, Long.SIZE);
      case Integer number -> (int) mutateNumber(number, Integer.SIZE);
      case Boolean flag -> !flag;
      case String text -> text.isEmpty() ? "history" : "";
      default -> value;
    };
  }

  private long mutateNumber(long number, int bitCount) {
    return switch (random.nextInt(5)) {
      case 0 -> number ^ (1L << random.nextInt(bitCount));
      case 1 -> number + random.nextInt(-3, 4);
      case 2 -> (1L << (bitCount - random.nextInt(1, 3))) - random.nextInt(2);
      case 3 -> random.nextInt(-2, 70);
      default -> random.nextLong();
    };
  }
}
