// Package replication is what the leading master does for the file service: it makes and
// moves volumes, gives up on storage nodes, has copies rebuilt, audits and deletes.
//
// It remembers nothing that matters. A volume's record says where its files should
// be, the storage nodes say where they are and which are damaged, and each round acts
// on the difference. So a new leader finishes a repair without knowing that one was
// under way. All of it goes volume by volume, so that no list of all files is made.
package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

const (
	// DefaultLostAfter outlasts a reboot, which is not worth copying a disk for.
	DefaultLostAfter = 5 * time.Minute

	// maxCalls limits the nodes, or the volumes, that one operation works on at once.
	maxCalls = 32
	// mirrorTimeout is how long to wait for new volumes to show before planning anew.
	mirrorTimeout = 500 * time.Millisecond
	// forgetTimeout outlasts the lease of a node that has only just been stopped.
	forgetTimeout = 8 * time.Second
)

// Manager is safe for concurrent use.
type Manager struct {
	term      *registry.Term
	files     *files.Client
	lostAfter time.Duration
	draining  func(name string) bool
	log       *slog.Logger

	inFailedRepair sync.Map // Its keys are the names of nodes: see findCutOff.

	firstRefusal sync.Map                  // From a registry.Run to a time.Time: see refusesFor.
	unvouched    atomic.Pointer[time.Time] // Nil, or when mayChangeMembers was last called, and failed.

	roundDue notify.Signal
	took     atomic.Int64 // The time in which the latest round found what to do.
	latest   atomic.Pointer[usageReport]
	doomed   atomic.Pointer[map[ids.File]bool] // By the latest Delete, and so not worth repairing.
	tails    atomic.Pointer[[]registry.Tail]   // As of the latest round or sweep.

	bucketSample atomic.Pointer[int] // Nil, or the last result of sampleBucket.

	mu   sync.Mutex         // Guards the fields below.
	owed map[ids.Volume]int // Repairs still to do, for each volume that is being worked on.

	findings        map[ids.Volume]*finding
	needs           map[ids.Volume]*volumeNeeds // Never modified, only replaced.
	damagedInBucket map[ids.File]bool
}

// New returns the replication manager for a master's term. A storage node that is down, out of reach, or whose
// disk is failing, is replaced after lostAfter, and one that is draining at once.
func New(term *registry.Term, fc *files.Client, lostAfter time.Duration, draining func(name string) bool, log *slog.Logger) *Manager {
	rm := &Manager{term: term, files: fc, lostAfter: lostAfter, draining: draining, log: log, roundDue: notify.NewSignal(), owed: map[ids.Volume]int{}}
	rm.findings, rm.damagedInBucket = map[ids.Volume]*finding{}, map[ids.File]bool{}
	rm.needs = map[ids.Volume]*volumeNeeds{}
	rm.latest.Store(new(usageReport))
	rm.tails.Store(new([]registry.Tail))
	rm.doomed.Store(new(map[ids.File]bool))
	return rm
}

// Run looks after volumes and copies until ctx ends.
func (rm *Manager) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { rm.keepHealing(ctx) })
	running.Go(func() { rm.scrubOpen(ctx) })
	running.Go(func() { rm.keepNotingOutlasted(ctx) })
	for ctx.Err() == nil {
		view := rm.files.View()
		var again <-chan time.Time
		if added, opened := rm.addVolumes(ctx, view), rm.openVolumes(ctx, view); added || opened {
			again = time.After(mirrorTimeout)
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
func (rm *Manager) addVolumes(ctx context.Context, view *files.View) bool {
	var members []member
	mayJoin := newcomers(view)
	for _, n := range view.Nodes {
		if n.OutOfReach() == 0 && !n.Condition().Full && !rm.draining(n.Name) && mayJoin(n) {
			members = append(members, member{n.Name, n.Domain})
		}
	}
	existing := make([]registry.Volume, len(view.Volumes))
	for i, v := range view.Volumes {
		existing[i] = v.Record()
	}
	planned := planVolumes(members, existing)
	if len(planned) > 0 && !rm.mayChangeMembers(ctx) {
		return true
	}
	for i := range planned {
		planned[i] = withDisks(view, registry.Volume{}, planned[i])
		planned[i].Unstamped = len(existing) > 0 || i >= kv.MaxOps-1 // The first are there before any log, and so before its stamp.
	}
	for batch := range slices.Chunk(planned, kv.MaxOps-1) {
		if err := rm.term.AddVolumes(ctx, batch); err != nil {
			rm.log.Debug("could not add volumes; will plan again", "error", err)
			break
		}
		rm.log.Info("added volumes", "count", len(batch), "stores", len(members))
	}
	return len(planned) > 0
}

// mayChangeMembers keeps a master that has been replaced from giving the say of the nodes that know better to spare ones.
func (rm *Manager) mayChangeMembers(ctx context.Context) bool {
	if rm.files.CheckAuthority(ctx) != nil {
		rm.unvouched.Store(new(time.Now()))
		return false
	}
	rm.unvouched.Store(nil)
	return true
}

// openVolumes reports whether any were unstamped. A row that names a file outlasts records that have lost the file's volume.
func (rm *Manager) openVolumes(ctx context.Context, view *files.View) bool {
	var unstamped []registry.Volume
	for _, v := range view.Volumes {
		if v.Unstamped {
			unstamped = append(unstamped, v.Record())
		}
	}
	if len(unstamped) == 0 {
		return false
	}
	err := rm.files.Anchor(ctx)
	if err == nil {
		err = rm.term.OpenVolumes(ctx, unstamped)
	}
	if err != nil {
		rm.log.Debug("could not open new volumes; will try again", "error", err)
	}
	return true
}

// Forget declares a storage node lost without waiting for the usual delay.
func (rm *Manager) Forget(ctx context.Context, name string) error {
	defer rm.roundDue.Raise()
	began := time.Now()
	for retry := new(backoff.Backoff); ; {
		err := rm.term.DeclareLost(ctx, name, false)
		n := rm.files.View().Node(name)
		if !errs.Is(err, errs.Precondition) || n == nil {
			return err
		}
		if _, silent := rm.usage(ctx, n); silent == nil || time.Since(began) > forgetTimeout {
			return errs.New(errs.Precondition, "storage node %q is running: stop it first", name)
		}
		if err := retry.Wait(ctx); err != nil {
			return err
		}
	}
}

// gone reports whether a node is to be replaced. One that holds its lease is never declared lost, but may be gone.
func (rm *Manager) gone(n *files.Node) bool { return n.Lost() || n.OutOfReach() > rm.lostAfter }

// rearrange declares nodes lost, and changes the members of volumes.
func (rm *Manager) rearrange(ctx context.Context, s *usageReport) {
	var places []place
	mayJoin := newcomers(s.view)
	for _, n := range s.view.Nodes {
		p := place{member: member{n.Name, n.Domain}, gone: rm.gone(n), running: n.Running()}
		p.draining = rm.draining(n.Name)
		p.gone = p.gone || p.draining && !p.running
		if p.gone && !n.Lost() && !n.Running() && rm.term.DeclareLost(ctx, n.Name, true) == nil {
			rm.log.Warn("a storage node has stayed away, and is declared lost", "store", n.Name, "away", n.Away().Round(time.Second), "drained", p.draining)
		}
		if u := s.usage[n.Name]; u != nil {
			p.size, p.open = u.UsedBytes+u.FreeBytes, n.OutOfReach() == 0 && !n.Condition().Full && !p.draining && mayJoin(n)
		}
		places = append(places, p)
	}
	volumes := make([]load, len(s.view.Volumes))
	for i, v := range s.view.Volumes {
		volumes[i] = load{v.Record(), s.volumes[v.ID].bytes}
	}
	moves := planMoves(places, volumes)
	if len(moves) > 0 && !rm.mayChangeMembers(ctx) {
		return
	}
	for _, m := range moves {
		if v, _ := s.view.Volume(m.from.ID); awaitsDisks(v) {
			continue
		}
		if err := rm.term.ChangeVolume(ctx, m.from, withDisks(s.view, m.from, m.to)); err != nil {
			rm.log.Debug("could not move a volume; will plan again", "error", err)
			return
		}
		why := "to even out the disks"
		left := func(p place) bool {
			return (p.gone || p.draining) && slices.Contains(m.from.Stores[:], p.name) && !slices.Contains(m.to.Stores[:], p.name)
		}
		if i := slices.IndexFunc(places, left); i >= 0 {
			why = places[i].name + " is being replaced"
		}
		rm.log.Info("moving a volume", "event", "repair", "volume", m.to.ID, "from", m.from.Stores, "to", m.to.Stores, "why", why)
		rm.roundDue.Raise()
	}
}

// whileRunning returns a context for a call to a node. It ends early if the node's
// lease does, so that a frozen node holds up nothing for long.
func (rm *Manager) whileRunning(ctx context.Context, n *files.Node, timeout time.Duration) (context.Context, context.CancelFunc) {
	return rm.while(ctx, n.Running, timeout)
}

// while returns a context that ends early once a view shows that something no longer holds.
func (rm *Manager) while(ctx context.Context, holds func() bool, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	go func() {
		defer cancel()
		for view := rm.files.View(); ctx.Err() == nil && holds(); view = rm.files.View() {
			select {
			case <-view.Stale:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
