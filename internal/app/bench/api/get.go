package api

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern"
)

// Checker judges an answer, and keeps none of its slices.
type Checker interface {
	Cell(key []byte, family string, qualifier []byte, micros int64, value []byte) error
	EndRow() error
}

// Getter reads rows by their keys.
type Getter interface {
	// Get shows check the rows that exist. The keys are in order.
	Get(ctx context.Context, keys [][]byte, check Checker) error
}

// Get implements Getter.
func (n *Native) Get(ctx context.Context, keys [][]byte, check Checker) error {
	rows, err := n.table.GetMany(ctx, keys)
	for i := 0; i < len(rows) && err == nil; i++ {
		if len(rows[i].Cells) > 0 {
			err = show(rows[i], check)
		}
	}
	return err
}

func show(row tern.Row, check Checker) error {
	for i := range row.Cells {
		c := &row.Cells[i]
		if err := check.Cell(row.Key, c.Family, c.Qualifier, int64(c.Timestamp), c.Value); err != nil {
			return err
		}
	}
	return check.EndRow()
}

// Get implements Getter. Like Google's clients, it gives a single get a limit of one row.
func (b *Bigtable) Get(ctx context.Context, keys [][]byte, check Checker) error {
	return b.read(ctx, &rowMerger{check: check}, func(resume []byte) message {
		var set message
		from, _ := slices.BinarySearchFunc(keys, resume, bytes.Compare)
		if from == len(keys) {
			return nil
		}
		for _, key := range keys[from:] {
			set = withBytes(set, rowsKey, key)
		}
		request := withBytes(withBytes(nil, readTable, b.table), readRows, set)
		if len(keys) == 1 {
			request = request.withVarint(readLimit, 1)
		}
		return request
	})
}
