package tablet

import (
	"context"

	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
)

const (
	// freeMergeBytes of a large cell and its copies need no room, so that ordinary merges never wait for each other.
	freeMergeBytes = 32 << 20
	// mergeRoomBytes is what all an Env's merges share beyond that.
	mergeRoomBytes = 256 << 20
	// mostRoomBytes is what a cell takes if it needs that or more. No second such cell fits, but one of a few MiB does.
	mostRoomBytes = mergeRoomBytes * 3 / 4
)

// roomForMerge lets one merge hold one large cell at a time. So merges take turns cell by cell, however long they are.
func (e *Env) roomForMerge(ctx context.Context) sstable.Room {
	turn := make(chan struct{}, 1)
	return func(bytes int64) (func(), error) {
		turn <- struct{}{}
		room := min(bytes-freeMergeBytes, mostRoomBytes)
		if room <= 0 {
			return func() { <-turn }, nil
		}
		if err := e.mergeRoom.Acquire(ctx, room); err != nil {
			<-turn
			return nil, err
		}
		return func() {
			e.mergeRoom.Release(room)
			<-turn
		}, nil
	}
}

// Paced is an Output that is to be written slowly. A merge waits between cells, when it holds no room, and not in Write.
type Paced interface {
	// Pace waits for as long as what has been written since the last call should have taken.
	Pace() error
}

// pacedCursor waits before each span.
type pacedCursor struct {
	block.Cursor
	out Paced
}

func (c pacedCursor) Next() (block.Span, error) {
	if err := c.out.Pace(); err != nil {
		return block.Span{}, err
	}
	return c.Cursor.Next()
}
