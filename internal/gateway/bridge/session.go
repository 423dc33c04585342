package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

// signEvery is how often a bridge says in the record that it runs. It also bounds the calls that it can do without.
const signEvery = 2 * time.Second

// catchUpTime is left to a standby that returns, before its oldest notes expire.
const catchUpTime = time.Hour

// ErrReplaced ends a bridge that has a successor.
var ErrReplaced = errors.New("another bridge has taken over the session: if both are to run, give each a --client-id of its own")

// Connection is one to an MQTT broker.
type Connection interface {
	// Answers reports whether the broker still had the connection at some time after the call began.
	Answers(context.Context) bool
	HasEnded() bool
	Close() error
}

// Session is a bridge's hold on an MQTT session. The broker gives a session to whoever asks last, and the loser may
// never hear of it. So each bridge claims the session in the cluster too, where the loser must look before it writes.
type Session struct {
	Name string

	bridge *Bridge
	table  string
	own    entry
	// See MayTakeUp.
	whyNotBegin, whyNotResume error

	// judging is held while holder is compared with the record, or changed.
	judging *semaphore.Weighted
	holder  string // The latest Holder that is known not to be a successor's.

	mu               sync.Mutex // Guards the fields below.
	current, claimed Connection // The latest, and the latest that has been claimed.
	peers            peers      // As last read.
	begun            string     // The epoch for the next claim, if the broker has begun the session anew.
	turn             turn       // That of the round under way.
	tenure, dialled  *Tenure    // The present one, and that of the latest attempt to connect.
	history          history    // See historyFor. As of the last claim.
	adder            Connection // The last whose claim added to the history.
	opening          []string   // The peers' holders when it last began. Nil once the session is past its first messages.

	// Only rounds use these.
	patience time.Duration // With a peer's turn.
	trail    trail
}

// OpenSession prepares for a session at a broker's address. mayHaveHad says which names the bridge may have had under other flags, unknown to its user.
func (b *Bridge) OpenSession(ctx context.Context, broker, name string, mayHaveHad func(name string) bool) (*Session, error) {
	definition := wire.SessionsTable(b.Table, b.maxBytes)
	table := tern.Schema{Name: definition.Name, MaxBytes: definition.MaxBytes}
	for _, f := range definition.Families {
		table.Families = append(table.Families, tern.Family{Name: f.Family, Rule: f.Rule})
	}
	if _, err := b.prepareTable(ctx, table); errors.Is(err, tern.ErrDenied) {
		return nil, fmt.Errorf("%w\nLet the token write to table %s. If it may, finish upgrading the cluster: the messages wait with the broker", err, b.Table)
	} else if err != nil {
		return nil, fmt.Errorf("preparing table %s: %w", table.Name, err)
	}
	s := &Session{Name: name, bridge: b, table: table.Name, judging: semaphore.NewWeighted(1), patience: leastPatience, tenure: new(Tenure)}
	r, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	old := r.sessions[name]
	s.own = entry{Broker: broker, Mapping: b.Layout()}
	for _, topic := range b.Topics {
		s.own.Filters = append(s.own.Filters, topic.Filter)
	}
	s.own.Filters = slices.Compact(slices.Sorted(slices.Values(s.own.Filters)))
	s.own.Former = slices.DeleteFunc(slices.Concat(old.Former, old.Filters), func(f string) bool { return slices.Contains(s.own.Filters, f) })
	if b.session = s; old.Holder == "" {
		return s, s.findAbandoned(ctx, r, mayHaveHad)
	}
	if s.whyNotResume = s.checkAbsence(r); old.Epochs[broker] == "" {
		var aliases []string
		aliases, err = s.silent(ctx, r, slices.Sorted(maps.Keys(old.Epochs)), func(address, signer, at string) bool {
			return signer == name && old.Epochs[at] == old.Epochs[address]
		})
		s.own.Aliases = map[string][]string{broker: aliases}
	}
	return s, err
}

// silent returns the suspects for which no bridge signs the record, from some address, while it is watched.
func (s *Session) silent(ctx context.Context, before *record, suspects []string, signsFor func(suspect, signer, at string) bool) ([]string, error) {
	const looks = 100
	for i := 0; i < looks && len(suspects) > 0; i++ {
		_ = backoff.Sleep(ctx, 2*signEvery/looks) // The read fails too.
		now, err := s.read(ctx)
		if err != nil {
			return nil, err
		}
		for name, signed := range now.seen {
			if signed != before.seen[name] {
				suspects = slices.DeleteFunc(suspects, func(suspect string) bool { return signsFor(suspect, name, now.seenAt[name]) })
			}
		}
	}
	return suspects, nil
}

// findAbandoned looks, at a session's first start, for those that the bridge may have had. Any flag may have changed since, and the cluster too.
func (s *Session) findAbandoned(ctx context.Context, r *record, mayHaveHad func(name string) bool) error {
	others := slices.Sorted(maps.Keys(r.sessions))
	suspects := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !mayHaveHad(name) })
	abandoned, err := s.silent(ctx, r, suspects, func(name, signer, _ string) bool { return name == signer })
	var choices strings.Builder
	for _, name := range abandoned {
		fmt.Fprintf(&choices, "To go on with that for %s at %s, add --client-id %s\n", strings.Join(r.sessions[name].Filters, " and "), r.sessions[name].Broker, name)
	}
	if len(abandoned) > 0 {
		s.whyNotBegin = fmt.Errorf("this would begin a new session, and leave behind what is queued in one that has no bridge.\n"+
			"%sFor a further bridge, add --client-id %s", &choices, s.Name)
	} else if len(others) > 0 {
		s.bridge.Log.Warn("this session is new to the table. The broker goes on queueing for the others, so give each a bridge or retire it",
			"client_id", s.Name, "others", others)
	}
	return err
}

// checkAbsence fails if the session's peers have run for so long without it that their notes for it have expired, or soon will.
func (s *Session) checkAbsence(r *record) error {
	for name := range r.sessions {
		if name != s.Name && r.overlaps(name, s.own) && r.seen[name].Time().Sub(r.seen[s.Name].Time()) > wire.RecentFor-catchUpTime {
			return fmt.Errorf("session %s has been away for too long to know what %s has written meanwhile, so its queue would undo later deletes and puts.\n"+
				"If %[2]s has had all its messages, remove the session at the broker: mosquitto_sub -i %[1]s -t none -E\n"+
				"To write them all again: tern delete %[3]s sessions session:%[1]s", s.Name, name, s.table)
		}
	}
	return nil
}

// MayTakeUp fails if the bridge must not use the session that the broker has begun, or resumed.
func (s *Session) MayTakeUp(resumed bool) error {
	if resumed {
		return s.whyNotResume
	}
	return s.whyNotBegin
}

// FormerFilters returns those that the session may still have at the broker, and must lose.
func (s *Session) FormerFilters() []string { return s.own.Former }

// hadBefore reports whether a message is retained, and may have been written under another subscription. The session may be nil.
func (s *Session) hadBefore(m *Message) bool {
	if s == nil || !m.Retained {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A broker that answers an old subscription with retained messages has lost it, and sends them for the second time.
	return m.Delivery.Subscribed != nil && m.Delivery.Subscribed != s.adder || s.history.hadBefore(s.peers.own, m.Topic)
}

// FirstFilters returns those that were added together with the first to match a topic, or nil if that was not the session's latest for it.
func (s *Session) FirstFilters(topic string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.history.firstAdded(s.peers.own, topic)
}

// Tenure returns that of the latest connection's messages.
func (s *Session) Tenure() *Tenure {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dialled
}

// startOver gives up the connection and all its messages, which is safe whether or not the holder is a successor. It needs s.judging.
func (s *Session) startOver(holder string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.current.Close() // So none of them is acknowledged.
	s.tenure.End()
	s.tenure, s.holder, s.claimed = new(Tenure), holder, s.current
}

// Granted is for when the broker has confirmed the filters. If it cannot tell the peers of a new epoch, the next round does.
func (s *Session) Granted(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, signEvery)
	defer cancel()
	_ = s.claim(ctx)
}

func (s *Session) connections() (current, claimed Connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current, s.claimed
}

// BeforeConnecting fails if the bridge has a successor, from which it would take the session back.
// A bridge that has been connected does not wait long for the cluster, since the broker may need its subscription again.
func (s *Session) BeforeConnecting(ctx context.Context) error {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dialled = s.tenure
	}()
	if _, claimed := s.connections(); claimed == nil {
		return errOf(s.check(ctx))
	}
	ctx, cancel := context.WithTimeout(ctx, signEvery)
	defer cancel()
	if _, err := s.check(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// Connected must be called when the broker has given the session to a connection, before any message is taken from that.
// The first is claimed at once, and fails with ErrAgain if another bridge has connected meanwhile. Later ones are claimed before they are needed.
func (s *Session) Connected(ctx context.Context, c Connection, resumed bool) error {
	s.mu.Lock()
	first, givenUp := s.claimed == nil, s.dialled.hasEnded()
	if !givenUp {
		s.current = c
	}
	if !resumed {
		s.begun = newEpoch()
	}
	s.mu.Unlock()
	if givenUp {
		return ErrAgain
	} else if !first {
		return nil
	}
	if err := s.claim(ctx); !errors.Is(err, ErrReplaced) {
		return err
	}
	return ErrAgain
}

// claim makes the bridge the holder for its latest connection. It succeeds only if nobody else has claimed
// the session since before that was made, so claims are in the order in which the broker gave the session out.
func (s *Session) claim(ctx context.Context) error {
	if current, claimed := s.connections(); current == claimed {
		return nil
	}
	if err := s.judging.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.judging.Release(1)
	s.mu.Lock()
	current, begun, first := s.current, s.begun, s.claimed == nil
	s.mu.Unlock()
	holder, before, after, adds := rand.Text(), new(record), new(record), false
	err := s.update(ctx, func(r *record) (map[string]entry, error) {
		old := r.sessions[s.Name]
		if after = r; old.Holder == holder {
			return nil, nil
		} else if old.Holder != s.holder {
			return nil, ErrReplaced
		}
		e := s.own.following(old, begun)
		e.Holder = holder
		before.sessions, before.History = maps.Clone(r.sessions), r.History
		adds = !slices.Equal(r.History.latest(e.Epochs[e.Broker]).Filters, e.Filters)
		r.sessions[s.Name] = e
		r.learn()
		return map[string]entry{s.Name: e}, nil
	})
	if e := after.sessions[s.Name]; errors.Is(err, ErrReplaced) && !first && e.isHeldElsewhere(s.own.Broker) {
		s.startOver(e.Holder)
		return nil
	} else if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holder, s.claimed, s.peers = holder, current, s.peersIn(after); adds {
		s.adder = current
	}
	if s.opening = nil; begun != "" {
		s.opening = s.peersHolders(before)
	}
	s.history = after.historyFor(after.sessions[s.Name], s.bridge.family)
	if s.begun == begun {
		s.begun = ""
	}
	return nil
}

// check reads the record, and fails with ErrReplaced if that may name a successor.
func (s *Session) check(ctx context.Context) (*record, error) {
	if err := s.judging.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.judging.Release(1)
	r, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	holder := r.sessions[s.Name].Holder
	// If the connection has outlasted another's claim, that was for a session of the same name at another broker.
	if _, claimed := s.connections(); holder != s.holder && claimed != nil && !claimed.Answers(ctx) {
		if ctx.Err() != nil || !r.sessions[s.Name].isHeldElsewhere(s.own.Broker) {
			return nil, cmp.Or(ctx.Err(), ErrReplaced)
		}
		s.startOver(holder)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holder, s.peers = holder, s.peersIn(r)
	return r, nil
}

// Confirm implements [Subscription].
func (s *Session) Confirm(ctx context.Context) error {
	s.mu.Lock()
	turn := s.turn
	s.mu.Unlock()
	r, err := s.check(ctx)
	if err == nil && (!turn.peers.equal(s.peersIn(r)) || turn.id != "" && turn.id != r.sessions[s.Name].Turn) {
		return ErrAgain
	}
	return err
}

// Keep says in the record that the bridge is connected, until ctx ends or the bridge must. It returns why.
func (s *Session) Keep(ctx context.Context) (err error) {
	for err == nil && backoff.Sleep(ctx, signEvery) == nil {
		if _, claimed := s.connections(); claimed == nil {
			continue
		}
		if err = s.claim(ctx); err == nil {
			_, err = s.check(ctx)
		}
		if current, _ := s.connections(); err == nil && !current.HasEnded() {
			_ = s.bridge.Client.Table(s.table).Apply(ctx, recordKey, s.sign()) // The next makes up for it.
		}
	}
	return cmp.Or(ctx.Err(), err)
}
