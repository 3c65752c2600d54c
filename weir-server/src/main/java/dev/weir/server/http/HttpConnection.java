package dev.weir.server.http;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.server.auth.Caller;
import dev.weir.server.data.RequestException;
import dev.weir.server.loop.StaleInputGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one HTTP/1.1 connection, one request at a time. A request is routed and authenticated from
 * its headers, so a refused body is never buffered.
 *
 * <p>Thread ownership: the HTTP thread. Only {@link Route#handle} runs on the node's event loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none';"
          + " object-src 'none'; require-trusted-types-for 'script'; trusted-types 'none'";
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  private static final HttpReply ABANDONED =
      HttpError.of(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE).toReply();

  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?i)https?://([^/?]*)");
  private static final Pattern AUTHORITY = Pattern.compile("[\\w.~%:\\[\\]-]{1,300}");

  /** Fits a percent-encoded key and writer, and the longest context that RESP accepts. */
  private static final int MAX_REQUEST_LINE_BYTES = Limits.MAX_VALUE_BYTES + 8 * 1024;

  /** The codec's buffer, the URI or header, and the decoded parameters. */
  static final int HEAD_COPY_COUNT = 3;

  /** Fits the change feed's cursor for 2,000 nodes in {@code Last-Event-ID}. */
  private static final int MAX_HEADER_BYTES = 112 * 1024;

  private static final int MAX_CHUNK_BYTES = 64 * 1024;

  /** Only a part that has left resets the idle timeout, so this needs 9 kbit/s. */
  private static final int MAX_BODY_PART_BYTES = 64 * 1024;

  private static final int IDLE_TIMEOUT_SECONDS = 60;

  /** More requests than fit in one slice of {@link InputGate}. */
  private static final int MAX_PIPELINE_DEPTH = 1024;

  /** A refused body is read first, because many clients see no reply until they have sent it. */
  private static final long MAX_DISCARDED_BODY_BYTES = 256 << 20;

  /** While memory is short, a large body must arrive within this time. */
  private static final long BODY_TIMEOUT_MS = 2_000;

  private final HttpResources resources;
  private final EventLoop nodeLoop;
  private final InputGate gate;
  private final PipelineDeadline deadline;

  /** Replaced for each request, before that request is passed to the node's event loop. */
  private BodyBudget.Reservation reservation;

  private @Nullable Future<?> bodyTimer;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private Router.@Nullable Match match;
  private @Nullable Caller caller;
  private @Nullable HttpRequest head;
  private @Nullable HttpError refusal;
  private @Nullable BatchWriteStream batchWrite;
  private long headBytes;
  private long spentTimeoutNanos;
  private long startedNanos;
  private boolean isRead;
  private boolean isWrite;

  /**
   * It is a write that any two holders can store, so its failure often predicts that of other
   * writes.
   */
  private boolean usesSloppyQuorum;

  private boolean isKeepAlive;
  private boolean isRouteRunning;
  private boolean isStreaming;

  private HttpConnection(HttpResources resources, InputGate gate) {
    this.gate = gate;
    this.resources = resources;
    deadline = new PipelineDeadline(resources.requestTimeoutNanos());
    nodeLoop = resources.nodeLoop();
    reservation = resources.readBudget().new Reservation();
  }

  static void addHandlers(Channel channel, HttpResources resources) {
    resources.slots().addChannel(channel);
    var gate = new InputGate(resources.slots());
    channel
        .pipeline()
        .addLast(
            gate,
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setHeadersFactory(BoundedHeaders.FACTORY)
                    .setTrailersFactory(BoundedHeaders.FACTORY)
                    .setMaxChunkSize(MAX_CHUNK_BYTES),
                MAX_PIPELINE_DEPTH),
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            new FlowControlHandler(),
            new HttpConnection(resources, gate));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    gate.recordMessage();
    if (message.decoderResult().isFailure()) {
      String cause = message.decoderResult().cause().getMessage();
      HttpError error = HttpError.createBadRequest("malformed HTTP request: " + cause);
      if (batchWrite != null) {
        isKeepAlive = false;
        batchWrite.abandon(error);
      } else {
        refuseAndClose(context, error);
      }
    } else if (message instanceof HttpRequest request) {
      startRequest(context, request);
    } else if (message instanceof HttpContent content && batchWrite != null) {
      batchWrite.addContent(content.content(), content instanceof LastHttpContent);
    } else if (message instanceof HttpContent content) {
      if (refusal == null) {
        appendContent(content.content());
      }
      if (content instanceof LastHttpContent) {
        finishRequest(context);
      } else if (bodyTimer == null) {
        startBodyTimer(context, this::evictSlowBody);
      }
    }
  }

  private void startBodyTimer(ChannelHandlerContext context, Runnable check) {
    bodyTimer =
        context
            .executor()
            .scheduleWithFixedDelay(check, BODY_TIMEOUT_MS, BODY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private void appendContent(ByteBuf content) {
    try {
      checkBodySize((long) body.size() + content.readableBytes());
      reservation.addBytes(content.readableBytes());
      body.writeBytes(ByteBufUtil.getBytes(content));
    } catch (HttpError e) {
      discardBody(e);
    }
  }

  private void evictSlowBody() {
    if (reservation.isEvictionDue()) {
      discardBody(
          HttpError.of(
              ErrorCode.OVERLOADED,
              "memory is short, and the body took over " + BODY_TIMEOUT_MS + " ms"));
    }
  }

  private void discardBody(HttpError reason) {
    refusal = reason;
    body = new ByteArrayOutputStream();
    reservation.shrinkTo(headBytes);
  }

  private void cancelBodyTimer() {
    if (bodyTimer != null) {
      bodyTimer.cancel(false);
      bodyTimer = null;
    }
  }

  private void startRequest(ChannelHandlerContext context, HttpRequest request) {
    int headLength = countHeadBytes(request);
    isKeepAlive = HttpUtil.isKeepAlive(request);
    long bodyBytes = HttpUtil.getContentLength(request, 0L);
    isRead = request.method().equals(HttpMethod.GET);
    isWrite = request.method().equals(HttpMethod.PUT) || request.method().equals(HttpMethod.DELETE);
    usesSloppyQuorum = false;
    spentTimeoutNanos = deadline.startRequest(gate.getReceivedNanos(), System.nanoTime());
    head = request;
    headBytes = 0;
    refusal = null;
    boolean hasBody = bodyBytes > 0 || HttpUtil.isTransferEncodingChunked(request);
    try {
      convertToOriginForm(request);
      match = resources.router().findRoute(request.method().name(), request.uri());
      boolean isBatch = match.route() instanceof BatchWriteRoute;
      isWrite |= isBatch;
      usesSloppyQuorum =
          isWrite
              && !(match.parameters().containsKey("writer")
                  && match.parameters().containsKey("context"));
      caller =
          resources
              .guard()
              .checkAccess(match.endpoint(), request, context.channel().remoteAddress());
      ConnectionSlots.Admission admission =
          resources.slots().tryClassify(context.channel(), match.access(), isWrite);
      isKeepAlive &= admission == ConnectionSlots.Admission.PERSISTENT;
      if (admission == ConnectionSlots.Admission.REFUSED) {
        throw HttpError.of(
            ErrorCode.OVERLOADED,
            HttpServer.MAX_CONNECTIONS.name()
                + "="
                + resources.slots().getMaxClientCount()
                + " is reached");
      }
      reservation.release();
      reservation = resources.getBudget(match.access(), request.method().name()).new Reservation();
      UnsupportedHeaders.checkRequest(request, /* acceptsGzip= */ isBatch);
      checkBodySize(isBatch ? 0 : bodyBytes);
      long chargedBytes =
          headLength > BodyBudget.GUARANTEED_BYTES ? (long) HEAD_COPY_COUNT * headLength : 0;
      if (match.access() != Access.PUBLIC) {
        reservation.addBytes(chargedBytes);
        headBytes = chargedBytes;
        resources.slots().releaseUndecodedInput(context.channel());
        isKeepAlive =
            isKeepAlive && resources.slots().tryRetainLineBuffer(context.channel(), headLength);
      } else if (hasBody && chargedBytes > 0) {
        throw HttpError.of(ErrorCode.TOOLARGE, "this route takes no body");
      }
      if (match.route() instanceof BatchWriteRoute route) {
        startBatchWrite(context, request, route);
      }
    } catch (HttpError e) {
      refusal = e;
    } catch (RequestException e) {
      refusal = HttpError.of(e.getCode(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      refusal = reportFailure("HTTP decoding", e);
    }
    if (refusal != null && hasBody) {
      // No budget counts them while the refused body arrives.
      head = null;
      match = null;
    }
    if (refusal != null && bodyBytes > MAX_DISCARDED_BODY_BYTES) {
      refuseAndClose(context, refusal);
    } else if (HttpUtil.is100ContinueExpected(request)) {
      if (refusal == null) {
        context.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      } else {
        refuseAndClose(context, refusal);
      }
    }
  }

  private void startBatchWrite(
      ChannelHandlerContext context, HttpRequest request, BatchWriteRoute route) {
    BatchWriteRoute.parsePriority(createCall(context, request, new byte[0]));
    var stream =
        new BatchWriteStream(
            new BatchConnection(context, request, route),
            context.executor(),
            resources.writeBudget(),
            UnsupportedHeaders.isGzip(request));
    batchWrite = stream;
    startBodyTimer(
        context,
        () -> {
          if (stream.pollEviction()) {
            context.close();
          } else {
            abandonIfRevoked(context, request, stream);
          }
        });
  }

  /** Ends a batch whose client sends no further line, or never ends its body. */
  private void abandonIfRevoked(
      ChannelHandlerContext context, HttpRequest request, BatchWriteStream stream) {
    try {
      checkAccessAgain(context, request);
    } catch (HttpError e) {
      isKeepAlive = false;
      stream.abandon(e);
    }
  }

  private static int countHeadBytes(HttpRequest request) {
    int byteCount = request.uri().length();
    for (Map.Entry<String, String> header : request.headers()) {
      byteCount += header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }

  /** The authority of an absolute-form target replaces {@code Host}: RFC 9112, section 3.2.2. */
  private static void convertToOriginForm(HttpRequest request) {
    Matcher target = ABSOLUTE_FORM.matcher(request.uri());
    if (target.lookingAt()) {
      String authority = target.group(1);
      if (!AUTHORITY.matcher(authority).matches()) {
        throw HttpError.createBadRequest("the request target's authority must be HOST[:PORT]");
      }
      String pathAndQuery = request.uri().substring(target.end());
      request.setUri(pathAndQuery.startsWith("/") ? pathAndQuery : "/" + pathAndQuery);
      request.headers().set(HttpHeaderNames.HOST, authority);
    }
  }

  private void finishRequest(ChannelHandlerContext context) {
    cancelBodyTimer();
    context.channel().config().setAutoRead(false);
    startedNanos = System.nanoTime();
    byte[] bytes = body.toByteArray();
    body = new ByteArrayOutputStream();
    if (refusal == null && head != null && caller != null && !caller.principal().isCurrent()) {
      try {
        checkAccessAgain(context, head); // The user has changed while the body arrived.
      } catch (HttpError e) {
        refusal = e;
      }
    }
    if (refusal != null) {
      sendResult(context, head, refusal.toReply());
    } else if (isWrite && !StaleInputGuard.isInputCurrent(context.channel())) {
      isKeepAlive = false;
      sendReply(context, ABANDONED);
    } else if (match != null && head != null && match.route() instanceof Route route) {
      runRoute(context, isRead ? skipIfDisconnected(route) : route, head, bytes);
    }
    head = null;
  }

  private HttpCall createCall(ChannelHandlerContext context, HttpRequest request, byte[] bytes) {
    Router.Match target = Objects.requireNonNull(match);
    return new HttpCall(
        target.parameters(),
        target.repeatedValues(),
        request.headers(),
        bytes,
        String.valueOf(context.channel().remoteAddress()),
        Objects.requireNonNull(caller),
        startedNanos,
        startedNanos - spentTimeoutNanos,
        context.channel()::isOpen,
        gate::isInputOpen);
  }

  private void runRoute(
      ChannelHandlerContext context, Route route, HttpRequest request, byte[] bytes) {
    isRouteRunning = true;
    CompletableFuture.completedFuture(createCall(context, request, bytes))
        .thenComposeAsync(route::handle, nodeLoop)
        .thenApply(this::reserveReply)
        .thenCompose(reply -> serializeBody(context, reply))
        .exceptionallyAsync(this::describeFailure, context.executor())
        .thenAcceptAsync(reply -> sendResult(context, request, reply), context.executor());
  }

  private void sendResult(
      ChannelHandlerContext context, @Nullable HttpRequest request, HttpReply reply) {
    if (request != null && (isStreaming || ChangeRoute.startsStream(request, reply))) {
      sendEvent(context, request, reply);
    } else {
      sendReply(context, reply);
    }
  }

  /** The next event is read when this one has left, so a slow consumer holds one page. */
  private void sendEvent(ChannelHandlerContext context, HttpRequest request, HttpReply reply) {
    isRouteRunning = false;
    HttpReply event =
        reply.status() == HttpResponseStatus.OK.code() ? reply : ChangeRoute.toFailureEvent(reply);
    if (!isStreaming) {
      isStreaming = true;
      isKeepAlive = false;
      writeStreamHead(context, request, event);
    }
    Route nextEvent = event.nextEvent();
    writeBody(
        context,
        event.body().get(),
        0,
        /* endsResponse= */ nextEvent == null,
        () -> {
          if (nextEvent != null && gate.isInputOpen()) {
            readNextEvent(context, request, nextEvent);
          } else {
            context.close();
          }
        });
  }

  private void writeStreamHead(
      ChannelHandlerContext context, HttpRequest request, HttpReply reply) {
    boolean isChunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    isKeepAlive &= isChunked;
    HttpResponse response = createResponse(reply);
    response.headers().set("x-accel-buffering", "no"); // nginx would otherwise delay the parts.
    HttpUtil.setTransferEncodingChunked(response, isChunked);
    context.write(response);
  }

  /** A stream ends when its password is revoked. */
  private void readNextEvent(ChannelHandlerContext context, HttpRequest request, Route nextEvent) {
    startedNanos = System.nanoTime();
    spentTimeoutNanos = 0;
    try {
      checkAccessAgain(context, request);
      runRoute(context, nextEvent, request, new byte[0]);
    } catch (HttpError e) {
      sendEvent(context, request, e.toReply());
    }
  }

  private void checkAccessAgain(ChannelHandlerContext context, HttpRequest request) {
    Router.Endpoint endpoint = Objects.requireNonNull(match).endpoint();
    caller = resources.guard().checkAccess(endpoint, request, context.channel().remoteAddress());
  }

  private static Route skipIfDisconnected(Route route) {
    return call ->
        call.isConnected().getAsBoolean()
            ? route.handle(call)
            : CompletableFuture.completedFuture(ABANDONED);
  }

  /** Only reads have values, so a write that succeeded is never reported as refused. */
  private HttpReply reserveReply(HttpReply reply) {
    if (reply.resultBytes() > 0) {
      reservation.addBytes(reply.resultBytes());
    }
    return reply;
  }

  private CompletableFuture<HttpReply> serializeBody(
      ChannelHandlerContext context, HttpReply reply) {
    return CompletableFuture.supplyAsync(
        () -> context.channel().isOpen() ? reply.serializeBody() : ABANDONED,
        reply.resultBytes() > BodyBudget.GUARANTEED_BYTES
            ? resources.serializer()
            : context.executor());
  }

  private HttpReply describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof HttpError error) {
      return error.toReply();
    }
    if (cause instanceof RequestException refusal) {
      return HttpError.of(refusal.getCode(), refusal.getMessage()).toReply();
    }
    return reportFailure("HTTP route", cause == null ? failure : cause).toReply();
  }

  private HttpError reportFailure(String step, Throwable cause) {
    nodeLoop.execute(() -> nodeLoop.reportRequestFailure(step, cause));
    return new HttpError(500, "ERR", "internal error: " + cause);
  }

  private void checkBodySize(long bodyBytes) {
    int maxBytes = match == null || match.access() == Access.PUBLIC ? 0 : match.maxBodyBytes();
    if (bodyBytes > maxBytes) {
      throw HttpError.of(
          ErrorCode.TOOLARGE,
          "body has at least " + bodyBytes + " bytes; the limit is " + maxBytes);
    }
  }

  private void refuseAndClose(ChannelHandlerContext context, HttpError error) {
    isKeepAlive = false;
    refusal = error;
    finishRequest(context);
  }

  private void sendReply(ChannelHandlerContext context, HttpReply reply) {
    isRouteRunning = false;
    match = null; // An idle connection would retain its parameters.
    // A failed sequence check gives 429. After its check, any two holders can store a write.
    if ((isWrite && reply.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code())
        || (usesSloppyQuorum && reply.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code())) {
      deadline.recordFailure(startedNanos, System.nanoTime());
    } else if (usesSloppyQuorum && reply.status() == HttpResponseStatus.OK.code()) {
      deadline.recordSuccess();
    }
    byte[] bytes = reply.body().get();
    HttpResponse response = createResponse(reply);
    HttpUtil.setContentLength(response, bytes.length);
    context.write(response);
    finishResponse(context, bytes);
  }

  private void finishResponse(ChannelHandlerContext context, byte[] bytes) {
    writeBody(
        context,
        bytes,
        0,
        /* endsResponse= */ true,
        () -> {
          if (isKeepAlive) {
            // A task, so that pipelined requests do not recurse.
            context.executor().execute(() -> resumeInput(context));
          } else {
            context.close();
          }
        });
  }

  private HttpResponse createResponse(HttpReply reply) {
    var response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .set(HttpHeaderNames.CONNECTION, isKeepAlive ? "keep-alive" : "close")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    if (reply.status() == HttpResponseStatus.UNAUTHORIZED.code()) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"weir\"");
    }
    return response;
  }

  /** Each part has its own task, since copying and encrypting it blocks all other connections. */
  private void writeBody(
      ChannelHandlerContext context,
      byte[] bytes,
      int offset,
      boolean endsResponse,
      Runnable onWritten) {
    int endOffset = Math.min(bytes.length, offset + MAX_BODY_PART_BYTES);
    boolean isLast = endOffset == bytes.length;
    ByteBuf part = Unpooled.wrappedBuffer(bytes, offset, endOffset - offset);
    context
        .writeAndFlush(
            isLast && endsResponse
                ? new DefaultLastHttpContent(part)
                : new DefaultHttpContent(part))
        .addListener(
            result -> {
              if (result.isSuccess() && !isLast) {
                // A timer runs after the next read of the sockets, unlike a plain task.
                context
                    .executor()
                    .schedule(
                        () -> writeBody(context, bytes, endOffset, endsResponse, onWritten),
                        0,
                        TimeUnit.NANOSECONDS);
                return;
              }
              // A stream retains its head until the connection closes.
              reservation.shrinkTo(result.isSuccess() && !endsResponse ? headBytes : 0);
              if (result.isSuccess()) {
                onWritten.run();
              } else {
                context.close();
              }
            });
  }

  private void resumeInput(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(true);
    if (context.channel().isOpen()) {
      gate.forwardInput(context.pipeline().context(gate));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelBodyTimer();
    if (batchWrite != null) {
      batchWrite.abandon(HttpError.of(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE));
    }
    // A running route still refers to its bytes. The failed write of its reply releases them.
    if (!isRouteRunning) {
      reservation.release();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !isRouteRunning) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing HTTP connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private final class BatchConnection implements BatchWriteStream.Connection {
    private final ChannelHandlerContext context;
    private final HttpRequest request;
    private final BatchWriteRoute route;
    private boolean hasSentHead;

    BatchConnection(ChannelHandlerContext context, HttpRequest request, BatchWriteRoute route) {
      this.context = context;
      this.request = request;
      this.route = route;
    }

    @Override
    public void setReading(boolean isReading) {
      if (!isReading) {
        context.channel().config().setAutoRead(false);
      } else if (!context.channel().config().isAutoRead()) {
        resumeInput(context);
      }
    }

    /** Each group has its own deadline, and is refused once the password is revoked. */
    @Override
    public CompletableFuture<Void> writeLines(List<BatchWriteRoute.LineWrite> lines) {
      checkAccessAgain(context, request);
      if (!StaleInputGuard.isInputCurrent(context.channel())) {
        throw HttpError.of(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE);
      }
      startedNanos = System.nanoTime();
      spentTimeoutNanos = 0;
      return CompletableFuture.completedFuture(createCall(context, request, new byte[0]))
          .thenComposeAsync(call -> route.writeLines(call, lines), nodeLoop);
    }

    @Override
    public void sendResults(byte[] results, Runnable onSent) {
      sendHeadOnce();
      context
          .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(results)))
          .addListener(result -> onSent.run());
    }

    @Override
    public void finishReply(@Nullable HttpError error) {
      cancelBodyTimer();
      batchWrite = null;
      head = null;
      match = null;
      if (error != null) {
        sendReply(context, error.toReply());
      } else {
        sendHeadOnce();
        finishResponse(context, new byte[0]);
      }
    }

    private void sendHeadOnce() {
      if (!hasSentHead) {
        hasSentHead = true;
        writeStreamHead(
            context, request, HttpReply.ofBytes(200, "application/x-ndjson", new byte[0]));
      }
    }
  }
}
