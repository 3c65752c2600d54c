# TI-23: A lasting overload moves work to hints and repair

Status: open

[The run on 30 hosts](../full-size.md#five-times-the-fleet-on-30-hosts) has the figures. No fix has been tried, and no local test shows it yet.
