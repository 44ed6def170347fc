// Package migration reads the data that earlier releases stored: a registry's state of format versions 1 to 4, the commands of
// earlier rules versions, compressed bodies, an EVM source's block database and a watcher's cursor.
//
// The owner of the data calls it only on finding an earlier format, and writes the result with its ordinary code. So this package
// imports no owner. Index segments of format 2 are the exception: the merger of package encode reads them as one of its input formats.
package migration
