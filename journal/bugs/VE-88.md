# VE-88: A replica that missed the ended sequence loses a restart

Status: open
