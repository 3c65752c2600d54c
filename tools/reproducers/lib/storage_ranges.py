"""An unreadable range of one file, which extends storage_sectors."""
import shutil
import struct

from . import storage_sectors
from .cluster import delete_evidence
from .harness import build_put, record_fault, write_keys

storage_sectors.SOURCE = storage_sectors.SOURCE.replace("birth_ns", "length").replace("+ 4096", "+ sector->length")


class BadRange(storage_sectors.BadSector):
    def set_range(self, path, start_offset, end_offset):
        record_fault()
        start_offset &= -4096
        self.control[8:16] = struct.pack("q", start_offset)
        self.control[24:32] = struct.pack("q", (end_offset - start_offset + 4095) & -4096)
        self.control[0:8] = struct.pack("q", path.stat().st_ino)


def write_marked_range(cluster, keys):
    """Write keys through n0 between two marker values, and return the number of writes by outcome."""
    cluster.execute_pipeline("n0", [build_put("range-start", value_bytes=9000)])
    outcomes = write_keys(cluster.ports["n0"], keys, value_bytes=50)
    cluster.execute_pipeline("n0", [build_put("range-end", value_bytes=9000)])
    return outcomes


def set_marked_range(cluster, node, bad_range):
    """Make the log of node unreadable between the values of range-start and range-end."""
    for path in (cluster.get_data_directory(node) / "store" / "segments").glob("*.log"):
        if b"range-end" in (content := path.read_bytes()):
            bad_range.set_range(path, content.find(b"range-start") + 4096, content.find(b"range-end"))


def destroy_disk(cluster, node):
    delete_evidence(cluster.get_data_directory(node))
    shutil.rmtree(cluster.get_data_directory(node))
