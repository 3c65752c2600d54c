# TI-21: Reads time out beside a starved node while a zone is down

Status: open

[The full-size run](../full-size.md#after-shared-packets-starved-nodes-and-compressed-logs) has the figures. The likely cause is that a starved node puts recovery first even if no other replica can answer.
No fix has been tried, and no local test shows it yet.
