package bridge

// A standby must wait only for a bridge at its own broker. An address does not name one, since each site may have its own localhost.
// So the standby leaves a mark at its broker, which is an empty session with a random name, and posts that name in the cluster.
// Each holder of its session and address looks for the mark at its own broker, and signs for the standby unless it is absent.
// A mistake can only cause a needless takeover, which the fence makes harmless.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// A standby takes over after quietLooks reads that show no new sign. It counts those and not time, so that an outage of the cluster is no silence.
	lookEvery  = signEvery / 4
	quietLooks = 12
	// unsureLooks bounds its wait for holders that have not found its mark: their brokers may be slow, or they may keep reconnecting elsewhere.
	unsureLooks = 5 * quietLooks
	// markLooks is for how many looks a holder signs for one mark. It then deletes that, and a standby that still runs leaves another.
	markLooks = 150

	// In the standbys' row, these and a standby's ID are the columns of its mark and of the last sign for it.
	markPrefix, signPrefix = "mark/", "sign/"
	// signedHere is the value of such a sign, once the mark has been found. Before that it is empty.
	signedHere = "here"
)

var (
	// ErrNoMarks is of a broker that refuses or forgets a further client ID. A wrong password looks the same, so that may pass.
	ErrNoMarks = errors.New("the broker keeps no further session")
	// ErrOneSession is an ErrNoMarks of a broker that ignores client IDs. Each question takes the real session from its holder, so a bridge asks only once.
	ErrOneSession = fmt.Errorf("%w: it ignores the client ID", ErrNoMarks)
)

// Marks are empty sessions at a bridge's broker.
type Marks interface {
	// LeaveMark makes one, which soon expires.
	LeaveMark(ctx context.Context, name string) error
	// TakeMark reports whether the broker had one. It has none afterwards.
	TakeMark(ctx context.Context, name string) (bool, error)
}

// silence counts the looks that have shown no new sign.
type silence struct {
	lastSign tern.Timestamp
	looks    int
}

func (q *silence) see(sign tern.Timestamp) (isNew bool) {
	if q.looks++; sign == 0 || sign == q.lastSign {
		return false
	}
	*q = silence{lastSign: sign}
	return true
}

// watch is what a standby has seen since it began to wait.
type watch struct {
	tenure              *Tenure // The one that it waits to begin.
	ofAddress, ofBroker silence
	looks               int
	unsure              int // The looks since the last sign of a holder that has found its mark.

	mark     string // The one that it has left, if any.
	markedAt string // The record's Holder at that time. A later one has yet to find the mark.
	failure  error  // Why it has left none. The address is then all that it can go by.
}

// standing is the result of a standby's look.
type standing int

const (
	takesOver standing = iota
	awaitsAnswer
	standsBy
)

func (s *Session) standbysKey() []byte {
	return []byte("standbys/" + url.PathEscape(s.Name) + "/" + s.Broker)
}

func (s *Session) readStandbys(ctx context.Context) (cells map[string]tern.Cell, _ error) {
	var row tern.Row
	err := s.bridge.persist(ctx, func() (err error) {
		row, err = s.pinned().Table(s.table).Get(ctx, s.standbysKey(), tern.Where(tern.Newest(1)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %s: %w", s.table, err)
	}
	cells = map[string]tern.Cell{}
	for _, c := range row.Cells {
		cells[string(c.Qualifier)] = c
	}
	return cells, nil
}

func (s *Session) writeStandbys(ctx context.Context, changes ...tern.Mutation) error {
	var batch tern.Batch
	batch.Add(s.standbysKey(), changes...)
	return s.write(ctx, func(ctx context.Context) error { return s.bridge.writeAllBy(ctx, s.pinned(), s.table, &batch) })
}

// look counts a standby's look at the record.
func (s *Session) look(ctx context.Context, r *record) (standing, error) {
	w, signed := &s.watch, r.signs[signColumn(s.Name, s.Broker)].at
	if w.ofAddress.see(signed); signed == 0 || w.ofAddress.looks >= quietLooks {
		return takesOver, nil
	}
	if w.looks++; s.hasOneSession.Load() || errors.Is(w.failure, ErrNoMarks) && w.looks%quietLooks != 0 {
		return standsBy, nil
	}
	cells, err := s.readStandbys(ctx)
	if err != nil {
		return 0, err
	}
	sign, holder := cells[signPrefix+s.id], r.sessions[s.Name].Holder
	if w.unsure++; w.ofBroker.see(sign.Timestamp) && string(sign.Value) == signedHere {
		w.unsure = 0
	}
	if holder != w.markedAt {
		w.ofBroker.looks = 0
	}
	if w.mark == "" || holder != w.markedAt || string(cells[markPrefix+s.id].Value) != w.mark {
		if err := s.leaveMark(ctx, holder); err != nil {
			return 0, err
		}
	}
	switch {
	case w.mark == "":
		w.ofBroker.looks, w.unsure = 0, 0
		return standsBy, nil
	case w.ofBroker.looks >= quietLooks || w.unsure >= unsureLooks:
		return takesOver, nil
	case string(sign.Value) == signedHere:
		return standsBy, nil
	}
	return awaitsAnswer, nil
}

func (s *Session) noteBroker(err error) error {
	if errors.Is(err, ErrOneSession) {
		s.hasOneSession.Store(true)
	}
	return err
}

// HasSearched reports whether the bridge has looked for a mark, and so may have taken the session from itself.
func (s *Session) HasSearched() bool { return s.hasSearched.Load() }

// leaveMark leaves none if the broker is down, or refuses. A later look tries again.
func (s *Session) leaveMark(ctx context.Context, holder string) error {
	w, mark := &s.watch, s.Name+"-"+rand.Text()[:10]
	err := s.noteBroker(s.Marks.LeaveMark(ctx, mark))
	if err != nil && w.failure == nil && ctx.Err() == nil {
		s.bridge.Log.Warn("this standby cannot check that the other bridge is at its broker, and waits for any that has the same --broker", "why", err)
	}
	if w.mark, w.markedAt, w.failure = "", holder, err; err != nil {
		return nil
	}
	w.mark = mark
	return s.writeStandbys(ctx, tern.Put(wire.RecentFamily, []byte(markPrefix+s.id), tern.ServerTime, []byte(mark)))
}

// search is a holder's search for a standby's mark. It runs in the background, so that a slow broker delays no sign.
type search struct {
	mark           string
	looks          int
	stop           context.CancelFunc
	isDone, isHere atomic.Bool
}

func (m *search) run(ctx context.Context, s *Session, done notify.Signal) {
	for {
		found, err := s.takeMark(ctx, m.mark)
		if err == nil || errors.Is(err, ErrNoMarks) {
			m.isHere.Store(found)
			m.isDone.Store(true)
			done.Raise()
			return
		}
		if backoff.Sleep(ctx, signEvery) != nil {
			return
		}
	}
}

func (s *Session) takeMark(ctx context.Context, mark string) (bool, error) {
	if s.hasOneSession.Load() {
		return false, ErrOneSession
	}
	s.hasSearched.Store(true)
	found, err := s.Marks.TakeMark(ctx, mark)
	return found, s.noteBroker(err)
}

// appendChanges appends what one look writes for a standby.
func (m *search) appendChanges(changes []tern.Mutation, id string) []tern.Mutation {
	if m.looks++; m.looks >= markLooks {
		changes = append(changes, tern.DeleteColumn(wire.RecentFamily, []byte(markPrefix+id)))
	}
	switch column := []byte(signPrefix + id); {
	case !m.isDone.Load():
		return append(changes, tern.Put(wire.RecentFamily, column, tern.ServerTime, nil))
	case m.isHere.Load():
		return append(changes, tern.Put(wire.RecentFamily, column, tern.ServerTime, []byte(signedHere)))
	}
	return changes
}

// SignForStandbys tells those at the bridge's broker that it is connected, until ctx ends.
func (s *Session) SignForStandbys(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	searches, done := map[string]*search{}, notify.NewSignal()
	for tick := time.Tick(signEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		case <-done:
		}
		var cells map[string]tern.Cell
		if current, claimed := s.connections(); claimed != nil && !current.HasEnded() {
			cells, _ = s.readStandbys(ctx) // Keep reports a failure.
		}
		for id, m := range searches {
			if m.mark != string(cells[markPrefix+id].Value) {
				m.stop()
				delete(searches, id)
			}
		}
		var changes []tern.Mutation
		for column, c := range cells {
			id, isMark := strings.CutPrefix(column, markPrefix)
			if _, hasMark := cells[markPrefix+strings.TrimPrefix(column, signPrefix)]; !isMark && !hasMark || id == s.id {
				changes = append(changes, tern.DeleteColumn(wire.RecentFamily, c.Qualifier))
			}
			if !isMark || id == s.id {
				continue
			}
			if searches[id] == nil {
				searching, stop := context.WithCancel(ctx)
				m := &search{mark: string(c.Value), stop: stop}
				searches[id] = m
				running.Go(func() { m.run(searching, s, done) })
			}
			changes = searches[id].appendChanges(changes, id)
		}
		if len(changes) > 0 {
			_ = s.writeStandbys(ctx, changes...) // The next makes up for it.
		}
	}
}
