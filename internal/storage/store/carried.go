package store

import (
	"context"
	"encoding/binary"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A quiet segment's bytes come by its writer's stream, by a relay, or by both. Each offset has only one content, so the node takes
// whichever comes first. Carried bytes are journaled and acknowledged like any others, but only the relay is told.

// carry answers storerpc.Carry.
func (s *store) carry(ctx context.Context, r *storerpc.CarryRequest) (*[]int64, error) {
	if r.Run != s.self.Run {
		return nil, errs.New(errs.NotServing, "storage node %q has restarted since it was chosen for these segments", s.Name)
	}
	appenders := make([]*appender, len(r.Extents))
	s.mu.Lock()
	for i := range r.Extents {
		if seg := s.segments[r.Extents[i].Name]; seg != nil {
			appenders[i] = seg.open
		}
	}
	s.mu.Unlock()
	s.takeAll(appenders, r.Extents)
	acknowledged := make([]int64, len(appenders))
	for i, a := range appenders {
		if a != nil {
			acknowledged[i] = a.awaitAcknowledged(ctx, r.Extents[i].End())
		}
	}
	return &acknowledged, nil
}

// takeAll writes the extents that continue their segments, and has them share a commit. It waits for no other writer, nor for room.
func (s *store) takeAll(appenders []*appender, extents []storerpc.Extent) {
	held, taken := make(map[*appender]bool, len(appenders)), make([]int, 0, len(appenders))
	for i, a := range appenders {
		e := &extents[i] // What a relay has damaged would reach all the copies.
		if a == nil || !storefmt.Intact(e.Data, e.Name.Log()) || !held[a] && !a.tryTurn() {
			continue
		}
		held[a] = true
		if e.Offset == a.written.Load() && a.arrive() == nil && a.tryWrite(tableLog, e.Data) == nil {
			taken = append(taken, i)
		}
	}
	s.holdCommits(1)
	for _, i := range taken {
		appenders[i].makeDurable(journal.Record{Offset: extents[i].Offset, Data: extents[i].Data}, false)
	}
	s.holdCommits(-1)
	for a := range held {
		a.turn.Raise()
	}
}

func (s *store) holdCommits(more int) {
	s.commits.mu.Lock()
	defer s.commits.mu.Unlock()
	s.commits.holds += more
	s.dispatch()
}

// admitRelays lets relays find the appender, until the function that it returns is called.
func (a *appender) admitRelays() (stop func()) {
	set := func(open *appender) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.segment.open = open
	}
	if a.turn.Raise(); a.quiet {
		set(a)
	}
	return func() {
		set(nil)
		<-a.turn
	}
}

func (a *appender) tryTurn() bool {
	select {
	case <-a.turn:
		return true
	default:
		return false
	}
}

// awaitAcknowledged returns the segment's acknowledged bytes, once they have reached a goal or are not about to.
func (a *appender) awaitAcknowledged(ctx context.Context, goal int64) int64 {
	for {
		next, hopeless := a.moreAcknowledged.Next(), a.ended.Load() || a.written.Load() < goal || ctx.Err() != nil
		a.mu.Lock()
		bytes := a.segment.acknowledged
		if a.mu.Unlock(); bytes >= goal || hopeless {
			return bytes
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// skipCarried moves the stream past a message, and returns the end of that which no relay has brought. It needs the turn.
func (a *appender) skipCarried(data []byte) ([]byte, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	ahead := a.written.Load() - a.streamed
	if ahead < 0 {
		return nil, errs.New(errs.Invalid, "the writer of %v has skipped bytes that the node lacks", a.name)
	}
	a.streamed += int64(len(data))
	return data[min(ahead, int64(len(data))):], nil
}

// skipTo follows storerpc.SkipTo.
func (a *appender) skipTo(number []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(number) != 8 || int64(binary.LittleEndian.Uint64(number)) < a.streamed {
		return errs.New(errs.Invalid, "the writer of %v has sent a malformed offset", a.name)
	}
	a.streamed = int64(binary.LittleEndian.Uint64(number))
	return nil
}

// retell is for a writer that has sent bytes which a relay had brought, and so has not heard from that.
func (a *appender) retell() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tell()
}
