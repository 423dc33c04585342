package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
)

// Field numbers of ReadRowsRequest, ReadRowsResponse and what is in them.
const (
	readTable, readRows, readLimit = 1, 2, 4
	rowsKey, rowsRange             = 1, 2
	rangeStartClosed, rangeEndOpen = 1, 3

	readChunk                                             = 1
	chunkKey, chunkFamily, chunkQualifier, chunkTimestamp = 1, 2, 3, 4
	chunkValue, chunkValueSize, chunkReset, chunkCommit   = 6, 7, 8, 9
)

// Scan implements load.Store. The protocol does not tell of files.
func (b *Bigtable) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (files int, err error) {
	return 0, b.read(ctx, &rowMerger{check: check, resume: slices.Clone(start)}, func(resume []byte) message {
		bounds := withBytes(withBytes(nil, rangeStartClosed, resume), rangeEndOpen, end)
		return withBytes(withBytes(nil, readTable, b.table), readRows, withBytes(nil, rowsRange, bounds))
	})
}

// read resumes a broken answer after its last whole row, as stock clients do. A nil request says that nothing is left.
func (b *Bigtable) read(ctx context.Context, rows *rowMerger, requestFrom func(resume []byte) message) error {
	var wait backoff.Backoff
	for request := requestFrom(rows.resume); request != nil; request = requestFrom(rows.resume) {
		err := b.call(ctx, readRowsMethod, request, rows.takeResponse)
		if err == nil && len(rows.cells) > 0 {
			return fmt.Errorf("%w: row %s was never committed", fleet.ErrWrong, keys.Quote(rows.key))
		} else if !isRetryable(status.Code(err)) {
			return err
		}
		rows.cells = rows.cells[:0]
		_ = backoff.Sleep(ctx, retryDelay(status.Convert(err))) // The next wait sees if ctx has ended.
		if ended := wait.Wait(ctx); ended != nil {
			return gaveUp(err, ended)
		}
	}
	return nil
}

// rowMerger puts chunks together, and shows a row to check once it is committed.
type rowMerger struct {
	check  Checker
	resume []byte // The first key that may still come.
	key    []byte
	family string  // That of the last cell that check was shown.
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
	for {
		encoded, rest := f.rest.cut(readChunk)
		if f.rest = rest; encoded == nil {
			if !f.next() {
				break
			} else if encoded = f.bytes; f.number != readChunk {
				continue
			}
		}
		r.cells = append(r.cells, chunk{})
		if c := &r.cells[len(r.cells)-1]; !c.parseUsual(encoded) {
			if err := c.parse(encoded); err != nil {
				return err
			}
		}
		if err := r.takeChunk(); err != nil {
			return err
		}
	}
	if len(r.cells) > 0 {
		*response = nil // The open row points into it.
	}
	return f.err
}

// parseUsual is parse for a whole cell whose fields are short and in order. It reports false for any other chunk.
// A scan's wait includes this, and parse would take longer than the cluster does to answer.
func (c *chunk) parseUsual(m message) bool {
	var family, qualifier, beyond message
	c.key, m = m.cut(chunkKey)
	if family, m = m.cut(chunkFamily); family != nil {
		if c.family, beyond = family.cut(wrapperValue); c.family == nil || len(beyond) > 0 {
			return false
		}
	}
	if qualifier, m = m.cut(chunkQualifier); qualifier != nil {
		if c.qualifier, beyond = qualifier.cut(wrapperValue); len(beyond) > 0 {
			return false
		} else if c.qualifier == nil {
			c.qualifier = qualifier
		}
	}
	if len(m) > 0 && m[0] == chunkTimestamp<<3 {
		micros, n := protowire.ConsumeVarint(m[1:])
		if n < 0 {
			return false
		}
		c.micros, m = int64(micros), m[1+n:]
	}
	c.value, m = m.cut(chunkValue)
	c.commit = len(m) == 2 && m[0] == chunkCommit<<3 && m[1] == 1
	return c.commit || len(m) == 0
}

func (c *chunk) parse(m message) (err error) {
	*c = chunk{}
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

// takeChunk acts on the one that has just been put at the end of r.cells.
func (r *rowMerger) takeChunk() error {
	last := len(r.cells) - 2
	c := &r.cells[last+1]
	switch {
	case c.reset:
		r.cells = r.cells[:0]
		return nil
	case last < 0:
		r.key = c.key
	case len(c.key) > 0 && string(c.key) != string(r.key):
		return fmt.Errorf("%w: row %s began before row %s was committed", fleet.ErrWrong, keys.Quote(c.key), keys.Quote(r.key))
	case r.cells[last].more:
		open := &r.cells[last]
		open.value, open.more, r.cells = slices.Concat(open.value, c.value), c.more, r.cells[:last+1]
	default:
		if c.family == nil {
			c.family = r.cells[last].family
		}
		if c.qualifier == nil {
			c.qualifier = r.cells[last].qualifier
		}
	}
	if !c.commit {
		return nil
	}
	for i := range r.cells {
		c := &r.cells[i]
		if string(c.family) != r.family {
			r.family = string(c.family)
		}
		if err := r.check.Cell(r.key, r.family, c.qualifier, c.micros, c.value); err != nil {
			return err
		}
	}
	r.cells, r.resume = r.cells[:0], append(append(r.resume[:0], r.key...), 0)
	return r.check.EndRow()
}
