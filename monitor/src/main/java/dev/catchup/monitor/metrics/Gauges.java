package dev.catchup.monitor.metrics;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Map;

/**
 * The gauges of one scrape. A series that is not set again is absent, so none keeps an old value.
 */
final class Gauges {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<Metric, Gauge> gauges = new EnumMap<>(Metric.class);

  void setValue(Metric metric, double value, String... labelValues) {
    gauges.computeIfAbsent(metric, this::registerGauge).labelValues(labelValues).set(value);
  }

  PrometheusRegistry getRegistry() {
    return registry;
  }

  private Gauge registerGauge(Metric metric) {
    return Gauge.builder()
        .name(metric.getName())
        .help(metric.getHelp())
        .labelNames(metric.getLabelNames())
        .withoutExemplars()
        .register(registry);
  }
}
