/** File access, I/O threads and their priorities. */
package dev.weir.storage.io;
