"""An unreadable range of one file, which extends storage_sectors."""
import struct

from . import storage_sectors
from .scenario import record_fault

storage_sectors.SOURCE = storage_sectors.SOURCE.replace("birth_ns", "length").replace("+ 4096", "+ sector->length")


class BadRange(storage_sectors.BadSector):
    def set_range(self, path, start_offset, end_offset):
        record_fault()
        start_offset &= -4096
        self.control[8:16] = struct.pack("q", start_offset)
        self.control[24:32] = struct.pack("q", (end_offset - start_offset + 4095) & -4096)
        self.control[0:8] = struct.pack("q", path.stat().st_ino)
