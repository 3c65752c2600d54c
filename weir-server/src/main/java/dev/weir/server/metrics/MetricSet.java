package dev.weir.server.metrics;

import dev.weir.core.request.coordinator.RequestMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** Collects the samples of one scrape. {@code labels} alternate names and values. */
public final class MetricSet {
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  /** The exposition format appends {@code _total} to {@code name}. */
  public MetricSet addCounter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, unused -> CounterSnapshot.builder().name(name).help(help))
        .dataPoint(
            new CounterSnapshot.CounterDataPointSnapshot(
                value.doubleValue(), Labels.of(labels), null, 0));
    return this;
  }

  public MetricSet addGauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, unused -> GaugeSnapshot.builder().name(name).help(help))
        .dataPoint(
            new GaugeSnapshot.GaugeDataPointSnapshot(value.doubleValue(), Labels.of(labels), null));
    return this;
  }

  MetricSet addHistogram(
      String name, String help, RequestMetrics.Durations durations, String... labels) {
    histograms
        .computeIfAbsent(name, unused -> HistogramSnapshot.builder().name(name).help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(
                        RequestMetrics.BUCKET_BOUNDS_SECONDS, durations.bucketCounts()))
                .sum(durations.sumSeconds())
                .labels(Labels.of(labels))
                .build());
    return this;
  }

  /** Returns the samples in the Prometheus text format. */
  public byte[] encodeText() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, toSnapshots());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private MetricSnapshots toSnapshots() {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    histograms.values().forEach(histogram -> all.metricSnapshot(histogram.build()));
    counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    return all.build();
  }
}
