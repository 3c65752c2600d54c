/**
 * The storage engine. {@link dev.weir.storage.LogStore} appends each write to a log, and a
 * checkpoint moves it to a sorted run or to the index.
 */
package dev.weir.storage;
