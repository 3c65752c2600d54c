/** The immutable cluster view, and the placement of partitions on members. */
package dev.weir.core.ring;
