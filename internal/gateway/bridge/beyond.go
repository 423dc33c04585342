package bridge

// Kafka's part in the record of a partial round: each partition has a row with the messages beyond its offset that are written.
// A tenure replaces that row before it writes any message, and adds to it only while it still has its own column there.
// So every bridge since has known of those messages, and none has written an earlier one over them.

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// beyondPrefix precedes the key of an offset's row in that of its record. So no copy of the table carries records.
const beyondPrefix = "written/"

// beyond is a tenure's record. Only the writer uses it.
type beyond struct {
	row, column []byte
	written     writtenSet
}

// writtenSet has the checksums of some messages, by their offsets.
type writtenSet map[int64]uint32

// encode is described in docs/formats/sessions.md.
func (w writtenSet) encode() (stored []byte) {
	var last int64
	for _, offset := range slices.Sorted(maps.Keys(w)) {
		stored = binary.BigEndian.AppendUint32(binary.AppendUvarint(stored, uint64(offset-last)), w[offset])
		last = offset
	}
	return stored
}

// decodeWritten returns none if the record is damaged. Its messages are then written again.
func decodeWritten(stored []byte) writtenSet {
	w := writtenSet{}
	for offset := int64(0); len(stored) > 0; {
		step, n := binary.Uvarint(stored)
		if offset += int64(step); n <= 0 || len(stored) < n+4 || offset < 0 {
			return writtenSet{}
		}
		w[offset], stored = binary.BigEndian.Uint32(stored[n:]), stored[n+4:]
	}
	return w
}

func (w writtenSet) dropBefore(next int64) {
	maps.DeleteFunc(w, func(offset int64, _ uint32) bool { return offset < next })
}

// checksum differs for another message at the same offset, and after a loss or a change of the mapping.
func (b *Bridge) checksum(m *Message) uint32 {
	var digest xxhash.Digest
	digest.ResetWithSeed(b.checksumSeed ^ uint64(m.Time.UnixMilli()))
	_, _ = digest.Write(m.Key) // It never fails.
	_, _ = digest.Write(m.Value)
	return uint32(digest.Sum64())
}

// inherit reads the records of the tenures that begin, and marks the messages whose rows a predecessor has written.
func (b *Bridge) inherit(ctx context.Context, r round) error {
	starts, _ := r.commits()
	var rows [][]byte
	var heirs []Commit
	for _, start := range starts {
		if start.Tenure == nil {
			continue
		}
		row := append([]byte(beyondPrefix), wire.OffsetRow(b.offsetsOwner, start.Key())...)
		if start.Tenure.beyond = (beyond{row, []byte(rand.Text()), writtenSet{}}); !start.IsMoved {
			rows, heirs = append(rows, row), append(heirs, start)
		}
	}
	var found []tern.Row
	if len(rows) > 0 {
		err := b.persist(ctx, func() (err error) {
			found, err = b.Client.Table(b.Table+access.OffsetsSuffix).GetMany(ctx, rows)
			return err
		})
		if err != nil {
			return fmt.Errorf("reading table %s: %w", b.Table+access.OffsetsSuffix, err)
		}
	}
	for i, row := range found {
		if len(row.Cells) == 1 {
			heirs[i].Tenure.beyond.written = decodeWritten(row.Cells[0].Value)
			heirs[i].Tenure.beyond.written.dropBefore(heirs[i].Next)
		}
	}
	for s := range r.slots {
		if m := s.message(); m.Tenure != nil && len(m.Tenure.beyond.written) > 0 {
			if sum, has := m.Tenure.beyond.written[m.Offset]; has && sum == b.checksum(m) {
				s.outcomes[s.index] = inherited
			}
		}
	}
	return nil
}

// addClaim adds the write by which a tenure takes its record over.
func (t *Tenure) addClaim(batch *tern.Batch) {
	if t != nil && t.beyond.row != nil {
		batch.Add(t.beyond.row, tern.DeleteRow(), tern.Put(wire.OffsetFamily, t.beyond.column, 0, t.beyond.written.encode()))
	}
}

// passed is told of each offset that has been stored. The tenure may be nil.
func (t *Tenure) passed(next int64) {
	if t != nil {
		t.beyond.written.dropBefore(next)
	}
}

var errNoRecord = errors.New("the partition's record is not this tenure's")

// recordInPartitions may be called for tenures that have ended.
func (b *Bridge) recordInPartitions(ctx context.Context, written []slot) error {
	byTenure := map[*Tenure]writtenSet{}
	for _, s := range written {
		m := s.message()
		if m.Tenure == nil || m.Tenure.beyond.row == nil {
			return errNoRecord
		} else if byTenure[m.Tenure] == nil {
			byTenure[m.Tenure] = m.Tenure.beyond.written
		}
		byTenure[m.Tenure][m.Offset] = b.checksum(m)
	}
	table := b.Client.Table(b.Table + access.OffsetsSuffix)
	return errors.Join(parallel.Map(rowCalls, slices.Collect(maps.Keys(byTenure)), func(t *Tenure) error {
		put := tern.Put(wire.OffsetFamily, t.beyond.column, 0, t.beyond.written.encode())
		return b.persist(ctx, func() error {
			isOwn, err := table.CheckAndMutate(ctx, t.beyond.row, tern.Column(wire.OffsetFamily, t.beyond.column), []tern.Mutation{put}, nil)
			if err == nil && !isOwn {
				b.Log.Warn("another bridge has taken a partition amid a round, and writes that again")
			}
			return err
		})
	})...)
}
