package dev.weir.core.request.coordinator;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.concurrent.CompletableFuture;

/**
 * Issues the single-use tokens of other nodes' {@link DotAllocator}s. It touches no disk.
 *
 * <p>Invariant: at most one request redeems a token. A token that this process has forgotten, or
 * never issued, only makes its holder start with new actors.
 *
 * <p>Thread ownership: the event loop.
 */
final class DotTokenService {
  /**
   * Exchanges {@code token} for a new one.
   *
   * @param batchDigest identifies the writes whose dots depend on the response
   */
  record Request(long token, long batchDigest) {}

  /**
   * The answer to a {@link Request}.
   *
   * @param batchDigest that of the request. A snapshot restores the call ids and TCP sequence
   *     numbers too, so a retransmitted response can match another request.
   * @param canStore see {@link LocalDiskCheck}. A node with a failed disk still redeems tokens.
   */
  record Response(boolean isRedeemed, long nextToken, long batchDigest, boolean canStore) {}

  static final RpcMethod<Request, Response> EXCHANGE =
      new RpcMethod<>(
          16,
          "dot token exchange",
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.CLIENT_REQUEST,
          Codec.of(
              (request, output) ->
                  output.writeLong(request.token()).writeLong(request.batchDigest()),
              input -> new Request(input.readLong(), input.readLong())),
          Codec.of(
              (response, output) ->
                  output
                      .writeBoolean(response.isRedeemed())
                      .writeLong(response.nextToken())
                      .writeLong(response.batchDigest())
                      .writeBoolean(response.canStore()),
              input ->
                  new Response(
                      input.readBoolean(),
                      input.readLong(),
                      input.readLong(),
                      input.readBoolean())));

  /** A member holds a few tokens at most. The others were never used, or their holder stopped. */
  private static final int MAX_TOKEN_COUNT = 8_192;

  private final NodeContext context;
  private final LocalDiskCheck disk;

  /** Oldest first. */
  private final LongLinkedOpenHashSet tokens = new LongLinkedOpenHashSet();

  DotTokenService(NodeContext context) {
    this.context = context;
    disk = new LocalDiskCheck(context);
  }

  void start() {
    context
        .rpc()
        .register(
            EXCHANGE,
            (sender, request) -> CompletableFuture.completedFuture(exchangeToken(request)));
  }

  private Response exchangeToken(Request request) {
    boolean isRedeemed = tokens.remove(request.token());
    long nextToken = context.loop().getRandom().nextLong();
    tokens.add(nextToken);
    if (tokens.size() > MAX_TOKEN_COUNT) {
      tokens.removeFirstLong();
    }
    return new Response(isRedeemed, nextToken, request.batchDigest(), disk.canStore());
  }
}
