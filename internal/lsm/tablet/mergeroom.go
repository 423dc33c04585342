package tablet

import (
	"context"

	"github.com/terntables/tern/internal/base/charge"
)

const (
	// freeMergeBytes of large cells and their copies need no room, so that ordinary merges never wait for each other.
	freeMergeBytes = 32 << 20
	// mergeRoomBytes is what all an Env's merges share beyond that. One that needs more runs alone.
	mergeRoomBytes = 256 << 20
)

// mergeAccount returns the account of one merge, which keeps its room until release is called.
func (e *Env) mergeAccount(ctx context.Context) (_ *charge.Account, release func()) {
	var needed, held int64
	release = func() {
		e.mergeRoom.Release(held)
		held = 0
	}
	return &charge.Account{Reserve: func(bytes int64) error {
		needed += bytes
		room := min(needed-freeMergeBytes, mergeRoomBytes)
		if room <= held {
			return nil
		}
		if !e.mergeRoom.TryAcquire(room - held) {
			release() // Two that waited with room in hand could wait for each other.
			if err := e.mergeRoom.Acquire(ctx, room); err != nil {
				return err
			}
		}
		held = room
		return nil
	}}, release
}
