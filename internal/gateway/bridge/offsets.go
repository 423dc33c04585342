package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Commit is an offset that is to be stored, unless its tenure has ended.
type Commit struct {
	schema.Offset
	Tenure *Tenure
	// IsMoved says of a start that it is not where the last tenure ended. What that wrote beyond its offset is then written again.
	IsMoved bool
}

// PrepareOffsets makes the table of offsets if need be. It returns the name under which the bridge's table owns its offsets.
func (b *Bridge) PrepareOffsets(ctx context.Context) (owner string, _ error) {
	definition := wire.OffsetsTable(b.Table, b.maxBytes)
	table := tern.Schema{Name: definition.Name, MaxBytes: definition.MaxBytes}
	for _, f := range definition.Families {
		table.Families = append(table.Families, tern.Family{Name: f.Family, Rule: f.Rule})
	}
	if _, err := b.prepareTable(ctx, table); err != nil {
		return "", fmt.Errorf("preparing table %s: %w", table.Name, err)
	}
	cluster, err := b.Client.ClusterID(ctx)
	if err != nil {
		return "", err
	}
	offsets, err := b.readOffsets(ctx)
	b.offsetsOwner, b.loss = wire.OffsetsOwner(cluster, b.tableID), offsets.Loss
	b.checksumSeed = xxhash.Sum64(fmt.Appendf(nil, "%d %s", b.loss, b.Layout()))
	return b.offsetsOwner, err
}

// fenceColumn never has a cell. Its deletion is a write to an offset's row that leaves the offset alone.
var fenceColumn = []byte("fence")

// TakeOffsets returns the table's offsets, once no predecessor can change those of the partitions that the bridge has been given.
// It waits while the cluster is down.
func (b *Bridge) TakeOffsets(ctx context.Context, given []schema.OffsetKey) (schema.Offsets, error) {
	var batch tern.Batch
	for _, key := range given {
		batch.Add(wire.OffsetRow(b.offsetsOwner, key), tern.DeleteColumn(wire.OffsetFamily, fenceColumn))
	}
	if err := b.writeAll(ctx, b.Table+access.OffsetsSuffix, &batch); err != nil {
		return schema.Offsets{}, err
	}
	offsets, err := b.readOffsets(ctx)
	if err != nil {
		return offsets, err
	}
	return offsets, b.checkLoss(offsets)
}

// checkLoss fails if a loss has been accepted since the bridge started, which --trust-offsets cannot have meant.
func (b *Bridge) checkLoss(offsets schema.Offsets) error {
	if offsets.Loss == b.loss {
		return nil
	}
	return fmt.Errorf("a loss has been accepted, so table %s may lack messages that the bridge has passed\n"+
		"To write them again, move the group back with 'kafka-consumer-groups.sh --reset-offsets'. To do without them, start once with --trust-offsets", b.Table)
}

// followOffsets fails once the offsets no longer stand for the table's rows, and otherwise ends with ctx.
// A bridge of a dropped table thus leaves its group to that of a restored one, even if no message comes.
func (b *Bridge) followOffsets(ctx context.Context) error {
	for b.offsetsOwner != "" && backoff.Sleep(ctx, signEvery) == nil {
		offsets, readErr := b.Client.KafkaOffsets(ctx, b.Table)
		if id, err := b.Client.TableID(ctx, b.Table); errors.Is(err, tern.ErrNotFound) || err == nil && ids.Table(id) != b.tableID {
			return fmt.Errorf("table %s has been dropped. The messages wait with the broker", b.Table)
		}
		if err := b.checkLoss(offsets); readErr == nil && err != nil {
			return err
		}
	}
	return nil
}

func (b *Bridge) readOffsets(ctx context.Context) (offsets schema.Offsets, err error) {
	err = backoff.While(ctx, func(err error) bool { return errors.Is(err, tern.ErrUnavailable) }, func() (err error) {
		offsets, err = b.Client.KafkaOffsets(ctx, b.Table)
		return err
	})
	if err != nil {
		return offsets, fmt.Errorf("reading the offsets of table %s: %w", b.Table, err)
	}
	return offsets, nil
}

// commit stores some offsets. It must be called behind the fence, so that it moves none of a successor's.
func (b *Bridge) commit(ctx context.Context, commits []Commit, areStarts bool) error {
	var batch tern.Batch
	for _, c := range commits {
		if c.Tenure.HasEnded() {
			continue
		}
		value, err := json.Marshal(c.Offset)
		if err != nil {
			return err
		}
		batch.Add(wire.OffsetRow(b.offsetsOwner, c.Key()), tern.Put(wire.OffsetFamily, nil, 0, value))
		if areStarts {
			c.Tenure.addClaim(&batch)
		}
	}
	return b.writeAll(ctx, b.Table+access.OffsetsSuffix, &batch)
}

// commits returns the offsets that are to be stored before a round's rows, and the last of each tenure, which follow them.
func (r round) commits() (starts, ends []Commit) {
	indexOf := map[*Tenure]int{}
	for _, f := range r {
		starts = append(starts, f.Starts...)
		for _, end := range f.Ends {
			if i, found := indexOf[end.Tenure]; found {
				ends[i] = end
			} else {
				indexOf[end.Tenure], ends = len(ends), append(ends, end)
			}
		}
	}
	return starts, ends
}
