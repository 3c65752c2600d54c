package dev.weir.server.config;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;

/**
 * Keeps a plaintext request, which can have a password, out of all later handlers and their logs.
 * The {@code SslHandler} before this one quotes the request in its {@link NotSslRecordException}.
 */
final class TlsFailureRedactor extends ChannelInboundHandlerAdapter {
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.fireExceptionCaught(
        cause.getCause() instanceof NotSslRecordException
            ? new DecoderException(
                new NotSslRecordException(
                    "not an SSL/TLS record; the remote side does not use TLS"))
            : cause);
  }
}
