package keeper

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// maxQueuedRepairs is enough to keep the workers busy from one audit to the
	// next, which finds again whatever did not fit.
	maxQueuedRepairs = 4096
	// repairWorkers is few, so that repairs leave the disks to the traffic.
	repairWorkers = 4
	// repairTimeout lets a slow node wait its turn and then read the largest file.
	repairTimeout = 5 * time.Minute
)

// repair makes one node's copy of a file sound.
type repair struct {
	*subject
	target *files.Node
}

type copyID struct {
	name  stored.Name
	store string
}

func (r repair) id() copyID { return copyID{r.name, r.target.Name} }

func (k *Keeper) enqueue(r repair) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.queued[r.id()] {
		select {
		case k.repairs <- r:
			k.queued[r.id()] = true
		default:
		}
	}
}

func (k *Keeper) keepRepairing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-k.repairs:
			if err := k.repair(ctx, r); err == nil {
				k.log.Info("repaired a copy", "file", r.name, "store", r.target.Name)
			} else if ctx.Err() == nil {
				k.log.Warn("could not repair a copy", "file", r.name, "store", r.target.Name, "error", err)
			}
			k.mu.Lock()
			delete(k.queued, r.id())
			k.mu.Unlock()
		}
	}
}

func (k *Keeper) repair(ctx context.Context, r repair) error {
	ctx, cancel := k.whileRunning(ctx, r.target)
	defer cancel()
	request := r.request(r.target)
	request.Sources = files.Sources(r.nodes, r.target)
	end, err := storerpc.Mend.Call(ctx, k.pool, r.target.Addr, request)
	if err == nil && end.Bytes != r.bytes {
		err = fmt.Errorf("no copy within reach is intact at offset %d", end.Bytes)
	}
	return err
}

// whileRunning returns a context for a long call to a node. It ends early if the
// node's lease does, so that a frozen node holds up nothing for long.
func (k *Keeper) whileRunning(ctx context.Context, n *files.Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	go func() {
		defer cancel()
		for view := k.files.View(); ctx.Err() == nil && n.Running() && view.Node(n.Name) == n; view = k.files.View() {
			select {
			case <-view.Stale:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
