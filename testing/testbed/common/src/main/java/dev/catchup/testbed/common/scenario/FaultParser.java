package dev.catchup.testbed.common.scenario;

import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Parses the entries of a scenario's fault list, and checks their references to the topology. */
final class FaultParser {
  private static final int MAX_REPEAT_TIMES = 1_000_000;

  private final Topology topology;
  private final Duration scenarioDuration;

  FaultParser(Topology topology, Duration scenarioDuration) {
    this.topology = topology;
    this.scenarioDuration = scenarioDuration;
  }

  Fault parseFault(YamlValue entry) {
    FaultKind kind = new YamlMapping(entry).getField("kind").asEnum(FaultKind.class);
    YamlValue value = new YamlValue(entry.fileName(), Names.formatConstant(kind), entry.node());
    YamlMapping fields = value.asMapping(kind.getAllowedFields());
    kind.getRequiredFields().forEach(fields::getField);
    Fault fault =
        new Fault(
            value.getLine(),
            fields.getField("at").asDuration(),
            kind,
            fields.findField("repeat").map(FaultParser::parseRepeat).orElse(Fault.Repeat.ONCE),
            fields
                .findField("view")
                .map(
                    field -> field.parseWith(text -> View.parseName(text.toLowerCase(Locale.ROOT))))
                .orElse(null),
            fields.findField("shard").map(this::parseShards).orElse(ShardSelector.Keyword.ALL),
            fields.findField("count").map(field -> field.asInt(1, Integer.MAX_VALUE)).orElse(null),
            fields
                .findField("pick")
                .map(field -> field.asEnum(KeyPick.class))
                .orElse(KeyPick.RANDOM),
            fields
                .findField("target")
                .map(field -> field.parseWith(this::parseTarget))
                .orElse(null),
            fields.findField("duration").map(YamlValue::asDuration).orElse(null),
            fields.findField("delay").map(YamlValue::asDuration).orElse(null),
            fields.findField("age").map(YamlValue::asDuration).orElse(null),
            fields
                .findField("offset")
                .map(field -> field.parseWith(Durations::parseDuration))
                .orElse(null),
            fields
                .findField("writes_per_second")
                .map(field -> field.asDouble(0, ScenarioParser.MAX_RATE))
                .orElse(null),
            fields.findField("cpu_fraction").map(field -> field.asDouble(0, 1)).orElse(null),
            fields
                .findField("from")
                .map(field -> field.asEnum(PartitionScope.class))
                .orElse(PartitionScope.ALL));
    validateTarget(fault, value);
    validateSchedule(fault, value);
    return fault;
  }

  private static Fault.Repeat parseRepeat(YamlValue value) {
    YamlMapping fields = value.asMapping(List.of("every", "times"));
    return new Fault.Repeat(
        fields.getField("every").asDuration(), fields.getField("times").asInt(1, MAX_REPEAT_TIMES));
  }

  private ShardSelector parseShards(YamlValue value) {
    if (!value.isList() && value.asText().matches("\\p{Alpha}+")) {
      return value.asEnum(ShardSelector.Keyword.class);
    }
    List<YamlValue> items = value.isList() ? value.asList() : List.of(value);
    if (items.isEmpty()) {
      throw value.createError("the list is empty");
    }
    return new ShardSelector.Listed(
        items.stream().map(item -> item.asInt(0, topology.shardCount() - 1)).distinct().toList());
  }

  private Target parseTarget(String text) {
    String[] parts = text.split(":", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException(
          "expected ROLE:INDEX, monitor:leader or monitor:all, found '" + text + "'");
    }
    Role role = Names.parseConstant(Role.class, parts[0]);
    if (role == Role.MONITOR && parts[1].matches("\\p{Alpha}+")) {
      return Names.parseConstant(Target.Monitors.class, parts[1]);
    }
    int nodeCount = topology.getNodeCount(role);
    if (!parts[1].matches("\\d{1,9}") || Integer.parseInt(parts[1]) >= nodeCount) {
      throw new IllegalArgumentException(
          "no node '" + text + "': the indexes of this role are 0 to " + (nodeCount - 1));
    }
    return new Target.Single(new Node(role, Integer.parseInt(parts[1])));
  }

  private static void validateTarget(Fault fault, YamlValue value) {
    Target target = fault.target();
    switch (fault.kind()) {
      case MOVE_SHARD -> requireRole(fault, Role.COPY_HOST, value);
      case REPAIR -> requireRole(fault, Role.SOURCE, value);
      case FLIP_STORED_BIT -> {
        requireRole(fault, Role.SOURCE, value);
        if ((target == null) == (fault.view() == null)) {
          throw value.createError("expected exactly one of the fields 'view' and 'target'");
        }
      }
      default -> {}
    }
  }

  private static void requireRole(Fault fault, Role role, YamlValue value) {
    Target target = fault.target();
    if (target != null && target.getRole() != role) {
      throw value.createError(
          "target must be a "
              + Names.formatConstant(role)
              + " node, found a "
              + Names.formatConstant(target.getRole()));
    }
  }

  private void validateSchedule(Fault fault, YamlValue value) {
    Duration lastTime =
        fault.at().plus(fault.repeat().every().multipliedBy(fault.repeat().times() - 1L));
    Duration endTime = scenarioDuration.plus(Scenario.OBSERVATION_PERIOD);
    if (lastTime.compareTo(endTime) >= 0) {
      throw value.createError(
          "the fault fires at "
              + lastTime.toSeconds()
              + "s, but the run ends at "
              + endTime.toSeconds()
              + "s");
    }
  }
}
