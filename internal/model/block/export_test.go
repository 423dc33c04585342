package block

// HasRows reports whether the rows have been loaded.
func (b *Block) HasRows() bool { return b.missing != missingAll }
