package bigtable

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

var errSlowServer = errs.New(errs.Busy, "not sent: the server of a row keeps writes waiting, and the gateway has no room for the write to wait")

// write returns nil, or one slot for each entry of b.
func (s *dataServer) write(ctx context.Context, path translate.TablePath, b *rowcodec.Batch) (failures []error) {
	if b.Len() == 0 {
		return nil
	}
	cells, entries := b.Cells()
	table := inInstance(s.client, path.Instance).Table(path.ID)
	// Those of the entries that have failed, or of all if failures is nil.
	owners := func(failures []error) map[owner]bool {
		found := map[owner]bool{}
		first := 0
		for i := range b.Len() {
			if failures == nil || failures[i] != nil {
				found[owner{path.ID, table.ServerOf(cells.Row(first))}] = true
			}
			if entries == nil {
				first++
			} else {
				first += entries[i]
			}
		}
		return found
	}
	defer func() {
		if failures != nil {
			admission.FailedInPart(ctx)
		}
	}()
	if s.slow.any() && admission.Crowds(ctx) && s.slow.among(owners(nil)) {
		return slices.Repeat([]error{errSlowServer}, b.Len())
	}
	writing, cancel, err := admission.WriteContext(ctx, b.Idempotent())
	if err != nil {
		return slices.Repeat([]error{err}, b.Len())
	}
	defer cancel()
	failures = table.WriteWith(writing, cells, entries, client.WriteOptions{Forwarded: true, Patient: true})
	if failures != nil && admission.MadeWay(writing) {
		s.slow.add(owners(failures))
	}
	return failures
}

// owner is a server of a table's rows. It is nil for rows whose server is not known.
type owner struct {
	table  string
	server *locate.Server
}

// slowFor is how long a server counts as slow. Then writes try it again.
const slowFor = 2 * time.Second

// slowServers has those that writes were waiting for when they had to make way. A write takes about a second to find
// that out, so a long queue of such writes would keep everybody behind them waiting for many seconds.
type slowServers struct {
	mu    sync.Mutex
	until map[owner]time.Time
}

func (s *slowServers) add(owners map[owner]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[owner]time.Time{}
	}
	for o := range owners {
		s.until[o] = time.Now().Add(slowFor)
	}
}

// any also forgets those whose time is over.
func (s *slowServers) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.until, func(_ owner, until time.Time) bool { return until.Before(time.Now()) })
	return len(s.until) > 0
}

func (s *slowServers) among(owners map[owner]bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for o := range owners {
		if _, slow := s.until[o]; slow {
			return true
		}
	}
	return false
}
