/** A Kafka Connect sink, and a partitioner for its producers (docs/kafka.md). */
package dev.weir.kafka;
