package publish

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/storage/wal"
)

// PublishSealed answers control.PublishSealed.
func (p *Publisher) PublishSealed(ctx context.Context, round *control.SealedRound) (*control.Published, error) {
	if err := check(&round.Round); err != nil {
		return nil, err
	}
	segments, err := p.segmentsAfter(ctx, round.Writer, round.After)
	if err != nil {
		return nil, err
	}
	j := p.newJob(ctx, &round.Round, round.Writer, func(stream.Stamp) {})
	reply := new(control.Published)
	var whole stream.Stamp // The latest batch whose first record is here.
	each := func(_ ids.Position, stored []byte) error {
		record, err := replay.Parse(stored)
		if err != nil || record.Stream == 0 {
			return err
		}
		if reply.Counter = record.Stamp; record.BeginsBatch() {
			whole = record.Batch
		}
		switch {
		case record.Batch <= round.After:
		case record.Batch != whole: // Its start has been trimmed, and so it was published. Its rest must not replace those pieces.
		case record.Batch > round.Through:
			reply.Backlog += int64(len(stored))
		default:
			return j.add(stored)
		}
		return nil
	}
	for i := 0; err == nil && i < len(segments); i++ {
		err = p.cfg.Read(j.ctx, segments[i], each)
	}
	if err := j.finish(err); err != nil {
		return nil, err
	}
	reply.Bytes = j.bytes
	return reply, nil
}

var errFound = errors.New("the segment's first streamed record has been found")

// segmentsAfter returns the segments of a sealed log that may have records of the batches after one, and the last that has any streamed record.
// It goes backwards, and reads each segment only up to its first such record.
func (p *Publisher) segmentsAfter(ctx context.Context, writer ids.Incarnation, after stream.Stamp) (needed []wal.Segment, _ error) {
	segments, err := p.cfg.Segments(ctx, writer)
	if err != nil {
		return nil, err
	}
	for _, segment := range slices.Backward(segments) {
		var first stream.Mark
		err := p.cfg.Read(ctx, segment, func(_ ids.Position, stored []byte) error {
			record, err := replay.Parse(stored)
			if first = record.Mark; first.Stream != 0 {
				return errFound
			}
			return err
		})
		if first.Stream == 0 {
			if err != nil {
				return nil, err
			}
			continue
		}
		if needed = append(needed, segment); first.Batch <= after {
			break
		}
	}
	slices.Reverse(needed)
	return needed, nil
}
