package dev.weir.bench.check;

import dev.weir.bench.history.History;
import dev.weir.bench.store.DataOperations;
import java.util.concurrent.Executor;

/** What a check uses of its worker. {@code executor} runs tasks on the worker's thread. */
public record CheckContext(History history, DataOperations store, Executor executor) {}
