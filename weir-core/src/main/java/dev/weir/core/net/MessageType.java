package dev.weir.core.net;

import dev.weir.core.codec.Codec;

/** A one-way message. {@code id} is from 1 to 127, and unique among messages and RPC methods. */
public record MessageType<M>(
    int id, TrafficClass trafficClass, MessageSafety safety, Codec<M> codec) {}
