// Package tern is the Go client of Tern Tables, a store of sorted rows with
// Bigtable's data model.
//
// [Connect] returns a [Client], which administers tables and gives a [Table] for
// reading and writing each. Calls go straight to the server that owns the row,
// and carry on by themselves when tablets split or move and when servers die.
//
// # Writing
//
// All the mutations of one write to one row are applied together or not at all.
// [Table.Apply] writes one row, [Table.Write] a [Batch] of rows, and a
// [BulkWriter] a stream of them. A write ends in one of three ways:
//
//   - No error: it is on two storage machines, and every later read sees it.
//   - [ErrRefused]: it was not applied, and never will be.
//   - [ErrUnknown]: it was applied once or not at all, as when a server dies
//     before it can answer. The client does not send it again, unless asked to
//     by [BulkOptions.AtLeastOnce].
//
// # Reading
//
// [Table.Get] reads one row, [Table.GetMany] several, and [Table.Scan] any set
// of rows in key order. Each row is read atomically, and none is repeated or
// skipped, but a scan is not a snapshot of the table.
//
// # Waiting
//
// While a tablet has no server, a call waits until its context ends.
// If the context has no deadline, the call gives up after a
// minute without progress.
//
// While a server is pushing back, a [BulkWriter] waits in the same way. Other
// writes wait too, unless the pause is long, and end as refused with a [RetryAfter].
package tern
