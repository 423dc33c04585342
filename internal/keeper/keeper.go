// Package keeper is what the leading master does for the file service: it makes
// volumes, checks that files have all their copies, has them repaired, and deletes.
package keeper

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// maxCalls limits the nodes that one operation talks to at once.
	maxCalls = 64
	// usageTimeout is how long a frozen node may hold up a status report.
	usageTimeout = time.Second
	// mirrorPatience is how long to wait for new volumes to show before planning anew.
	mirrorPatience = 500 * time.Millisecond
)

// Keeper is safe for concurrent use.
type Keeper struct {
	term    *registry.Term
	files   *files.Client
	pool    *rpc.Pool
	log     *slog.Logger
	repairs chan repair

	mu     sync.Mutex          // Guards the fields below.
	queued map[copyID]bool     // In repairs, or being worked on.
	audits map[*audit]struct{} // In progress.
}

// New returns the keeper for a master's term.
func New(term *registry.Term, fc *files.Client, pool *rpc.Pool, log *slog.Logger) *Keeper {
	return &Keeper{
		term: term, files: fc, pool: pool, log: log,
		repairs: make(chan repair, maxQueuedRepairs),
		queued:  map[copyID]bool{},
		audits:  map[*audit]struct{}{},
	}
}

// Run makes volumes and works off repairs until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range repairWorkers {
		workers.Go(func() { k.keepRepairing(ctx) })
	}
	for ctx.Err() == nil {
		view := k.files.View()
		var again <-chan time.Time
		if k.addVolumes(ctx, view) {
			again = time.After(mirrorPatience)
		}
		select {
		case <-view.Stale:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// addVolumes reports whether any were called for. A plan made from a view that lags
// fails, since its IDs are taken.
func (k *Keeper) addVolumes(ctx context.Context, view *files.View) bool {
	var members []member
	for _, n := range view.Nodes {
		if n.Running() {
			members = append(members, member{n.Name, n.Domain})
		}
	}
	existing := make([]registry.Volume, len(view.Volumes))
	for i, v := range view.Volumes {
		existing[i].ID = v.ID
		for j, n := range v.Nodes {
			existing[i].Stores[j] = n.Name
		}
	}
	planned := planVolumes(members, existing)
	for batch := range slices.Chunk(planned, kv.MaxOps-1) {
		if err := k.term.AddVolumes(ctx, batch); err != nil {
			k.log.Debug("could not add volumes; will plan again", "error", err)
			break
		}
		k.log.Info("added volumes", "count", len(batch), "stores", len(members))
	}
	return len(planned) > 0
}

// StoreStatus describes a storage node. Its figures are zero unless it is up.
type StoreStatus struct {
	Name      string
	Domain    string
	Addr      string
	Up        bool
	UsedBytes int64
	FreeBytes int64
	Files     int
}

// Stores asks every storage node how it is, which takes up to a second if one is
// frozen. The result is in order of name.
func (k *Keeper) Stores() []StoreStatus {
	nodes := k.files.View().Nodes
	statuses := make([]StoreStatus, len(nodes))
	inParallel(nodes, func(i int, n *files.Node) {
		s := &statuses[i]
		*s = StoreStatus{Name: n.Name, Domain: n.Domain, Addr: n.Addr}
		if !n.Running() {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), usageTimeout)
		defer cancel()
		if usage, err := storerpc.Usage.Call(ctx, k.pool, n.Addr, &n.To); err == nil {
			s.Up, s.UsedBytes, s.FreeBytes, s.Files = true, usage.UsedBytes, usage.FreeBytes, usage.Files
		}
	})
	return statuses
}

func inParallel[T any](items []T, f func(int, T)) {
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for i, item := range items {
		calls.Go(func() error {
			f(i, item)
			return nil
		})
	}
	_ = calls.Wait() // None of them fails.
}
