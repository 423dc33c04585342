package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
)

// Field numbers of ReadRowsRequest, ReadRowsResponse and what is in them.
const (
	readTable, readRows            = 1, 2
	rowsRange                      = 2
	rangeStartClosed, rangeEndOpen = 1, 3

	readChunk                                             = 1
	chunkKey, chunkFamily, chunkQualifier, chunkTimestamp = 1, 2, 3, 4
	chunkValue, chunkValueSize, chunkReset, chunkCommit   = 6, 7, 8, 9
)

// Scan implements load.Store. As stock clients do, it resumes a broken scan after its last whole row.
// The protocol does not tell of files.
func (b *Bigtable) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (files int, err error) {
	var wait backoff.Backoff
	rows := rowMerger{check: check, resume: slices.Clone(start)}
	for {
		bounds := withBytes(withBytes(nil, rangeStartClosed, rows.resume), rangeEndOpen, end)
		request := withBytes(withBytes(nil, readTable, b.table), readRows, withBytes(nil, rowsRange, bounds))
		if err = b.call(ctx, readRowsMethod, request, rows.takeResponse); !isRetryable(status.Code(err)) {
			break
		}
		rows.cells = rows.cells[:0]
		_ = backoff.Sleep(ctx, retryDelay(status.Convert(err))) // The next wait sees if ctx has ended.
		if ended := wait.Wait(ctx); ended != nil {
			return 0, gaveUp(err, ended)
		}
	}
	if err != nil {
		return 0, err
	}
	if len(rows.cells) > 0 {
		return 0, fmt.Errorf("%w: row %s was never committed", fleet.ErrWrong, keys.Quote(rows.key))
	}
	return 0, nil
}

// rowMerger puts chunks together, and shows a row to check once it is committed.
type rowMerger struct {
	check  *fleet.Check
	resume []byte // The first key that may still come.
	key    []byte
	cells  []chunk // Of the open row, with what each left out filled in. Empty between rows.
}

// chunk is a CellChunk. Its slices point into the response, and are nil if absent.
type chunk struct {
	key, family, qualifier, value []byte
	micros                        int64
	more, reset, commit           bool // With more, the value goes on in the next chunk.
}

func (r *rowMerger) takeResponse(response *message) error {
	f := fields{rest: *response}
	for f.next() {
		if f.number != readChunk {
			continue
		}
		var c chunk
		if err := c.parse(f.bytes); err != nil {
			return err
		}
		if err := r.takeChunk(&c); err != nil {
			return err
		}
	}
	if len(r.cells) > 0 {
		*response = nil // The open row points into it.
	}
	return f.err
}

func (c *chunk) parse(m message) (err error) {
	f := fields{rest: m}
	for err == nil && f.next() {
		switch f.number {
		case chunkKey:
			c.key = f.bytes
		case chunkFamily:
			c.family, err = f.bytes.unwrap()
		case chunkQualifier:
			c.qualifier, err = f.bytes.unwrap()
		case chunkTimestamp:
			c.micros = int64(f.varint)
		case chunkValue:
			c.value = f.bytes
		case chunkValueSize:
			c.more = f.varint > 0
		case chunkReset:
			c.reset = f.varint != 0
		case chunkCommit:
			c.commit = f.varint != 0
		}
	}
	return cmp.Or(err, f.err)
}

func (r *rowMerger) takeChunk(c *chunk) error {
	switch last := len(r.cells) - 1; {
	case c.reset:
		r.cells = r.cells[:0]
		return nil
	case last < 0:
		r.key, r.cells = c.key, append(r.cells, *c)
	case len(c.key) > 0 && string(c.key) != string(r.key):
		return fmt.Errorf("%w: row %s began before row %s was committed", fleet.ErrWrong, keys.Quote(c.key), keys.Quote(r.key))
	case r.cells[last].more:
		open := &r.cells[last]
		open.value, open.more = slices.Concat(open.value, c.value), c.more
	default:
		if c.family == nil {
			c.family = r.cells[last].family
		}
		if c.qualifier == nil {
			c.qualifier = r.cells[last].qualifier
		}
		r.cells = append(r.cells, *c)
	}
	if !c.commit {
		return nil
	}
	for i := range r.cells {
		c := &r.cells[i]
		if err := r.check.Cell(r.key, string(c.family), c.qualifier, c.micros, c.value); err != nil {
			return err
		}
	}
	r.cells, r.resume = r.cells[:0], append(append(r.resume[:0], r.key...), 0)
	return r.check.EndRow()
}
