/** The users that the metadata log records. */
package dev.weir.core.user;
