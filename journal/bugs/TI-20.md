# TI-20: Proxied stock clients miss promises 4 and 5 on 120 machines

Status: open

[The full-size run](../full-size.md#after-shared-packets-starved-nodes-and-compressed-logs) has the figures. The proxy takes 49 µs per write there, and collapses if its machine loses a fifth of its CPU time.
No fix has been tried. The next design gives the proxy and its client one event loop.
