# CL-21: A Java client with TLS never recovered after nodes exchanged their addresses

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After three nodes restarted with each other's IP addresses, every write failed the host name check until the application restarted.

**Cause.** The client keyed its nodes by `InetSocketAddress`, whose equality ignores the host name. It verified each certificate against the previous name of that address.

**Fix.** The topology and the router use `Endpoint`, which includes the name. A resolved address that is passed to `getLocal` still selects the member with that address.

**Tests.** `TopologyRefresherTest.usesTheNewHostNameOfAnAddress` fails if the key lacks the name. `tls_client_keeps_old_host_names.py` passes.

**Cost.** A seed that is an alias of a member has a connection of its own until the next refresh.
