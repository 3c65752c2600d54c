package dev.weir.server.resp;

import dev.weir.server.loop.NettyEventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** What all client connections of a node share. */
record ConnectionResources(
    NettyEventLoop loop,
    InputScheduler scheduler,
    RequestBudget requestBudget,
    ReplyBudget replyBudget,
    CommandDispatcher dispatcher,
    DeadlinePolicy deadlines,
    IntSupplier admissionLimit,
    BooleanSupplier hasReadBacklog) {}
