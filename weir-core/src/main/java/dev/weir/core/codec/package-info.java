/** Binary and JSON encodings for messages and stored records. */
package dev.weir.core.codec;
