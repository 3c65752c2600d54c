# TI-22: Tripling a cluster on saturated cores fails a few writes

Status: open

On 4 cores, three runs failed 1, 1 and 0 of 16,000 to 24,000 writes. Cold JVMs saturate the cores, and fewer concurrent transfers did not help.
It has not been tried with 2 cores for each node and the warm-up.
