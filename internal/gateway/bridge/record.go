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

// The record is one row. It has a column for each session, and versionColumn, which no session's name can be. See docs/formats/sessions.md.
var recordKey, versionColumn = []byte("sessions"), []byte{}

// record is what a table's MQTT bridges know of each other.
type record struct {
	version  []byte // Random, and new with each change of sessions. Nil before the first.
	sessions map[string]entry
	seen     map[string]tern.Timestamp // When each session last had a bridge, unless that is long ago.
}

// entry describes one session.
type entry struct {
	Broker  string  `json:"broker"`
	Mapping string  `json:"mapping"`
	Filters filters `json:"filters"`
	// Granted has, by epoch, the filters of the last subscription that the broker has confirmed.
	Granted map[string]filters `json:"granted_in,omitempty"`
	// Widened has, by the ID of a subscription that added filters, those that the session had before. Its retained messages may come much later.
	Widened map[int]filters `json:"widened,omitempty"`
	// Former are all but Filters that the session may have had.
	Former filters `json:"former,omitempty"`
	// Epochs are by the broker's address, since sessions at several may have one name. Each is random, and
	// new whenever the broker begins the session anew. What is kept for the session goes by it.
	Epochs map[string]string `json:"epochs"`
	// Holder is random. A bridge changes it after each connection to the broker, before it writes any message of that.
	Holder string `json:"holder"`
	// Turn, unless it is empty, is random, and says that the session's peers are to wait.
	Turn string `json:"turn,omitempty"`
	// Wants is the Turn that the session is waiting for. A peer that comes later lets it go first.
	Wants string `json:"wants,omitempty"`
}

// overlaps reports whether two sessions may get one message, and make the same row of it.
// Their brokers play no part, since one may have many addresses.
func (e entry) overlaps(other entry) bool {
	return e.Mapping == other.Mapping && slices.ContainsFunc(other.allFilters(), e.allFilters().match)
}

// allFilters has those of the namesakes at all brokers.
func (e entry) allFilters() filters {
	return slices.Concat(slices.AppendSeq([]filters{e.Filters}, maps.Values(e.Granted))...)
}

// filtersIn returns those of one epoch. Filters are the last holder's, and may not have been granted yet.
func (e entry) filtersIn(epoch string) filters {
	if granted := e.Granted[epoch]; len(granted) > 0 && epoch != e.Epochs[e.Broker] {
		return granted
	}
	return e.Filters
}

// epochsWith returns the epochs once a bridge has connected at an address. It has a new one if the broker has begun the session anew.
// A session that is resumed at a new address is taken to be the last holder's.
func (e entry) epochsWith(broker, begun string) map[string]string {
	epoch := cmp.Or(begun, e.Epochs[broker], e.Epochs[e.Broker], newEpoch())
	epochs := map[string]string{broker: epoch}
	for other, its := range e.Epochs {
		if epochs[other] = its; its == e.Epochs[broker] {
			epochs[other] = epoch
		}
	}
	return epochs
}

// grantedWith returns Granted with other filters for one epoch, and without the epochs that have ended.
func (e entry) grantedWith(epoch string, its filters) map[string]filters {
	granted := map[string]filters{}
	for _, other := range e.Epochs {
		granted[other] = e.Granted[other]
	}
	granted[epoch] = its
	return granted
}

// grantedAt returns the filters that an entry's broker has granted to any session of its mapping.
func (r *record) grantedAt(own entry) (all filters) {
	for _, e := range r.sessions {
		if e.Mapping == own.Mapping {
			all = append(all, e.Granted[e.Epochs[own.Broker]]...)
		}
	}
	return all
}

// isHeldElsewhere reports whether the holder seems to be a namesake at another broker: it has another address, and another epoch.
func (e entry) isHeldElsewhere(broker string) bool { return e.Epochs[e.Broker] != e.Epochs[broker] }

// newEpoch has 60 random bits.
func newEpoch() string { return rand.Text()[:12] }

// read waits while the cluster is down.
func (s *Session) read(ctx context.Context) (*record, error) {
	var row tern.Row
	err := s.bridge.persist(ctx, func() (err error) {
		row, err = s.bridge.Client.Table(s.table).Get(ctx, recordKey, tern.Where(tern.Newest(1)))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %s: %w", s.table, err)
	}
	r := &record{sessions: map[string]entry{}, seen: map[string]tern.Timestamp{}}
	for _, c := range row.Cells {
		switch name := string(c.Qualifier); {
		case c.Family == wire.RecentFamily:
			r.seen[name] = c.Timestamp
		case name == string(versionColumn):
			r.version = c.Value
		default:
			var e entry
			if err := json.Unmarshal(c.Value, &e); err != nil {
				return nil, fmt.Errorf("table %s has a bad record of session %q: %w", s.table, name, err)
			}
			r.sessions[name] = e
		}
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
	table, version := s.bridge.Client.Table(s.table), tern.Column(wire.SessionFamily, versionColumn)
	if read.version == nil {
		exists, err := table.CheckAndMutate(ctx, recordKey, version, nil, puts)
		return !exists, err
	}
	return table.CheckAndMutate(ctx, recordKey, tern.Chain(version, tern.Value(read.version)), puts, nil)
}

// sign returns what says that the session has a bridge now.
func (s *Session) sign() tern.Mutation {
	return tern.Put(wire.RecentFamily, []byte(s.Name), tern.ServerTime, nil)
}
