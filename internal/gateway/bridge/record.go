package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The record is one row. It has a column for each session, and two more, which no session's name can be. See docs/formats/sessions.md.
var recordKey, versionColumn, historyColumn = []byte("sessions"), []byte{}, []byte{0}

// record is what a table's MQTT bridges know of each other.
type record struct {
	version  []byte // Random, and new with each change of sessions. Nil before the first.
	sessions map[string]entry
	seen     map[string]tern.Timestamp // When each session last had a bridge, unless that is long ago.
	seenAt   map[string]string         // The address of that bridge's broker.

	History   history `json:"subscriptions"`
	hasLearnt bool    // History has more than is stored.
}

// entry describes one session.
type entry struct {
	Broker  string  `json:"broker"`
	Mapping string  `json:"mapping"`
	Filters filters `json:"filters"`
	// Former are all but Filters that the session may have had.
	Former filters `json:"former,omitempty"`
	// Epochs are by the broker's address, since sessions at several may have one name. Each is random, and
	// new whenever the broker begins the session anew. What is kept for the session goes by it.
	Epochs map[string]string `json:"epochs"`
	// Continues has, for an epoch that was resumed at a new address, the namesakes' epochs. It is one of those sessions, and nothing says which.
	Continues map[string][]string `json:"continues,omitempty"`
	// Aliases has, for an address, those at which the name had no bridge when that was first used. They may be the same broker's.
	Aliases map[string][]string `json:"aliases,omitempty"`
	// Holder is random. A bridge changes it after each connection to the broker, before it writes any message of that.
	Holder string `json:"holder"`
	// Turn, unless it is empty, is random, and says that the session's peers are to wait.
	Turn string `json:"turn,omitempty"`
	// Wants is the Turn that the session is waiting for. A peer that comes later lets it go first.
	Wants string `json:"wants,omitempty"`
}

// following returns the entry with its epochs, as it replaces another. Begun is a new one if the broker has begun the session anew.
func (e entry) following(old entry, begun string) entry {
	epoch := cmp.Or(begun, old.Epochs[e.Broker])
	e.Continues = maps.Collect(maps.All(old.Continues))
	e.Aliases = maps.Collect(maps.All(e.Aliases))
	maps.Copy(e.Aliases, old.Aliases)
	if known := slices.Compact(slices.Sorted(maps.Values(old.Epochs))); epoch == "" && len(known) == 1 {
		epoch = known[0]
	} else if epoch == "" {
		if epoch = newEpoch(); len(known) > 0 {
			e.Continues[epoch] = known
		}
	}
	e.Epochs = map[string]string{e.Broker: epoch}
	for other, its := range old.Epochs {
		if e.Epochs[other] = its; its == old.Epochs[e.Broker] {
			e.Epochs[other] = epoch
		}
	}
	return e
}

// isHeldElsewhere reports whether the holder seems to be a namesake at another broker: it has another address, and another epoch.
func (e entry) isHeldElsewhere(broker string) bool { return e.Epochs[e.Broker] != e.Epochs[broker] }

// newEpoch has 60 random bits.
func newEpoch() string { return rand.Text()[:12] }

// read waits while the cluster is down. It fails if the bridge has been cut off from that, or from its broker, for too long.
func (s *Session) read(ctx context.Context) (*record, error) {
	var row tern.Row
	err := s.bridge.persist(ctx, func() (err error) {
		row, err = s.bridge.Client.Table(s.table).Get(ctx, recordKey, tern.Where(tern.Newest(1)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %s: %w", s.table, err)
	}
	r := &record{sessions: map[string]entry{}, seen: map[string]tern.Timestamp{}, seenAt: map[string]string{}}
	for _, c := range row.Cells {
		switch name := string(c.Qualifier); {
		case c.Family == wire.RecentFamily:
			r.seen[name], r.seenAt[name] = c.Timestamp, string(c.Value)
		case name == string(versionColumn):
			r.version = c.Value
		case name == string(historyColumn):
			if err := json.Unmarshal(c.Value, r); err != nil {
				return nil, fmt.Errorf("table %s has a bad record of subscriptions: %w", s.table, err)
			}
		default:
			var e entry
			if err := json.Unmarshal(c.Value, &e); err != nil {
				return nil, fmt.Errorf("table %s has a bad record of session %q: %w", s.table, name, err)
			}
			r.sessions[name] = e
		}
	}
	r.learn()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed != nil && s.begun == "" {
		return r, s.checkAbsence(r)
	}
	return r, nil
}

// update stores the entries that change returns, unless the record has changed since it was read.
// If it has, or the outcome is unknown, it calls change again, which must then know its own work.
func (s *Session) update(ctx context.Context, change func(*record) (map[string]entry, error)) error {
	for pause := new(backoff.Backoff); ; {
		r, err := s.read(ctx)
		if err != nil {
			return err
		}
		changed, err := change(r)
		if err != nil || len(changed) == 0 {
			return err
		}
		stored, err := s.store(ctx, r, changed)
		if err != nil {
			err = s.bridge.waitOut(ctx, pause, err)
		} else if stored {
			return nil
		}
		if err != nil {
			return s.explain(fmt.Errorf("writing to table %s: %w", s.table, err))
		}
	}
}

func (s *Session) writeAll(ctx context.Context, batch *tern.Batch) error {
	return s.explain(s.bridge.writeAll(ctx, s.table, batch))
}

// explain takes the outcome of a write to the table of sessions.
func (s *Session) explain(err error) error {
	if !errors.Is(err, tern.ErrPrecondition) {
		return err
	}
	return fmt.Errorf("%w\nTable %s is full, as with notes for a standby that is away. The messages wait with the broker: "+
		"raise its limit, and start or retire the standby", err, s.table)
}

func (s *Session) store(ctx context.Context, read *record, changed map[string]entry) (stored bool, _ error) {
	puts := []tern.Mutation{tern.Put(wire.SessionFamily, versionColumn, 0, []byte(rand.Text())), s.sign()}
	for name, e := range changed {
		text, err := json.Marshal(e)
		if err != nil {
			return false, err
		}
		puts = append(puts, tern.Put(wire.SessionFamily, []byte(name), 0, text))
	}
	if read.hasLearnt {
		text, err := json.Marshal(read)
		if err != nil {
			return false, err
		}
		puts = append(puts, tern.Put(wire.SessionFamily, historyColumn, 0, text))
	}
	table, version := s.bridge.Client.Table(s.table), tern.Column(wire.SessionFamily, versionColumn)
	if read.version == nil {
		exists, err := table.CheckAndMutate(ctx, recordKey, version, nil, puts)
		return !exists, err
	}
	return table.CheckAndMutate(ctx, recordKey, tern.Chain(version, tern.Value(read.version)), puts, nil)
}

// sign returns what says that the session has a bridge now.
func (s *Session) sign() tern.Mutation {
	return tern.Put(wire.RecentFamily, []byte(s.Name), tern.ServerTime, []byte(s.own.Broker))
}
