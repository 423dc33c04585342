package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// leastPatience is how long a bridge waits for a peer's turn to end, before it ends that itself.
// It doubles while its own turns are ended so, since rounds may be slow for all.
const leastPatience = time.Second

// peers are the other sessions that may get a session's messages, as its standby does.
type peers struct {
	own       string             // The session's epoch.
	others    map[string]filters // By their epochs.
	continued []string           // See entry.Continues.
	// mayHaveNotes outlasts the others, since their notes do.
	mayHaveNotes bool
}

// epochs returns those that the session may have had, and then its own.
func (p peers) epochs() []string { return append(slices.Clip(p.continued), p.own) }

func (p peers) equal(q peers) bool {
	return p.own == q.own && maps.EqualFunc(p.others, q.others, slices.Equal)
}

// turn is a time in which none of a session's peers writes. The fence stops a round whose turn has ended, or that has new peers.
type turn struct {
	id      string // Empty if there are no peers.
	peers   peers
	holders []string // See peersHolders.
}

func (s *Session) peersIn(r *record) peers {
	own := r.sessions[s.Name]
	found := peers{own: own.Epochs[s.own.Broker], others: map[string]filters{}}
	found.continued = own.Continues[found.own]
	for name := range r.seen {
		if name == s.Name {
			continue
		}
		e, exists := r.sessions[name]
		found.mayHaveNotes = found.mayHaveNotes || !exists ||
			slices.ContainsFunc(r.History, func(its subscription) bool { return its.Name == name && its.overlaps(s.own) })
		here := r.History.latest(e.Epochs[s.own.Broker])
		for _, epoch := range e.Epochs { // Of several, one at this very address is the one, unless it has gone on elsewhere with other flags.
			its := r.History.latest(epoch)
			moved := slices.Contains(e.Continues[epoch], here.Epoch) && !its.asksAs(here)
			if (here.Epoch == "" || here.Epoch == epoch || moved) && its.overlaps(s.own) {
				found.others[epoch] = its.Filters
			}
		}
	}
	return found
}

// peersHolders changes whenever a peer connects to its broker.
func (s *Session) peersHolders(r *record) (holders []string) {
	for name, e := range r.sessions {
		if name != s.Name && r.overlaps(name, s.own) {
			holders = append(holders, e.Holder)
		}
	}
	slices.Sort(holders)
	return holders
}

// opensAfterBacklog reports whether the session is at its very first messages, and a peer has connected since it began.
func (s *Session) opensAfterBacklog() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.opening != nil && s.turn.id != "" && !slices.Equal(s.opening, s.turn.holders)
}

func (s *Session) endOpening() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opening = nil
}

// inTurn calls write in a turn of the session's, which may be nil.
func (s *Session) inTurn(ctx context.Context, write func(peers) error) error {
	if s == nil {
		return write(peers{})
	}
	if err := s.claim(ctx); err != nil {
		return err
	}
	t, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.turn = t
	s.mu.Unlock()
	if err = write(t.peers); t.id == "" {
		return err
	} else if errors.Is(err, ErrAgain) {
		s.patience *= 2
	} else {
		s.patience = leastPatience
	}
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
	defer cancel()
	_ = s.update(ctx, func(r *record) (map[string]entry, error) { // If this fails, a peer ends the turn.
		e := r.sessions[s.Name]
		if e.Turn != t.id {
			return nil, nil
		}
		e.Turn = ""
		return map[string]entry{s.Name: e}, nil
	})
	return err
}

// takeTurn makes no call for a session that has no peers.
func (s *Session) takeTurn(ctx context.Context) (t turn, _ error) {
	s.mu.Lock()
	t.peers = s.peers
	s.mu.Unlock()
	if len(t.peers.others) == 0 {
		return t, nil
	}
	w := &waiter{Session: s, want: turn{id: rand.Text()}, met: map[string]time.Time{}}
	for pause := new(backoff.Backoff); ; {
		if err := s.update(ctx, w.advance); err != nil || w.has {
			return w.want, err
		}
		if err := pause.Wait(ctx); err != nil {
			return t, err
		}
	}
}

// waiter is a session on its way to a turn.
type waiter struct {
	*Session
	want turn
	has  bool
	met  map[string]time.Time // When it first saw each turn that is ahead of it.
}

// advance returns the entries that take the turn, or else a place in line.
func (w *waiter) advance(r *record) (map[string]entry, error) {
	own := r.sessions[w.Name]
	w.want.holders = w.peersHolders(r)
	if w.want.peers, w.has = w.peersIn(r), true; own.Turn == w.want.id {
		return nil, nil
	}
	inLine, changed := own.Wants != "", map[string]entry{}
	for name, e := range r.sessions {
		ahead := e.Turn
		if ahead == "" && name != w.Name && (!inLine || !w.met[e.Wants].IsZero()) {
			ahead = e.Wants
		}
		if ahead == "" || !r.overlaps(name, w.own) && name != w.Name {
			continue
		}
		w.met[ahead] = cmp.Or(w.met[ahead], time.Now())
		e.Turn, e.Wants = "", ""
		changed[name], w.has = e, w.has && time.Since(w.met[ahead]) >= w.patience
	}
	switch {
	case w.has:
		own.Turn, own.Wants = w.want.id, ""
	case inLine:
		return nil, nil
	default:
		clear(changed)
		own.Wants = w.want.id
	}
	changed[w.Name] = own
	return changed, nil
}
