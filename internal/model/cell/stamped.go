package cell

import "hash/maphash"

var columnSeed = maphash.MakeSeed()

// NeedsStamp reports whether c is a put that asks for the server's time.
func (c *Cell) NeedsStamp() bool { return c.Kind == Put && c.Timestamp == ServerTime }

// ColumnHash is a hash of the cell's row and column. It differs from one process to the next.
func (c *Cell) ColumnHash() uint64 {
	const odd = 0x9e3779b97f4a7c15
	hash := maphash.Bytes(columnSeed, c.Row)
	hash = hash*odd + maphash.Bytes(columnSeed, c.Family)
	return hash*odd + maphash.Bytes(columnSeed, c.Qualifier)
}
