package tablet

import (
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/charge"
)

const (
	// freeMergeBytes of large cells and their copies need no room, so that ordinary merges never wait for each other.
	freeMergeBytes = 32 << 20
	// mergeRoomBytes is what all an Env's merges share beyond that.
	mergeRoomBytes = 256 << 20
	// mostRoomBytes is what a merge takes if it needs that or more. No second such merge fits, but one of cells of a few MiB does.
	mostRoomBytes = mergeRoomBytes * 3 / 4
)

// ErrNoMergeRoom ends a merge that may not wait.
var ErrNoMergeRoom = errors.New("another merge has the memory for very large cells")

type noWaitKey struct{}

// WithoutWaitingForRoom returns a context for a merge whose worker other tablets need. Room can stay taken for minutes.
func WithoutWaitingForRoom(ctx context.Context) context.Context {
	return context.WithValue(ctx, noWaitKey{}, true)
}

// mergeAccount returns the account of one merge, which keeps its room until release is called.
func (e *Env) mergeAccount(ctx context.Context) (_ *charge.Account, release func()) {
	var needed, held int64
	release = func() {
		e.mergeRoom.Release(held)
		held = 0
	}
	return &charge.Account{Reserve: func(bytes int64) error {
		needed += bytes
		room := min(needed-freeMergeBytes, mostRoomBytes)
		if room <= held {
			return nil
		}
		if !e.mergeRoom.TryAcquire(room - held) {
			if ctx.Value(noWaitKey{}) != nil {
				return ErrNoMergeRoom
			}
			release() // Two that waited with room in hand could wait for each other.
			if err := e.mergeRoom.Acquire(ctx, room); err != nil {
				return err
			}
		}
		held = room
		return nil
	}}, release
}
