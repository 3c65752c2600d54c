# VE-86: A returning pair that takes a write makes reads show expired values again

Status: open
