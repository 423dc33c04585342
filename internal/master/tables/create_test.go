package tables

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/master/lead"
)

// B88: two batches of a new table hold all the room for rows, and cannot be committed. The third's wait for that
// room counted as progress, so the call never gave up, and no other large table could be made.
func TestBugATableThatWaitsForItsOwnRoomNeverGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Manager{creating: semaphore.NewWeighted(maxCreatingBytes)}
		ctx, cancel := context.WithCancel(t.Context()) // A deadline would take the place of the master's timeout.
		defer cancel()
		defer time.AfterFunc(3*lead.ProgressTimeout, cancel).Stop()
		create := func(batches int, commit func(context.Context) error) error {
			_, err := lead.Patiently(ctx, false, func(ctx context.Context) (*struct{}, error) {
				var holding atomic.Int32
				return nil, parallel.Try(ctx, batches, make([]int, batches), func(ctx context.Context, _ int) error {
					release, err := m.roomToCreate(ctx, &holding, maxCreatedBytes)
					if err != nil {
						return err
					}
					defer release()
					return commit(ctx)
				})
			})
			return err
		}
		go func() {
			_ = create(3, func(ctx context.Context) error {
				time.Sleep(lead.ProgressTimeout / 2) // The other call then waits for longer than its own timeout.
				lead.Progress(ctx)
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		synctest.Wait()
		if err := create(1, context.Context.Err); err != nil {
			t.Errorf("another table could not be made: %v", err)
		}
		time.Sleep(lead.ProgressTimeout)
	})
}
