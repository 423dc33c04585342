package rowcodec

import (
	"github.com/terntables/tern/internal/model/cell"
)

// The tags of a ReadRowsRequest, and of its RowSet.
const (
	readTableTag, readRowsTag = 1<<3 | 2, 2<<3 | 2
	rowSetKeyTag              = 1<<3 | 2
)

// CutKey takes apart a ReadRowsRequest that begins with its table, and then a set of one key. It returns nil for any other.
// What follows may well name more rows. The results point into the request.
func CutKey(encoded []byte) (table, key, rest []byte) {
	f := fields(encoded)
	table = f.bytes(readTableTag)
	set := fields(f.bytes(readRowsTag))
	if key = set.bytes(rowSetKeyTag); len(table) == 0 || len(key) == 0 || len(key) > cell.MaxRowKeyBytes || len(set) > 0 {
		return nil, nil, nil
	}
	return table, key, f
}
